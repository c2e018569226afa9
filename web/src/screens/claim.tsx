/** Redeems a claim code. */

import { useSignal } from "@preact/signals";
import { findCode } from "../codes";
import { ActionButton, FailureNotice, Loading, useLoad } from "../components/form";
import { ConnectionNotice, KeyProgress } from "../components/notices";
import { ResultBanner } from "../components/result";
import { Screen } from "../components/screen";
import { formatAmount, messages } from "../language";
import { replaceRoute } from "../router";
import { wallet } from "../wallet/client";
import { convertToFailure, type Failure, type Redemption } from "../wallet/types";

/** The errors after which the code holds nothing for this member. */
const FINAL_ERROR_CODES = ["claim_spent", "unknown_claim"];

function RedemptionBanner({ redemption: { amount, repeated } }: { redemption: Redemption }) {
  const [text, amountText] = [messages.value, formatAmount(amount)];
  return repeated ? (
    <ResultBanner icon="warning" title={text.claimRepeated} help={text.formatClaimRepeatedHelp(amountText)} />
  ) : (
    <ResultBanner icon="check" title={text.formatClaimed(amountText)} help={text.claimedHelp} />
  );
}

export function Claim({ code }: { code: string }) {
  const text = messages.value;
  const parsed = useLoad(() => findCode(code, "invalid_claim"));
  const [redemption, finalFailure] = [useSignal<Redemption>(), useSignal<Failure>()];
  async function redeemCode(): Promise<void> {
    try {
      redemption.value = await wallet.redeemClaim(parsed.value?.text ?? code);
    } catch (error) {
      const failure = convertToFailure(error);
      if (!FINAL_ERROR_CODES.includes(failure.code)) throw error;
      finalFailure.value = failure;
    }
  }
  if (redemption.value || finalFailure.value) {
    return (
      <Screen key="result" title={text.claimTitle}>
        {redemption.value && <RedemptionBanner redemption={redemption.value} />}
        <FailureNotice failure={finalFailure.value} />
        <button type="button" class="button primary bottom" onClick={() => replaceRoute("")}>
          {text.done}
        </button>
      </Screen>
    );
  }
  return (
    <Screen title={text.claimTitle}>
      {parsed.value ? (
        <>
          <p>{text.claimHelp}</p>
          <ConnectionNotice />
          <KeyProgress />
          <ActionButton class="button primary bottom" label={text.claimButton} onClick={redeemCode} />
        </>
      ) : (
        <Loading result={parsed} />
      )}
    </Screen>
  );
}
