//! Rule LOCK-8: tells which of two copies that built the same clear transfer has made it.

use std::time::Duration;

use shardnote_protocol::{chain::ChainId, text::PaymentId};

use crate::{
    context::Context,
    error::{GatewayFault, Result},
    gateways::fail_over,
};

const BLOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// Tells whether the ledger holds the clear transfer `id` with another signature than the one
/// that this copy gave it. A compact block has no signatures, so this downloads the whole block.
pub(super) async fn is_transfer_of_other_copy(context: &Context, id: &PaymentId) -> Result<bool> {
    let id = id.clone();
    let stored = context.read_store(move |store| {
        let height = store.read_part(&id, 0)?.and_then(|part| part.height);
        Ok(store.read_clear_signature(&id)?.zip(height))
    });
    let Some((signature, height)) = stored.await? else {
        return Ok(false);
    };
    let chain = ChainId::Shard(context.shard());
    let block = fail_over(
        context.gateways.list_by_preference(),
        |gateway| async move {
            let request = gateway.retry_while_overloaded(|| {
                (gateway.client).get_blocks(chain, height, context.get_epoch_duration(1))
            });
            let segment = context.clock.run_with_timeout(BLOCK_TIMEOUT, request).await;
            let segment = segment.ok_or(GatewayFault::Timeout(BLOCK_TIMEOUT))??;
            let withheld = || GatewayFault::Withheld {
                kind: "block",
                height,
            };
            // Only the first block is used, so the others may be pruned at any age.
            let segment = segment.ok_or_else(withheld)?;
            let segment = segment.verify_history(context.committees(), chain, height, u64::MAX)?;
            let block = segment.into_inner().blocks.swap_remove(0);
            Ok((!block.body.is_pruned())
                .then_some(block)
                .ok_or_else(withheld)?)
        },
    );
    let block = block.await?;
    let mut transactions = block.body.transactions().iter();
    Ok(!transactions.any(|transaction| transaction.authorization.signature == Some(signature)))
}
