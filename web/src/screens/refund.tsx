/** From a sale to its confirmed refund. */

import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { Field, Form } from "../components/form";
import { ConnectionNotice, KeyProgress } from "../components/notices";
import { Details, EntryDetails } from "../components/result";
import { Screen } from "../components/screen";
import { formatAmount, messages, normalizeAmount } from "../language";
import { wallet } from "../wallet/client";
import type { Entry } from "../wallet/types";
import { confirmPayment } from "./pay";

export function Refund({ sale }: { sale: Entry }) {
  const text = messages.value;
  const review = useSignal<Entry>();
  const initialAmount = useSignal(sale.returnable ?? "");
  const reviewRefund = async (getField: (name: string) => string) => {
    review.value = await wallet.reviewRefund(sale.receipt ?? "", normalizeAmount(getField("amount")));
  };
  useEffect(() => () => void wallet.cancelReview(), []);

  const entry = review.value;
  if (entry) {
    return (
      <Screen key="confirm" title={text.confirmTitle}>
        <EntryDetails entry={entry} />
        <ConnectionNotice />
        <KeyProgress />
        <Form
          submitLabel={text.formatPayButton(formatAmount(entry.total))}
          onSubmit={() => confirmPayment(entry.id)}
          hasTapGuard
        />
      </Screen>
    );
  }
  return (
    <Screen title={text.refund}>
      <Details
        rows={[
          [text.receipt, sale.receipt],
          [text.memo, sale.memo],
          [text.sale, formatAmount(sale.amount)],
          [text.returned, sale.returned && formatAmount(sale.returned)],
        ]}
      />
      <Form submitLabel={text.continue} onSubmit={reviewRefund}>
        <Field
          label={text.amount}
          name="amount"
          class="amount"
          inputmode="decimal"
          defaultValue={initialAmount.value}
        />
      </Form>
    </Screen>
  );
}
