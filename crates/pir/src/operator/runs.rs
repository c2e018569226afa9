//! The distinct runs of the spans of one pass. It reads them in chunks, whose tables are
//! in the cache or within the budget for loads.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    Result,
    span_rows::{SpanRows, TableKind},
    tables::Tables,
};
use crate::shape::WORD_RUN_COUNT;

/// Each table of a run by its end, with the run's rows in it.
type RunTables = Vec<(u64, usize, usize)>;

/// The rows of one run, with the stripe of the first.
pub(super) struct Run<'a> {
    pub rows: Vec<&'a [u8]>,
    pub rotation: usize,
}

pub(super) struct PassRuns {
    kind: TableKind,
    stripe_count: usize,
    /// In ledger order, each with its rotation.
    runs: Vec<(RunTables, usize)>,
    /// In bytes, by the table's end.
    table_sizes: BTreeMap<u64, u64>,
}

/// A job's selections among the runs of its pass.
pub(super) struct Selections {
    /// The words of the pass that hold the job's runs.
    pub word_indexes: Range<usize>,
    /// By selection, word and stripe.
    pub words: Vec<u32>,
}

impl PassRuns {
    /// `spans` have one kind of table. Also returns, for each span, the index of each of its runs.
    pub fn new(spans: &[&SpanRows], stripe_count: usize) -> (Self, Vec<Vec<usize>>) {
        let mut users = BTreeMap::<RunTables, Vec<_>>::new();
        let (mut indexes, mut table_sizes) = (Vec::new(), BTreeMap::new());
        for (span_index, span) in spans.iter().enumerate() {
            let layout = span.get_layout(stripe_count);
            let sizes = (span.tables.tables.iter())
                .map(|table| u64::from(table.row_count) * u64::from(table.row_size));
            table_sizes.extend(span.table_ends.iter().copied().zip(sizes));
            indexes.push(vec![0; layout.run_count()]);
            for run_index in 0..layout.run_count() {
                let tables = span.list_table_rows(layout.get_run_rows(run_index));
                let tables =
                    Vec::from_iter(tables.map(|(end, rows)| (end, rows.start, rows.len())));
                users
                    .entry(tables)
                    .or_default()
                    .push((span_index, run_index));
            }
        }
        let mut runs = Vec::new();
        for (tables, users) in users {
            for &(span_index, run_index) in &users {
                indexes[span_index][run_index] = runs.len();
            }
            let (span_index, run_index) = users[0];
            let layout = spans[span_index].get_layout(stripe_count);
            runs.push((tables, layout.derive_rotation(run_index)));
        }
        let runs = Self {
            kind: spans[0].kind,
            stripe_count,
            runs,
            table_sizes,
        };
        (runs, indexes)
    }

    /// Moves the bits of `words`, which are a job's selections of its own runs, to `run_indexes`.
    pub fn move_selections(&self, words: &[u32], run_indexes: &[usize]) -> Selections {
        let stripe_count = self.stripe_count;
        let word_indexes = run_indexes[0] / WORD_RUN_COUNT
            ..run_indexes[run_indexes.len() - 1] / WORD_RUN_COUNT + 1;
        let mut moved_words = Vec::new();
        for selection in words.chunks(run_indexes.len().div_ceil(WORD_RUN_COUNT) * stripe_count) {
            let offset = moved_words.len();
            moved_words.resize(offset + word_indexes.len() * stripe_count, 0);
            for (sources, indexes) in
                (selection.chunks(stripe_count)).zip(run_indexes.chunks(WORD_RUN_COUNT))
            {
                let mut source_bit = 0;
                // Each piece has consecutive bits in one word of both sides.
                for piece in indexes
                    .chunk_by(|&left, &right| right == left + 1 && right % WORD_RUN_COUNT > 0)
                {
                    let (word_index, target_bit) =
                        (piece[0] / WORD_RUN_COUNT, piece[0] % WORD_RUN_COUNT);
                    let mask = u32::MAX >> (WORD_RUN_COUNT - piece.len());
                    let targets = &mut moved_words
                        [offset + (word_index - word_indexes.start) * stripe_count..];
                    for (target, source) in targets.iter_mut().zip(sources) {
                        *target |= (source >> source_bit & mask) << target_bit;
                    }
                    source_bit += piece.len();
                }
            }
        }
        Selections {
            word_indexes,
            words: moved_words,
        }
    }

    /// Passes each chunk to `visit`, after the index of its first word. A chunk is one word of runs,
    /// or as many as the cache holds.
    pub fn visit_chunks(
        &self,
        tables: &Tables,
        mut visit: impl FnMut(usize, &[Run]),
    ) -> Result<()> {
        let mut start = 0;
        while start < self.runs.len() {
            let runs = &self.runs[start..self.select_chunk_end(tables, start)];
            let ends = runs.iter().flat_map(|(run_tables, _)| run_tables);
            let ends = BTreeSet::from_iter(ends.map(|&(end, ..)| end));
            // A table that is read from its file exists twice for a moment.
            let missing_ends = ends
                .iter()
                .filter(|&&end| !self.kind.is_cached(tables, end));
            let byte_count = missing_ends.map(|end| 2 * self.table_sizes[end]).sum();
            let _reservation = tables.load_budget.reserve_bytes(byte_count);
            let loaded_tables: BTreeMap<_, _> = (ends.into_iter())
                .map(|end| Ok((end, self.kind.load_table(tables, end)?)))
                .collect::<Result<_>>()?;
            let runs = runs.iter().map(|(run_tables, rotation)| Run {
                rows: Vec::from_iter(run_tables.iter().flat_map(|&(end, start, row_count)| {
                    loaded_tables[&end].iter_rows().skip(start).take(row_count)
                })),
                rotation: *rotation,
            });
            let runs = Vec::from_iter(runs);
            visit(start / WORD_RUN_COUNT, &runs);
            start += runs.len();
        }
        Ok(())
    }

    fn select_chunk_end(&self, tables: &Tables, start: usize) -> usize {
        let cached_runs = (self.runs[start..].iter()).take_while(|(run_tables, _)| {
            (run_tables.iter()).all(|&(end, ..)| self.kind.is_cached(tables, end))
        });
        match start + cached_runs.count() {
            end if end == self.runs.len() => end,
            end => ((end - end % WORD_RUN_COUNT).max(start + WORD_RUN_COUNT)).min(self.runs.len()),
        }
    }
}
