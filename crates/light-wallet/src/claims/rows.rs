//! Checks a whole file of balances in bounded memory, before any of it is funded.

use shardnote_protocol::{amount::Amount, digest::Digest, text::Memo};
use shardnote_wallet_core::error::{Result, WalletError};

/// About this many references are compared in one pass, in 24 bytes each.
const PARTITION_ROW_COUNT: u64 = 1 << 20;

/// The row counts of the first pages, and of all others. Every copy must cut a file in the same way. The
/// last is one round of a payroll: 120 lanes of 8 payouts.
const PAGE_ROW_COUNTS: [usize; 3] = [120, 1800, 14_400];

/// The balance of one member.
#[derive(Clone, PartialEq, Eq)]
pub struct ClaimRow {
    pub line_number: u64,
    /// The issuer's name for the member, such as an account number.
    pub reference: Memo,
    /// What the member receives.
    pub amount: Amount,
}

/// The result of [`check_rows`].
#[derive(Clone, Default)]
pub struct CheckedRows {
    pub row_count: u64,
    pub total: Amount,
    pub(super) page_digests: Vec<Digest>,
}

shardnote_protocol::impl_redacted_debug!(ClaimRow, CheckedRows);

impl CheckedRows {
    /// Returns the pages of `rows` with their indexes. Each fails unless it is the page that was checked.
    pub(super) fn read_pages(
        &self,
        mut rows: impl Iterator<Item = Result<ClaimRow>>,
    ) -> impl Iterator<Item = Result<(u32, Vec<ClaimRow>)>> {
        (self.page_digests.iter().zip(0..)).map(move |(digest, page_index)| {
            let page = read_page(&mut rows, page_index)?;
            match compute_page_digest(&page, page_index) == *digest {
                true => Ok((page_index, page)),
                false => Err(WalletError::from_invalid_argument(
                    "the rows have changed since this run checked them; the changed ones were not funded",
                )),
            }
        })
    }

    /// Refuses rows that a control total shows to be incomplete, in another unit, or to include their sum.
    pub fn check_total(&self, expected_total: Amount) -> Result<()> {
        match self.total == expected_total {
            true => Ok(()),
            false => Err(WalletError::from_invalid_argument(format!(
                "the {} rows add up to {}, and not to total={expected_total}; nothing was paid",
                self.row_count, self.total
            ))),
        }
    }
}

fn read_page(
    rows: &mut impl Iterator<Item = Result<ClaimRow>>,
    page_index: u32,
) -> Result<Vec<ClaimRow>> {
    let row_count = PAGE_ROW_COUNTS[(page_index as usize).min(PAGE_ROW_COUNTS.len() - 1)];
    rows.take(row_count).collect()
}

fn compute_page_digest(page: &[ClaimRow], page_index: u32) -> Digest {
    let rows = Vec::from_iter(page.iter().map(|row| (&row.reference, row.amount.0)));
    Digest::from_value("shardnote 5 claim page", &(page_index, rows))
}

pub(super) fn build_row_error(line_number: u64, cause: &str) -> WalletError {
    WalletError::from_invalid_argument(format!("line {line_number}: {cause}"))
}

/// Refuses an empty or repeated reference and an amount of 0. Each call of `read_rows` returns the
/// rows from their start.
pub fn check_rows<I: Iterator<Item = Result<ClaimRow>>>(
    read_rows: impl FnMut() -> Result<I>,
) -> Result<CheckedRows> {
    check_in_partitions(read_rows, PARTITION_ROW_COUNT)
}

fn check_in_partitions<I: Iterator<Item = Result<ClaimRow>>>(
    mut read_rows: impl FnMut() -> Result<I>,
    partition_row_count: u64,
) -> Result<CheckedRows> {
    let (mut totals, mut rows) = (CheckedRows::default(), read_rows()?.fuse());
    for page_index in 0.. {
        let page = read_page(&mut rows, page_index)?;
        if page.is_empty() {
            break;
        }
        for row in &page {
            let refuse = |cause| build_row_error(row.line_number, cause);
            if row.reference == Memo::default() {
                return Err(refuse("the reference is empty"));
            }
            if row.amount.0 == 0 {
                return Err(refuse("the amount is 0; remove the row"));
            }
            totals.total.0 = (totals.total.0.checked_add(row.amount.0))
                .ok_or_else(|| refuse("the total exceeds the largest amount"))?;
        }
        totals.row_count += page.len() as u64;
        (totals.page_digests).push(compute_page_digest(&page, page_index));
    }
    if totals.row_count == 0 {
        return Err(WalletError::from_invalid_argument("there are no rows"));
    }
    let partition_count = totals.row_count.div_ceil(partition_row_count);
    for partition_index in 0..partition_count {
        let mut entries = Vec::new();
        for page in totals.read_pages(read_rows()?) {
            for row in page?.1 {
                let digest = Digest::from_value("shardnote 4 claim reference", &row.reference).0;
                let (words, _) = digest.as_chunks();
                if u64::from_le_bytes(words[0]) % partition_count == partition_index {
                    entries.push((words[1], words[2], row.line_number));
                }
            }
        }
        entries.sort_unstable();
        for [first, second] in entries.array_windows() {
            if (first.0, first.1) == (second.0, second.1) {
                let cause = format!("the reference repeats that of line {}", first.2);
                return Err(build_row_error(second.2, &cause));
            }
        }
    }
    Ok(totals)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_repeated_reference_in_any_partition() {
        let check_references = |references: &[u64]| {
            let rows = references.iter().zip(1..).map(|(reference, line_number)| {
                Ok(ClaimRow {
                    line_number,
                    reference: reference.to_string().parse().unwrap(),
                    amount: Amount(2),
                })
            });
            check_in_partitions(|| Ok(rows.clone()), 8)
        };
        let references = Vec::from_iter(1..=40);
        let totals = check_references(&references).unwrap();
        assert_eq!((totals.row_count, totals.total.0), (40, 80));
        for &repeated in &references {
            let error = check_references(&[&references[..], &[repeated]].concat()).unwrap_err();
            let expected = format!("line 41: the reference repeats that of line {repeated}");
            assert!(error.to_string().ends_with(&expected), "{error}");
        }
    }
}
