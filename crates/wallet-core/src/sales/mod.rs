//! Reads and refunds sales. Every incoming private payment is a *sale*, but the books omit some.
//!
//! A *refund* here is a payment from the shop to its customer. The status `refunded` is unrelated: it
//! is that of any payment which the root did not deliver.

mod entry;
mod export;
mod refund;
mod scope;
mod totals;

use shardnote_protocol::{text::PaymentId, till::TillKey};

pub use self::{
    entry::{RefundEntry, RefundStatus, SaleEntry},
    export::{format_sales_csv, format_statement_csv},
    refund::{Refund, RefundTerms},
    scope::SalesScope,
    totals::{SalesStatement, StatementRow, Totals},
};
use crate::{
    error::{Result, WalletError},
    fence::PassedFence,
    legacy::notices::search_skipped_blocks,
    orders::list_order_sales,
    payment::Payment,
    receipt::ReceiptNumber,
    spend::{Payer, PaymentOptions},
    store::Store,
    tills::START_PRECISION_MS,
};

/// Names one sale.
#[derive(Clone)]
pub enum SaleSelector {
    Receipt(ReceiptNumber),
    /// The id of a request of the wallet or of one of its tills, if that has one payment.
    Order(PaymentId),
}

/// The calls about a wallet's sales. Those that read return the state as of the last sync.
pub struct Sales<'a>(pub(crate) &'a Payer);

impl SaleSelector {
    /// Rule FENCE-4: only a wallet with a fence calls a sale unknown.
    fn find_sale(&self, store: &Store) -> Result<Payment> {
        let mut sales = match self {
            Self::Receipt(receipt) => Vec::from_iter(store.find_sale(*receipt)?),
            Self::Order(id) => list_order_sales(store, id)?,
        };
        match sales.len() {
            0 => store.check_current().and(Err(WalletError::UnknownSale)),
            1 => Ok(sales.remove(0)),
            sale_count => Err(WalletError::AmbiguousSale { sale_count }),
        }
    }
}

impl Sales<'_> {
    pub async fn get_sale(&self, selector: SaleSelector) -> Result<SaleEntry> {
        let read_sale = move |store: &Store| SaleEntry::read(store, selector.find_sale(store)?);
        self.0.context.read_store(read_sale).await
    }

    /// Syncs, and records that a cashier has accepted the sale. It fails the second time, so that one
    /// receipt buys once, and if the sale has or may have a refund.
    pub async fn confirm_sale(&self, selector: SaleSelector) -> Result<SaleEntry> {
        let mut fence = self.0.sync_past_fence().await?;
        match &self.0.context.account.till_key {
            Some(key) if key.tag_scheme.is_some() => {
                fence = self.look_up_refund_notice(key, selector.clone()).await?;
            }
            Some(_) => {
                let (context, selector) = (&self.0.context, selector.clone());
                let sale = (context.read_store(move |store| selector.find_sale(store))).await?;
                search_skipped_blocks(context, sale).await?;
            }
            None => {}
        }
        let confirm_sale = move |store: &Store| {
            let sale = selector.find_sale(store)?;
            store.confirm_sale(
                sale.receipt().expect("a sale is settled and private"),
                &fence,
            )?;
            SaleEntry::read(store, sale)
        };
        self.0.context.write_store(confirm_sale).await
    }

    /// Rule TILL-8: a till that reads by tags looks a notice up only for a confirmation, which keeps its
    /// other syncs small.
    async fn look_up_refund_notice(
        &self,
        key: &TillKey,
        selector: SaleSelector,
    ) -> Result<PassedFence> {
        let (context, secret) = (&self.0.context, key.secret.clone());
        let insert_key = move |store: &Store| {
            let sale = selector.find_sale(store)?;
            let receipt = sale.receipt().expect("a sale is settled and private");
            store.insert_queried_notice_keys(&secret, &sale)?;
            Ok((receipt, store.read_save_time_ms(&sale)?))
        };
        let (receipt, save_time_ms) = context.write_store(insert_key).await?;
        let start_ms = save_time_ms.unwrap_or(key.start_timestamp_ms);
        let sync = self
            .0
            .backend
            .sync_again_from(start_ms - start_ms % START_PRECISION_MS);
        let sync = context.await_with_deadline(context.clock.monotonic_time(), sync);
        let fence = context.pass_fence(sync).await?;
        let delete_key = move |store: &Store| store.delete_queried_notice_keys(receipt);
        context.write_store(delete_key).await.map(|()| fence)
    }

    /// Returns the first `max_count` sales of `scope` that this directory has stored after the sale `after`,
    /// in that order. A sale from another shard can follow one with a later time.
    pub async fn list_sales(
        &self,
        scope: SalesScope,
        after: Option<ReceiptNumber>,
        max_count: usize,
    ) -> Result<Vec<SaleEntry>> {
        let list_sales = move |store: &Store| {
            store.check_restored()?;
            let after = after.map(|receipt| SaleSelector::Receipt(receipt).find_sale(store));
            let (times_ms, tills) = (scope.compute_times_ms()?, scope.list_till_indexes(store)?);
            let sales = store.list_booked_sales(
                times_ms,
                tills.as_deref(),
                after.transpose()?.as_ref(),
                max_count,
            )?;
            SaleEntry::read_all(store, sales)
        };
        self.0.context.read_store(list_sales).await
    }

    /// Returns the totals of `scope` by day and till.
    pub async fn build_statement(&self, scope: SalesScope) -> Result<SalesStatement> {
        let build_statement = move |store: &Store| totals::build_statement(store, &scope);
        self.0.context.read_store(build_statement).await
    }

    /// Syncs, and returns the payment that makes the refund of `terms`. Paying it is safe on any
    /// number of copies at once: it is made once, and the refunds of a sale never exceed its amount.
    pub async fn prepare_refund(
        &self,
        terms: RefundTerms,
        options: &PaymentOptions,
    ) -> Result<Refund> {
        let payer = self.0;
        payer.context.account.check_not_till()?;
        payer.get_spending_key()?;
        (payer.await_backend(payer.backend.sync_before_spend(), options)).await?;
        let defers_check = options.defers_refund_check;
        let plan_refund = move |store: &Store| refund::plan_refund(store, terms, defers_check);
        payer.context.read_store(plan_refund).await
    }
}
