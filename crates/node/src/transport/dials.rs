//! Random pauses after failed dials.
//!
//! Commonware refuses a peer's connection while it dials that peer, and counts its interval between
//! dials from their start. On a link whose handshake outlasts that interval, two peers would
//! therefore dial and refuse each other forever.

use crate::timing::MAX_DIAL_PAUSE;
use commonware_utils::sync::Mutex;
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};
use tokio::time::Instant;

/// The longest pause as a multiple of the failed dial's duration.
const MAX_PAUSE_FACTOR: u32 = 3;

/// The end of each address's pause.
#[derive(Clone, Default)]
pub(super) struct DialPauses(Arc<Mutex<BTreeMap<SocketAddr, Instant>>>);

/// A dial in progress. Dropping it before [`Self::mark_answered`] starts a pause.
pub(super) struct Dial {
    pauses: Option<DialPauses>,
    address: SocketAddr,
    start_time: Instant,
}

impl DialPauses {
    /// Returns `None` during the pause of `address`.
    pub fn start_dial(&self, address: SocketAddr) -> Option<Dial> {
        let (start_time, mut end_times) = (Instant::now(), self.0.lock());
        end_times.retain(|_, end_time| *end_time > start_time);
        (!end_times.contains_key(&address)).then(|| Dial {
            pauses: Some(self.clone()),
            address,
            start_time,
        })
    }
}

impl Dial {
    pub fn mark_answered(mut self) {
        self.pauses = None;
    }
}

impl Drop for Dial {
    fn drop(&mut self) {
        if let Some(pauses) = &self.pauses {
            let max_pause = (self.start_time.elapsed() * MAX_PAUSE_FACTOR).min(MAX_DIAL_PAUSE);
            let end_time = Instant::now() + max_pause.mul_f64(rand::random());
            pauses.0.lock().insert(self.address, end_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    /// Returns the share of the time in which a node is dialing, if each dial takes 1 s.
    async fn measure_dialing_share(is_answered: bool) -> f64 {
        const DIAL_COUNT: u32 = 500;
        let (pauses, start_time) = (DialPauses::default(), Instant::now());
        for _ in 0..DIAL_COUNT {
            let dial = loop {
                match pauses.start_dial(([127, 0, 0, 1], 1).into()) {
                    Some(dial) => break dial,
                    None => tokio::time::advance(Duration::from_millis(10)).await,
                }
            };
            tokio::time::advance(Duration::from_secs(1)).await;
            if is_answered {
                dial.mark_answered();
            }
        }
        f64::from(DIAL_COUNT) / start_time.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_node_leaves_time_for_its_peer_to_dial() {
        assert!((0.4..0.6).contains(&measure_dialing_share(false).await));
        assert_eq!(measure_dialing_share(true).await, 1.0);
    }
}
