//! One line of the history. `web/src/wallet/types.ts` declares the same fields.

use serde::{Serialize, Serializer};
use shardnote_light_wallet::{PayerDirectory, claims::REDEMPTION_MEMO};
use shardnote_protocol::{amount::Amount, chain::ShardId, genesis::BlockTime};
use shardnote_wallet_core::{
    Direction, HistoryQuery, MoveState, Payee, Payment, PaymentKind, PaymentStatus, ReceiptNumber,
    error::Result, store::Store,
};

use crate::{
    orders::{Order, list_unsent_orders},
    requests::{PayerEntry, is_claim_request},
};

/// A number of minor units that may be negative. Its JSON form is a decimal string.
#[derive(Clone, Copy)]
pub struct SignedAmount(pub i128);

impl Serialize for SignedAmount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let sign = if self.0 < 0 { "-" } else { "" };
        let magnitude = Amount(self.0.unsigned_abs().try_into().unwrap_or(u64::MAX));
        serializer.collect_str(&format_args!("{sign}{magnitude}"))
    }
}

/// A payment of the history, or an order that has none yet.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Entry {
    pub id: String,
    part_index: u32,
    /// `None` for an order.
    pub sequence: Option<u64>,
    pub direction: Direction,
    pub status: PaymentStatus,
    /// It is 0 for an internal payment, whose money stays in the wallet.
    pub amount: Amount,
    fee: Amount,
    pub total: Amount,
    /// What the entry adds to the balance.
    pub change: SignedAmount,
    memo: String,
    payee: Option<String>,
    /// That of the payee.
    #[serde(skip)]
    pub shard: Option<ShardId>,
    /// The standing request that an incoming payment pays.
    payer: Option<PayerEntry>,
    /// Whether an incoming payment empties a claim code.
    is_claim: bool,
    /// Whether an outgoing payment belongs to the move of any device.
    pub is_move: bool,
    /// Whether an incoming payment pays an invoice of any device.
    pub is_sale: bool,
    /// Whether an earlier payment has paid that invoice.
    is_repeated: bool,
    pub receipt: Option<ReceiptNumber>,
    /// The receipt number of the sale or purchase that this payment refunds.
    pub return_of: Option<ReceiptNumber>,
    /// What the wallet has refunded of an incoming payment, if anything.
    returned: Option<Amount>,
    /// The rest of an incoming payment whose return address is valid, if any is left.
    returnable: Option<Amount>,
    pub timestamp_ms: u64,
    is_disclosable: bool,
    error_code: Option<String>,
}

/// Converts the payments of one snapshot of the store.
pub struct EntryReader<'a> {
    store: &'a Store<'a>,
    block_time: BlockTime,
    pub payers: PayerDirectory<'a>,
    /// Each has the status of its payment, whatever an earlier attempt has.
    unsent_orders: Vec<Order>,
}

fn compute_change(payment: &Payment) -> i128 {
    let (amount, fee) = (i128::from(payment.amount), i128::from(payment.fee));
    match (payment.direction, payment.status) {
        (_, PaymentStatus::Failed) => 0,
        (Direction::Incoming, _) => amount,
        (Direction::Internal, _) | (_, PaymentStatus::Refunded) => -fee,
        (Direction::Outgoing, _) => -amount - fee,
    }
}

impl<'a> EntryReader<'a> {
    pub fn new(store: &'a Store<'a>) -> Result<Self> {
        Ok(Self {
            store,
            block_time: store.read_cursor()?.block_time(),
            payers: PayerDirectory::read(store)?,
            unsent_orders: list_unsent_orders(store)?,
        })
    }

    /// Returns the entries after `after_sequence`, oldest first, in the same order on every device.
    /// It omits a failed attempt whose order [`Self::list_order_entries`] returns.
    pub fn list_entries(&self, after_sequence: u64) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for (sequence, payment, _) in self.store.list_history(HistoryQuery {
            after_sequence,
            ..HistoryQuery::default()
        })? {
            if payment.status == PaymentStatus::Failed
                && (self.unsent_orders.iter()).any(|order| order.id == payment.id)
            {
                continue;
            }
            let entry = self.convert_payment(&payment)?;
            let is_income = payment.direction == Direction::Incoming && entry.return_of.is_none();
            let address = payment.address().filter(|_| is_income);
            let payer = address.and_then(|address| self.payers.find_payer(address));
            let invoice_payments = match address.filter(|_| payer.is_none()) {
                Some(address) => self
                    .store
                    .list_live_payments(address, Direction::Incoming)?,
                None => Vec::new(),
            };
            let get_rank = |payment: &Payment| (payment.timestamp_ms, *payment.id.as_bytes());
            let is_claim = (payer
                .as_ref()
                .filter(|_| entry.memo.starts_with(REDEMPTION_MEMO)))
            .map_or(Ok(false), |payer| is_claim_request(self.store, payer))?;
            let payer = (payer.filter(|_| !is_claim))
                .map(|payer| PayerEntry::new(self.store, payer))
                .transpose()?;
            // The core has written these memos, in English.
            let has_own_memo = !(is_claim
                || entry.is_move
                || payer.as_ref().is_some_and(|payer| payer.is_old_wallet));
            entries.push(Entry {
                sequence: Some(sequence),
                memo: if has_own_memo {
                    entry.memo
                } else {
                    String::new()
                },
                payer,
                is_claim,
                is_sale: !invoice_payments.is_empty(),
                is_repeated: (invoice_payments.iter())
                    .any(|other| get_rank(other) < get_rank(&payment)),
                ..entry
            });
        }
        entries.sort_by_cached_key(|entry| (entry.timestamp_ms, entry.id.clone(), entry.sequence));
        Ok(entries)
    }

    /// Returns the orders that no attempt in the history represents.
    pub fn list_order_entries(&self) -> Result<Vec<Entry>> {
        let orders = self.unsent_orders.iter().cloned();
        orders.map(|order| self.convert_order(order)).collect()
    }

    pub fn convert_order(&self, order: Order) -> Result<Entry> {
        let payment = Payment {
            status: match order.error_code {
                Some(_) => PaymentStatus::Failed,
                None => PaymentStatus::Pending,
            },
            fee: order.fees,
            memo: order.memo,
            payee: Some(Payee::Private(order.payee.address)),
            timestamp_ms: order.timestamp_ms,
            ..Payment::new(
                order.id,
                Direction::Outgoing,
                PaymentKind::Private,
                order.amount,
            )
        };
        Ok(Entry {
            error_code: order.error_code,
            ..self.convert_payment(&payment)?
        })
    }

    /// Returns what the wallet has refunded of `payment`, and what it can still refund.
    fn read_refund_amounts(&self, payment: &Payment) -> Result<[u64; 2]> {
        let (Direction::Incoming, Some(receipt)) = (payment.direction, payment.receipt()) else {
            return Ok([0, 0]);
        };
        let returned = self.store.sum_sale_refunds(receipt)?;
        let is_returnable = (self.store.read_return_request(payment)?)
            .is_some_and(|request| !self.block_time.is_after(None, request.ledger_expiry_ms));
        let rest = payment.amount.saturating_sub(returned);
        Ok([returned, if is_returnable { rest } else { 0 }])
    }

    fn convert_payment(&self, payment: &Payment) -> Result<Entry> {
        let [returned, returnable] = (self.read_refund_amounts(payment)?)
            .map(|amount| (amount > 0).then_some(Amount(amount)));
        let (amount, memo) = match payment.direction {
            Direction::Internal => (0, String::new()),
            _ => (payment.amount, payment.memo.to_string()),
        };
        Ok(Entry {
            receipt: payment.receipt(),
            return_of: self.store.find_returned_receipt(payment)?,
            returned,
            returnable,
            id: payment.id.to_string(),
            part_index: payment.part_index,
            sequence: None,
            direction: payment.direction,
            status: payment.status,
            amount: Amount(amount),
            fee: Amount(payment.fee),
            total: Amount(amount.saturating_add(payment.fee)),
            change: SignedAmount(compute_change(payment)),
            memo,
            payee: (payment.payee.as_ref())
                .map(|payee| payee.to_text(self.store.account.genesis.id(), true)),
            shard: payment.address().map(|address| address.shard),
            payer: None,
            is_claim: false,
            is_move: payment.direction == Direction::Outgoing
                && MoveState::from_payment_id(self.store.account, &payment.id).is_some(),
            is_sale: false,
            is_repeated: false,
            timestamp_ms: payment.timestamp_ms,
            is_disclosable: payment.status == PaymentStatus::Settled
                && payment.seed.is_some()
                && payment.sealed_epoch.is_some(),
            error_code: None,
        })
    }
}
