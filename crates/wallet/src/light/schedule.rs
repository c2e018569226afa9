//! The settings that, with public data, determine a light wallet's queries (rule LIGHT-4).

use std::num::NonZeroU8;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Wallet,
    error::{Result, WalletError},
};

/// How much every sync of a light wallet queries, whether or not it was paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    /// Multiplies the lookups and note rows of a sync, and so its traffic.
    pub scale: NonZeroU8,
    /// A sync also covers the earlier syncs whose first block is at most this old. Its free slots
    /// retrieve what did not fit those.
    pub lookback_minutes: u32,
}

impl Default for Schedule {
    /// The lookback outlasts a few pages, and adds nothing to a daily sync.
    fn default() -> Self {
        Self {
            scale: NonZeroU8::MIN,
            lookback_minutes: 10,
        }
    }
}

impl Schedule {
    /// Returns `lookback_minutes` in milliseconds.
    pub fn lookback_ms(self) -> u64 {
        u64::from(self.lookback_minutes) * 60_000
    }
}

impl Wallet {
    /// Returns the schedule of a light wallet.
    pub async fn get_schedule(&self) -> Result<Schedule> {
        self.check_light()?;
        self.read_store(|store| Ok(store.read_retrieval_state()?.schedule))
            .await
    }

    /// Stores the schedule of all later syncs. The gateways can see that it has changed.
    pub async fn set_schedule(&self, schedule: Schedule) -> Result<()> {
        self.check_light()?;
        self.write_store(move |store| {
            let mut state = store.read_retrieval_state()?;
            state.schedule = schedule;
            store.write_retrieval_state(&state)
        })
        .await
    }

    fn check_light(&self) -> Result<()> {
        (self.is_light().then_some(())).ok_or(WalletError::ScanSchedule)
    }
}
