//! Rule LOCK-8: tells which of two copies that built the same clear transfer has made it.

use std::time::Duration;

use shardnote_protocol::{chain::ChainId, text::PaymentId};

use super::{Payer, PaymentOptions};
use crate::{
    context::Context,
    error::{GatewayFault, Result},
    gateways::fail_over,
    store::UnverifiedTransfer,
};

const BLOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// Records, for the saved clear transfer `id` or for all, whether the ledger holds the signature
/// that this directory gave it.
pub(super) async fn verify_transfers(context: &Context, id: Option<&PaymentId>) -> Result<()> {
    let transfers = context.read_store(|store| store.list_unverified_transfers());
    for transfer in transfers.await? {
        if id.is_none_or(|id| *id == transfer.id) {
            let is_own = has_signature(context, &transfer).await?;
            (context.write_store(move |store| store.record_transfer_signer(&transfer.id, is_own)))
                .await?;
        }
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

/// Tells whether the ledger holds the clear transfer `id` with another signature than the one
/// that this copy gave it.
pub(super) async fn is_transfer_of_other_copy(context: &Context, id: &PaymentId) -> Result<bool> {
    verify_transfers(context, Some(id)).await?;
    let id = id.clone();
    (context.read_store(move |store| store.is_transfer_replaced(&id))).await
}

/// A compact block has no signatures, so this downloads the whole block. By rule PRUNE-1, it is
/// never pruned.
async fn has_signature(context: &Context, transfer: &UnverifiedTransfer) -> Result<bool> {
    let (signature, height) = (transfer.signature, transfer.height);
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
