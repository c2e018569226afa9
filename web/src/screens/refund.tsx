/** From a sale to its confirmed refund. */

import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { Field, Form } from "../components/form";
import { ConnectionNotice, KeyProgress } from "../components/notices";
import { Details, EntryDetails } from "../components/result";
import { Screen } from "../components/screen";
import { formatAmount, messages, normalizeAmount } from "../language";
import { wallet } from "../wallet/client";
import { convertToFailure, type Entry } from "../wallet/types";
import { confirmPayment } from "./pay";

export function Refund({ sale }: { sale: Entry }) {
  const text = messages.value;
  const review = useSignal<Entry>();
  const initialAmount = useSignal(sale.returnable ?? "");
  /** The number of the sale's earlier refunds of the reviewed amount. */
  const equalCount = useSignal(0);
  const reviewRefund = async (getField: (name: string) => string) => {
    const [receipt, amount] = [sale.receipt ?? "", normalizeAmount(getField("amount"))];
    equalCount.value = 0;
    try {
      review.value = await wallet.reviewRefund(receipt, amount, 0);
    } catch (error) {
      const { code, number } = convertToFailure(error);
      if (code !== "refund_repeated" || !number) throw error;
      equalCount.value = number;
      review.value = await wallet.reviewRefund(receipt, amount, number);
    }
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
        >
          {equalCount.value > 0 && (
            <label class="field inline">
              {text.formatRefundAgain(equalCount.value)}
              <input type="checkbox" required />
            </label>
          )}
        </Form>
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
