//! The processes of an operator whose gateway roles run apart.

use anyhow::{Result, ensure};
use shardnote_gateway::GatewayRole;
use shardnote_protocol::chain::ShardId;

use crate::layout::{GatewayPart, Process};

const MAX_ROLE_PROCESS_COUNT: usize = 64;

/// How many processes each operator runs in each role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoleCounts {
    pub serving_count: usize,
    /// Each partition is a range of zones.
    pub partition_count: usize,
    /// The ingest processes of each partition.
    pub copy_count: usize,
    pub sync_count: usize,
}

impl Default for RoleCounts {
    fn default() -> Self {
        Self {
            serving_count: 1,
            partition_count: 1,
            copy_count: 2,
            sync_count: 1,
        }
    }
}

impl RoleCounts {
    pub(crate) fn validate(self, zone_count: usize) -> Result<()> {
        for (name, count, limit) in [
            ("serving_count", self.serving_count, MAX_ROLE_PROCESS_COUNT),
            ("partition_count", self.partition_count, zone_count),
            ("copy_count", self.copy_count, MAX_ROLE_PROCESS_COUNT),
            ("sync_count", self.sync_count, MAX_ROLE_PROCESS_COUNT),
        ] {
            ensure!(
                (1..=limit).contains(&count),
                "{name}={count} is not between 1 and {limit}"
            );
        }
        Ok(())
    }

    /// Returns the processes of one operator. Consecutive ingest processes are copies of one partition.
    pub(crate) fn list_parts(self, operator_index: usize) -> impl Iterator<Item = GatewayPart> {
        let counts = [
            (GatewayRole::Serving, self.serving_count),
            (GatewayRole::Ingest, self.partition_count * self.copy_count),
            (GatewayRole::Sync, self.sync_count),
        ];
        counts.into_iter().flat_map(move |(role, count)| {
            (0..count).map(move |index| GatewayPart {
                operator_index,
                role,
                index,
            })
        })
    }

    /// Returns the shards of the ingest process at `index`, or `None` if it follows all.
    pub(crate) fn list_followed_shards(
        self,
        index: usize,
        shard_count: usize,
        zone_count: usize,
    ) -> Option<Vec<ShardId>> {
        let is_followed = |shard: &usize| {
            let zone = shard * zone_count / shard_count;
            zone * self.partition_count / zone_count == index / self.copy_count
        };
        let shards = (0..shard_count)
            .filter(is_followed)
            .map(|shard| ShardId(shard as u8));
        (self.partition_count > 1).then(|| shards.collect())
    }
}

/// Returns the number of processes with `role` that the first operator among `processes` runs.
pub fn count_role_processes<'a>(
    processes: impl Iterator<Item = &'a Process>,
    role: GatewayRole,
) -> usize {
    let parts = processes.filter_map(|process| process.part);
    parts
        .filter(|part| (part.operator_index, part.role) == (0, role))
        .count()
}
