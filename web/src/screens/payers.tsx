/** The standing requests of regular payers. */

import { Field, Form, Loading, useLoad } from "../components/form";
import { MovedElsewhereNotice, UnsavedNamesNotice } from "../components/notices";
import { Screen } from "../components/screen";
import { RequestQrCode, ShareButton } from "../components/share";
import { formatPayer, messages } from "../language";
import { formatRoute, pushRoute, replaceRoute } from "../router";
import { wallet, walletState } from "../wallet/client";
import type { Overview } from "../wallet/types";
import { ReceiveTabs } from "./sales";

/** Returns the checksum of a request, which names it in a route. */
function getSelector(uri: string): string {
  return uri.slice(-6);
}

/** Shows the code of the payer `name`, which is new unless the wallet has one. */
export async function showNewCode(name: string): Promise<void> {
  pushRoute("payer", getSelector(await wallet.addPayer(name)));
}

export function Payers({ overview }: { overview: Overview }) {
  const text = messages.value;
  const { value: payers = [] } = useLoad(() => wallet.listPayers());
  // Whoever has the old words can spend what these codes receive.
  if (walletState.value.hasMoved)
    return (
      <Screen title={text.getPaid}>
        <MovedElsewhereNotice />
      </Screen>
    );
  return (
    <Screen title={text.getPaid}>
      <ReceiveTabs />
      <p>{text.payersHelp}</p>
      <ul class="card" aria-label={text.yourCodes}>
        {payers.map((payer) => (
          <li key={payer.uri}>
            <a class="row link" href={formatRoute("payer", getSelector(payer.uri))}>
              <bdi>{formatPayer(payer)}</bdi>
            </a>
          </li>
        ))}
      </ul>
      <UnsavedNamesNotice overview={overview} />
      <Form submitLabel={text.createCode} onSubmit={(getField) => showNewCode(getField("name"))}>
        <Field label={text.payerName} name="name" autocapitalize="words" />
      </Form>
    </Screen>
  );
}

export function PayerCode({ selector }: { selector: string }) {
  const text = messages.value;
  const result = useLoad(async () => {
    const payer = (await wallet.listPayers()).find(({ uri }) => getSelector(uri) === selector);
    if (!payer) replaceRoute("payers");
    return payer;
  });
  const payer = result.value;
  return (
    <Screen title={text.paymentCode} onBack={() => replaceRoute("payers")}>
      {payer ? (
        <>
          <h2 class="centered">
            <bdi>{formatPayer(payer)}</bdi>
          </h2>
          <RequestQrCode request={payer} />
          <input class="code" aria-label={text.paymentCode} value={payer.uri} readonly />
          <p class="hint">{text.payerHelp}</p>
          <ShareButton label={text.shareCode} text={payer.uri} />
          {payer.name === null && (
            <Form
              submitLabel={text.saveName}
              onSubmit={(getField) => wallet.namePayer(payer.uri, getField("name")).then(result.reload)}
            >
              <Field label={text.payerName} name="name" autocapitalize="words" />
            </Form>
          )}
        </>
      ) : (
        <Loading result={result} />
      )}
    </Screen>
  );
}
