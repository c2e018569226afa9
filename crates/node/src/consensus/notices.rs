//! Rule TIME-5: a node votes to nullify an overdue view only once a quorum has timed out in it.
//!
//! A nullify vote is final: its signer neither notarizes nor finalizes that view. Cast while a quorum
//! still works on the block, it discards that work and ends the view no sooner. So a node whose timer
//! has expired first sends a *timeout notice*, which is unsigned and commits it to nothing. A
//! nullification needs a quorum anyway, so this costs one message delay.

use super::progress::Progress;
use crate::{membership::Membership, transport::CommitteeChannel, watch::Watch};
use bytes::Bytes;
use commonware_p2p::{Receiver, Recipients, Sender};
use shardnote_protocol::{
    encoding::{decode, encode},
    genesis::QUORUM_SIZE,
};
use std::sync::Arc;

pub(super) struct TimeoutNotices {
    membership: Arc<Membership>,
    channel: CommitteeChannel,
    progress: Arc<Watch<Progress>>,
}

impl TimeoutNotices {
    pub fn new(
        membership: &Arc<Membership>,
        channel: &CommitteeChannel,
        progress: &Arc<Watch<Progress>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            membership: membership.clone(),
            channel: channel.clone(),
            progress: progress.clone(),
        })
    }

    /// Runs until the network stops.
    pub async fn receive_notices(self: Arc<Self>) {
        let mut receiver = self.channel.clone();
        while let Ok((key, message)) = receiver.recv().await {
            let index = self.membership.committee_keys.position(&key);
            if let (Some(index), Ok(view)) = (index, decode(message.as_ref())) {
                self.record_notice(index, view);
            }
        }
    }

    pub fn send_notice(&self, view: u64) {
        self.record_notice(self.membership.local_peer.index.into(), view);
        (self.channel.clone()).send(Recipients::All, Bytes::from(encode(&view)), true);
    }

    fn record_notice(&self, index: usize, view: u64) {
        (self.progress).update(|progress| progress.record_timeout(index, view));
    }

    /// A notice for a later view does not count: its sender may have voted to finalize `view`.
    pub async fn wait_for_quorum(&self, view: u64) {
        let has_quorum = |progress: &Progress| {
            let views = progress.timed_out_views.iter();
            (views.filter(|other| **other == view).count() >= QUORUM_SIZE).then_some(())
        };
        self.progress.wait_for(has_quorum).await;
    }
}
