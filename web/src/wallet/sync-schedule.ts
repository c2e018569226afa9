/** Decides when the wallet reads the ledger. No time depends on an incoming payment (rule LIGHT-8). */

import type { WebWallet } from "../../generated/shardnote_web_wallet.js";
import { convertToFailure, type WalletState } from "./types";

const SYNC_INTERVAL_EPOCH_COUNT = 60;
const RETRY_EPOCH_COUNT = 5;
/** A watch lasts for a multiple of this, so that its end does not reveal when an invoice was paid. */
const WATCH_PERIOD_EPOCH_COUNT = 120;

export class SyncSchedule {
  private isVisible = true;
  private isSelling = false;
  private isSyncDue = true;
  private watchTimer?: ReturnType<typeof setInterval>;
  private wakeSignal = Promise.withResolvers<void>();

  constructor(
    private readonly wallet: WebWallet,
    private readonly report: (state: WalletState) => void,
    private readonly onSynced: () => void,
  ) {}

  requestSync(): void {
    this.isSyncDue = true;
    this.wakeSignal.resolve();
  }

  /** A poll would not notice a gap during which the device, and so its monotonic clock, was suspended. */
  setVisible(isVisible: boolean): void {
    this.isVisible = isVisible;
    this.requestSync();
  }

  setSelling(isSelling: boolean): void {
    this.isSelling = isSelling;
    if (!isSelling || this.watchTimer) return;
    this.watchTimer = setInterval(() => {
      if (this.isSelling) return;
      clearInterval(this.watchTimer);
      this.watchTimer = undefined;
    }, WATCH_PERIOD_EPOCH_COUNT * this.wallet.epochMs);
    this.wakeSignal.resolve();
  }

  async runForever(): Promise<never> {
    for (;;) {
      this.wakeSignal = Promise.withResolvers();
      const isPoll = !this.isSyncDue && this.watchTimer !== undefined;
      this.isSyncDue = false;
      const isSynced = this.isVisible && (await this.readLedger(isPoll));
      this.isSyncDue ||= !isSynced;
      if (isSynced && this.watchTimer) continue;
      const epochCount = isSynced ? SYNC_INTERVAL_EPOCH_COUNT : RETRY_EPOCH_COUNT;
      const timer = setTimeout(this.wakeSignal.resolve, epochCount * this.wallet.epochMs);
      await this.wakeSignal.promise;
      clearTimeout(timer);
    }
  }

  private async readLedger(isPoll: boolean): Promise<boolean> {
    this.report({ isSyncing: !isPoll });
    try {
      const isStale = await (isPoll ? this.wallet.pollChain() : this.wallet.sync());
      this.report({ isSyncing: false, connection: isStale ? "stale" : "current", syncFailure: undefined });
      this.onSynced();
      return true;
    } catch (error) {
      const failure = convertToFailure(error);
      // Rule WALLET-4: the page must stop showing the stored balance and payments.
      if (failure.code === "history_conflict") this.report({ fatalFailure: failure });
      const syncFailure = failure.code === "gateways_failed" ? undefined : failure;
      this.report({ isSyncing: false, connection: "offline", syncFailure });
      return false;
    }
  }
}
