/** Checks another member's proof against the ledger. It needs no wallet. */

import { Loading, useLoad } from "../components/form";
import { Details, ResultBanner } from "../components/result";
import { Screen } from "../components/screen";
import { formatAddress, formatAmount, formatDate, messages } from "../language";
import { fetchNetworkFile, wallet, walletState } from "../wallet/client";
import type { CheckedPayment } from "../wallet/types";

function PaymentResult({
  payment: { amount, memo, payee, timestampMs, isOwn },
}: {
  payment: CheckedPayment;
}) {
  const text = messages.value;
  return (
    <>
      {isOwn === false ? (
        <ResultBanner icon="warning" title={text.paidToOther} help={text.paidToOtherHelp} />
      ) : (
        <ResultBanner
          icon="check"
          title={isOwn ? text.paidToYou : text.proofValid}
          help={isOwn ? text.paidToYouHelp : text.proofValidHelp}
        />
      )}
      <p class="amount centered">{formatAmount(amount)}</p>
      <Details
        rows={[
          [text.memo, memo],
          [text.payee, payee && formatAddress(payee)],
          [text.time, formatDate(timestampMs)],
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
