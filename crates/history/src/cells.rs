//! Checksums for each KiB, which also correct one wrong byte in it.
//!
//! Without the correction, one flipped bit on each node anywhere in the same frame would destroy
//! all ten copies of that frame.

use xxhash_rust::xxh3::xxh3_64_with_seed;

const CELL_DATA_SIZE: usize = 1024;
pub(crate) const CHECKSUM_SIZE: usize = size_of::<u64>();
const CELL_SIZE: usize = CELL_DATA_SIZE + CHECKSUM_SIZE;

/// The data of cells whose checksums match.
pub(crate) struct CheckedData {
    pub bytes: Vec<u8>,
    /// Whether the stored bytes differ from the ones that were written.
    pub is_corrected: bool,
}

/// Appends `data` as cells. `seed` binds them to their file and offset.
pub(crate) fn append_cells(output: &mut Vec<u8>, data: &[u8], seed: u64) {
    for (index, cell) in data.chunks(CELL_DATA_SIZE).enumerate() {
        output.extend(cell);
        output.extend(compute_checksum(cell, seed, index));
    }
}

/// Reverses [`append_cells`]. Returns `None` if a cell has more than one wrong byte.
pub(crate) fn check_cells(cells: &[u8], seed: u64) -> Option<CheckedData> {
    let (mut bytes, mut is_corrected) = (Vec::with_capacity(cells.len()), false);
    for (index, cell) in cells.chunks(CELL_SIZE).enumerate() {
        let (data, stored_checksum) = cell.split_last_chunk::<CHECKSUM_SIZE>()?;
        let (start, checksum) = (bytes.len(), compute_checksum(data, seed, index));
        bytes.extend(data);
        let pairs = checksum.iter().zip(stored_checksum);
        let difference_count = pairs.filter(|(left, right)| left != right).count();
        is_corrected |= difference_count > 0;
        // With one difference, the wrong byte is in the checksum.
        if difference_count > 1 {
            let is_intact = |data: &[u8]| compute_checksum(data, seed, index) == *stored_checksum;
            correct_byte(&mut bytes[start..], is_intact)?;
        }
    }
    Some(CheckedData {
        bytes,
        is_corrected,
    })
}

fn compute_checksum(data: &[u8], seed: u64, cell_index: usize) -> [u8; CHECKSUM_SIZE] {
    xxh3_64_with_seed(data, seed.wrapping_add((cell_index * CELL_SIZE) as u64)).to_le_bytes()
}

/// Tries all 2^18 changes of one byte, so a wrong one passes with a probability of 2^-46.
fn correct_byte(data: &mut [u8], is_intact: impl Fn(&[u8]) -> bool) -> Option<()> {
    for mask in 1..=u8::MAX {
        for index in 0..data.len() {
            data[index] ^= mask;
            if is_intact(data) {
                return Some(());
            }
            data[index] ^= mask;
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEED: u64 = 7;

    fn create_cells() -> (Vec<u8>, Vec<u8>) {
        let data = Vec::from_iter((0..1100u32).map(|index| (index * index) as u8));
        let mut cells = Vec::new();
        append_cells(&mut cells, &data, SEED);
        (data, cells)
    }

    #[test]
    fn one_wrong_byte_at_any_offset_is_corrected() {
        let (data, cells) = create_cells();
        assert!(!check_cells(&cells, SEED).unwrap().is_corrected);
        for offset in 0..cells.len() {
            let mut damaged = cells.clone();
            damaged[offset] ^= if offset % 100 == 0 { 0xff } else { 1 };
            let checked = check_cells(&damaged, SEED).unwrap();
            assert!(
                checked.is_corrected && checked.bytes == data,
                "offset={offset}"
            );
        }
    }

    #[test]
    fn two_wrong_bytes_in_a_cell_and_cells_of_another_offset_are_refused() {
        let (_, mut cells) = create_cells();
        assert!(check_cells(&cells, SEED + 1).is_none());
        cells[3] ^= 1;
        cells[900] ^= 1;
        assert!(check_cells(&cells, SEED).is_none());
    }
}
