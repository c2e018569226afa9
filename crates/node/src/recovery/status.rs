//! The status poll, by which a node learns its peers' heights, and what they know of its own key.

use super::{
    Recovery,
    message::{PeerStatus, Request, Response},
    restart::check_abandonment,
};
use crate::{
    NodeError, Phase, consensus::find_uncovered_vote, membership::PeerId, replica::Replica,
    runtime::Runtime, timing::PollSample,
};
use commonware_macros::select;
use commonware_utils::SystemTimeExt;
use futures::{StreamExt, TryStreamExt, stream::FuturesUnordered};
use shardnote_protocol::{
    certificate::HeaderProof,
    genesis::{COMMITTEE_SIZE, QUORUM_SIZE},
};
use std::{
    convert::Infallible,
    sync::atomic::Ordering,
    time::{Duration, SystemTime},
};

/// With the local node, this many peers are a quorum.
const QUORUM_PEER_COUNT: usize = QUORUM_SIZE - 1;
/// A conflict of process ids is logged when this many consecutive statuses of one peer show it. A
/// restart causes one for a poll or two.
const CONFLICT_STATUS_COUNT: u32 = 5;

/// Returns [`PeerStatus::process_ids`] of the local node.
fn list_process_ids(replica: &Replica, now: SystemTime) -> [u64; COMMITTEE_SIZE] {
    let mut ids = replica.peers.process_ids();
    for report in replica.peers.list_peers() {
        if report
            .pending_since
            .is_some_and(|time| time + replica.timeouts().status_interval < now)
        {
            ids[usize::from(report.peer.index)] = 0;
        }
    }
    ids
}

/// For each seat, two conflicting process ids, and how many consecutive statuses of one peer have
/// shown them. Restarts in a row cause conflicts of different seats or ids.
#[derive(Default)]
struct ConflictCounter([((u64, u64), u32); COMMITTEE_SIZE]);

impl ConflictCounter {
    /// Returns the seats whose conflict must be logged now.
    fn record_status(
        &mut self,
        own_ids: [u64; COMMITTEE_SIZE],
        peer_ids: [u64; COMMITTEE_SIZE],
    ) -> Vec<usize> {
        let is_due = |&index: &usize| {
            let (own_id, peer_id) = (own_ids[index], peer_ids[index]);
            let ids = (own_id.min(peer_id), own_id.max(peer_id));
            let (previous_ids, previous_count) = self.0[index];
            let count = if ids == previous_ids {
                previous_count % CONFLICT_STATUS_COUNT + 1
            } else {
                1
            };
            self.0[index] = (ids, count);
            ids.0 != 0 && ids.0 != ids.1 && count == CONFLICT_STATUS_COUNT
        };
        (0..COMMITTEE_SIZE).filter(is_due).collect()
    }
}

/// Answers `requester`, which has verified a certificate of `known_height`.
pub(super) fn answer_status(
    replica: &Replica,
    requester: PeerId,
    known_height: u64,
    now: SystemTime,
) -> Response {
    let (chain, head) = (&replica.chain, replica.chain.head());
    // Rule RESTART-2: a requester that is ahead may be on an abandoned branch.
    let has_record = head.state.header.last_record().is_some();
    let is_news = head.height() > known_height || has_record && head.height() < known_height;
    let certificate = (head.certificate.as_ref()).filter(|_| is_news);
    Response::Status(PeerStatus {
        height: head.height(),
        head: certificate.map(|certificate| {
            Box::new(HeaderProof {
                header: head.state.header.clone(),
                descendants: Vec::new(),
                certificate: certificate.clone(),
            })
        }),
        held_vote: replica.held_votes.lock().get_last_vote(requester),
        is_voting: chain.phase() == Phase::Voting,
        has_state: chain.has_state(),
        has_full_history: chain.has_full_history(),
        sync_time_us: replica.peers.local_sync_time().as_micros() as u64,
        process_ids: list_process_ids(replica, now),
        time_ms: now.epoch_millis(),
    })
}

impl<E: Runtime> Recovery<E> {
    /// Polls every peer once in each epoch, in every phase.
    pub(super) async fn poll_continuously(&self) -> Result<Infallible, NodeError> {
        let poll_peer = async |&peer: &PeerId| -> Result<Infallible, NodeError> {
            let mut conflicts = ConflictCounter::default();
            loop {
                let status = self.poll_peer(peer).await?;
                let own_ids = list_process_ids(&self.replica, self.context.current());
                for index in conflicts.record_status(own_ids, status.process_ids) {
                    let node = PeerId {
                        index: index as u8,
                        ..peer
                    };
                    tracing::error!(%node, witness = %peer, "one key runs twice: the witness is connected to another process of this node. Stop one of them");
                }
                self.context
                    .sleep(self.replica.timeouts().status_interval)
                    .await;
            }
        };
        let mut polls: FuturesUnordered<_> = self.client.peers.iter().map(poll_peer).collect();
        select! {
            result = polls.next() => result.expect("a committee has other members"),
            result = self.watch_abandonment() => result,
        }
    }

    /// Rule RESTART-2. The peers may have stopped for the same record, and answer no poll.
    async fn watch_abandonment(&self) -> Result<Infallible, NodeError> {
        loop {
            (self.context.sleep(self.replica.timeouts().status_interval)).await;
            check_abandonment(&self.replica)?;
        }
    }

    /// Waits until `QUORUM_PEER_COUNT` peers have reported their status.
    pub(super) async fn poll_quorum(&self) -> Result<(), NodeError> {
        let poll_peer = async |&peer: &PeerId| self.poll_peer(peer).await.map(drop);
        let polls: FuturesUnordered<_> = self.client.peers.iter().map(poll_peer).collect();
        polls.take(QUORUM_PEER_COUNT).try_collect().await
    }

    /// Waits for the status of `peer`, verifies what it can, and records the result.
    async fn poll_peer(&self, peer: PeerId) -> Result<PeerStatus, NodeError> {
        let (replica, start_time) = (&self.replica, self.context.current());
        replica.peers.update_report(peer, |report| {
            report.pending_since.get_or_insert(start_time);
        });
        let (mut status, round_trip) = loop {
            let request = Request::Status {
                known_height: self.raise_tip_to_head(),
            };
            match self.client.repeat_request(peer, request).await {
                (Response::Status(status), round_trip) => break (status, round_trip),
                _ => self.context.sleep(replica.timeouts().recovery_retry).await,
            }
        };
        if let Some(proof) = status.head.take()
            && (proof.header.height > self.raise_tip_to_head()
                || (proof.header.last_record())
                    .is_some_and(|record| replica.committees.is_new_record(record)))
        {
            match proof.verify_tip(&replica.committees, peer.chain) {
                Ok(header) => replica.peers.raise_tip(&header),
                Err(error) => tracing::warn!(%peer, %error, "a peer's head is not certified"),
            }
        }
        check_abandonment(replica)?;
        status.height = status.height.min(self.raise_tip_to_head());
        replica
            .peers
            .set_process_id(peer, status.process_ids[usize::from(peer.index)]);
        let offset = Duration::from_millis(
            status
                .time_ms
                .abs_diff(self.context.current().epoch_millis()),
        );
        let has_distant_clock = offset > replica.timeouts().max_timestamp_lag + round_trip;
        replica.peers.update_report(peer, |report| {
            report.has_distant_clock = has_distant_clock;
            (report.reply_time, report.pending_since) = (Some(self.context.current()), None);
            (report.height, report.is_voting) = (status.height, status.is_voting);
            (report.has_state, report.has_full_history) =
                (status.has_state, status.has_full_history);
        });
        let sync_time =
            Duration::from_micros(status.sync_time_us).max(replica.peers.local_sync_time());
        let sample = PollSample {
            peer_index: peer.index,
            round_trip,
            sync_time,
            vote_count: replica.held_votes.lock().count_current_votes(peer),
            clock_lead: Duration::from_millis(
                (status.time_ms).saturating_sub(self.context.current().epoch_millis()),
            ),
        };
        replica.timing.record_poll(sample, self.context.current());
        if let Some(bytes) = &status.held_vote {
            self.check_own_vote(peer, bytes)?;
        }
        Ok(status)
    }

    /// Returns the height of the verified tip.
    fn raise_tip_to_head(&self) -> u64 {
        self.replica
            .peers
            .raise_tip(&self.replica.chain.head().state.header);
        self.replica.peers.verified_tip().height
    }

    /// Rule LOG-6: marks the log as lost if this node's key has signed the vote in `bytes`, and the log
    /// lacks it.
    pub(super) fn check_own_vote(
        &self,
        holder: impl std::fmt::Display,
        bytes: &[u8],
    ) -> Result<(), NodeError> {
        let replica = &self.replica;
        if let Some(vote) = find_uncovered_vote(&replica.membership, &replica.log, bytes) {
            if replica.log.reject_unless_covered(vote)? {
                tracing::error!(%holder, ?vote, "LOG-6: this key has signed a vote that is not in the log. The log was restored, or the key runs twice");
            }
            self.lost_vote_view.fetch_max(vote.view, Ordering::Relaxed);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_conflict_of_the_same_two_processes_is_logged() {
        // From the number of the poll: the seat, and its process id here and at the peer.
        type Conflict = fn(u64) -> (u64, u64, u64);
        let rows: [(_, Conflict, &[usize]); _] = [
            ("a key runs twice", |_| (3, 1, 2), &[3, 3]),
            (
                "the connections swap",
                |poll| (3, 1 + poll % 2, 2 - poll % 2),
                &[3, 3],
            ),
            ("a rolling restart", |poll| (poll, 1, 2), &[]),
            ("a restart loop", |poll| (3, poll + 1, poll + 2), &[]),
            ("a stopped node", |_| (3, 0, 2), &[]),
        ];
        for (name, get_conflict, expected) in rows {
            let mut conflicts = ConflictCounter::default();
            let seats = (0..10)
                .map(get_conflict)
                .flat_map(|(seat, own_id, peer_id)| {
                    let (mut own_ids, mut peer_ids) = ([1; COMMITTEE_SIZE], [1; COMMITTEE_SIZE]);
                    (own_ids[seat as usize], peer_ids[seat as usize]) = (own_id, peer_id);
                    conflicts.record_status(own_ids, peer_ids)
                });
            assert_eq!(seats.collect::<Vec<_>>(), expected, "{name}");
        }
    }
}
