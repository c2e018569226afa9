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

/** Shows what the entry adds to the balance, its fee included. */
export function EntryRow({ entry }: { entry: Entry }) {
  const [{ direction, status, payer }, memo] = [entry, formatMemo(entry)];
  const title =
    [payer && formatPayer(payer), !payer?.isOldWallet && memo].filter(Boolean).join(" · ") ||
    formatEntryType(entry);
  return (
    <li>
      <a
        class={`row entry ${direction} ${entry.isRepeated ? "repeated" : status}`}
        href={formatEntryRoute(entry)}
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
          <small>{entry.isRepeated ? messages.value.paidAgain : messages.value.statuses[status]}</small>
        </span>
      </a>
    </li>
  );
}
