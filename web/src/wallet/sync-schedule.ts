/** Decides when the wallet syncs. No time depends on an incoming payment (rule LIGHT-8). */

import type { WebWallet } from "../../generated/shardnote_web_wallet.js";
import { convertToFailure, type WalletState } from "./types";

const SYNC_INTERVAL_EPOCH_COUNT = 60;
const RETRY_EPOCH_COUNT = 5;

export class SyncSchedule {
  private isVisible = true;
  private endWait = () => {};

  constructor(
    private readonly getWallet: () => WebWallet,
    private readonly report: (state: WalletState) => void,
    private readonly onSynced: () => void,
  ) {}

  requestSync(): void {
    this.endWait();
  }

  setVisible(isVisible: boolean): void {
    this.isVisible = isVisible;
    this.requestSync();
  }

  async runForever(): Promise<never> {
    for (;;) {
      const wait = new Promise<void>((resolve) => {
        this.endWait = resolve;
      });
      const isSynced = this.isVisible && (await this.runSync());
      const epochCount = isSynced ? SYNC_INTERVAL_EPOCH_COUNT : RETRY_EPOCH_COUNT;
      const timer = setTimeout(this.endWait, epochCount * this.getWallet().epochMs);
      await wait;
      clearTimeout(timer);
    }
  }

  /** Tells whether the wallet is current. */
  private async runSync(): Promise<boolean> {
    this.report({ isSyncing: true });
    const wallet = this.getWallet();
    const initialByteCount = wallet.receivedByteCount;
    try {
      const isStale = await wallet.sync();
      this.report({ isSyncing: false, connection: isStale ? "stale" : "current", syncFailure: undefined });
      this.onSynced();
      return !isStale;
    } catch (error) {
      const failure = convertToFailure(error);
      // Rule WALLET-4: the page must stop showing the stored balance and payments.
      if (failure.code === "history_conflict") this.report({ fatalFailure: failure });
      const syncFailure = failure.code === "gateways_failed" ? undefined : failure;
      const connection = wallet.receivedByteCount > initialByteCount ? "degraded" : "unreachable";
      this.report({ isSyncing: false, connection, syncFailure });
      return false;
    }
  }
}
