/** The notices that several screens show. */

import { signal } from "@preact/signals";
import { useIsSlow } from "../clock";
import { formatAmount, messages } from "../language";
import { isOnline, wallet, walletState } from "../wallet/client";
import type { Overview } from "../wallet/types";
import { formatEntryRoute } from "./entry-row";
import { ActionButton, FailureNotice } from "./form";

export const SEEN_SEQUENCE_KEY = "seen-sequence";
const seenSequence = signal(Number(localStorage.getItem(SEEN_SEQUENCE_KEY)));

/** A screen that waits for the network passes a `progress` that changes while the network answers. */
export function ConnectionNotice({ progress }: { progress?: unknown }) {
  const [text, { connection, syncFailure, isSyncing }] = [messages.value, walletState.value];
  const isSlow = useIsSlow(progress) && progress !== undefined;
  if (syncFailure) return <FailureNotice failure={syncFailure} />;
  const problem = !isOnline.value
    ? "offline"
    : connection && connection !== "current"
      ? connection
      : isSlow && "slow";
  if (!problem) return null;
  return (
    <div class="notice" role="status">
      {text.connection[problem]}
      <button type="button" class={isSyncing ? "action busy" : "action"} onClick={() => wallet.requestSync()}>
        {text.retry}
      </button>
    </div>
  );
}

/** Reports each further payment of a paid invoice, until the member has seen it. */
export function RepeatedPaymentNotice({ overview: { entries } }: { overview: Overview }) {
  const text = messages.value;
  const [entry] = entries
    .filter(({ isRepeated, sequence }) => isRepeated && Number(sequence) > seenSequence.value)
    .sort((left, right) => Number(left.sequence) - Number(right.sequence));
  if (!entry) return null;
  const markSeen = () => {
    seenSequence.value = Number(entry.sequence);
    localStorage.setItem(SEEN_SEQUENCE_KEY, String(entry.sequence));
  };
  return (
    <div class="notice" role="alert">
      {text.formatPaidAgain(formatAmount(entry.amount))}
      <a class="action" href={formatEntryRoute(entry)} onClick={markSeen}>
        {text.showPayment}
      </a>
    </div>
  );
}

export function UnsavedNamesNotice({ overview: { unsavedNameCount, fee, entries } }: { overview: Overview }) {
  const text = messages.value;
  // A pending payment already holds names.
  const isPaying = entries.some(({ direction, status }) => direction === "outgoing" && status === "pending");
  if (unsavedNameCount === 0 || isPaying) return null;
  return (
    <div class="notice info">
      {text.formatUnsavedNames(unsavedNameCount)}
      <ActionButton
        class="action"
        label={text.formatSaveNames(formatAmount(fee))}
        onClick={() => wallet.savePayerNames()}
        hasTapGuard
      />
    </div>
  );
}

export function KeyProgress() {
  const { keyFraction } = walletState.value;
  if (keyFraction === undefined) return null;
  return (
    <label class="field">
      {messages.value.downloadingKey}
      <progress value={keyFraction} />
    </label>
  );
}
