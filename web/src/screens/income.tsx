/** Proves chosen income that its payer has confirmed, and checks such a proof. */

import { useSignal } from "@preact/signals";
import { FailureNotice, Field, Form, useAction } from "../components/form";
import { Details, ResultBanner } from "../components/result";
import { Screen } from "../components/screen";
import { downloadFile } from "../download";
import { formatAddress, formatAmount, formatDate, messages } from "../language";
import { fetchNetworkFile, wallet } from "../wallet/client";
import type { ConfirmedIncome, Failure, VerifiedIncome } from "../wallet/types";

/** The core refuses a longer text, so a large file is not read to its end. */
const MAX_FILE_BYTE_COUNT = 2 ** 18 + 1;

function readFiles(files: FileList | null): Promise<string[]> {
  return Promise.all([...(files ?? [])].map((file) => file.slice(0, MAX_FILE_BYTE_COUNT).text()));
}

function PaymentRow({ payment: { amount, memo, timestampMs } }: { payment: ConfirmedIncome }) {
  return (
    <>
      <span class="description">
        <bdi>{memo}</bdi>
        <small>{formatDate(timestampMs)}</small>
      </span>
      <b>{formatAmount(amount)}</b>
    </>
  );
}

export function ProveIncome() {
  const text = messages.value;
  const confirmed = useSignal<{ texts: string[]; payments: ConfirmedIncome[] }>();
  const isSaved = useSignal(false);
  const { failure, runAction } = useAction();

  async function openConfirmations(files: FileList | null): Promise<void> {
    [confirmed.value, isSaved.value] = [undefined, false];
    const texts = await readFiles(files);
    const payments = await wallet.listConfirmedIncome(texts);
    if (payments.length > 0) confirmed.value = { texts, payments };
    else if (texts.length > 0) throw { code: "other_payee" } satisfies Failure;
  }

  async function saveProof(getField: (name: string) => string): Promise<void> {
    const { texts = [], payments = [] } = confirmed.value ?? {};
    const ids = payments.map(({ id }) => id).filter(getField);
    isSaved.value = false;
    downloadFile(
      "income-proof.txt",
      "text/plain",
      await wallet.proveIncome(texts, ids, getField("challenge")),
    );
    isSaved.value = true;
  }

  return (
    <Screen title={text.proveIncome}>
      <p>{text.proveIncomeHelp}</p>
      <Field
        label={text.confirmationFiles}
        type="file"
        multiple
        onChange={({ currentTarget }) => runAction(() => openConfirmations(currentTarget.files))}
      />
      <FailureNotice failure={failure} />
      {confirmed.value && (
        <Form submitLabel={text.saveIncomeProof} onSubmit={saveProof}>
          <div class="card">
            {confirmed.value.payments.map((payment) => (
              <label key={payment.id} class="row">
                <PaymentRow payment={payment} />
                <input type="checkbox" name={payment.id} />
              </label>
            ))}
          </div>
          <Field label={text.receivedChallenge} name="challenge" pattern=".*\S.*" />
          <p class="hint" role="status">
            {isSaved.value ? text.incomeProofSaved : text.incomeProofPrivacy}
          </p>
        </Form>
      )}
    </Screen>
  );
}

function IncomeResult({ income: { payments, total } }: { income: VerifiedIncome }) {
  const text = messages.value;
  const groups = new Map<string, ConfirmedIncome[]>();
  for (const payment of payments) {
    const key = `${payment.payer} ${payment.payeeName}`;
    groups.set(key, [...(groups.get(key) ?? []), payment]);
  }
  return (
    <>
      <ResultBanner icon="check" title={text.proofValid} help={text.incomeValidHelp} />
      <p class="amount centered">{formatAmount(total)}</p>
      {[...groups].map(([key, group]) => (
        <section key={key} class="stack">
          <Details
            rows={[
              [text.payerIdentity, formatAddress(group[0]?.payer ?? "")],
              [text.payee, group[0]?.payeeName || text.unnamedPayee],
            ]}
          />
          <ul class="card">
            {group.map((payment) => (
              <li key={payment.id} class="row">
                <PaymentRow payment={payment} />
              </li>
            ))}
          </ul>
        </section>
      ))}
    </>
  );
}

/** It needs no wallet. */
export function CheckIncome() {
  const text = messages.value;
  const files = useSignal<FileList | null>(null);
  const income = useSignal<VerifiedIncome>();

  async function checkIncome(getField: (name: string) => string): Promise<void> {
    const [proof = ""] = await readFiles(files.value);
    const identities = getField("identities")
      .trim()
      .split(/[\s,，]+/);
    income.value = await wallet.checkIncome(
      await fetchNetworkFile(),
      proof,
      identities,
      getField("challenge"),
    );
  }

  return (
    <Screen title={text.checkIncome}>
      {income.value ? (
        <IncomeResult income={income.value} />
      ) : (
        <Form submitLabel={text.continue} onSubmit={checkIncome}>
          <p>{text.checkIncomeHelp}</p>
          <Field label={text.chosenChallenge} name="challenge" pattern=".*\S.*" />
          <Field label={text.payerIdentity} name="identities" />
          <Field
            label={text.incomeProofFile}
            type="file"
            onChange={({ currentTarget }) => {
              files.value = currentTarget.files;
            }}
          />
        </Form>
      )}
    </Screen>
  );
}
