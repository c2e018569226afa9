//! Records the votes that pass the vote channel: the node's own in its mark, and each peer's latest.

use super::vote_mark::{MarkStorage, VoteId, VoteMark};
use crate::{consensus::Vote, membership::PeerId, transport::Tap};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_utils::sync::Mutex;
use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

/// An encoded vote has at most 132 bytes.
const MAX_VOTE_SIZE: usize = 256;

pub(crate) struct VoteRecorder {
    storage: Arc<dyn MarkStorage>,
    mark: Mutex<Option<VoteMark>>,
    latest_peer_votes: Mutex<BTreeMap<PeerId, Vec<u8>>>,
    has_intact_journal: AtomicBool,
}

impl VoteRecorder {
    pub fn new(storage: Arc<dyn MarkStorage>) -> io::Result<Self> {
        Ok(Self {
            mark: Mutex::new(VoteMark::load(&*storage)?),
            storage,
            latest_peer_votes: Mutex::default(),
            has_intact_journal: AtomicBool::new(false),
        })
    }

    pub fn mark(&self) -> Option<VoteMark> {
        self.mark.lock().clone()
    }

    pub fn replace_mark(&self, mark: VoteMark) -> io::Result<()> {
        mark.save(&*self.storage)?;
        *self.mark.lock() = Some(mark);
        Ok(())
    }

    /// Erases a mark that has proved to be out of date.
    pub fn erase_mark(&self) -> io::Result<()> {
        match self.mark.lock().take() {
            Some(_) => VoteMark::erase(&*self.storage),
            None => Ok(()),
        }
    }

    /// Whether the last assessment found a vote journal that the node can continue with its key.
    pub fn has_intact_journal(&self) -> bool {
        self.has_intact_journal.load(Ordering::SeqCst)
    }

    pub fn set_journal_intact(&self, is_intact: bool) {
        self.has_intact_journal.store(is_intact, Ordering::SeqCst);
    }

    /// Returns the last vote received from `peer`, still encoded and unverified.
    pub fn get_latest_vote(&self, peer: PeerId) -> Option<Vec<u8>> {
        self.latest_peer_votes.lock().get(&peer).cloned()
    }
}

impl Tap for VoteRecorder {
    /// Blocks the voter until the mark covers the vote. The voter is also the only task that sends
    /// certificates, so the vote cannot leave inside one either.
    ///
    /// # Panics
    ///
    /// If the mark cannot be written. The voter does the same when its journal fails.
    fn observe_outbound(&self, message: &Bytes) {
        let vote = Vote::decode(message.clone()).expect("the voter sends only valid votes");
        let mut slot = self.mark.lock();
        let mark = slot.as_mut().expect("a node votes only with a mark");
        // Unsynced, a power loss could hide this vote from a node whose disk is then rolled back.
        if mark.add_vote(VoteId::from(&vote))
            && let Err(error) = mark.save(&*self.storage)
        {
            panic!("cannot write the vote mark: {error}");
        }
    }

    fn observe_inbound(&self, sender: PeerId, message: &Bytes) {
        if message.len() <= MAX_VOTE_SIZE {
            let mut votes = self.latest_peer_votes.lock();
            votes.insert(sender, message.to_vec());
        }
    }
}
