//! Turns the activities that simplex reports into progress, metrics and certificates for the exchange.

use super::{
    Digest, Scheme, ViewCertificate,
    activity::PeerActivity,
    exchange::BlockExchange,
    pending::PendingBlocks,
    progress::{Deadline, Progress},
};
use crate::{
    membership::get_leader_index, metrics::ViewMetrics, replica::Replica, timing::Observation,
    watch::Watch,
};
use commonware_actor::Feedback;
use commonware_consensus::{
    Reporter, Viewable,
    simplex::types::{Activity, Attributable, Certificate},
};
use commonware_runtime::Clock;
use shardnote_protocol::digest;
use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

/// Updates a [`Progress`], and publishes the view. Simplex calls it before it next sleeps, so the
/// deadline of one view never ends another.
pub(super) struct ProgressReporter<E> {
    pub clock: E,
    pub activity: Arc<PeerActivity<E>>,
    pub replica: Arc<Replica>,
    pub pending: Arc<PendingBlocks>,
    pub progress: Arc<Watch<Progress>>,
    pub exchange: Arc<BlockExchange>,
    pub metrics: ViewMetrics,
    /// At the start of simplex. A finalization up to this view may be a replay, which shows no progress.
    pub last_logged_view: Option<u64>,
}

/// The [`Reporter`] trait needs a type that can be cloned.
pub(super) struct SharedReporter<E>(pub Arc<ProgressReporter<E>>);

impl<E> Clone for SharedReporter<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Clock> ProgressReporter<E> {
    fn is_leader_silent(&self, view: u64) -> bool {
        let leader_index = get_leader_index(self.replica.membership.committee_version, view);
        self.activity
            .is_silent(leader_index, self.replica.timeouts().skip)
    }

    fn record_vote(&self, vote: &(impl Attributable + Viewable)) {
        self.activity.record_message(vote.signer().into());
        let (signer_index, now) = (vote.signer().get() as u8, self.clock.current());
        self.replica
            .chain
            .lock_participation()
            .record_vote(signer_index, vote.view().get(), now);
    }

    fn end_view(&self, certificate: Certificate<Scheme, Digest>) {
        let view = certificate.view().get();
        let (digest, is_finalized) = match &certificate {
            Certificate::Nullification(_) => (None, false),
            Certificate::Notarization(inner) => (Some(inner.proposal.payload), false),
            Certificate::Finalization(inner) => (Some(inner.proposal.payload), true),
        };
        let (digest, now) = (digest.map(|d| digest::Digest(d.0)), self.clock.current());
        let executed = digest.and_then(|digest| self.pending.get_execution(&digest));
        let timestamp_ms = executed.map(|executed| executed.block.header.context.timestamp_ms);
        let proposal_time = timestamp_ms.map(|ms| UNIX_EPOCH + Duration::from_millis(ms));
        let (timing, stages) = (&self.replica.timing, &self.replica.metrics);
        match timestamp_ms {
            Some(start_ms) if is_finalized => stages.finalized.observe_since(start_ms),
            Some(start_ms) => stages.certified.observe_since(start_ms),
            None => {}
        }
        self.progress.update(|progress| {
            if digest.is_some() && view == progress.position.view {
                let duration = progress.measure_view(proposal_time, now);
                timing.record_observation(Observation::Certification { view, duration });
                self.metrics.view_duration.observe(duration.as_secs_f64());
            }
            let is_current = view >= progress.position.view;
            progress.end_view(view, digest, now);
            if is_current {
                progress.entry_certificate = Some(certificate);
            }
            if is_current && self.is_leader_silent(view + 1) {
                timing.record_observation(Observation::Skip { view: view + 1 });
                progress.deadline = Deadline::Expired;
            }
            if is_finalized && view > progress.position.finalized_view {
                (progress.position.finalized_view, progress.unfinalized_count) = (view, 0);
                timing.record_observation(Observation::Finalization);
                if Some(view) > self.last_logged_view {
                    self.replica.chain.lock_participation().progress_time = Some(now);
                }
            }
        });
        self.replica.chain.raise_view(view + 1);
    }
}

impl<E: Clock> Reporter for SharedReporter<E> {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let (reporter, view) = (&self.0, activity.view().get());
        let (exchange, now) = (&reporter.exchange, reporter.clock.current());
        let certificate = match &activity {
            Activity::Notarization(inner) => Some(Certificate::Notarization(inner.clone())),
            Activity::Nullification(inner) => Some(Certificate::Nullification(inner.clone())),
            Activity::Finalization(inner) => Some(Certificate::Finalization(inner.clone())),
            _ => None,
        };
        if let Some(certificate) = certificate {
            ViewCertificate(certificate).record(&reporter.replica.log);
        }
        match activity {
            Activity::Notarize(vote) => reporter.record_vote(&vote),
            Activity::Finalize(vote) => {
                reporter.record_vote(&vote);
                if vote.signer().get() as u8 == reporter.replica.membership.local_peer.index {
                    (reporter.progress).update(|progress| progress.finalize_vote = Some(vote));
                }
            }
            Activity::Nullify(vote) => {
                let index = usize::from(vote.signer());
                reporter.activity.record_message(index);
                reporter.progress.update(|progress| {
                    progress.nullified_views[index] = view.max(progress.nullified_views[index]);
                    progress.record_timeout(index, view);
                });
            }
            Activity::Nullification(nullification) => {
                reporter.end_view(Certificate::Nullification(nullification))
            }
            Activity::Certification(notarization) => {
                reporter.end_view(Certificate::Notarization(notarization));
            }
            Activity::Notarization(notarization) => {
                exchange.record_certificate(&notarization.proposal, &notarization.certificate, now);
            }
            Activity::Finalization(finalization) => {
                exchange.record_finalization(finalization.clone(), now);
                reporter.end_view(Certificate::Finalization(finalization));
            }
            _ => {}
        }
        Feedback::Ok
    }
}
