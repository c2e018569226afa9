/** Keeps a stream of certified records open for the invoice on the screen, whether or not it is paid (rule LIGHT-8). */

import type { WebWallet } from "../../generated/shardnote_web_wallet.js";

/** A watch ends after a multiple of this, or with the next invoice, so that its end does not reveal a payment. */
const PERIOD_EPOCH_COUNT = 30;

export class InvoiceWatch {
  private selectedId?: string;
  private runningId?: string;

  constructor(private readonly wallet: WebWallet) {}

  selectInvoice(id: string | undefined): void {
    this.selectedId = id;
    if (this.runningId === undefined) void this.runPeriods();
    else if (id !== undefined && id !== this.runningId) this.wallet.stopWatch();
  }

  private async runPeriods(): Promise<void> {
    for (this.runningId = this.selectedId; this.runningId; this.runningId = this.selectedId) {
      const minDuration = new Promise((resolve) => setTimeout(resolve, this.wallet.epochMs));
      // The next sync reports the failure. Only an unpaid invoice can fail a whole period, so that causes no request.
      await this.wallet.watchInvoice(this.runningId, PERIOD_EPOCH_COUNT).catch(() => minDuration);
    }
  }
}
