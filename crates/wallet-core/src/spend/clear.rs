//! Rule LOCK-8: tells which of two copies that built the same clear transfer has made it.

use std::time::Duration;

use shardnote_protocol::{chain::ChainId, signature::Signature, text::PaymentId};

use super::{Payer, PaymentOptions};
use crate::{
    context::Context,
    error::{GatewayFault, Result},
    gateways::fail_over,
    store::Store,
};

const BLOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns this directory's signature of the clear transfer `id` and the height of the block that
/// has saved it, until the two are compared.
pub(super) fn find_unverified_transfer(
    store: &Store,
    id: &PaymentId,
) -> Result<Option<(Signature, u64)>> {
    let height = store.read_part(id, 0)?.and_then(|part| part.height);
    Ok(store.read_intent(id)?.clear_signature.zip(height))
}

/// Records, for the saved clear transfer `id` or for all, whether the ledger holds the signature
/// that this directory gave it.
pub(crate) async fn verify_transfers(context: &Context, id: Option<&PaymentId>) -> Result<()> {
    let ids = match id {
        Some(id) => vec![id.clone()],
        None => (context.read_store(|store| store.list_signed_transfers())).await?,
    };
    for id in ids {
        let owned_id = id.clone();
        let transfer = context.read_store(move |store| find_unverified_transfer(store, &owned_id));
        let Some((signature, height)) = transfer.await? else {
            continue;
        };
        let is_replaced = !has_signature(context, signature, height).await?;
        let update = context.write_store(move |store| {
            store.update_intent(&id, |intent| {
                (intent.is_replaced, intent.clear_signature) = (is_replaced, None);
            })
        });
        update.await?;
    }
    Ok(())
}

/// Verifies every interrupted clear transfer, after a sync if one may have been saved since the last.
pub(super) async fn verify_interrupted_transfers(
    payer: &Payer,
    options: &PaymentOptions,
) -> Result<()> {
    let pending_ids = (payer.context).read_store(|store| store.list_pending_transaction_ids());
    if !pending_ids.await?.is_empty() {
        match (payer.await_backend(payer.backend.prepare_spend(), options)).await {
            Err(error) if !error.is_gateway_failure() => return Err(error),
            _ => {}
        }
    }
    verify_transfers(&payer.context, None).await
}

/// A compact block has no signatures, so this downloads the whole block. By rule PRUNE-1, it is
/// never pruned.
async fn has_signature(context: &Context, signature: Signature, height: u64) -> Result<bool> {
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
    Ok(transactions.any(|transaction| transaction.authorization.signature == Some(signature)))
}
