//! Writes sales and statements as CSV that is safe to open in a spreadsheet.

use super::{SaleEntry, SalesScope, SalesStatement, StatementRow};
use crate::spreadsheet::{escape_text, format_csv};

/// Returns one row for each of `sales`, with its time in the zone of `scope`.
pub fn format_sales_csv(sales: &[SaleEntry], scope: &SalesScope) -> Vec<u8> {
    let header = [
        "time",
        "receipt",
        "till",
        "request_id",
        "amount",
        "returned",
        "memo",
    ];
    let rows = sales.iter().map(|sale| {
        [
            scope.format_time(sale.timestamp_ms),
            sale.receipt.to_string(),
            escape_text(sale.till.as_deref().unwrap_or_default()),
            escape_text(sale.request_id.as_deref().unwrap_or_default()),
            sale.amount.to_string(),
            sale.returned.map(String::from).unwrap_or_default(),
            escape_text(&sale.memo),
        ]
    });
    format_csv(header, rows)
}

/// Returns one row for each day and till, and no totals, so that each column can be summed.
pub fn format_statement_csv(statement: &SalesStatement) -> Vec<u8> {
    let header = [
        "date",
        "till",
        "sale_count",
        "sales",
        "return_count",
        "returned",
        "other_income",
        "payments",
        "fees",
    ];
    let rows = statement
        .rows
        .iter()
        .map(|StatementRow { date, till, totals }| {
            [
                date.clone(),
                escape_text(till.as_deref().unwrap_or_default()),
                totals.sale_count.to_string(),
                totals.sales.to_string(),
                (totals.return_count).map_or_else(String::new, |count| count.to_string()),
                totals.returned.map(String::from).unwrap_or_default(),
                totals.other_income.to_string(),
                totals.payments.to_string(),
                totals.fees.to_string(),
            ]
        });
    format_csv(header, rows)
}
