//! `schedule`, and the warning about payments that a light wallet's schedule has not retrieved.

use std::num::NonZeroU8;

use anyhow::Result;
use clap::Args;
use serde_json::json;
use shardnote_command::output::{Report, print_progress};
use shardnote_wallet::{Schedule, SyncState, Wallet};

/// The time that the suggested lookback leaves for the syncs that retrieve the backlog.
const LOOKBACK_MARGIN_MINUTES: u64 = 60;

#[derive(Args)]
pub(super) struct ScheduleArguments {
    /// Multiply the lookups and note rows of every sync, and its traffic, by 1 to 255 [initially 1]
    #[arg(long, value_name = "FACTOR")]
    scale: Option<NonZeroU8>,
    /// Make every sync cover the earlier syncs of this many minutes again [initially 10]
    #[arg(long = "lookback", value_name = "MINUTES")]
    lookback_minutes: Option<u32>,
}

impl ScheduleArguments {
    pub async fn update_schedule(self, wallet: &Wallet) -> Result<Report> {
        let stored = wallet.get_schedule().await?;
        let schedule = Schedule {
            scale: self.scale.unwrap_or(stored.scale),
            lookback_minutes: self.lookback_minutes.unwrap_or(stored.lookback_minutes),
        };
        if schedule != stored {
            wallet.set_schedule(schedule).await?;
            print_progress("Note: the gateways can see that the schedule has changed.");
        }
        let Schedule {
            scale,
            lookback_minutes,
        } = schedule;
        Ok(Report::new(
            json!({ "scale": scale, "lookback_minutes": lookback_minutes }),
            format!("Every sync has scale {scale} and a lookback of {lookback_minutes} minutes."),
        ))
    }
}

/// Warns when a backlog appears, and when the lookback no longer covers it.
#[derive(Default)]
pub(super) struct BacklogWarning {
    /// Whether the lookback covered the backlog of the last state, if that had one.
    was_covered: Option<bool>,
}

impl BacklogWarning {
    pub async fn report_state(&mut self, wallet: &Wallet, state: SyncState) -> Result<()> {
        let Some(age_ms) = state.backlog_age_ms else {
            self.was_covered = None;
            return Ok(());
        };
        let is_covered = age_ms < wallet.get_schedule().await?.lookback_ms();
        if self.was_covered.replace(is_covered) != Some(is_covered) {
            let advice = match is_covered {
                true => "further syncs within the lookback retrieve them; `wallet schedule --scale 4` does so faster"
                    .into(),
                false => format!(
                    "nothing is lost: run `wallet schedule --scale 4 --lookback {}` and sync, or restore the wallet",
                    (age_ms / 60_000 + LOOKBACK_MARGIN_MINUTES).next_power_of_two()
                ),
            };
            print_progress(&format!(
                "warning: LIGHT-4: more payments may be waiting than one sync retrieves, so the balance may be too low; {advice}"
            ));
        }
        Ok(())
    }
}
