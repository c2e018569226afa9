/** Invoices for single sales. */

import { useEffect } from "preact/hooks";
import { networkTimeMs } from "../clock";
import { ActionButton, AmountFields, Form, Loading, useLoad } from "../components/form";
import { ConnectionNotice, RepeatedPaymentNotice, UpdateStatus } from "../components/notices";
import { Details, ResultBanner, ReturnedBanner } from "../components/result";
import { Screen } from "../components/screen";
import { RequestQrCode, ShareButton } from "../components/share";
import { formatAmount, formatTime, messages, normalizeAmount } from "../language";
import { formatLink, formatRoute, replaceRoute, route } from "../router";
import { isVisible, wallet, walletState } from "../wallet/client";
import type { Invoice, Overview } from "../wallet/types";

const SHORT_LIFETIME_SECONDS = 15 * 60;
const LONG_LIFETIME_SECONDS = 7 * 24 * 3600;

export function ReceiveTabs() {
  const tabs = [
    ["sell", messages.value.oneSale],
    ["payers", messages.value.regularPayer],
  ] as const;
  return (
    <nav class="columns tabs">
      {tabs.map(([name, label]) => (
        <a key={name} href={formatRoute(name)} aria-current={route.value.name === name && "page"}>
          {label}
        </a>
      ))}
    </nav>
  );
}

function SalesTotal({ overview: { sales } }: { overview: Overview }) {
  const text = messages.value;
  return (
    <section class="card row" aria-label={text.salesToday}>
      <span class="description">
        {text.salesToday}
        <small>
          {text.formatSaleCount(sales.count)}
          {sales.returned && ` · ${text.formatReturned(formatAmount(sales.returned))}`}
        </small>
      </span>
      <b>{formatAmount(sales.total)}</b>
    </section>
  );
}

/** The wallet watches only the invoice on the screen, so the payment of another one needs a sync. */
function SalesAge({ overview }: { overview: Overview }) {
  return (
    <div class="age">
      <UpdateStatus overview={overview} />
    </div>
  );
}

async function createInvoice(getField: (name: string) => string): Promise<void> {
  const { id } = await wallet.createInvoice(
    normalizeAmount(getField("amount")),
    getField("memo"),
    Number(getField("lifetime")),
  );
  replaceRoute("invoice", id);
}

/** Only a sync sets the status `expired`. */
function hasExpired({ status, expires_at_ms }: Invoice): boolean {
  return status === "expired" || networkTimeMs.value > (expires_at_ms ?? Number.POSITIVE_INFINITY);
}

function UnpaidInvoices({ overview }: { overview: Overview }) {
  const text = messages.value;
  const { value: invoices = [] } = useLoad(
    () => wallet.listUnpaidInvoices(),
    `${overview.sales.count} ${overview.syncedAtMs}`,
  );
  if (invoices.length === 0) return null;
  return (
    <section class="stack" aria-label={text.unpaidInvoices}>
      <h2>{text.unpaidInvoices}</h2>
      <p class="hint">{text.unpaidInvoicesHelp}</p>
      <ul class="card">
        {invoices.map((invoice) => (
          <li key={invoice.id}>
            <a class="row link" href={formatRoute("invoice", invoice.id)}>
              <span class="description">
                <bdi>{invoice.memo || text.oneSale}</bdi>
                <small>
                  {hasExpired(invoice)
                    ? text.expired
                    : text.formatExpiry(formatTime(invoice.expires_at_ms ?? 0))}
                </small>
              </span>
              <b>{invoice.amount && formatAmount(invoice.amount)}</b>
            </a>
          </li>
        ))}
      </ul>
    </section>
  );
}

export function Sell({ overview }: { overview: Overview }) {
  const text = messages.value;
  return (
    <Screen title={text.getPaid}>
      <ReceiveTabs />
      <RepeatedPaymentNotice overview={overview} />
      <Form submitLabel={text.showCode} onSubmit={createInvoice}>
        <AmountFields />
        <label class="field inline">
          {text.validFor}
          <select name="lifetime">
            <option value={SHORT_LIFETIME_SECONDS}>{text.shortLifetime}</option>
            <option value={LONG_LIFETIME_SECONDS}>{text.longLifetime}</option>
          </select>
        </label>
      </Form>
      <SalesTotal overview={overview} />
      <SalesAge overview={overview} />
      <ConnectionNotice />
      <UnpaidInvoices overview={overview} />
    </Screen>
  );
}

function InvoiceStatus({ invoice, overview }: { invoice: Invoice; overview: Overview }) {
  const text = messages.value;
  const receivedText = text.formatReceived(formatAmount(invoice.received));
  if (invoice.outcome === "paid") {
    if (invoice.payment_count > 1 && invoice.status === "overpaid") {
      const title = text.formatPaidTimes(invoice.payment_count);
      return <ResultBanner icon="warning" title={title} help={`${receivedText} ${text.paidAgainHelp}`} />;
    }
    const sale = overview.entries.find(
      ({ receipt, returned }) => returned && receipt === invoice.receipts[0],
    );
    if (sale?.returned) return <ReturnedBanner amount={sale.returned} />;
    const helpByStatus: Record<string, string> = { paid_late: text.paidLateHelp, overpaid: receivedText };
    return (
      <ResultBanner icon="check" title={text.paid} help={helpByStatus[invoice.status] ?? text.paidHelp} />
    );
  }
  const partialNotice = invoice.status === "underpaid" && <p class="notice">{receivedText}</p>;
  if (hasExpired(invoice)) {
    const help = invoice.outcome === "unpaid" ? text.expiredHelp : text.expiredWaitHelp;
    return (
      <>
        <ResultBanner icon="cross" title={text.expired} help={help} />
        {partialNotice}
      </>
    );
  }
  return (
    <>
      <RequestQrCode request={invoice} />
      <p class="centered busy">{text.waiting}</p>
      {partialNotice}
      {invoice.expires_at_ms && (
        <small class="centered">{text.formatExpiry(formatTime(invoice.expires_at_ms))}</small>
      )}
      <ShareButton label={text.shareLink} text={formatLink("pay", invoice.uri)} />
    </>
  );
}

function WatchedInvoice({ invoice, overview }: { invoice: Invoice; overview: Overview }) {
  const isWatched =
    isVisible.value && networkTimeMs.value < (invoice.final_after_ms ?? Number.POSITIVE_INFINITY);
  useEffect(() => {
    if (isWatched) void wallet.watchInvoice(invoice.id);
    return () => void wallet.watchInvoice(undefined);
  }, [isWatched]);
  return (
    <>
      <div class="centered">
        <p class="amount">{invoice.amount && formatAmount(invoice.amount)}</p>
        <bdi>{invoice.memo}</bdi>
      </div>
      <ConnectionNotice progress={isWatched ? walletState.value.changeCount : undefined} />
      <div class="stack" aria-live="polite">
        <InvoiceStatus invoice={invoice} overview={overview} />
      </div>
      {invoice.receipts.length > 0 && (
        <Details rows={[[messages.value.receipt, invoice.receipts.join(" ")]]} />
      )}
      <SalesTotal overview={overview} />
      <SalesAge overview={overview} />
      <ActionButton
        class="button primary bottom"
        label={messages.value.nextSale}
        onClick={() => replaceRoute("sell")}
        hasTapGuard
      />
    </>
  );
}

export function Sale({ id, overview }: { id: string; overview: Overview }) {
  const { invoice } = walletState.value;
  const result = useLoad(() => wallet.selectInvoice(id));
  return (
    <Screen title={messages.value.getPaid} onBack={() => replaceRoute("sell")}>
      {invoice?.id === id ? (
        <WatchedInvoice invoice={invoice} overview={overview} />
      ) : (
        <Loading result={result} />
      )}
    </Screen>
  );
}
