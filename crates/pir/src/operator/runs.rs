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

/// The first and the last row of a run, each as the end of its table and its index in that.
type RunBounds = [(u64, u64); 2];

/// The rows of one run, with the stripe of the first.
pub(super) struct Run<'a> {
    /// The run's consecutive rows in each of its tables.
    parts: Vec<&'a [u8]>,
    pub row_size: usize,
    pub rotation: usize,
}

struct RunLocation {
    /// Each table of the run by its end, with the run's rows in it.
    tables: Vec<(u64, Range<usize>)>,
    rotation: usize,
}

pub(super) struct PassRuns {
    kind: TableKind,
    stripe_count: usize,
    row_size: usize,
    /// In ledger order.
    runs: Vec<RunLocation>,
    /// In bytes, by the table's end.
    table_sizes: BTreeMap<u64, u64>,
}

/// A job's selections among the runs of its pass.
pub(super) struct Selections {
    /// The words of the pass that hold the job's runs.
    pub word_indexes: Range<usize>,
    /// By stripe, selection and word.
    pub words: Vec<u32>,
}

impl<'a> Run<'a> {
    /// Returns an empty row if the run has none at `index`.
    pub fn get_row(&self, index: usize) -> &'a [u8] {
        let mut offset = index * self.row_size;
        for part in &self.parts {
            match offset.checked_sub(part.len()) {
                Some(later_offset) => offset = later_offset,
                None => return &part[offset..][..self.row_size],
            }
        }
        &[]
    }
}

impl PassRuns {
    /// `spans` have one kind of table. Also returns, for each span, the index of each of its runs.
    pub fn new(spans: &[&SpanRows], stripe_count: usize) -> (Self, Vec<Vec<usize>>) {
        let mut users = Vec::<(RunBounds, usize, usize)>::new();
        let (mut indexes, mut table_sizes) = (Vec::new(), BTreeMap::new());
        for (span_index, span) in spans.iter().enumerate() {
            let layout = span.get_layout(stripe_count);
            let sizes = (span.tables.tables.iter())
                .map(|table| u64::from(table.row_count) * u64::from(table.row_size));
            table_sizes.extend(span.table_ends.iter().copied().zip(sizes));
            indexes.push(vec![0; layout.run_count()]);
            users.extend((0..layout.run_count()).map(|run_index| {
                let rows = layout.get_run_rows(run_index);
                let bounds = [rows.start, rows.end - 1].map(|row_index| {
                    let (table_index, row_index) = span.tables.locate_row(row_index);
                    (span.table_ends[table_index], row_index)
                });
                (bounds, span_index, run_index)
            }));
        }
        // The runs of each span are sorted, and a stable sort merges them.
        users.sort_by_key(|user| user.0);
        let mut runs = Vec::new();
        for users in users.chunk_by(|left, right| left.0 == right.0) {
            for &(_, span_index, run_index) in users {
                indexes[span_index][run_index] = runs.len();
            }
            let (_, span_index, run_index) = users[0];
            let layout = spans[span_index].get_layout(stripe_count);
            let tables = spans[span_index].list_table_rows(layout.get_run_rows(run_index));
            runs.push(RunLocation {
                tables: tables.collect(),
                rotation: layout.derive_rotation(run_index),
            });
        }
        let runs = Self {
            kind: spans[0].kind,
            stripe_count,
            row_size: spans[0].tables.row_size(),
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
        let selections = words.chunks(run_indexes.len().div_ceil(WORD_RUN_COUNT) * stripe_count);
        let stripe_size = selections.len() * word_indexes.len();
        let mut moved_words = vec![0; stripe_count * stripe_size];
        for (selection, offset) in selections.zip((0..).step_by(word_indexes.len())) {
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
                    let targets =
                        moved_words[offset + word_index - word_indexes.start..].iter_mut();
                    for (target, source) in targets.step_by(stripe_size).zip(sources) {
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
        let (mut start, row_size) = (0, self.row_size);
        while start < self.runs.len() {
            let runs = &self.runs[start..self.select_chunk_end(tables, start)];
            let ends = runs.iter().flat_map(|run| &run.tables);
            let ends = BTreeSet::from_iter(ends.map(|&(end, _)| end));
            // A table that is read from its file exists twice for a moment.
            let missing_ends = ends
                .iter()
                .filter(|&&end| !self.kind.is_cached(tables, end));
            let byte_count = missing_ends.map(|end| 2 * self.table_sizes[end]).sum();
            let _reservation = tables.load_budget.reserve_bytes(byte_count);
            let loaded_tables: BTreeMap<_, _> = (ends.into_iter())
                .map(|end| Ok((end, self.kind.load_table(tables, end)?)))
                .collect::<Result<_>>()?;
            let get_part = |(end, rows): &(u64, Range<usize>)| {
                &loaded_tables[end].rows[rows.start * row_size..rows.end * row_size]
            };
            let runs = Vec::from_iter(runs.iter().map(|run| Run {
                parts: run.tables.iter().map(get_part).collect(),
                row_size,
                rotation: run.rotation,
            }));
            visit(start / WORD_RUN_COUNT, &runs);
            start += runs.len();
        }
        Ok(())
    }

    fn select_chunk_end(&self, tables: &Tables, start: usize) -> usize {
        let cached_runs = (self.runs[start..].iter()).take_while(|run| {
            (run.tables.iter()).all(|&(end, _)| self.kind.is_cached(tables, end))
        });
        match start + cached_runs.count() {
            end if end == self.runs.len() => end,
            end => ((end - end % WORD_RUN_COUNT).max(start + WORD_RUN_COUNT)).min(self.runs.len()),
        }
    }
}
