//! Starts the work that a gateway does for each chain: at its start, and when a configuration adds chains.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use futures::future::BoxFuture;
use shardnote_protocol::chain::ChainId;
use tokio::task::{JoinSet, spawn_blocking};

use crate::ledger::{Ledger, Source};
use crate::{GatewayConfig, GatewayError};

pub type ChainTask = BoxFuture<'static, Result<Infallible, GatewayError>>;
/// Prepares one part of the gateway for a chain, and returns its task for that chain, if it has one.
type Part = Box<dyn Fn(ChainId) -> Option<ChainTask> + Send>;

pub struct ChainStarter {
    config: GatewayConfig,
    ledger: Arc<Ledger>,
    /// Each with whether it needs only the followed chains.
    parts: Vec<(Part, bool)>,
    started_chains: BTreeSet<ChainId>,
    tasks: JoinSet<Result<Infallible, GatewayError>>,
}

impl ChainStarter {
    pub fn new(config: GatewayConfig, ledger: Arc<Ledger>) -> Self {
        Self {
            config,
            ledger,
            parts: Vec::new(),
            started_chains: BTreeSet::new(),
            tasks: JoinSet::new(),
        }
    }

    /// `prepare_chain` runs for each chain of the network.
    pub fn add_part(
        &mut self,
        prepare_chain: impl Fn(ChainId) -> Option<ChainTask> + Send + 'static,
    ) {
        self.parts.push((Box::new(prepare_chain), false));
    }

    /// `prepare_chain` runs for each followed chain before the ledger has it, and its task afterwards.
    pub fn add_following_part(
        &mut self,
        prepare_chain: impl Fn(ChainId) -> Option<ChainTask> + Send + 'static,
    ) {
        self.parts.push((Box::new(prepare_chain), true));
    }

    /// Starts the known chains that are not running. Requests reach a chain only once the ledger has it,
    /// so that comes after every other preparation.
    pub async fn start_new_chains(&mut self) -> Result<(), GatewayError> {
        let genesis = self.ledger.genesis.clone();
        let number = genesis.newest_stamp().number;
        let followed_chains = self.config.list_followed_chains(&genesis)?;
        for chain in genesis.list_chains_at(number) {
            if !self.started_chains.insert(chain) {
                continue;
            }
            let is_followed = followed_chains.contains(&chain);
            if let Source::Archive(reader) = self.ledger.source().clone()
                && is_followed
                && !self.ledger.is_followed(chain)
            {
                spawn_blocking(move || {
                    reader.archive.add_chain(chain)?;
                    reader.trees.add_chain(chain)
                })
                .await??;
            }
            let parts =
                (self.parts.iter()).filter(|(_, is_following)| is_followed || !is_following);
            let tasks = Vec::from_iter(parts.filter_map(|(prepare_chain, _)| prepare_chain(chain)));
            if is_followed {
                self.ledger.add_chain(chain);
            }
            tasks
                .into_iter()
                .for_each(|task| _ = self.tasks.spawn(task));
        }
        self.ledger.configurations.set_started_number(number);
        Ok(())
    }

    /// Starts the chains of each further configuration, until a task fails.
    pub async fn follow_configurations(mut self) -> Result<Infallible, GatewayError> {
        loop {
            tokio::select! {
                Some(result) = self.tasks.join_next() => return result?,
                () = self.ledger.configurations.wait_for_request() => {}
            }
            self.start_new_chains().await?;
            let number = self.ledger.configurations.started_number();
            tracing::info!(number, "CONFIG-3: started the chains of a configuration");
        }
    }
}
