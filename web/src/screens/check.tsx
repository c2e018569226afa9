/** Checks another member's proof against the ledger. It needs no wallet. */

import { Loading, useLoad } from "../components/form";
import { Details, ResultBanner, ReturnedBanner } from "../components/result";
import { Screen } from "../components/screen";
import { formatAddress, formatAmount, formatDate, messages } from "../language";
import { fetchNetworkFile, wallet, walletState } from "../wallet/client";
import type { CheckedPayment } from "../wallet/types";

/** It is green only if the money is this member's now. */
function PaymentBanner({ payment: { received } }: { payment: CheckedPayment }) {
  const text = messages.value;
  if (!walletState.value.overview)
    return <ResultBanner icon="outgoing" title={text.proofValid} help={text.proofValidHelp} />;
  if (!received) return <ResultBanner icon="warning" title={text.paidToOther} help={text.paidToOtherHelp} />;
  if (received.returned) return <ReturnedBanner amount={received.returned} />;
  if (received.isOldWallet)
    return <ResultBanner icon="outgoing" title={text.paidToOldWallet} help={text.paidToOldWalletHelp} />;
  return <ResultBanner icon="check" title={text.paidToYou} help={text.paidToYouHelp} />;
}

function PaymentResult({ payment }: { payment: CheckedPayment }) {
  const [text, { amount, memo, payee, timestampMs, received }] = [messages.value, payment];
  return (
    <>
      <PaymentBanner payment={payment} />
      <p class="amount centered">{formatAmount(amount)}</p>
      <Details
        rows={[
          [text.memo, memo],
          [text.payee, payee && formatAddress(payee)],
          [text.time, formatDate(timestampMs)],
          [text.receipt, received?.receipt],
        ]}
      />
    </>
  );
}

export function CheckProof({ proof }: { proof: string }) {
  const result = useLoad(async () =>
    wallet.checkProof(proof, walletState.value.overview ? undefined : await fetchNetworkFile()),
  );
  return (
    <Screen title={messages.value.checkProof}>
      {result.value ? <PaymentResult payment={result.value} /> : <Loading result={result} />}
    </Screen>
  );
}
