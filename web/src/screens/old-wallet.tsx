/** The result of a move: what has moved, what other devices have taken, and who needs a new code. */

import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { EntryRow } from "../components/entry-row";
import { ActionButton, FailureNotice, Field, Form, useLoad } from "../components/form";
import { KeyProgress, MovedElsewhereNotice } from "../components/notices";
import { ResultBanner } from "../components/result";
import { Screen } from "../components/screen";
import { formatAmount, formatDate, formatPayer, messages } from "../language";
import { formatRoute } from "../router";
import { getSeenValue, setSeenValue } from "../seen";
import { wallet, walletState } from "../wallet/client";
import type { MoveStatus, OldPayer, OldWalletSummary, Overview } from "../wallet/types";
import { showNewCode } from "./payers";

interface PayerStatus {
  payer: OldPayer;
  hasNewCode: boolean;
}

/** Returns the old wallets' payers, each name once. A payer has a new code if the open wallet has its name. */
function useOldPayers(summary: OldWalletSummary | undefined): PayerStatus[] {
  const { value: newPayers } = useLoad(async () => summary && wallet.listPayers(), summary);
  if (!summary || !newPayers) return [];
  return summary.payers
    .filter(({ name }, index, payers) => !name || index === payers.findIndex((other) => other.name === name))
    .map((payer) => ({ payer, hasNewCode: newPayers.some(({ name }) => name && name === payer.name) }));
}

/** It is green only if no other device has taken anything. */
function MoveBanner({ status: { moved, failure, isRunning, summary } }: { status: MoveStatus }) {
  const text = messages.value;
  if (failure) {
    return (
      <>
        <ResultBanner icon="warning" title={text.moveUnfinished} help={text.moveUnfinishedHelp} />
        <FailureNotice failure={failure} />
        <ActionButton
          class={isRunning ? "button busy" : "button"}
          label={text.retry}
          onClick={() => wallet.forwardMoney()}
        />
      </>
    );
  }
  if (!moved) return <ResultBanner icon="clock" title={text.moving} help={text.movingHelp} />;
  if (summary?.otherPayments.length) {
    const title = text.formatTaken(formatAmount(summary.taken));
    return <ResultBanner icon="warning" title={title} help={text.formatTakenHelp(formatAmount(moved))} />;
  }
  if (moved === "0.00")
    return <ResultBanner icon="warning" title={text.nothingMoved} help={text.nothingMovedHelp} />;
  return <ResultBanner icon="check" title={text.formatMoved(formatAmount(moved))} help={text.movedHelp} />;
}

function OtherPayments({ summary: { otherPayments } }: { summary: OldWalletSummary }) {
  const text = messages.value;
  useEffect(() => setSeenValue("seen-other-payment-count", otherPayments.length), [otherPayments.length]);
  if (otherPayments.length === 0) return null;
  return (
    <section class="stack" aria-label={text.otherPayments}>
      <h2>{text.otherPayments}</h2>
      <ul class="card">
        {otherPayments.map(({ id, amount, timestamp_ms, is_move }) => (
          <li key={id} class="row">
            <span class="description">
              {is_move ? text.movedToOtherWords : text.directions.outgoing}
              <small>{formatDate(timestamp_ms)}</small>
            </span>
            <b>−{formatAmount(amount)}</b>
          </li>
        ))}
      </ul>
    </section>
  );
}

/** A payer without a name gets one first, which its old and its new code then share. */
function OldPayerRow({ payer, hasNewCode }: PayerStatus) {
  const [text, { name, lastPayment }] = [messages.value, payer];
  const isNaming = useSignal(false);
  const selectPayer = () => {
    if (name) return showNewCode(name);
    isNaming.value = true;
  };
  async function namePayer(getField: (name: string) => string): Promise<void> {
    await wallet.nameOldPayer(payer, getField("name"));
    await showNewCode(getField("name"));
  }
  const label = (
    <span class="description">
      <bdi>{formatPayer(payer)}</bdi>
      <small>{hasNewCode ? text.hasNewCode : text.needsNewCode}</small>
      {lastPayment && (
        <small>
          {text.formatLastPayment(formatAmount(lastPayment.amount), formatDate(lastPayment.timestampMs))}
          <bdi>{lastPayment.memo}</bdi>
        </small>
      )}
    </span>
  );
  return (
    <li>
      <ActionButton class="row link" label={label} onClick={selectPayer} />
      {isNaming.value && (
        <div class="row">
          <Form submitLabel={text.createCode} onSubmit={namePayer}>
            <Field label={text.payerName} name="name" autocapitalize="words" />
          </Form>
        </div>
      )}
    </li>
  );
}

export function Moved({ status }: { status: MoveStatus }) {
  const [text, { summary }] = [messages.value, status];
  const payers = useOldPayers(summary);
  return (
    <Screen title={text.oldWallet}>
      <div class="stack" aria-live="polite">
        <MoveBanner status={status} />
      </div>
      <KeyProgress />
      {summary && <OtherPayments summary={summary} />}
      <section class="stack" aria-label={text.oldPayers}>
        <h2>{text.oldPayers}</h2>
        <p>{text.oldPayersHelp}</p>
        <ul class="card">
          {payers.map((row) => (
            <OldPayerRow key={row.payer.uri} {...row} />
          ))}
        </ul>
        <p class="hint">{text.missingPayersHelp}</p>
      </section>
      {summary && summary.entries.length > 0 && (
        <section class="stack" aria-label={text.oldActivity}>
          <h2>{text.oldActivity}</h2>
          <ul class="card">
            {summary.entries.map((entry) => (
              <EntryRow key={`${entry.sequence}:${entry.id}`} entry={entry} isOldWallet />
            ))}
          </ul>
        </section>
      )}
    </Screen>
  );
}

/** Stays until the money has moved, the member has seen each loss, and every payer has a new code. */
function ForwardingNotice({ status: { failure, isRunning, summary } }: { status: MoveStatus }) {
  const text = messages.value;
  const waitingCount = useOldPayers(summary).filter(({ hasNewCode }) => !hasNewCode).length;
  const isLossNew = summary && summary.otherPayments.length > getSeenValue("seen-other-payment-count");
  const lines = [
    isLossNew && text.formatTakenNotice(formatAmount(summary.taken)),
    failure
      ? text.moveUnfinishedHelp
      : isRunning && summary?.unmoved && text.formatMovingNotice(formatAmount(summary.unmoved)),
    waitingCount > 0 && text.formatWaitingPayers(waitingCount),
  ].filter(Boolean);
  if (lines.length === 0) return null;
  return (
    <div class={isLossNew ? "notice error" : "notice"}>
      {lines.map((line) => (
        <p key={line}>{line}</p>
      ))}
      <a class="action" href={formatRoute("moved")}>
        {text.oldWallet}
      </a>
    </div>
  );
}

export function MoveNotices({ overview: { hasPredecessor } }: { overview: Overview }) {
  const [text, { move, hasMoved }] = [messages.value, walletState.value];
  if (hasMoved) return <MovedElsewhereNotice />;
  if (move) return <ForwardingNotice status={move} />;
  if (!hasPredecessor || getSeenValue("seen-predecessor-count") > 0) return null;
  return (
    <div class="notice">
      {text.notForwarding}
      <button type="button" class="action" onClick={() => setSeenValue("seen-predecessor-count", 1)}>
        {text.done}
      </button>
    </div>
  );
}
