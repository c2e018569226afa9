//! Services that add no entries, until the mempool and the delivery between chains exist.

use crate::{Backlog, EntrySource, Parent, Runtime, ServiceInputs};
use futures::future::BoxFuture;
use shardnote_ledger::{BlockBuilder, ChainState};
use shardnote_protocol::block::Block;
use std::{convert::Infallible, sync::Arc};
use tokio::sync::Notify;

struct IdleSource(Notify);

impl EntrySource for IdleSource {
    fn get_change_signal(&self) -> &Notify {
        &self.0
    }
    fn get_backlog(&self, _: &Parent) -> Backlog {
        Backlog::Empty
    }
    fn fill_block(&self, _: &Parent, _: &mut BlockBuilder<'_>) {}
    fn verify_block(&self, block: Arc<Block>) -> BoxFuture<'_, bool> {
        Box::pin(async move { block.body.get_transactions().is_empty() })
    }
    fn observe_finalized(&self, _: &Block, _: &ChainState) {}
}

pub(crate) fn start_services(
    _: impl Runtime,
    _: ServiceInputs,
) -> Result<(Arc<dyn EntrySource>, ()), Infallible> {
    Ok((Arc::new(IdleSource(Notify::new())), ()))
}
