//! Rule START-1: lets the node nullify the views up to its start bound, in which it may have forgotten
//! a finalize vote.
//!
//! Without these votes, a committee that restarts as a whole could never pass its bound.

use super::{
    Recovery,
    message::{Request, Response},
};
use crate::{
    NodeError,
    membership::PeerId,
    runtime::{Runtime, run_blocking},
};
use commonware_macros::select;
use futures::{StreamExt, stream::FuturesUnordered};
use shardnote_protocol::genesis::{COMMITTEE_SIZE, QUORUM_SIZE};
use std::{convert::Infallible, future::pending};

impl<E: Runtime> Recovery<E> {
    /// Runs beside simplex, and follows its view.
    pub(super) async fn nullify_barred_views(&self) -> Result<Infallible, NodeError> {
        let (chain, log) = (&self.replica.chain, &self.replica.log);
        let mut expected_count = log.start_bound().map_or(0, |bound| bound.witness_count);
        while let (view, _) = chain.view()
            && view <= log.bounds().start_view
        {
            let nullify_view = async {
                if !log.has_nullify_vote(view) {
                    expected_count = self.collect_statements(view, expected_count).await;
                }
                let log = log.clone();
                run_blocking(&self.context, move || log.permit_nullify_vote(view)).await?;
                pending().await
            };
            let wait_for_next_view = async {
                while chain.view().0 == view {
                    self.context
                        .sleep(self.replica.timeouts().fetch_retry)
                        .await;
                }
            };
            select! {
                result = nullify_view => return result,
                _ = wait_for_next_view => {},
            }
        }
        pending().await
    }

    /// Waits until 7 witnesses have closed `view`, the local node included. Then waits for
    /// `expected_count` of them, but only for `witness_wait`, and returns their number.
    async fn collect_statements(&self, view: u64, expected_count: usize) -> usize {
        if !self.replica.log.has_closed_view(view) {
            return pending().await;
        }
        let wait_for_peer = |peer: &PeerId| self.wait_for_statement(*peer, view);
        let mut statements =
            FuturesUnordered::from_iter(self.client.peers.iter().map(wait_for_peer));
        let quorum_count = 1 + statements.by_ref().take(QUORUM_SIZE - 1).count().await;
        let timeout = self.context.sleep(self.replica.timeouts().witness_wait);
        // Nodes can each notice a stopped witness in another view, and their waits would add up.
        let expected_count = expected_count.min(COMMITTEE_SIZE - self.count_silent_peers());
        let late_statements = statements.take(expected_count.saturating_sub(quorum_count));
        quorum_count + late_statements.take_until(timeout).count().await
    }

    /// Counts the peers that have answered a status poll before, but none for `witness_wait`.
    fn count_silent_peers(&self) -> usize {
        let min_time = self.context.current() - self.replica.timeouts().witness_wait;
        let reports = self.replica.peers.list_peers().into_iter();
        (reports.filter(|report| report.reply_time.is_some_and(|time| time < min_time))).count()
    }

    async fn wait_for_statement(&self, peer: PeerId, view: u64) {
        loop {
            let request = Request::IsViewClosed { view };
            if let (Response::IsViewClosed(true), _) =
                self.client.repeat_request(peer, request).await
            {
                return;
            }
            self.context
                .sleep(self.replica.timeouts().fetch_retry)
                .await;
        }
    }
}
