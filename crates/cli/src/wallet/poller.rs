//! Follows the chain for `watch` and `serve`, and says when they may be missing payments.

use std::convert::Infallible;

use serde::Serialize;
use shardnote_command::output::print_progress;
use shardnote_wallet::{SyncState, Wallet, WalletError};
use tokio::sync::watch;
use utoipa::ToSchema;

use super::messages::STALE_WARNING;

/// `stale`: newer payments may be missing. `disconnected`: no gateway answers. `locked`: another
/// process blocks the wallet's database.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
#[schema(as = HealthStatus)]
pub(super) enum Condition {
    #[default]
    Starting,
    #[serde(rename = "ok")]
    Current,
    Stale,
    Disconnected,
    Locked,
}

#[derive(Clone, Copy, Default)]
pub(super) struct PollStatus {
    /// Whether any poll has succeeded (rule TILL-3).
    pub has_synced: bool,
    pub condition: Condition,
}

/// Prints one line for each change of the wallet's condition.
struct ChainPoller(Condition);

/// Polls until the wallet itself fails. It sends a status after each poll.
pub(super) async fn follow_chain(
    wallet: &Wallet,
    poll_sender: watch::Sender<PollStatus>,
) -> Result<Infallible, WalletError> {
    let (_polling, mut poller) = (wallet.begin_polling(), ChainPoller(Condition::Current));
    loop {
        let result = wallet.poll_chain().await;
        let has_synced = poll_sender.borrow().has_synced || result.is_ok();
        poller.report_poll(result)?;
        poll_sender.send_replace(PollStatus {
            has_synced,
            condition: poller.0,
        });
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
        let mut poller = ChainPoller(Condition::Current);
        assert!(poller.report_poll(Err(WalletError::DatabaseLocked)).is_ok());
        assert!(poller.report_poll(Err(WalletError::DiskFull)).is_err());
    }
}
