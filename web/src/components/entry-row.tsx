import {
  formatAmount,
  formatChange,
  formatEntryType,
  formatMemo,
  formatPayer,
  formatTime,
  messages,
} from "../language";
import { formatRoute } from "../router";
import type { Entry } from "../wallet/types";
import { Icon } from "./icon";

export function formatEntryRoute({ sequence, id }: Entry): string {
  return formatRoute("payment", `${sequence ?? ""}:${id}`);
}

function formatStatus({ isRepeated, returned, status }: Entry): string {
  const text = messages.value;
  if (returned) return text.formatReturned(formatAmount(returned));
  return isRepeated ? text.paidAgain : text.statuses[status];
}

/** Shows what the entry adds to the balance, its fee included. An old wallet's entry has no screen of its own. */
export function EntryRow({ entry, isOldWallet }: { entry: Entry; isOldWallet?: boolean }) {
  const { direction, status, payer } = entry;
  const title =
    [payer && formatPayer(payer), formatMemo(entry)].filter(Boolean).join(" · ") || formatEntryType(entry);
  const statusClass = entry.returned ? "returned" : entry.isRepeated ? "repeated" : status;
  return (
    <li>
      <a
        class={`row entry ${isOldWallet || entry.returned ? "" : direction} ${statusClass}`}
        href={isOldWallet ? undefined : formatEntryRoute(entry)}
      >
        <span class="badge">
          <Icon name={direction === "internal" ? "refresh" : direction} />
        </span>
        <span class="description">
          <bdi>{title}</bdi>
          <small>{formatTime(entry.timestampMs)}</small>
        </span>
        <span class="value">
          <b>{status === "failed" ? formatAmount(entry.amount) : formatChange(entry.change)}</b>
          <small>{formatStatus(entry)}</small>
        </span>
      </a>
    </li>
  );
}
