/** Redeems a claim code. */

import { useSignal } from "@preact/signals";
import { ActionButton } from "../components/form";
import { ConnectionNotice, KeyProgress } from "../components/notices";
import { ResultBanner } from "../components/result";
import { Screen } from "../components/screen";
import { formatAmount, messages } from "../language";
import { replaceRoute } from "../router";
import { wallet } from "../wallet/client";
import type { Redemption } from "../wallet/types";

export function Claim({ code }: { code: string }) {
  const text = messages.value;
  const redemption = useSignal<Redemption>();
  const redeemCode = async () => {
    redemption.value = await wallet.redeemClaim(code);
  };
  if (redemption.value) {
    const { amount, repeated } = redemption.value;
    return (
      <Screen key="result" title={text.claimTitle}>
        <ResultBanner
          icon="check"
          title={text.formatClaimed(formatAmount(amount))}
          help={repeated ? text.claimRepeatedHelp : text.claimedHelp}
        />
        <button type="button" class="button primary bottom" onClick={() => replaceRoute("")}>
          {text.done}
        </button>
      </Screen>
    );
  }
  return (
    <Screen title={text.claimTitle}>
      <p>{text.claimHelp}</p>
      <ConnectionNotice />
      <KeyProgress />
      <ActionButton class="button primary bottom" label={text.claimButton} onClick={redeemCode} />
    </Screen>
  );
}
