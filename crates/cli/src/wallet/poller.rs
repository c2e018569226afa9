//! Follows the chain for `watch` and `serve`, and says when they may be missing payments.

use shardnote_command::output::print_progress;
use shardnote_wallet::{Wallet, WalletError};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Condition {
    #[default]
    Current,
    Stale,
    Backlog,
    Disconnected,
}

/// Prints one line for each change of the wallet's condition.
#[derive(Default)]
pub(super) struct ChainPoller(Condition);

impl ChainPoller {
    /// Calls `poll_chain` once. A failure of the gateways is not an error.
    pub async fn poll_chain(&mut self, wallet: &Wallet) -> Result<(), WalletError> {
        let (condition, message) = match wallet.poll_chain().await {
            Ok(state) if state.is_stale => (
                Condition::Stale,
                format!(
                    "warning: the newest block is {} s old, so newer payments may be missing; check the gateways, the shard and this machine's clock",
                    state.age_ms / 1000
                ),
            ),
            Ok(state) if state.has_backlog => (
                Condition::Backlog,
                "warning: payments arrive faster than a light wallet's checks read them, so some may appear only with the next complete sync, within 300 epochs".into(),
            ),
            Ok(_) => (Condition::Current, "The wallet is up to date again.".into()),
            Err(error) if error.is_gateway_failure() => {
                (Condition::Disconnected, format!("warning: {error}"))
            }
            Err(error) => return Err(error),
        };
        if std::mem::replace(&mut self.0, condition) != condition {
            print_progress(&message);
        }
        Ok(())
    }
}
