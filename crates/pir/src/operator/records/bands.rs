//! Stores a table's records in *bands* of columns. In each band, a *run* of consecutive records has equal
//! bytes, and is stored as one row. At the peak, that leaves 350 of a record's 1,044 bytes.

use std::ops::Range;

use rayon::prelude::*;
use shardnote_protocol::tree::ARITY;

use crate::{
    operator::kernel::{LINE_SIZE, PreparedRows, RowSlice},
    records::format::{
        BODY_SIZE, INFO_OFFSET, LEVEL_SIZE, Node, OUTPUT_INDEX_OFFSET, PoseidonNode, RecordIndex,
        TableHeader,
    },
};

/// Some columns of every record.
pub(super) struct Band {
    columns: Vec<Range<usize>>,
    /// The first record of each run, and then the number of records.
    run_starts: Vec<u16>,
    rows: PreparedRows,
}

/// Where the output of a record is.
pub(super) struct RecordLocation {
    pub position: u64,
    pub output_index: usize,
}

/// Which records form a run.
#[derive(Clone, Copy)]
enum RunKind {
    /// Those of one leaf whose output indexes are in one aligned range of this size.
    Outputs(usize),
    /// Those whose indexes are in one aligned range of this size.
    Records(usize),
}

/// Divides a record's columns among the bands, so that each nearly fills its lines.
fn list_band_columns(header: &TableHeader) -> [(RunKind, Vec<Range<usize>>); 6] {
    let (receipt_offset, index_offset) = (header.receipt_offset(), header.index_offset());
    let get_batch_offset = |level: usize| {
        receipt_offset.min(BODY_SIZE + size_of::<PoseidonNode>() + level * LEVEL_SIZE)
    };
    let get_path_offset = |level: usize| {
        let offset = index_offset + size_of::<RecordIndex>() + level * size_of::<Node>();
        offset.min(header.record_size())
    };
    let high_byte = OUTPUT_INDEX_OFFSET + 1..OUTPUT_INDEX_OFFSET + 2;
    let own_columns = vec![
        OUTPUT_INDEX_OFFSET..high_byte.start,
        high_byte.end..INFO_OFFSET,
        index_offset..get_path_offset(2),
    ];
    let leaf_columns = vec![
        0..OUTPUT_INDEX_OFFSET,
        INFO_OFFSET..BODY_SIZE,
        receipt_offset..index_offset,
    ];
    let upper_batch_levels = get_batch_offset(2)..receipt_offset;
    let middle_path_levels = get_path_offset(2)..get_path_offset(8);
    let upper_path_levels = get_path_offset(8)..header.record_size();
    [
        (RunKind::Records(1), own_columns),
        (RunKind::Records(1 << 2), vec![middle_path_levels]),
        (RunKind::Records(1 << 8), vec![upper_path_levels]),
        (
            RunKind::Outputs(ARITY),
            vec![high_byte, BODY_SIZE..get_batch_offset(2)],
        ),
        (RunKind::Outputs(ARITY.pow(2)), vec![upper_batch_levels]),
        (RunKind::Outputs(usize::MAX), leaf_columns),
    ]
}

/// Returns the bands of the records at `locations`. `write_record` takes the index of one.
pub(super) fn build_bands(
    header: &TableHeader,
    locations: &[RecordLocation],
    write_record: impl Fn(usize, &mut [u8]) + Sync,
) -> Vec<Band> {
    let bands = (list_band_columns(header).into_par_iter()).filter_map(|(kind, columns)| {
        let column_count: usize = columns.iter().map(Range::len).sum();
        if column_count == 0 {
            return None;
        }
        let get_run_key = |index: usize| match (kind, &locations[index]) {
            (RunKind::Outputs(size), location) => (location.position, location.output_index / size),
            (RunKind::Records(size), _) => (0, index / size),
        };
        let run_starts = (0..locations.len())
            .filter(|&index| index == 0 || get_run_key(index) != get_run_key(index - 1))
            .chain([locations.len()]);
        let run_starts = Vec::from_iter(run_starts.map(|index| index as u16));
        let row_size = column_count.next_multiple_of(LINE_SIZE);
        let rows = PreparedRows::new(run_starts.len() - 1, row_size, |indexes, block| {
            let mut record = vec![0; header.record_size()];
            for (&index, row) in run_starts[indexes].iter().zip(block.chunks_mut(row_size)) {
                write_record(index.into(), &mut record);
                for (record_range, row_range) in list_row_ranges(&columns) {
                    row[row_range].copy_from_slice(&record[record_range]);
                }
            }
        });
        Some(Band {
            columns,
            run_starts,
            rows,
        })
    });
    bands.collect()
}

/// Returns each of `columns` with its range in a row.
fn list_row_ranges(columns: &[Range<usize>]) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
    columns.iter().scan(0, |offset, range| {
        *offset += range.len();
        Some((range.clone(), *offset - range.len()..*offset))
    })
}

impl Band {
    pub fn byte_count(&self) -> usize {
        self.rows.byte_count() + size_of_val(&self.run_starts[..])
    }

    /// Writes the band's columns of `sums`, which have `record_size` bytes each. Element `i` of
    /// `prefix_slices` is the XOR of the slices that select the records before `i`.
    pub fn write_sums(&self, prefix_slices: &[RowSlice], record_size: usize, sums: &mut [u8]) {
        let rows = self.rows.compute_sums(
            sums.len() / record_size,
            #[inline(always)]
            |index| {
                prefix_slices[usize::from(self.run_starts[index])]
                    ^ prefix_slices[usize::from(self.run_starts[index + 1])]
            },
        );
        for (sum, row) in (sums.chunks_mut(record_size)).zip(rows.chunks(self.rows.row_size())) {
            for (record_range, row_range) in list_row_ranges(&self.columns) {
                sum[record_range].copy_from_slice(&row[row_range]);
            }
        }
    }
}
