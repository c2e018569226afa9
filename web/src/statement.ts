/** Exports the history as CSV, in the member's language and time zone. */

import { downloadFile } from "./download";
import { formatAddress, formatEntryType, formatMemo, formatPayer, messages } from "./language";
import { wallet } from "./wallet/client";

/** Returns a local time such as `2027-01-31 23:59:59`, which spreadsheets of every locale read as a date. */
function formatLocalTime(timestampMs: number): string {
  const offsetMs = new Date(timestampMs).getTimezoneOffset() * 60_000;
  return new Date(timestampMs - offsetMs).toISOString().slice(0, 19).replace("T", " ");
}

export async function downloadStatement(): Promise<void> {
  const text = messages.value;
  const header = [
    `${text.time} (${Intl.DateTimeFormat().resolvedOptions().timeZone})`,
    text.entryType,
    text.otherParty,
    text.memo,
    text.status,
    text.amount,
    text.fee,
    text.balanceChange,
    text.balance,
  ];
  const rows = (await wallet.listStatement()).map(({ entry, balance, isOldWallet }) => [
    formatLocalTime(entry.timestampMs),
    isOldWallet ? `${text.oldWallet} · ${formatEntryType(entry)}` : formatEntryType(entry),
    entry.payer
      ? formatPayer(entry.payer)
      : entry.direction === "outgoing"
        ? formatAddress(entry.payee ?? "")
        : "",
    entry.returnOf ? formatMemo(entry) || `${text.refundOf} ${entry.returnOf}` : entry.memo,
    text.statuses[entry.status],
    entry.amount,
    entry.fee,
    entry.change,
    balance,
  ]);
  const contents = await wallet.formatStatement([header, ...rows].flat());
  const date = formatLocalTime(Date.now()).slice(0, 10);
  downloadFile(`${text.statementFileName}-${date}.csv`, "text/csv", contents);
}
