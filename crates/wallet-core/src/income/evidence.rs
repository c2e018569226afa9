//! Connects the statement of a payment to the certified receipt tree.

use shardnote_protocol::{
    chain::{ChainId, NetworkId},
    committee_tracker::CommitteeTracker,
    compact::CompactEpoch,
    field::FieldElement,
    spend_context::{LeafCounts, SpendContextRequest},
    text::Memo,
    tree::BatchTree,
};

use super::statement::{PayerIdentity, Statement};
use crate::{
    context::Context,
    disclosure::Disclosure,
    error::{GatewayFault, Result},
    gateways::{Gateways, fail_over},
};

/// Returns the verified epoch at `height`.
pub(crate) async fn fetch_epoch(context: &Context, height: u64) -> Result<CompactEpoch> {
    fail_over(
        context.gateways.list_by_preference(),
        |gateway| async move {
            let withheld = || GatewayFault::Withheld {
                kind: "epoch",
                height,
            };
            let segment = gateway
                .retry_while_overloaded(|| {
                    gateway
                        .client
                        .get_compact_epochs(height, Default::default())
                })
                .await?;
            let segment = (segment.ok_or_else(withheld)?).verify(
                context.committees(),
                ChainId::Root,
                height,
            )?;
            Ok(segment
                .into_inner()
                .blocks
                .into_iter()
                .next()
                .ok_or_else(withheld)?)
        },
    )
    .await
}

/// Returns `None` unless `epoch` has the output of `disclosure`.
pub(super) fn build_statement(
    epoch: &CompactEpoch,
    disclosure: &Disclosure,
    network_id: NetworkId,
    payer: PayerIdentity,
    payee_name: Memo,
) -> Option<Statement> {
    let first_position =
        (epoch.header.seal()?.leaf_count).checked_sub(epoch.decisions.len() as u64)?;
    let mut batches = epoch
        .decisions
        .iter()
        .zip(&epoch.outputs)
        .zip(first_position..);
    batches.find_map(|((decision, outputs), position)| {
        let commitments = Vec::from_iter(outputs.iter().map(|output| output.commitment));
        let index =
            (commitments.iter()).position(|&commitment| commitment == disclosure.commitment)?;
        let (note, memo) = disclosure.opening.open_output(&outputs[index])?;
        Some(Statement {
            network_id,
            payer,
            payee_name: payee_name.clone(),
            address: disclosure.address()?.clone(),
            note,
            memo,
            timestamp_ms: decision.batch.timestamp_ms,
            batch_path: BatchTree::new(commitments).get_path(index),
            leaf: decision.leaf(),
            position,
        })
    })
}

/// Returns the hash of the leaf at the position of `statement`, under a certified block of the payee's
/// shard that has minted it. The request shows the gateway that shard and that batch.
pub(super) async fn fetch_minted_leaf(
    gateways: &Gateways,
    committees: &CommitteeTracker,
    statement: &Statement,
) -> Result<FieldElement> {
    let request = &SpendContextRequest {
        shard: statement.address.shard,
        old_counts: LeafCounts {
            local: 0,
            receipt: statement.position,
        },
        read_batch_count: None,
    };
    fail_over(gateways.list_by_preference(), |gateway| async move {
        let context = gateway
            .retry_while_overloaded(|| gateway.client.get_spend_context(request))
            .await?;
        context.verify(committees, request)?;
        let height = context.update.checkpoint.proof.header.height;
        let leaf = (context.update.receipt_path).ok_or(GatewayFault::Behind { height })?;
        Ok(leaf.leaf_hash)
    })
    .await
}
