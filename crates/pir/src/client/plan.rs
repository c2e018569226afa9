//! Assigns the rows of a read to queries, and solves the equations of a batch answer.

use std::{collections::BTreeSet, ops::Range};

use shardnote_protocol::digest::Digest;

use crate::{
    shape::{BatchSize, Layout, MAX_SLOT_COUNT, Shape, WORD_RUN_COUNT},
    table::{TableSequence, xor_into},
};

/// The least size of a read. Operators cannot tell apart reads that fit the same size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Capacity {
    /// Plain queries with this many slots each, between 1 and 64.
    Plain(usize),
    /// The smallest batch query for at least this many rows in which the rows fit, or else
    /// several for 512 rows.
    Batch(usize),
}

/// A row that a query selects.
#[derive(Clone, Copy)]
pub(super) struct Target {
    /// Counts from the start of the span.
    pub row_offset: usize,
    pub sum_index: usize,
}

/// One query. It stays the same when its call is repeated.
pub(super) struct PlannedQuery {
    pub span_index: u32,
    pub span_rows: Range<u64>,
    /// `None` if the span is sent whole.
    pub shape: Option<Shape>,
    pub targets: Vec<Target>,
}

/// Returns the queries that read `row_indexes`. Every span gets the same number of queries of the
/// same shape, so the calls show only how large a query the fullest span needs.
pub(super) fn plan_queries(
    manifest_digest: Digest,
    tables: &TableSequence,
    row_indexes: &BTreeSet<u64>,
    capacity: Capacity,
) -> Vec<PlannedQuery> {
    let mut shapes = BatchSize::ALL.map(Shape::Batch).to_vec();
    let mut largest_shape = shapes.pop().expect("there are 4 sizes");
    match capacity {
        Capacity::Batch(row_count) => shapes.retain(|shape| shape.capacity() >= row_count),
        Capacity::Plain(slot_count) => {
            shapes.clear();
            let slot_count = slot_count.clamp(1, MAX_SLOT_COUNT) as u8;
            largest_shape = Shape::Plain { slot_count };
        }
    }
    let spans: Vec<_> = (0..)
        .map_while(|index| tables.get_span_rows(index))
        .collect();
    let plan_shape = |shape, max_round_count| {
        plan_rounds(
            manifest_digest,
            &spans,
            row_indexes.clone(),
            shape,
            max_round_count,
        )
    };
    (shapes.into_iter().find_map(|shape| plan_shape(shape, 1)))
        .or_else(|| plan_shape(largest_shape, usize::MAX))
        .expect("each round assigns at least one row")
}

/// A round has one query for each span. Returns `None` if rows remain after `max_round_count`.
fn plan_rounds(
    manifest_digest: Digest,
    spans: &[Range<u64>],
    mut remaining_rows: BTreeSet<u64>,
    shape: Shape,
    max_round_count: usize,
) -> Option<Vec<PlannedQuery>> {
    let mut queries = Vec::new();
    for round in 0..max_round_count {
        for (span_index, span_rows) in (0..).zip(spans) {
            let mut query = PlannedQuery {
                span_index,
                span_rows: span_rows.clone(),
                shape: None,
                targets: Vec::new(),
            };
            if query.row_count() > shape.answer_row_count() {
                query.assign_rows(manifest_digest, shape, &mut remaining_rows);
            } else if round == 0 {
                remaining_rows.retain(|row_index| !span_rows.contains(row_index));
            } else {
                continue;
            }
            queries.push(query);
        }
        if remaining_rows.is_empty() {
            return Some(queries);
        }
    }
    None
}

fn get_bit(words: &[u32], index: usize) -> u8 {
    (words[index / WORD_RUN_COUNT] >> (index % WORD_RUN_COUNT)) as u8 & 1
}

/// Linearly independent vectors over GF(2), each with the index of its pivot. A byte is one bit.
#[derive(Default)]
struct Basis(Vec<(usize, Vec<u8>)>);

impl Basis {
    /// Adds `vector`, or returns false if it is a combination of the earlier ones.
    fn insert_vector(&mut self, mut vector: Vec<u8>) -> bool {
        for (pivot_index, other) in &self.0 {
            if vector[*pivot_index] == 1 {
                xor_into(&mut vector, other);
            }
        }
        let pivot_index = vector.iter().position(|&bit| bit == 1);
        self.0.extend(pivot_index.map(|index| (index, vector)));
        pivot_index.is_some()
    }
}

impl PlannedQuery {
    pub fn row_count(&self) -> usize {
        (self.span_rows.end - self.span_rows.start) as usize
    }

    pub fn get_layout(&self, manifest_digest: Digest, shape: Shape) -> Layout {
        Layout {
            manifest_digest,
            stripe_count: shape.stripe_count(),
            row_count: self.row_count(),
        }
    }

    /// Moves as many of `remaining_rows` into the query as fit its stripes and keep full rank.
    fn assign_rows(
        &mut self,
        manifest_digest: Digest,
        shape: Shape,
        remaining_rows: &mut BTreeSet<u64>,
    ) {
        self.shape = Some(shape);
        let layout = self.get_layout(manifest_digest, shape);
        let coefficients = match shape {
            Shape::Plain { .. } => None,
            Shape::Batch(size) => Some(size.get_coefficients()),
        };
        let (mut stripe_loads, mut basis) = (vec![0; layout.stripe_count], Basis::default());
        for row_index in remaining_rows.range(self.span_rows.clone()) {
            if self.targets.len() == shape.capacity() {
                break;
            }
            let row_offset = (row_index - self.span_rows.start) as usize;
            let rotation = layout.derive_rotation(row_offset / layout.stripe_count);
            let stripe = (row_offset + rotation) % layout.stripe_count;
            let sum_index = stripe * shape.selection_count() + stripe_loads[stripe];
            let does_fit = stripe_loads[stripe] < shape.selection_count()
                && coefficients.as_ref().is_none_or(|equations| {
                    let column = equations.iter().map(|words| get_bit(words, sum_index));
                    basis.insert_vector(column.collect())
                });
            if does_fit {
                stripe_loads[stripe] += 1;
                self.targets.push(Target {
                    row_offset,
                    sum_index,
                });
            }
        }
        for target in &self.targets {
            remaining_rows.remove(&(self.span_rows.start + target.row_offset as u64));
        }
    }

    /// Returns the selections in the clear, one after another.
    pub fn build_selections(&self, layout: &Layout, shape: Shape) -> Vec<u32> {
        let mut words = vec![0; shape.selection_count() * layout.word_count()];
        for target in &self.targets {
            let stripe = target.sum_index / shape.selection_count();
            let selection = target.sum_index % shape.selection_count();
            let run = target.row_offset / layout.stripe_count;
            let word_index = run / WORD_RUN_COUNT * layout.stripe_count + stripe;
            words[selection * layout.word_count() + word_index] = 1 << (run % WORD_RUN_COUNT);
        }
        words
    }

    /// Returns the row of each target from an unmasked `answer`, or `None` unless the rest of the
    /// answer is zero. Without that check, a failure would show which sums hold a row.
    pub fn solve_answer(&self, shape: Shape, answer: &[u8]) -> Option<Vec<Vec<u8>>> {
        let row_size = answer.len() / shape.answer_row_count();
        let mut rows: Vec<_> = answer.chunks(row_size).map(<[u8]>::to_vec).collect();
        if let Shape::Batch(size) = shape {
            self.eliminate_rows(size, &mut rows);
        }
        let remainder = rows.split_off(self.targets.len());
        (remainder.iter().flatten().all(|&byte| byte == 0)).then_some(rows)
    }

    /// Gauss-Jordan elimination over GF(2), after which `rows[i]` is the row of target `i`.
    fn eliminate_rows(&self, size: BatchSize, rows: &mut [Vec<u8>]) {
        let select_bits = |words: &Vec<u32>| -> Vec<u8> {
            (self
                .targets
                .iter()
                .map(|target| get_bit(words, target.sum_index)))
            .collect()
        };
        let mut matrix: Vec<_> = size.get_coefficients().iter().map(select_bits).collect();
        for column in 0..self.targets.len() {
            let pivot_index = (column..rows.len())
                .find(|&index| matrix[index][column] == 1)
                .expect("assign_rows keeps full rank");
            matrix.swap(column, pivot_index);
            rows.swap(column, pivot_index);
            let (pivot_bits, pivot_row) = (matrix[column].clone(), rows[column].clone());
            for (index, (bits, row)) in matrix.iter_mut().zip(&mut *rows).enumerate() {
                if index != column && bits[column] == 1 {
                    xor_into(bits, &pivot_bits);
                    xor_into(row, &pivot_row);
                }
            }
        }
    }
}
