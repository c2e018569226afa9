/** The page's connection to the wallet's worker. */

import { signal } from "@preact/signals";
import { proxy, wrap } from "comlink";
import { runWorkers, stopWorkers } from "../workers";
import { deleteRecords } from "./records";
import { convertToFailure, type Failure, type WalletState } from "./types";
import type { WalletWorker } from "./worker";

/** A wallet that was hidden for this long is locked. */
const AUTO_LOCK_MS = 5 * 60_000;
const NETWORK_FILE_TIMEOUT_MS = 30_000;

const worker = new Worker(new URL("./worker.ts", import.meta.url), { type: "module" });
export const wallet = wrap<WalletWorker>(worker);
export const walletState = signal<WalletState>({});
export const isOnline = signal(navigator.onLine);
export const isVisible = signal(!document.hidden);
/** Whether the browser may delete the wallet's data by itself. */
export const isStorageEvictable = signal(false);
/** Announces that a tab has removed the wallet. */
const removalChannel = new BroadcastChannel("wallet-removal");
let hiddenAtMs = Date.now();

function updateState(update: WalletState): void {
  if (update.fatalFailure) {
    worker.terminate();
    stopWorkers("prover");
  }
  if (update.overview && !walletState.value.overview) void requestPersistentStorage();
  walletState.value = { ...walletState.value, ...update };
}

/** Browsers decide by the use of the site so far, so each start asks again. */
async function requestPersistentStorage(): Promise<void> {
  isStorageEvictable.value = !(await navigator.storage?.persisted().catch(() => false));
  if (await navigator.storage?.persist().catch(() => false)) isStorageEvictable.value = false;
}

export function reportFatalError(error: unknown): void {
  updateState({ fatalFailure: convertToFailure(error) });
}

export function lockWallet(): void {
  location.reload();
}

export async function deleteWallet(): Promise<void> {
  await deleteRecords();
  removalChannel.postMessage(null);
}

export async function fetchNetworkFile(): Promise<string> {
  try {
    const response = await fetch("network.toml", {
      cache: "no-cache",
      signal: AbortSignal.timeout(NETWORK_FILE_TIMEOUT_MS),
    });
    if (response.ok) return await response.text();
  } catch (error) {
    throw { code: "gateways_failed", detail: String(error) } satisfies Failure;
  }
  throw { code: "invalid_network" } satisfies Failure;
}

worker.onerror = (event) => reportFatalError(event.message ?? "the wallet's worker failed to load");
// The service worker starts after the wallet's module has loaded, so that their downloads do not compete.
wallet
  .connect(proxy(updateState), proxy(runWorkers))
  .then(() => navigator.serviceWorker?.register("sw.js"), reportFatalError);
removalChannel.onmessage = () => {
  history.replaceState(null, "", location.pathname);
  lockWallet();
};
for (const eventName of ["online", "offline"]) {
  addEventListener(eventName, () => {
    isOnline.value = navigator.onLine;
    void wallet.requestSync();
  });
}
document.addEventListener("visibilitychange", () => {
  if (document.hidden) hiddenAtMs = Date.now();
  else if (walletState.value.overview && Date.now() - hiddenAtMs > AUTO_LOCK_MS) return lockWallet();
  isVisible.value = !document.hidden;
  void wallet.setVisible(!document.hidden);
});
