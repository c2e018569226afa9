//! Follows the chain for `watch` and `serve`, and says when they may be missing payments.

use std::convert::Infallible;

use shardnote_command::output::print_progress;
use shardnote_wallet::{SyncState, Wallet, WalletError};
use tokio::sync::watch;

use super::messages::STALE_WARNING;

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
struct ChainPoller(Condition);

/// Polls until the wallet itself fails. After each poll it sends whether any has succeeded (rule TILL-3).
pub(super) async fn follow_chain(
    wallet: &Wallet,
    poll_sender: watch::Sender<bool>,
) -> Result<Infallible, WalletError> {
    let (_polling, mut poller) = (wallet.begin_polling(), ChainPoller::default());
    loop {
        let result = wallet.poll_chain().await;
        poll_sender.send_modify(|has_synced| *has_synced |= result.is_ok());
        poller.report_poll(result)?;
    }
}

impl ChainPoller {
    /// Neither a failure of the gateways nor a locked database is an error.
    fn report_poll(&mut self, result: Result<SyncState, WalletError>) -> Result<(), WalletError> {
        let (condition, message) = match result {
            Ok(state) if state.is_stale => (Condition::Stale, STALE_WARNING.into()),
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
