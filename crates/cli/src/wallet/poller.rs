//! Follows the chain for `watch` and `serve`, and says when they may be missing payments.

use shardnote_command::output::print_progress;
use shardnote_wallet::{SyncState, Wallet, WalletError};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Condition {
    #[default]
    Current,
    Stale,
    Disconnected,
    Locked,
}

/// Prints one line for each change of the wallet's condition.
#[derive(Default)]
pub(super) struct ChainPoller(Condition);

impl ChainPoller {
    /// Calls `poll_chain` once. Neither a failure of the gateways nor a locked database is an error.
    pub async fn poll_chain(&mut self, wallet: &Wallet) -> Result<(), WalletError> {
        self.report_poll(wallet.poll_chain().await)
    }

    fn report_poll(&mut self, result: Result<SyncState, WalletError>) -> Result<(), WalletError> {
        let (condition, message) = match result {
            Ok(state) if state.is_stale => (
                Condition::Stale,
                format!(
                    "warning: the newest block is {} s old, so newer payments may be missing; check the gateways, the shard and this machine's clock",
                    state.age_ms / 1000
                ),
            ),
            Ok(_) => (Condition::Current, "The wallet is up to date again.".into()),
            Err(error) if error.is_gateway_failure() => {
                (Condition::Disconnected, format!("warning: {error}"))
            }
            Err(error @ WalletError::DatabaseLocked) => {
                (Condition::Locked, format!("warning: {error}"))
            }
            Err(error) => return Err(error),
        };
        if std::mem::replace(&mut self.0, condition) != condition {
            print_progress(&message);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polling_outlasts_a_locked_database_but_not_a_full_disk() {
        let mut poller = ChainPoller::default();
        assert!(poller.report_poll(Err(WalletError::DatabaseLocked)).is_ok());
        assert!(poller.report_poll(Err(WalletError::DiskFull)).is_err());
    }
}
