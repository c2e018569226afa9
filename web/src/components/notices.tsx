/** The notices that several screens show. */

import { networkTimeMs, useIsSlow } from "../clock";
import { formatAge, formatAmount, messages } from "../language";
import { formatRoute } from "../router";
import { getSeenValue, setSeenValue } from "../seen";
import { isOnline, isStorageEvictable, wallet, walletState } from "../wallet/client";
import type { Overview } from "../wallet/types";
import { formatEntryRoute } from "./entry-row";
import { ActionButton, FailureNotice } from "./form";
import { Icon } from "./icon";

function findConnectionProblem(isSlow: boolean): keyof typeof messages.value.connection | undefined {
  const { connection, overview } = walletState.value;
  if (!isOnline.value) return "offline";
  if (connection && connection !== "current") return connection;
  if (connection && overview?.hasLaggingChain) return "delayed";
  return isSlow ? "slow" : undefined;
}

/** A screen that waits for the network passes a `progress` that changes while the network answers. */
export function ConnectionNotice({ progress }: { progress?: unknown }) {
  const [text, { syncFailure, isSyncing }] = [messages.value, walletState.value];
  const problem = findConnectionProblem(useIsSlow(progress) && progress !== undefined);
  if (syncFailure) return <FailureNotice failure={syncFailure} />;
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

/** Tells up to when the wallet has every payment, and starts a sync. */
export function UpdateStatus({ overview: { syncedAtMs } }: { overview: Overview }) {
  const text = messages.value;
  return (
    <>
      <small class={walletState.value.isSyncing ? "busy" : undefined}>
        {text.formatUpdated(formatAge(syncedAtMs, networkTimeMs.value))}
      </small>
      <button type="button" class="round" aria-label={text.refresh} onClick={() => wallet.requestSync()}>
        <Icon name="refresh" />
      </button>
    </>
  );
}

/** The device that has moved the open wallet may be the member's or a thief's. */
export function MovedElsewhereNotice() {
  const text = messages.value;
  return (
    <div class="notice error" role="alert">
      {text.errors.wallet_moved}
      <a class="action" href={formatRoute("move")}>
        {text.moveLink}
      </a>
    </div>
  );
}

export function StorageNotice() {
  const text = messages.value;
  if (!isStorageEvictable.value) return null;
  return (
    <p class="notice info">
      {text.storageEvictable} {walletState.value.move && text.storageEvictableMoved}
    </p>
  );
}

/** Reports each further payment of a paid invoice, until the member has seen it. */
export function RepeatedPaymentNotice({ overview: { entries } }: { overview: Overview }) {
  const text = messages.value;
  const [entry] = entries
    .filter(({ isRepeated, sequence }) => isRepeated && Number(sequence) > getSeenValue("seen-sequence"))
    .sort((left, right) => Number(left.sequence) - Number(right.sequence));
  if (!entry) return null;
  const markSeen = () => setSeenValue("seen-sequence", Number(entry.sequence));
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
