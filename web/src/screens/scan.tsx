import type { ComponentChildren } from "preact";
import { findCode } from "../codes";
import { FailureNotice, Field, Form, useAction } from "../components/form";
import { Scanner } from "../components/scanner";
import { Screen } from "../components/screen";
import { messages } from "../language";
import { replaceRoute } from "../router";

async function openCode(text: string): Promise<void> {
  const code = await findCode(text);
  replaceRoute(code.kind === "proof" ? "check" : "pay", code.text);
}

/** Opens a payment code or a proof, whatever `title` says. */
export function Scan({
  title,
  pasteLabel,
  children,
}: {
  title: string;
  pasteLabel: string;
  children?: ComponentChildren;
}) {
  const { failure, runAction } = useAction();
  return (
    <Screen title={title}>
      <Scanner onScan={(text) => runAction(() => openCode(text))} />
      <FailureNotice failure={failure} />
      <Form submitLabel={messages.value.continue} onSubmit={(getField) => openCode(getField("code"))}>
        <Field label={pasteLabel} name="code" />
      </Form>
      {children}
    </Screen>
  );
}
