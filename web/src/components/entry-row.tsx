import { formatAmount, formatTime, messages } from "../language";
import { formatRoute } from "../router";
import type { Entry } from "../wallet/types";
import { Icon } from "./icon";

export function EntryRow({ entry }: { entry: Entry }) {
  const { direction, status } = entry;
  const amount = formatAmount(direction === "internal" ? entry.fee : entry.amount);
  return (
    <li>
      <a
        class={`row entry ${direction} ${status}`}
        href={formatRoute("payment", `${entry.sequence ?? ""}:${entry.id}`)}
      >
        <span class="badge">
          <Icon name={direction === "internal" ? "refresh" : direction} />
        </span>
        <span class="description">
          <bdi>{entry.memo || entry.requestName || messages.value.directions[direction]}</bdi>
          <small>{formatTime(entry.timestampMs)}</small>
        </span>
        <span class="value">
          <b>{direction === "incoming" ? `+${amount}` : `−${amount}`}</b>
          <small>{messages.value.statuses[status]}</small>
        </span>
      </a>
    </li>
  );
}
