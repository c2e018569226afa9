/** The current time, for the screens that change with it. */

import { computed, signal } from "@preact/signals";
import { useMemo } from "preact/hooks";
import { walletState } from "./wallet/client";

/** After this long without progress, a screen says so. */
const SLOW_MS = 6000;

const deviceTimeMs = signal(Date.now());
setInterval(() => {
  deviceTimeMs.value = Date.now();
}, 1000);

/** The time of the newest block, extrapolated. Payers apply an expiry by it, whatever this device's clock says. */
export const networkTimeMs = computed(() => deviceTimeMs.value + (walletState.value.clockOffsetMs ?? 0));

/** Tells whether `progress` has kept its value for long. */
export function useIsSlow(progress?: unknown): boolean {
  const startMs = useMemo(() => Date.now(), [progress]);
  return deviceTimeMs.value - startMs > SLOW_MS;
}
