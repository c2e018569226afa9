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
    let failure: MoveStatus["failure"];
    for (const oldWallet of oldWallets.toReversed()) {
      try {
        const { moved } = await oldWallet.continueMove(successor);
        if (oldWallet === oldWallets.at(-1)) this.updateStatus({ moved });
      } catch (error) {
        failure ??= convertToFailure(error);
      }
    }
    this.updateStatus({ isRunning: false, failure });
    if (this.status.moved !== earlierAmount) this.onForwarded();
  }

  private updateStatus(update: Partial<MoveStatus>): void {
    this.status = { ...this.status, ...update };
    this.report(this.status);
  }
}
