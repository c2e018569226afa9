//! Lets several generators pay from one shard, so that a run can have more generators than shards.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::workload::MAX_SHARER_COUNT;

/// The position of a generator among the `count` that own the same shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sharer {
    pub index: usize,
    pub count: usize,
}

impl Sharer {
    /// The only owner of its shards.
    pub const SOLE_OWNER: Self = Self { index: 0, count: 1 };

    /// Fails unless `part_count` is at most `shard_count`, or a supported multiple of it.
    pub(crate) fn from_part(
        part_index: usize,
        part_count: usize,
        shard_count: usize,
    ) -> Result<Self> {
        ensure!(
            part_index < part_count,
            "expected part_index={part_index} below part_count={part_count}"
        );
        let count = part_count.div_ceil(shard_count);
        ensure!(
            count == 1 || part_count.is_multiple_of(shard_count) && count <= MAX_SHARER_COUNT,
            "part_count={part_count} must be at most shard_count={shard_count}, or that times a number up to {MAX_SHARER_COUNT}"
        );
        let index = part_index / shard_count;
        Ok(Self { index, count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn part_count_is_at_most_the_shard_count_or_a_multiple() {
        for (part_index, part_count, expected) in [
            (2, 3, Some((0, 1))),
            (3, 3, None),
            (15, 16, Some((0, 1))),
            (0, 24, None),
            (33, 48, Some((2, 3))),
            (0, 144, None),
        ] {
            let sharer = Sharer::from_part(part_index, part_count, 16).ok();
            assert_eq!(sharer.map(|sharer| (sharer.index, sharer.count)), expected);
        }
    }
}
