//! Counts the announcements of key changes, and fetches the changes that a node lacks.
//!
//! Inside a committee the announcements are a reliable broadcast (rule SEAT-3). A member repeats a change
//! that 4 members announce, because a correct one has applied it. The change takes effect once 7 announce
//! it: 4 of them are correct, so every correct member will repeat it and then count 7 too.

use crate::{
    membership::PeerId,
    recovery::message::{Announcement, KeyChangeMessage},
};
use shardnote_protocol::{
    certificate::CertificateError,
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    genesis::{QUORUM_SIZE, WEAK_QUORUM_SIZE},
    key_change::{ChangeId, count_changes},
};
use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

/// An announcement counts for this many of the shortest intervals, which is 3 epochs. A peer repeats it in
/// each epoch, and sends nothing once its operator has taken the committee's only change back.
const ANNOUNCEMENT_LIFETIME_INTERVAL_COUNT: u32 = 6;

/// The state of the exchange with each peer, for each chain.
pub(in crate::recovery) struct KeyChangeExchange {
    own_chain: ChainId,
    states: BTreeMap<(PeerId, ChainId), PeerState>,
}

#[derive(Default)]
struct PeerState {
    announcement: Option<Announcement>,
    announcement_expiry: Option<SystemTime>,
    /// The change after which the peer's next page starts.
    cursor: Option<ChangeId>,
    expects_page: bool,
    /// These two limit the approvals that the peer can make this node verify or send.
    next_request_time: Option<SystemTime>,
    next_answer_time: Option<SystemTime>,
}

impl KeyChangeExchange {
    pub fn new(own_chain: ChainId) -> Self {
        let states = BTreeMap::new();
        Self { own_chain, states }
    }

    /// Handles a `message` about `chain`, and returns the reply if there is one.
    pub(super) fn handle_message(
        &mut self,
        committees: &CommitteeTracker,
        (peer, chain): (PeerId, ChainId),
        message: KeyChangeMessage,
        now: SystemTime,
        min_interval: Duration,
    ) -> Option<KeyChangeMessage> {
        let is_relevant = match message {
            KeyChangeMessage::Request { .. } => committees.get_last_change(chain).is_some(),
            _ if peer.chain == self.own_chain => {
                committees.genesis().get_committee(chain).is_some()
            }
            _ => [peer.chain, self.own_chain, ChainId::Root].contains(&chain),
        };
        if !is_relevant {
            return None;
        }
        let state = self.states.entry((peer, chain)).or_default();
        let take_permit = |next_time: &mut Option<SystemTime>| {
            (*next_time <= Some(now)).then(|| *next_time = Some(now + min_interval))
        };
        match message {
            KeyChangeMessage::Request { first_index } => {
                take_permit(&mut state.next_answer_time)?;
                return Some(KeyChangeMessage::Page(
                    committees.read_page(chain, first_index as usize),
                ));
            }
            KeyChangeMessage::Announcement(announcement) => {
                state.announcement = Some(announcement);
                state.announcement_expiry =
                    Some(now + min_interval * ANNOUNCEMENT_LIFETIME_INTERVAL_COUNT);
                if !committees.has_change(chain, announcement.last_change) {
                    take_permit(&mut state.next_request_time)?;
                    state.cursor = state.cursor.max(committees.get_fixed_change(chain));
                    state.expects_page = true;
                    let first_index = count_changes(state.cursor) as u32;
                    return Some(KeyChangeMessage::Request { first_index });
                }
            }
            KeyChangeMessage::Page(page) => {
                std::mem::take(&mut state.expects_page).then_some(())?;
                let result = committees.add_candidates(chain, state.cursor, &page);
                if let Err(error) = &result {
                    tracing::debug!(%peer, %error, "an announced key change is invalid");
                }
                let announced_count = count_changes(state.announcement.map(|a| a.last_change));
                state.cursor = (result.ok().flatten())
                    .filter(|id| (id.change_count as usize) < announced_count);
            }
        }
        let announcement = state.announcement?;
        if let Err(error) = self.count_announcements(committees, (peer, chain), announcement, now) {
            tracing::warn!(%chain, %error, "cannot adopt an announced key change");
        }
        None
    }

    /// Adopts the changes of the `announcement` of `peer` about `chain` if enough nodes agree.
    fn count_announcements(
        &self,
        committees: &CommitteeTracker,
        (peer, chain): (PeerId, ChainId),
        announcement: Announcement,
        now: SystemTime,
    ) -> Result<(), CertificateError> {
        let count_peers = |id, select: fn(&Announcement) -> Option<ChangeId>| {
            (self.states.iter())
                .filter(|((other, subject), _)| other.chain == peer.chain && *subject == chain)
                .filter(|(_, state)| state.announcement_expiry >= Some(now))
                .filter_map(|(_, state)| select(state.announcement.as_ref()?))
                .filter(|announced| committees.includes_change(chain, *announced, id))
                .count()
        };
        let has_change = |id: &ChangeId| committees.has_change(chain, *id);
        // Rule SEAT-7: one of 4 nodes is correct.
        let parent = committees.genesis().get_parent(self.own_chain);
        if let Some(id) = announcement.effective_change.filter(has_change)
            && [Some(chain), Some(self.own_chain), parent].contains(&Some(peer.chain))
            && count_peers(id, |announcement| announcement.effective_change) >= WEAK_QUORUM_SIZE
        {
            committees.activate_change(chain, id, None)?;
        }
        if chain != self.own_chain || peer.chain != self.own_chain {
            return Ok(());
        }
        // Rule SEAT-3.
        let ids = [
            committees.get_last_change(chain),
            Some(announcement.last_change),
        ];
        for id in ids.into_iter().flatten().filter(has_change) {
            let peer_count = count_peers(id, |announcement| Some(announcement.last_change));
            if (WEAK_QUORUM_SIZE..QUORUM_SIZE).contains(&peer_count) {
                committees.confirm_change(chain, id)?;
            }
            // By now the node announces `id` itself.
            if peer_count + 1 >= QUORUM_SIZE {
                committees.activate_change(chain, id, None)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::{KeyChangeMessage::Page, *};
    use shardnote_protocol::{key_change::MAX_KEY_CHANGE_PAGE_SIZE, testing::TestNetwork};

    const CHAIN: ChainId = ChainId::Root;

    fn announce_change(last_change: ChangeId, is_in_effect: bool) -> KeyChangeMessage {
        KeyChangeMessage::Announcement(Announcement {
            last_change,
            effective_change: is_in_effect.then_some(last_change),
        })
    }

    struct TestNode(CommitteeTracker, KeyChangeExchange);

    impl TestNode {
        fn new(network: &TestNetwork) -> Self {
            Self(network.create_tracker(), KeyChangeExchange::new(CHAIN))
        }

        fn deliver(
            &mut self,
            index: u8,
            time_s: u64,
            message: KeyChangeMessage,
        ) -> Option<KeyChangeMessage> {
            let (peer, now) = (
                PeerId {
                    chain: CHAIN,
                    index,
                },
                SystemTime::UNIX_EPOCH + Duration::from_secs(time_s),
            );
            self.1
                .handle_message(&self.0, (peer, CHAIN), message, now, Duration::from_secs(1))
        }
    }

    /// Rules SEAT-3 and SEAT-7.
    #[test]
    fn adopts_a_change_only_from_enough_nodes_that_can_vouch_for_it() {
        let genesis_network = TestNetwork::new(0, 1, 1);
        let [root, zone, shard] = Vec::from_iter(genesis_network.genesis.list_chains())[..] else {
            unreachable!("the network has three chains")
        };
        // The chains of the change, the receiver and the senders, whether the change is approved, and
        // whether they say that it is in effect. The expected values are the numbers of senders after which
        // it is known, and in effect.
        let rows = [
            (shard, shard, shard, true, false, (4, 6)),
            (shard, shard, shard, true, true, (4, 4)),
            (shard, shard, shard, false, true, (10, 10)),
            (shard, shard, zone, true, false, (10, 10)),
            (shard, shard, zone, true, true, (4, 4)),
            (shard, zone, shard, true, false, (10, 10)),
            (shard, zone, shard, true, true, (4, 4)),
            (shard, zone, zone, true, false, (10, 10)),
            (root, shard, zone, true, true, (4, 4)),
            (root, zone, shard, true, true, (10, 10)),
        ];
        for row @ (subject, own_chain, chain, is_approved, is_in_effect, expected) in rows {
            let mut network = genesis_network.clone();
            let mut changes = [1, 2].map(|index| network.replace_key(subject, index, [index; 32]));
            changes[0].approvals.truncate(6 + usize::from(is_approved));
            let first_id = changes[0].compute_id(None);
            let second_id = changes[1].compute_id(Some(first_id));
            let tracker = genesis_network.create_tracker();
            let mut exchange = KeyChangeExchange::new(own_chain);
            for index in (1..10).flat_map(|index| [index; 2]) {
                // The first sender is one change ahead, which implies the first change.
                let id = if index == 1 { second_id } else { first_id };
                let page = Page(changes[..id.change_count as usize].to_vec());
                let (origin, now) = ((PeerId { chain, index }, subject), SystemTime::UNIX_EPOCH);
                for message in [announce_change(id, is_in_effect), page] {
                    exchange.handle_message(&tracker, origin, message, now, Duration::ZERO);
                }
                assert_eq!(
                    [
                        tracker.get_last_change(subject),
                        tracker.get_effective_change(subject)
                    ],
                    [expected.0, expected.1].map(|count| (index >= count).then_some(first_id)),
                    "row={row:?} index={index}"
                );
            }
        }
    }

    /// Rule SEAT-3. Nodes 1 to 3 have started with the change, and then without it.
    #[test]
    fn announcements_that_have_ended_do_not_count() {
        let mut network = TestNetwork::new(0, 1, 1);
        let mut node = TestNode::new(&network);
        let change = network.replace_key(CHAIN, 0, [1; 32]);
        let id = change.compute_id(None);
        node.0.add_candidates(CHAIN, None, &[change]).unwrap();
        for (index, time_s) in [(1, 0), (2, 0), (3, 0), (4, 7), (1, 8), (2, 8)] {
            node.deliver(index, time_s, announce_change(id, false));
            assert_eq!(node.0.get_last_change(CHAIN), None, "index={index}");
        }
        node.deliver(3, 8, announce_change(id, false));
        assert_eq!(node.0.get_last_change(CHAIN), Some(id));
    }

    #[test]
    fn fetches_a_long_history_at_one_page_for_each_interval() {
        let mut network = TestNetwork::new(0, 1, 1);
        let mut node = TestNode::new(&network);
        for number in 1..=MAX_KEY_CHANGE_PAGE_SIZE as u8 + 1 {
            network.replace_key(CHAIN, number % 10, [number; 32]);
        }
        let mut peer = TestNode::new(&network);
        let id = peer.0.get_last_change(CHAIN).unwrap();
        for time_s in 0..2 {
            assert!(!node.0.has_change(CHAIN, id));
            let request = node.deliver(0, time_s, announce_change(id, true)).unwrap();
            assert_eq!(node.deliver(0, time_s, announce_change(id, true)), None);
            let page = peer.deliver(1, time_s, request.clone()).unwrap();
            assert_eq!(peer.deliver(1, time_s, request), None);
            node.deliver(0, time_s, page);
        }
        assert!(node.0.has_change(CHAIN, id));
    }
}
