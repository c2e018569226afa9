import { FailureNotice, Field, Form, LanguageField, useLoad } from "../components/form";
import { Screen } from "../components/screen";
import { messages } from "../language";
import { formatRoute } from "../router";
import { fetchNetworkFile, lockWallet, wallet } from "../wallet/client";
import type { Failure } from "../wallet/types";

export function Unlock() {
  const text = messages.value;
  // Unless the file has arrived by the time of the passphrase, the wallet uses its own copy.
  const { value: networkText } = useLoad(fetchNetworkFile);
  return (
    <Screen title={text.unlockTitle} hasLogo onBack={null}>
      <Form
        submitLabel={text.unlock}
        onSubmit={(getField) => wallet.unlockWallet(getField("passphrase"), networkText)}
      >
        <Field label={text.passphrase} name="passphrase" type="password" autocomplete="current-password" />
      </Form>
      <a class="button" href={formatRoute("remove")}>
        {text.forgotPassphrase}
      </a>
      <LanguageField />
    </Screen>
  );
}

export function Stopped({ failure }: { failure: Failure }) {
  return (
    <Screen title={messages.value.stoppedTitle} hasLogo onBack={null}>
      <FailureNotice failure={failure} />
      {failure.code === "history_conflict" ? (
        <a class="button" href={formatRoute("remove")}>
          {messages.value.removeTitle}
        </a>
      ) : (
        <Form submitLabel={messages.value.reopen} onSubmit={lockWallet} />
      )}
    </Screen>
  );
}
