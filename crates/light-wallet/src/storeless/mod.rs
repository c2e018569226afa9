//! A light wallet for load generators, which must not hold real money.
//!
//! It makes the calls of one payee or one payer with a light wallet's timers and failover, and omits
//! the work that no gateway can see: it verifies no certificate or tree, and stores nothing. Only where
//! a light wallet falls back to a complete sync does it run that sync, on the storage of its context.

mod payer;

use std::sync::Arc;

use shardnote_protocol::{
    network::Network,
    request::{MAX_INVOICE_DAY_COUNT, PaymentUri, RequestKind, get_tag_period},
    spend_context::{LeafCounts, MAX_MINT_LAG_EPOCH_COUNT, SpendContext, SpendContextRequest},
};
use shardnote_wallet_core::{
    context::Context,
    error::Result,
    gateway_order::list_gateway_urls,
    gateways::{AttemptError, Gateway},
    store::Cursor,
};

pub use self::payer::PaymentEnd;
use crate::{
    checkpoint::COMPARED_GATEWAY_COUNT,
    keys::{KeyId, Series},
    operators::OperatorPool,
    sync::Synchronizer,
    wait::find_first_position,
};

/// One payee or one payer.
pub struct StorelessWallet {
    pub(crate) synchronizer: Synchronizer,
}

/// The first invoice of a [`StorelessWallet`].
pub struct StorelessInvoice {
    pub request: PaymentUri,
    pub(crate) key: KeyId,
    /// The checkpoint at which it was issued.
    pub(crate) cursor: Cursor,
    /// See [`find_first_position`].
    pub(crate) first_position: u64,
}

impl StorelessWallet {
    /// The storage of `context` must act as that of a new light wallet, once it is first used.
    pub fn new(mut context: Context, network: &Network) -> Self {
        let urls = list_gateway_urls(network, &context.account.viewing_key);
        context.gateways.sort_by_urls(&urls);
        let synchronizer = Synchronizer {
            pool: OperatorPool::new(context, network),
            on_progress: None,
        };
        Self { synchronizer }
    }

    /// Issues an invoice without an amount, as a wallet whose trees have `old_counts`.
    pub async fn issue_invoice(&self, old_counts: LeafCounts) -> Result<StorelessInvoice> {
        let spend_context = self.fetch_spend_context(old_counts).await?;
        let cursor = Cursor::from_checkpoint(spend_context.update.checkpoint);
        let (status, timing) = (
            spend_context.newest_status,
            &self.pool().context.genesis().timing,
        );
        let first_position = find_first_position(&cursor, status.as_ref(), timing.epoch_ms);
        let expiry_day = get_tag_period(cursor.ledger_time_ms()) + MAX_INVOICE_DAY_COUNT;
        let key = KeyId {
            series: Series::from_expiry_day(expiry_day),
            index: 0,
        };
        let account = &self.pool().context.account;
        let request = PaymentUri {
            kind: RequestKind::Invoice,
            tag_key: Some(key.derive_tag_key(account)),
            ..PaymentUri::from_address(key.derive_address(account, rand::random()))
        };
        Ok(StorelessInvoice {
            request,
            key,
            cursor,
            first_position,
        })
    }

    /// Rule HEAD-10: makes the call of a wallet that has synced `sync_age_ms` before `invoice`, but not before
    /// `first_cursor`. The blocks since that cursor give the rate. Like a light wallet, it ignores a failure.
    pub async fn download_spend_prefixes(
        &self,
        invoice: &StorelessInvoice,
        first_cursor: &Cursor,
        sync_age_ms: u64,
    ) {
        let (height, timestamp_ms) = (invoice.cursor.height(), invoice.cursor.timestamp_ms());
        let elapsed_ms = timestamp_ms
            .saturating_sub(first_cursor.timestamp_ms())
            .max(1);
        let block_count =
            height.saturating_sub(first_cursor.height()) * sync_age_ms.min(elapsed_ms) / elapsed_ms;
        if block_count > 0 {
            drop(
                (self
                    .pool()
                    .fetch_spend_prefixes(height + 1 - block_count..height + 1))
                .await,
            );
        }
    }

    /// Makes the calls of [`OperatorPool::fetch_checkpoint`], and returns the newest reply unverified.
    pub async fn fetch_spend_context(&self, old_counts: LeafCounts) -> Result<SpendContext> {
        let (pool, context) = (self.pool(), &self.pool().context);
        let request = &SpendContextRequest {
            shard: context.shard(),
            old_counts,
            read_batch_count: None,
        };
        let ask_gateway = |gateway: Arc<Gateway>| async move {
            let call = gateway.retry_while_overloaded(|| gateway.client.get_spend_context(request));
            let reply = gateway.await_with_timeout(pool.timeout(), call).await?;
            Ok::<_, AttemptError>((Box::new(reply), gateway))
        };
        let get_block = |reply: &SpendContext| {
            let block = &reply.update.checkpoint.proof.header.context;
            (block.view, block.timestamp_ms)
        };
        let (mut reply, mut source) = pool.run_with_hedge(ask_gateway).await?;
        let max_lag_ms = MAX_MINT_LAG_EPOCH_COUNT * context.genesis().timing.epoch_ms;
        let gateways = context.gateways.list_by_preference().into_iter();
        for gateway in gateways.take(COMPARED_GATEWAY_COUNT) {
            let (view, timestamp_ms) = get_block(&reply);
            if context.clock.unix_time_ms() > timestamp_ms + max_lag_ms
                && !Arc::ptr_eq(&gateway, &source)
                && let Ok(other) = ask_gateway(gateway).await
                && get_block(&other.0).0 > view
            {
                if get_block(&other.0).1 > timestamp_ms + max_lag_ms {
                    source.mark_failed();
                }
                (reply, source) = other;
            }
        }
        Ok(*reply)
    }

    pub(crate) fn pool(&self) -> &OperatorPool {
        &self.synchronizer.pool
    }
}
