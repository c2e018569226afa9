/** Moves the money to new recovery words. */

import { useSignal } from "@preact/signals";
import { Field, Form } from "../components/form";
import { Screen } from "../components/screen";
import { CheckWords, ShowWords } from "../components/words";
import { formatAmount, messages } from "../language";
import { replaceRoute } from "../router";
import { fetchNetworkFile, wallet } from "../wallet/client";
import type { Failure, Overview } from "../wallet/types";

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
