//! The keys of the members, which are derived when they are needed.

use shardnote_protocol::{
    amount::Amount,
    chain::ShardId,
    digest::derive_secret,
    genesis::{GenesisAccount, GenesisParameters},
    keys::SpendingKey,
};

/// Higher indexes belong to funders.
pub const MAX_MEMBER_INDEX: u64 = (1 << 60) - 1;
/// The opening clear balance of each funder, in minor units.
pub(super) const FUNDER_BALANCE: u64 = 50_000_000_000_000_000;

/// All members of a benchmark network. A member's shard is its index modulo the shard count.
#[derive(Clone)]
pub struct Members {
    secret: [u8; 32],
    shard_count: u64,
}

impl Members {
    /// Every key is a function of `secret` and a member index.
    pub fn new(secret: [u8; 32], shard_count: usize) -> Self {
        Self {
            secret,
            shard_count: shard_count as u64,
        }
    }

    /// Gives each shard the clear account from which its opening notes are shielded.
    pub fn add_funders(&self, parameters: &mut GenesisParameters) {
        for (shard, shard_index) in parameters.shards.iter_mut().zip(0..) {
            let key = self.derive_key(self.get_funder(ShardId(shard_index)));
            shard.accounts.push(GenesisAccount {
                account: key.derive_clear_key().public_key(),
                balance: Amount(FUNDER_BALANCE),
            });
        }
    }

    /// Returns the shard of `member`.
    pub fn get_shard(&self, member: u64) -> ShardId {
        ShardId((member % self.shard_count) as u8)
    }

    /// Returns the member with `rank` among those of `shard`.
    pub(super) fn get_member(&self, shard: ShardId, rank: u64) -> u64 {
        rank * self.shard_count + u64::from(shard.0)
    }

    /// Returns the index of `member` among those of its shard.
    pub(super) fn get_rank(&self, member: u64) -> u64 {
        member / self.shard_count
    }

    pub(super) fn get_funder(&self, shard: ShardId) -> u64 {
        self.get_member(shard, self.get_rank(MAX_MEMBER_INDEX) + 1)
    }

    pub(super) fn derive_key(&self, member: u64) -> SpendingKey {
        SpendingKey::from_seed(&derive_secret(
            "shardnote 1 benchmark member",
            &[&self.secret, &member.to_le_bytes()],
        ))
    }
}
