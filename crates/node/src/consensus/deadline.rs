//! Decides when the node votes to nullify a view.
//!
//! A fixed timeout would have to cover an idle leader's wait. Twelve Byzantine views of that length,
//! three before each block of a cross-shard transfer, would exceed 3 epochs. So every voter works out
//! when a block is due, as the leader does, and from then on allows only the view timeout. No timeout
//! affects safety.

use super::{
    Vote,
    activity::PeerActivity,
    notices::TimeoutNotices,
    pacing::Schedule,
    pending::PendingBlocks,
    progress::{Deadline, Position, Progress, wait_until_extensible},
};
use crate::{
    membership::get_leader_index,
    metrics::ViewMetrics,
    replica::Replica,
    runtime::Runtime,
    timing::{Observation, Timeouts},
    transport::CommitteeChannel,
    watch::Watch,
};
use commonware_codec::Encode;
use commonware_macros::select;
use commonware_p2p::{Recipients, Sender};
use shardnote_protocol::genesis::{COMMITTEE_SIZE, MAX_FAULTY_COUNT};
use std::{future::pending, sync::Arc, time::Duration};

/// Rule TIME-6: a timer runs in this many steps, so that it can leave out the node's own stalls.
const TIMER_STEP_COUNT: u32 = 3;

pub(super) struct DeadlineMonitor<E> {
    pub notices: Arc<TimeoutNotices>,
    pub activity: Arc<PeerActivity<E>>,
    pub replica: Arc<Replica>,
    pub pending: Arc<PendingBlocks>,
    pub progress: Arc<Watch<Progress>>,
    pub metrics: ViewMetrics,
    pub certificates: CommitteeChannel,
    pub votes: CommitteeChannel,
}

impl<E: Runtime> DeadlineMonitor<E> {
    /// Watches one view after another.
    pub async fn run(self, context: impl Runtime) {
        loop {
            let position = self.progress.read(|progress| progress.position);
            let get_key = |position: &Position| (position.view, position.parent_view);
            let has_changed = |progress: &Progress| {
                (get_key(&progress.position) != get_key(&position)).then_some(())
            };
            let watch_view = async {
                let deadline = self.enforce_deadline(&context, &position);
                let failure = self.end_failed_view(&context, &position);
                let (barred, permitted) = (
                    self.end_view_of_barred_peers(&position),
                    self.end_barred_view(&position),
                );
                futures::future::join4(deadline, failure, barred, permitted).await;
                pending::<()>().await
            };
            select! {
                _ = self.progress.wait_for(has_changed) => {},
                _ = watch_view => {},
                _ = self.repeat_entry_messages(&context) => {},
            }
        }
    }

    /// Rule TIME-5.
    async fn enforce_deadline(&self, context: &impl Runtime, position: &Position) {
        let exceed_idle_timeout = async || {
            self.run_timer(context, |timeouts| timeouts.idle_view).await;
            if self.progress.read(|progress| progress.due_time.is_some()) {
                pending::<()>().await;
            }
        };
        loop {
            select! {
                _ = self.exceed_view_timeout(context, position) => {},
                _ = exceed_idle_timeout() => {},
            }
            // The leader has waited too, so it gets a new timeout.
            if !wait_until_extensible(&self.progress).await {
                break;
            }
        }
        if self.update_view(position, |_| ()).is_none() {
            return;
        }
        self.metrics.overdue_views.inc();
        let view = position.view;
        let repeat_notice = async {
            loop {
                self.notices.send_notice(view);
                context.sleep(self.replica.timeouts().nullify_retry).await;
                self.send_entry_certificate();
            }
        };
        select! {
            _ = repeat_notice => {},
            _ = self.notices.wait_for_quorum(view) => {},
        }
        let expire = |progress: &mut Progress| progress.deadline = Deadline::Expired;
        if self.update_view(position, expire).is_some() {
            (self.replica.timing).record_observation(Observation::Expiry { view });
            self.metrics.expired_views.inc();
        }
    }

    /// Returns once a block has been due for the view timeout, less the transit of the notices.
    async fn exceed_view_timeout(&self, context: &impl Runtime, position: &Position) {
        let replica = &self.replica;
        // A parent that this node has not executed becomes known when it is finalized.
        let branch = loop {
            let head = replica.chain.head();
            let next_height = head.height() + 1;
            match self.pending.find_branch(head, position.parent_digest) {
                Some(branch) => break branch,
                None => replica.chain.wait_for_height(next_height).await,
            };
        };
        let schedule = Schedule::new(replica, &self.progress, &branch, position.view, context);
        drop(branch);
        loop {
            schedule.wait_until_due(context).await;
            let now = context.current();
            if (self.update_view(position, |progress| progress.due_time = Some(now))).is_none() {
                return;
            }
            let timeouts = replica.timeouts();
            (self.metrics.view_timeout_ms).set(timeouts.view.as_millis() as i64);
            (self.metrics.backoff_ms).set(timeouts.backoff.as_millis() as i64);
            let select_timeout = |timeouts: &Timeouts| timeouts.view - timeouts.notice_transit;
            self.run_timer(context, select_timeout).await;
            // A late finalization can remove the reason for a block.
            if schedule.get_due_times().block <= context.current() {
                break;
            }
        }
        if let Some(parent) = schedule.parent() {
            replica.source.share_backlog(parent);
        }
    }

    /// Rule TIME-6: returns once the node has waited for its peers for the selected timeout. If a quorum
    /// needs this node, its own delays therefore end no view.
    async fn run_timer(
        &self,
        context: &impl Runtime,
        select_timeout: impl Fn(&Timeouts) -> Duration,
    ) {
        let (replica, mut waited) = (&self.replica, Duration::ZERO);
        while waited < select_timeout(&replica.timeouts()) {
            let select_step = |timeouts: &Timeouts| {
                let timeout = select_timeout(timeouts);
                (timeout / TIMER_STEP_COUNT).min(timeout.saturating_sub(waited))
            };
            let start_time = context.current();
            (replica.timing.sleep_from(context, start_time, select_step)).await;
            let elapsed = (context.current().duration_since(start_time)).unwrap_or_default();
            let full_step = select_timeout(&replica.timeouts()) / TIMER_STEP_COUNT;
            waited += if (replica.peers.local_sync_start()).is_some_and(|time| time < start_time) {
                // One sync of the log has delayed the node's vote throughout the step.
                Duration::ZERO
            } else if elapsed > full_step * 3 / 2 {
                // The process was paused. The step counts in part, so that every timer ends.
                full_step / TIMER_STEP_COUNT
            } else {
                elapsed
            };
        }
    }

    /// Rule TIME-4. The view does not count as expired, because a longer timeout would not have saved
    /// it. The second check lets nodes with equal timeouts expire together, as rule TIME-2 needs.
    async fn end_failed_view(&self, context: &impl Runtime, position: &Position) {
        let mut failure_count = 0;
        while failure_count < 2 {
            context
                .sleep(self.replica.timeouts().view_check_interval)
                .await;
            failure_count = if self.has_view_failed(position.view) {
                failure_count + 1
            } else {
                0
            };
        }
        self.update_view(position, |progress| progress.deadline = Deadline::Expired);
    }

    /// Rule TIME-4. Restarted peers nullify a view only after the others have, so those must not wait.
    async fn end_view_of_barred_peers(&self, position: &Position) {
        let view = position.view;
        let leader_index = get_leader_index(self.replica.membership.committee_version, view);
        let has_failed = |barred_views: &[u64; COMMITTEE_SIZE]| {
            let is_barred = |index: u8| barred_views[usize::from(index)] == view;
            barred_views.contains(&view)
                && (is_barred(leader_index) || self.lacks_quorum(is_barred))
        };
        self.replica.peers.wait_for_barred_views(has_failed).await;
        self.update_view(position, |progress| progress.deadline = Deadline::Expired);
    }

    /// Rule START-1: simplex nullifies a view up to the start bound as soon as the log permits it.
    async fn end_barred_view(&self, position: &Position) {
        (self.replica.log.wait_for_nullify_permission(position.view)).await;
        self.progress.update(|progress| {
            if progress.position.view == position.view {
                progress.deadline = Deadline::Permitted;
            }
        });
    }

    /// A node that has restarted may be in the previous view, because only a vote syncs its log. Simplex
    /// would send it the entry certificate only after a nullify vote, and never repeats a finalize vote.
    async fn repeat_entry_messages(&self, context: &impl Runtime) {
        loop {
            context.sleep(self.replica.timeouts().epoch).await;
            self.send_entry_certificate();
            if let Some(vote) =
                (self.progress).read(|progress| progress.find_awaited_vote().cloned())
            {
                (self.votes.clone()).send(Recipients::All, Vote::Finalize(vote).encode(), true);
            }
        }
    }

    fn send_entry_certificate(&self) {
        let encode_certificate =
            |progress: &Progress| Some(progress.entry_certificate.as_ref()?.encode());
        if let Some(message) = self.progress.read(encode_certificate) {
            (self.certificates.clone()).send(Recipients::All, message, true);
        }
    }

    /// Tells whether the leader of `view` is unreachable or silent, or no quorum is left that can finalize it.
    fn has_view_failed(&self, view: u64) -> bool {
        let nullified_views = self.progress.read(|progress| progress.nullified_views);
        let leader_index = get_leader_index(self.replica.membership.committee_version, view);
        self.lacks_quorum(|index| nullified_views[usize::from(index)] == view)
            || self.is_unreachable(leader_index)
            || (self.activity).is_silent(leader_index, self.replica.timeouts().voter_silence)
    }

    /// Tells whether the reachable members for which `abstains` is false are fewer than a quorum.
    fn lacks_quorum(&self, abstains: impl Fn(u8) -> bool) -> bool {
        let is_lost = |index: &u8| abstains(*index) || self.is_unreachable(*index);
        (0..COMMITTEE_SIZE as u8).filter(is_lost).count() > MAX_FAULTY_COUNT
    }

    fn is_unreachable(&self, index: u8) -> bool {
        index != self.replica.membership.local_peer.index
            && self.replica.timing.is_unreachable(index)
    }

    /// Applies `writer` if the view of `position` is still current and has not expired.
    fn update_view<R>(
        &self,
        position: &Position,
        writer: impl FnOnce(&mut Progress) -> R,
    ) -> Option<R> {
        self.progress.update(|progress| {
            let is_open =
                progress.position.view == position.view && progress.deadline == Deadline::Open;
            is_open.then(|| writer(progress))
        })
    }
}
