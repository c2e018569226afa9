/** Moves the money to new recovery words, and lists the payers who need a new code. */

import { useSignal } from "@preact/signals";
import { ActionButton, FailureNotice, Field, Form, useLoad } from "../components/form";
import { KeyProgress } from "../components/notices";
import { ResultBanner } from "../components/result";
import { Screen } from "../components/screen";
import { CheckWords, ShowWords } from "../components/words";
import { formatAmount, formatPayer, messages } from "../language";
import { formatRoute, replaceRoute } from "../router";
import { fetchNetworkFile, wallet, walletState } from "../wallet/client";
import type { Failure, MoveStatus, Overview } from "../wallet/types";
import { showNewCode } from "./payers";

type Step = "explanation" | "words" | "check" | "confirmation";

export function Move({ overview }: { overview: Overview }) {
  const text = messages.value;
  const step = useSignal<Step>("explanation");
  const words = useSignal<string[]>([]);
  const showStep = (next: Step) => () => {
    step.value = next;
  };

  async function prepareWallet(): Promise<void> {
    words.value = await wallet.prepareWallet(await fetchNetworkFile());
    step.value = "words";
  }

  async function moveWallet(getField: (name: string) => string): Promise<void> {
    // The old wallet would refuse the transaction that such an order still needs.
    if (overview.entries.some(({ sequence, status }) => sequence === null && status === "pending")) {
      throw { code: "funds_locked" } satisfies Failure;
    }
    await wallet.moveWallet(getField("passphrase"));
    replaceRoute("moved");
  }

  switch (step.value) {
    case "explanation":
      return (
        <Screen key="explanation" title={text.moveTitle} onBack={() => replaceRoute("settings")}>
          {text.moveHelp.map((paragraph) => (
            <p key={paragraph}>{paragraph}</p>
          ))}
          <Form submitLabel={text.showNewWords} onSubmit={prepareWallet} />
        </Screen>
      );
    case "words":
      return (
        <ShowWords words={words.value} onBack={showStep("explanation")} onContinue={showStep("check")} />
      );
    case "check":
      return (
        <CheckWords words={words.value} onBack={showStep("words")} onContinue={showStep("confirmation")} />
      );
    case "confirmation":
      return (
        <Screen key="confirmation" title={text.moveTitle} onBack={showStep("words")}>
          <p class="amount centered">{overview.balance && formatAmount(overview.balance)}</p>
          <p>{text.formatMoveConfirmation(formatAmount(overview.fee))}</p>
          <Form submitLabel={text.moveButton} onSubmit={moveWallet}>
            <Field
              label={text.passphrase}
              name="passphrase"
              type="password"
              autocomplete="current-password"
            />
          </Form>
        </Screen>
      );
  }
}

/** Returns the payers of the old wallet, and whether each has a code of the new one. */
async function listOldPayers(): Promise<{ name: string; hasNewCode: boolean }[]> {
  const [oldPayers, newPayers] = await Promise.all([wallet.listOldPayers(), wallet.listPayers()]);
  return oldPayers
    .map(formatPayer)
    .map((name) => ({ name, hasNewCode: newPayers.some((payer) => payer.name === name) }));
}

function MoveBanner({ status: { moved, failure, isRunning } }: { status: MoveStatus }) {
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
  if (moved === "0.00")
    return <ResultBanner icon="warning" title={text.nothingMoved} help={text.nothingMovedHelp} />;
  return <ResultBanner icon="check" title={text.formatMoved(formatAmount(moved))} help={text.movedHelp} />;
}

export function Moved({ status }: { status: MoveStatus }) {
  const text = messages.value;
  const { value: payers = [] } = useLoad(listOldPayers, status.moved);
  return (
    <Screen title={text.oldWallet}>
      <div class="stack" aria-live="polite">
        <MoveBanner status={status} />
      </div>
      <KeyProgress />
      {payers.length > 0 && (
        <section class="stack" aria-label={text.oldPayers}>
          <h2>{text.oldPayers}</h2>
          <p>{text.oldPayersHelp}</p>
          <ul class="card">
            {payers.map(({ name, hasNewCode }) => (
              <li key={name}>
                <ActionButton
                  class="row link"
                  label={
                    <span class="description">
                      <bdi>{name}</bdi>
                      <small>{hasNewCode ? text.hasNewCode : text.needsNewCode}</small>
                    </span>
                  }
                  onClick={() => showNewCode(name)}
                />
              </li>
            ))}
          </ul>
        </section>
      )}
    </Screen>
  );
}

/** Stays on the home screen until the money has moved and every payer has a new code. */
export function MoveNotice() {
  const [text, { move, hasMoved }] = [messages.value, walletState.value];
  const { value: payers = [] } = useLoad(listOldPayers, move?.moved);
  if (hasMoved) return <FailureNotice failure={{ code: "wallet_moved" }} />;
  const waitingCount = payers.filter(({ hasNewCode }) => !hasNewCode).length;
  if (!move || (!move.failure && waitingCount === 0)) return null;
  return (
    <div class="notice">
      {move.failure ? text.moveUnfinishedHelp : text.formatWaitingPayers(waitingCount)}
      <a class="action" href={formatRoute("moved")}>
        {text.oldWallet}
      </a>
    </div>
  );
}
