/** Remembers which notices the member has seen. */

import { signal } from "@preact/signals";

const KEYS = ["seen-sequence", "seen-other-payment-count", "seen-predecessor-count"] as const;
type SeenKey = (typeof KEYS)[number];

const valueByKey = signal(new Map(KEYS.map((key) => [key, Number(localStorage.getItem(key))])));

export function getSeenValue(key: SeenKey): number {
  return valueByKey.value.get(key) ?? 0;
}

export function setSeenValue(key: SeenKey, value: number): void {
  valueByKey.value = new Map(valueByKey.value).set(key, value);
  localStorage.setItem(key, String(value));
}

export function clearSeenValues(): void {
  for (const key of KEYS) setSeenValue(key, 0);
}
