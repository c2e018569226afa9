//! What the status poll has learned about the other members of the committee.

use crate::{membership::PeerId, watch::Watch};
use shardnote_protocol::{genesis::COMMITTEE_SIZE, header::Header};
use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

/// The newest header of the chain whose certificate this node has verified.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tip {
    pub height: u64,
    pub timestamp_ms: u64,
}

/// The result of polling one peer.
#[derive(Clone, Copy, Debug)]
pub struct PeerReport {
    pub peer: PeerId,
    /// When the last status arrived. Until one has, the peer's own values are zero or false.
    pub reply_time: Option<SystemTime>,
    /// When the poll that is still unanswered was first sent.
    pub pending_since: Option<SystemTime>,
    /// At most the height of [`PeerTable::verified_tip`].
    pub height: u64,
    pub is_voting: bool,
    /// Whether the peer can serve a snapshot.
    pub has_state: bool,
    pub has_full_history: bool,
    /// Whether the two clocks differ so much that neither node votes for the other's blocks.
    pub has_distant_clock: bool,
}

/// One [`PeerReport`] for each other member of the committee.
pub struct PeerTable(Watch<Contents>);

struct Contents {
    tip: Tip,
    /// The newest first.
    local_sync_times: [Duration; 3],
    local_sync_start: Option<SystemTime>,
    reports: BTreeMap<PeerId, PeerReport>,
    process_ids: [u64; COMMITTEE_SIZE],
    barred_views: [u64; COMMITTEE_SIZE],
}

impl PeerTable {
    pub(crate) fn new(peers: Vec<PeerId>) -> Self {
        let create_report = |peer| PeerReport {
            peer,
            reply_time: None,
            pending_since: None,
            height: 0,
            is_voting: false,
            has_state: false,
            has_full_history: false,
            has_distant_clock: false,
        };
        Self(Watch::new(Contents {
            tip: Tip::default(),
            process_ids: [0; COMMITTEE_SIZE],
            barred_views: [0; COMMITTEE_SIZE],
            local_sync_times: Default::default(),
            local_sync_start: None,
            reports: (peers.into_iter().map(|peer| (peer, create_report(peer)))).collect(),
        }))
    }

    /// The local head may be newer, by up to one poll interval.
    pub fn verified_tip(&self) -> Tip {
        self.0.read(|contents| contents.tip)
    }

    pub fn list_peers(&self) -> Vec<PeerReport> {
        (self.0).read(|contents| contents.reports.values().copied().collect())
    }

    /// The median duration of the last three syncs of the local log. A sync that a pause has
    /// interrupted says nothing about the next one, so a single sample has no effect.
    pub fn local_sync_time(&self) -> Duration {
        let mut durations = self.0.read(|contents| contents.local_sync_times);
        durations.sort_unstable();
        durations[1]
    }

    /// When the running sync of the local log began.
    pub(crate) fn local_sync_start(&self) -> Option<SystemTime> {
        self.0.read(|contents| contents.local_sync_start)
    }

    pub(crate) fn set_local_sync_start(&self, start_time: Option<SystemTime>) {
        (self.0).update(|contents| contents.local_sync_start = start_time);
    }

    pub(crate) fn record_local_sync(&self, duration: Duration) {
        self.0.update(|contents| {
            contents.local_sync_start = None;
            contents.local_sync_times.rotate_right(1);
            contents.local_sync_times[0] = duration;
        });
    }

    /// The certificate of `header` must have been verified.
    pub(crate) fn raise_tip(&self, header: &Header) {
        let tip = Tip {
            height: header.height,
            timestamp_ms: header.context.timestamp_ms,
        };
        (self.0).update(|contents| contents.tip = contents.tip.max(tip));
    }

    /// By seat, the random id of the local process and of those that have answered last, or 0.
    pub(crate) fn process_ids(&self) -> [u64; COMMITTEE_SIZE] {
        self.0.read(|contents| contents.process_ids)
    }

    pub(crate) fn set_process_id(&self, peer: PeerId, id: u64) {
        (self.0).update(|contents| contents.process_ids[usize::from(peer.index)] = id);
    }

    /// Records that `peer` votes for no block in `view`, because of its start bound.
    pub(crate) fn record_barred_view(&self, peer: PeerId, view: u64) {
        (self.0).update(|contents| contents.barred_views[usize::from(peer.index)] = view);
    }

    /// Waits until `condition` holds for the last barred view of each seat.
    pub(crate) async fn wait_for_barred_views(
        &self,
        condition: impl Fn(&[u64; COMMITTEE_SIZE]) -> bool,
    ) {
        (self
            .0
            .wait_for(|contents| condition(&contents.barred_views).then_some(())))
        .await
    }

    pub(crate) fn update_report(&self, peer: PeerId, update: impl FnOnce(&mut PeerReport)) {
        (self.0).update(|contents| contents.reports.get_mut(&peer).map(update));
    }
}
