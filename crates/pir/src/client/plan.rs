//! Assigns the rows of a read to queries, and solves the equations of a batch answer.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rand::{Rng, RngExt};

use crate::{
    shape::{BatchSize, Layout, MAX_SLOT_COUNT, Shape, WORD_RUN_COUNT},
    table::{TableSequence, xor_into},
};

/// The least size of a read. Operators cannot tell apart reads that fit the same size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Capacity {
    /// Plain queries with this many slots each, between 1 and 64.
    Plain(usize),
    /// The smallest batch query for at least this many rows that holds the rows of each span, or
    /// else several for 512 rows.
    Batch(usize),
}

/// A row that a query selects.
#[derive(Clone, Copy)]
pub(super) struct Target {
    pub row_index: u64,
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

pub(super) fn list_spans(tables: &TableSequence) -> impl Iterator<Item = (u32, Range<u64>)> {
    (0..).map_while(|index| Some((index, tables.get_span_rows(index)?)))
}

impl Shape {
    /// Tells whether a span with `rows` is no larger than the answer.
    pub(super) fn is_sent_whole(self, rows: &Range<u64>) -> bool {
        rows.end - rows.start <= self.answer_row_count() as u64
    }
}

/// Returns the shape of the queries that read `row_indexes`. It shows only how many rows the fullest span has.
pub(super) fn select_shape(
    tables: &TableSequence,
    row_indexes: &BTreeSet<u64>,
    capacity: Capacity,
) -> Shape {
    let min_row_count = match capacity {
        Capacity::Batch(row_count) => row_count,
        Capacity::Plain(slot_count) => {
            let slot_count = slot_count.clamp(1, MAX_SLOT_COUNT) as u8;
            return Shape::Plain { slot_count };
        }
    };
    let does_fit = |shape: &Shape| {
        shape.capacity() >= min_row_count
            && list_spans(tables).all(|(_, rows)| {
                shape.is_sent_whole(&rows) || row_indexes.range(rows).count() <= shape.capacity()
            })
    };
    (BatchSize::ALL.map(Shape::Batch).into_iter().find(does_fit))
        .unwrap_or(Shape::Batch(BatchSize::Rows512))
}

/// Returns the queries that read `row_indexes`, in *rounds* of one query for each span.
///
/// Rule LIGHT-4: a stripe with more rows than selections takes a second round. Random rows fill each
/// span to the capacity for that test, so a second round is as likely for an empty read as for a full one.
pub(super) fn plan_queries(
    tables: &TableSequence,
    mut row_indexes: BTreeSet<u64>,
    shape: Shape,
    rng: &mut impl Rng,
) -> Vec<PlannedQuery> {
    let get_layout = |rows| Layout {
        tables,
        rows,
        stripe_count: shape.stripe_count(),
    };
    let has_full_stripe = |(_, rows): (u32, Range<u64>)| {
        let mut padded_rows = BTreeSet::from_iter(row_indexes.range(rows.clone()).copied());
        while padded_rows.len() < shape.capacity() {
            padded_rows.insert(rng.random_range(rows.clone()));
        }
        group_by_stripe(&get_layout(rows), &padded_rows)[0].1.len() > shape.selection_count()
    };
    let needs_second_round = list_spans(tables)
        .filter(|(_, rows)| !shape.is_sent_whole(rows))
        .any(has_full_stripe);
    let (mut queries, mut round_count) = (Vec::new(), 0);
    while round_count <= usize::from(needs_second_round) || !row_indexes.is_empty() {
        for (span_index, span_rows) in list_spans(tables) {
            let mut query = PlannedQuery {
                span_index,
                span_rows: span_rows.clone(),
                shape: None,
                targets: Vec::new(),
            };
            if !shape.is_sent_whole(&span_rows) {
                query.assign_rows(&get_layout(span_rows), shape, &mut row_indexes);
            } else if round_count == 0 {
                row_indexes.retain(|row_index| !span_rows.contains(row_index));
            } else {
                continue;
            }
            queries.push(query);
        }
        round_count += 1;
    }
    queries
}

/// Returns each stripe with its rows among `row_indexes`, the fullest first.
fn group_by_stripe(layout: &Layout, row_indexes: &BTreeSet<u64>) -> Vec<(usize, Vec<u64>)> {
    let mut stripes = BTreeMap::<_, Vec<_>>::new();
    for &row_index in row_indexes.range(layout.rows.clone()) {
        (stripes.entry(layout.derive_stripe(row_index)).or_default()).push(row_index);
    }
    let mut stripes = Vec::from_iter(stripes);
    stripes.sort_by_key(|(_, rows)| Reverse(rows.len()));
    stripes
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

    pub fn get_layout<'a>(&self, tables: &'a TableSequence, shape: Shape) -> Layout<'a> {
        Layout {
            tables,
            rows: self.span_rows.clone(),
            stripe_count: shape.stripe_count(),
        }
    }

    /// Moves as many of `remaining_rows` into the query as fit its stripes and keep full rank. The
    /// rows with the most free selections come last, when the fewest columns are independent.
    fn assign_rows(&mut self, layout: &Layout, shape: Shape, remaining_rows: &mut BTreeSet<u64>) {
        self.shape = Some(shape);
        let (selection_count, mut basis) = (shape.selection_count(), Basis::default());
        let mut add_column = |&sum_index: &usize| match shape {
            Shape::Plain { .. } => true,
            Shape::Batch(size) => {
                let equations = size.get_coefficients().iter();
                basis.insert_vector(equations.map(|words| get_bit(words, sum_index)).collect())
            }
        };
        for (stripe, row_indexes) in group_by_stripe(layout, remaining_rows) {
            let mut sum_indexes = stripe * selection_count..(stripe + 1) * selection_count;
            for row_index in row_indexes {
                if self.targets.len() < shape.capacity()
                    && let Some(sum_index) = sum_indexes.find(&mut add_column)
                {
                    self.targets.push(Target {
                        row_index,
                        sum_index,
                    });
                    remaining_rows.remove(&row_index);
                }
            }
        }
    }

    /// Returns the selections in the clear, one after another.
    pub fn build_selections(&self, layout: &Layout, shape: Shape) -> Vec<u32> {
        let mut words = vec![0; shape.selection_count() * layout.word_count()];
        for target in &self.targets {
            let stripe = target.sum_index / shape.selection_count();
            let selection = target.sum_index % shape.selection_count();
            let run = layout.find_run(target.row_index);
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{
        Geometry,
        table::{PathHasher, TableInfo},
    };

    /// Rule LIGHT-4. Without the random rows, an empty read would never have a second query.
    #[test]
    fn a_second_query_is_as_frequent_for_an_empty_read_as_for_8_payments() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let table = TableInfo {
            row_count: 275_000,
            row_size: 8192,
            root: rng.random(),
        };
        let tables = TableSequence::new(Geometry::STANDARD, vec![table], 77, PathHasher::Full);
        for row_count in [0, 2, 8] {
            let has_second_query = |_: &usize| {
                let rows = (0..row_count)
                    .map(|_| rng.random_range(0..275_000))
                    .collect();
                plan_queries(&tables, rows, Shape::Batch(BatchSize::Rows16), rng).len() > 1
            };
            // 0.82% of 5,000 reads are 41, with a standard deviation of 6.4.
            let read_count = (0..5000).filter(has_second_query).count();
            assert!(
                (22..=60).contains(&read_count),
                "row_count={row_count} read_count={read_count}"
            );
        }
    }
}
