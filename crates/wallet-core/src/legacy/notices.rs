//! Rule TILL-8: searches the blocks from before a till's upgrade or import, because release 0.4.0 knew no refund notice.

use std::{sync::Arc, time::Duration};

use shardnote_protocol::chain::ChainId;

use crate::{
    context::Context,
    error::{GatewayFault, Result},
    gateways::{Gateway, fail_over},
    payment::Payment,
    store::Store,
};

/// A search starts at a multiple of this, so that no gateway learns the block of a sale.
const START_HEIGHT_PRECISION: u64 = 256;

/// Records the notice of `sale`, or a payment to its return address, in the unsearched blocks.
pub(crate) async fn search_skipped_blocks(context: &Context, sale: Payment) -> Result<()> {
    let sale_height = sale.height.unwrap_or(0);
    let read_end = |store: &Store| {
        Ok((
            store.read_unsearched_time_ms()?,
            store.read_cursor()?.height(),
        ))
    };
    let (last_ms, last_height) = context.read_store(read_end).await?;
    let Some(last_ms) = last_ms.filter(|&last_ms| sale.timestamp_ms <= last_ms) else {
        return Ok(());
    };
    (context.write_store(move |store| store.insert_scanned_return_keys(&sale))).await?;
    let first_height = (sale_height - sale_height % START_HEIGHT_PRECISION).max(1);
    let (shard, mut height) = (context.shard(), first_height);
    while height <= last_height {
        let fetch_blocks = |gateway: Arc<Gateway>| async move {
            let call = || (gateway.client).get_compact_blocks(shard, height, Duration::ZERO);
            let segment =
                (gateway.retry_while_overloaded(call).await?).ok_or(GatewayFault::Withheld {
                    kind: "block",
                    height,
                })?;
            let segment = segment.verify(context.committees(), ChainId::Shard(shard), height)?;
            Ok(segment.into_inner().blocks)
        };
        let blocks = fail_over(context.gateways.list_by_preference(), fetch_blocks).await?;
        let last_block = blocks.last().expect("a verified segment has a block");
        height = last_block.header.height + 1;
        let is_last = last_block.header.context.timestamp_ms > last_ms;
        let search = context.write_store(move |store| {
            (blocks.iter()).try_for_each(|block| store.find_refund_notices(&block.transactions))
        });
        search.await?;
        if is_last {
            break;
        }
    }
    Ok(())
}
