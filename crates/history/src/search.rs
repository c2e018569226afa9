//! Finds a block by a monotonic property, with few reads.

use std::ops::Range;

/// The end of a range at which a search starts.
#[derive(Clone, Copy)]
pub enum SearchStart {
    Oldest,
    Newest,
}

/// Returns the first of `heights` from which `is_reached` holds, or their end. The number of probes
/// is logarithmic in the result's distance from `start`.
pub fn find_first_height<E>(
    mut heights: Range<u64>,
    start: SearchStart,
    mut is_reached: impl FnMut(u64) -> Result<bool, E>,
) -> Result<u64, E> {
    let mut step = 1u64;
    while !heights.is_empty() {
        let middle = heights.start.midpoint(heights.end - 1);
        let height = match start {
            SearchStart::Oldest => heights.start.saturating_add(step - 1).min(middle),
            SearchStart::Newest => heights.end.saturating_sub(step).max(middle),
        };
        if is_reached(height)? {
            heights.end = height;
        } else {
            heights.start = height + 1;
        }
        step = step.saturating_mul(2);
    }
    Ok(heights.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_height_near_its_start_with_few_reads() {
        let (low, high) = (8, 1_000_000);
        for (distance, max_probe_count) in
            [(0, 1), (1, 3), (12, 8), (500_001, 40), (high - low, 40)]
        {
            for (start, expected_height) in [
                (SearchStart::Oldest, low + distance),
                (SearchStart::Newest, high - distance),
            ] {
                let mut probe_count = 0;
                let height = find_first_height(low..high, start, |height| {
                    probe_count += 1;
                    Ok::<_, ()>(height >= expected_height)
                });
                assert_eq!(height, Ok(expected_height));
                assert!(probe_count <= max_probe_count, "probe_count={probe_count}");
            }
        }
    }
}
