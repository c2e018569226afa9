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
/// The most generators that own one shard. Each has its own funder, so that no two use one nonce.
pub const MAX_SHARER_COUNT: usize = 8;
/// The opening clear balance of each funder of a shard but the first.
const SHARER_FUNDER_BALANCE: u64 = FUNDER_BALANCE / 50;

/// All members of a benchmark network. A member's shard is its index modulo the shard count.
#[derive(Clone)]
pub struct Members {
    secret: [u8; 32],
    shard_count: u64,
    /// Selects the funder of each shard.
    sharer_index: usize,
}

impl Members {
    /// Every key is a function of `secret` and a member index.
    pub fn new(secret: [u8; 32], shard_count: usize) -> Self {
        Self {
            secret,
            shard_count: shard_count as u64,
            sharer_index: 0,
        }
    }

    /// Returns the same members, with the funders of the generator that has `sharer_index` among
    /// the owners of its shards.
    pub(crate) fn with_sharer_index(&self, sharer_index: usize) -> Self {
        Self {
            sharer_index,
            ..self.clone()
        }
    }

    /// Gives each shard the clear account from which its opening notes are shielded.
    pub fn add_funders(&self, parameters: &mut GenesisParameters) {
        let balance = match self.sharer_index {
            0 => FUNDER_BALANCE,
            _ => SHARER_FUNDER_BALANCE,
        };
        for (shard, shard_index) in parameters.shards.iter_mut().zip(0..) {
            let key = self.derive_key(self.get_funder(ShardId(shard_index)));
            shard.accounts.push(GenesisAccount {
                account: key.derive_clear_key().public_key(),
                balance: Amount(balance),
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
        self.get_member(
            shard,
            self.get_rank(MAX_MEMBER_INDEX) + 1 + self.sharer_index as u64,
        )
    }

    pub(super) fn derive_key(&self, member: u64) -> SpendingKey {
        SpendingKey::from_seed(&derive_secret(
            "shardnote 1 benchmark member",
            &[&self.secret, &member.to_le_bytes()],
        ))
    }
}
