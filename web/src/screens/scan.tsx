import type { ComponentChildren } from "preact";
import { findCode } from "../codes";
import { FailureNotice, Field, Form, useAction } from "../components/form";
import { Scanner } from "../components/scanner";
import { Screen } from "../components/screen";
import { messages } from "../language";
import { replaceRoute } from "../router";

const ROUTE_BY_KIND = { payee: "pay", proof: "check", claim: "claim" } as const;

async function openCode(text: string): Promise<void> {
  const code = await findCode(text);
  replaceRoute(ROUTE_BY_KIND[code.kind], code.text);
}

/** Opens a payment code, a proof or a claim code, whatever `title` says. */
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
