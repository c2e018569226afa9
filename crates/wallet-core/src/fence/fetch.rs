//! Asks gateways for a fence.

use std::{future::pending, pin::pin, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use rand::RngExt;
use shardnote_api::ApiError;
use shardnote_protocol::{fence::FenceRequest, header::Header};

use crate::{
    context::Context,
    error::GatewayFault,
    fence_tracker::{VerifiedFence, read_clock_offset_ms},
    gateways::Gateway,
};

/// One more than a gateway waits for votes.
const TIMEOUT_EPOCH_COUNT: u32 = 6;
/// A light wallet shows its connections to another operator only after this long (rule LIGHT-5), or
/// after one epoch in which its entry gateway has answered no other call either.
const LIGHT_FAILOVER_EPOCH_COUNT: u32 = 3;

/// Returns a new fence of the process from one of `gateways`.
pub(super) async fn fetch_fence(
    context: &Context,
    gateways: Vec<Arc<Gateway>>,
) -> Option<VerifiedFence> {
    let index = context.fences().begin_request();
    let clock_offset_ms = read_clock_offset_ms(&*context.clock);
    let header = ask_gateways(context, gateways).await?;
    (context.fences()).update(|state| state.record_block(&header));
    Some(VerifiedFence {
        index,
        height: header.height,
        confirmed_at: context.clock.monotonic_time(),
        clock_offset_ms,
    })
}

/// Returns the block of the first valid fence of any gateway.
pub(crate) async fn fetch_fenced_header(context: &Context) -> Option<Header> {
    ask_gateways(context, context.gateways.list_by_preference()).await
}

/// Asks the next of `gateways` after a failure or a delay, and keeps waiting for the earlier ones,
/// because a stalled shard delays all of them.
async fn ask_gateways(context: &Context, gateways: Vec<Arc<Gateway>>) -> Option<Header> {
    let clock = &context.clock;
    let next_delay = context.get_epoch_duration(1) / 4;
    let mut watches_entry = context.account.reads_by_tags();
    let mut delay = match watches_entry {
        true => context.get_epoch_duration(LIGHT_FAILOVER_EPOCH_COUNT),
        false => next_delay,
    };
    let (mut unasked, mut calls) = (gateways.iter().enumerate(), FuturesUnordered::new());
    loop {
        match unasked.next() {
            Some((rank, gateway)) => {
                calls.push(async move { (rank, request_fence(context, gateway).await) });
            }
            None => delay = Duration::MAX,
        }
        let timeout = std::mem::replace(&mut delay, next_delay);
        let wait_for_silence = async {
            if !std::mem::take(&mut watches_entry) {
                return pending().await;
            }
            (gateways[0].wait_for_silence(context.shard(), 2 * next_delay, 2 * next_delay)).await
        };
        let reply = clock.run_with_timeout(timeout, calls.next());
        let reply = match select(pin!(reply), pin!(wait_for_silence)).await {
            Either::Left((reply, _)) => reply,
            Either::Right(_) => None,
        };
        match reply {
            Some(Some((rank, Ok(header)))) => {
                (gateways[..rank].iter()).for_each(|gateway| gateway.mark_failed());
                return Some(header);
            }
            // No gateway has a fence of a stalled shard.
            Some(Some((_, Err(GatewayFault::Api(ApiError::NotFound { .. }))))) | None => {}
            Some(Some((rank, Err(_)))) => gateways[rank].mark_failed(),
            Some(None) => return None,
        }
    }
}

/// Returns the header of the fence's block. Each gateway gets its own nonce, which links nothing.
async fn request_fence(context: &Context, gateway: &Gateway) -> Result<Header, GatewayFault> {
    let request = FenceRequest {
        shard: context.shard(),
        nonce: rand::rng().random(),
    };
    let wait = context.get_epoch_duration(TIMEOUT_EPOCH_COUNT);
    let call = gateway.retry_while_overloaded(|| gateway.client.get_fence(&request, wait));
    let timeout = wait.max(gateway.proxy_timeout);
    let fence = gateway.await_while_receiving(timeout, call).await?;
    let account = Arc::clone(&context.account);
    let verify =
        move || (fence.verify(&account.committees, &request)).map(|_| fence.block.proof.header);
    Ok(context.executor.run_blocking(verify).await?)
}
