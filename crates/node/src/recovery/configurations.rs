//! Rule CONFIG-3: fetches the configurations that a certified stamp names, connects to the chains that
//! they add, and stores them.

use super::{
    Recovery,
    message::{Request, Response},
};
use crate::{
    NodeError,
    runtime::{Runtime, run_blocking},
};
use commonware_macros::select;
use shardnote_protocol::{
    configuration::{ConfigurationDownload, ConfigurationError},
    header::ConfigurationStamp,
};
use std::convert::Infallible;

/// The timeout of a request doubles after each round through all peers, at most this often.
const MAX_DOUBLING_COUNT: usize = 4;

impl<E: Runtime> Recovery<E> {
    pub(super) async fn follow_configurations(&self) -> Result<Infallible, NodeError> {
        let (replica, genesis) = (&self.replica, &self.replica.membership.genesis);
        let (state, mut stored_number) = (replica.chain.configurations(), 0);
        loop {
            // A snapshot skips the blocks that have recorded or adopted a configuration.
            state.observe_header(genesis, &replica.chain.head().state.header);
            let stamp = state.certified_stamp.read(Clone::clone);
            if let Some(stamp) = stamp
                && let Err(error) = self.download_configurations(&stamp).await
            {
                tracing::error!(%error, "the chain contradicts the configurations of the network file or the store");
            }
            let number = genesis.newest_stamp().number;
            if state.applied_number.read(|applied| *applied < number) {
                tracing::info!(number, "CONFIG-3: adopted a configuration");
                replica.membership.add_children();
                state.applied_number.update(|applied| *applied = number);
            }
            if stored_number < number && (replica.has_free_space)() {
                let (chain, genesis) = (replica.chain.clone(), genesis.clone());
                run_blocking(&self.context, move || chain.write_configurations(&genesis)).await?;
                stored_number = number;
            }
            let select_other = |newest: &Option<_>| (*newest != stamp).then_some(());
            select! {
                _ = state.certified_stamp.wait_for(select_other) => {},
                _ = self.context.sleep(replica.timeouts().key_announcement_interval) => {},
            }
        }
    }

    /// Asks the parent's and the own committee in turn, until the configuration of `stamp` is known.
    async fn download_configurations(
        &self,
        stamp: &ConfigurationStamp,
    ) -> Result<(), ConfigurationError> {
        let membership = &self.replica.membership;
        let mut download = ConfigurationDownload::new(&membership.genesis, stamp);
        let mut peers = membership.neighbors.list_peers();
        peers.retain(|peer| peer.chain <= membership.local_peer.chain);
        let mut peer_index = usize::from(membership.local_peer.index);
        while let Some(number) = download.advance()? {
            let (peer, round_count) = (peers[peer_index % peers.len()], peer_index / peers.len());
            let timeout =
                self.replica.timeouts().fetch * (1 << round_count.min(MAX_DOUBLING_COUNT));
            let deadline = self.context.current() + timeout;
            let request = self
                .client
                .repeat_request(peer, Request::Configuration { number });
            if let Some((Response::Configuration(configuration), _)) =
                self.run_until(deadline, request).await
                && download.add_configuration(configuration).is_ok()
            {
                continue;
            }
            peer_index += 1;
            self.context.sleep_until(deadline).await;
        }
        Ok(())
    }
}
