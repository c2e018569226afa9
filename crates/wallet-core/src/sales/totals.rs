//! The totals of a wallet by day and till, which lead from its opening to its closing balance.

use std::collections::BTreeMap;

use serde::Serialize;
use shardnote_protocol::amount::Amount;
use utoipa::ToSchema;

use super::SalesScope;
use crate::{
    error::Result,
    statement::list_implicit_income,
    store::{BookTotal, Category, Store},
};

/// The sums of some entries of the history.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct Totals {
    pub sale_count: u64,
    /// Incoming private payments, without refunds of the wallet's own purchases and money that a move has forwarded.
    pub sales: Amount,
    /// Null in a till, which sees no refund.
    pub return_count: Option<u64>,
    /// Refunds of sales. Each counts for the day on which it was made, and for the till of its sale.
    /// Null in a till.
    pub returned: Option<Amount>,
    pub other_income: Amount,
    /// All other outgoing payments that have reached their payee or still can.
    pub payments: Amount,
    pub fees: Amount,
}

/// The totals of one till on one day.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct StatementRow {
    /// As YYYY-MM-DD.
    pub date: String,
    /// `None` for everything that belongs to no till.
    pub till: Option<String>,
    #[serde(flatten)]
    pub totals: Totals,
}

/// `closing_balance` is `opening_balance + sales - returned + other_income - payments - fees` of `totals`.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct SalesStatement {
    /// The private and the clear balance before the first day. `None` for a single till.
    pub opening_balance: Option<Amount>,
    /// By date, then by the name of the till.
    pub rows: Vec<StatementRow>,
    pub totals: Totals,
    pub closing_balance: Option<Amount>,
}

shardnote_protocol::impl_redacted_debug!(Totals, StatementRow, SalesStatement);

impl Totals {
    fn create_empty(store: &Store) -> Self {
        let sees_refunds = store.account.till_key.is_none();
        Self {
            return_count: sees_refunds.then_some(0),
            returned: sees_refunds.then_some(Amount(0)),
            ..Self::default()
        }
    }

    fn add(&mut self, total: &BookTotal) {
        let (amount, count) = match total.category {
            Category::Sale => (&mut self.sales, Some(&mut self.sale_count)),
            Category::Return => (
                self.returned.get_or_insert_default(),
                Some(self.return_count.get_or_insert_default()),
            ),
            Category::OtherIncome => (&mut self.other_income, None),
            Category::Payment => (&mut self.payments, None),
        };
        amount.0 = amount.0.saturating_add(total.amount);
        if let Some(count) = count {
            *count += total.entry_count;
        }
        self.fees.0 = self.fees.0.saturating_add(total.fee);
    }

    fn compute_balance_change(&self) -> i128 {
        let sum = |amounts: &[Amount]| {
            amounts
                .iter()
                .map(|amount| i128::from(amount.0))
                .sum::<i128>()
        };
        sum(&[self.sales, self.other_income])
            - sum(&[self.returned.unwrap_or_default(), self.payments, self.fees])
    }
}

/// Returns the totals of each day up to `end_ms` that has an entry, each with a timestamp of that day.
fn sum_days(store: &Store, scope: &SalesScope, end_ms: u64) -> Result<Vec<(u64, BookTotal)>> {
    let mut totals = Vec::new();
    let mut next_time_ms = store.find_next_book_time(0)?;
    while let Some(time_ms) = next_time_ms.filter(|&time_ms| time_ms < end_ms) {
        // A time zone can repeat the end of a day after the start of the next one.
        let day_end_ms = scope.get_end_ms(scope.get_date(time_ms)).max(time_ms + 1);
        let day_totals = store.sum_book_entries(time_ms..day_end_ms)?;
        totals.extend(day_totals.into_iter().map(|total| (time_ms, total)));
        next_time_ms = store.find_next_book_time(day_end_ms)?;
    }
    for entry in list_implicit_income(store)? {
        let total = BookTotal {
            till_index: None,
            category: Category::OtherIncome,
            entry_count: 1,
            amount: entry.amount.0,
            fee: 0,
        };
        totals.extend((entry.timestamp_ms < end_ms).then_some((entry.timestamp_ms, total)));
    }
    Ok(totals)
}

pub(super) fn build_statement(store: &Store, scope: &SalesScope) -> Result<SalesStatement> {
    store.check_restored()?;
    let (times_ms, till_indexes) = (scope.compute_times_ms()?, scope.list_till_indexes(store)?);
    let tills = store.list_tills()?.into_iter();
    let till_names: BTreeMap<_, _> = tills
        .map(|till| (till.index, till.name.to_string()))
        .collect();
    let empty_totals = Totals::create_empty(store);
    let (mut earlier_totals, mut totals) = (empty_totals, empty_totals);
    let mut rows = BTreeMap::<_, Totals>::new();
    for (time_ms, total) in sum_days(store, scope, times_ms.end)? {
        let is_selected = (till_indexes.as_ref()).is_none_or(|indexes| {
            total
                .till_index
                .is_some_and(|index| indexes.contains(&index))
        });
        if time_ms < times_ms.start {
            earlier_totals.add(&total);
        } else if is_selected {
            let till = total.till_index.and_then(|index| till_names.get(&index));
            rows.entry((scope.get_date(time_ms), till))
                .or_insert(empty_totals)
                .add(&total);
            totals.add(&total);
        }
    }
    let has_balance = till_indexes.is_none() && store.account.till_key.is_none();
    let to_balance = |value: i128| {
        u64::try_from(value)
            .ok()
            .filter(|_| has_balance)
            .map(Amount)
    };
    let opening_balance = earlier_totals.compute_balance_change();
    let rows = rows
        .into_iter()
        .filter(|(_, totals)| *totals != empty_totals);
    Ok(SalesStatement {
        opening_balance: to_balance(opening_balance),
        rows: Vec::from_iter(rows.map(|((date, till), totals)| StatementRow {
            date: date.to_string(),
            till: till.cloned(),
            totals,
        })),
        totals,
        closing_balance: to_balance(opening_balance + totals.compute_balance_change()),
    })
}
