/** Forwards the money of the wallets that the member has moved from. */

import type { WebWallet } from "../../generated/shardnote_web_wallet.js";
import { convertToFailure, type MoveStatus } from "./types";

export class Forwarder {
  private status: MoveStatus = { isRunning: false };

  constructor(
    private readonly report: (status: MoveStatus) => void,
    private readonly onForwarded: () => void,
  ) {}

  /** Does nothing while an earlier call runs. The status has the amount of the newest of `oldWallets`. */
  async forwardMoney(oldWallets: WebWallet[], successor: WebWallet): Promise<void> {
    if (oldWallets.length === 0 || this.status.isRunning) return;
    const earlierAmount = this.status.moved;
    this.updateStatus({ isRunning: true });
    await this.updateSummary(successor);
    let [moved, failure]: [MoveStatus["moved"], MoveStatus["failure"]] = [earlierAmount, undefined];
    for (const oldWallet of oldWallets.toReversed()) {
      try {
        const report = await oldWallet.continueMove(successor);
        if (oldWallet === oldWallets.at(-1)) moved = report.moved;
      } catch (error) {
        failure ??= convertToFailure(error);
      }
    }
    // One update, so that the page never has the result without what other devices have taken.
    this.updateStatus({ isRunning: false, moved, failure, summary: await successor.summarizeOldWallets() });
    if (moved !== earlierAmount) this.onForwarded();
  }

  async updateSummary(successor: WebWallet): Promise<void> {
    this.updateStatus({ summary: await successor.summarizeOldWallets() });
  }

  private updateStatus(update: Partial<MoveStatus>): void {
    this.status = { ...this.status, ...update };
    this.report(this.status);
  }
}
