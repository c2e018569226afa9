//! The verified transactions that wait for a block. No two of them conflict.

use super::{class::ByClass, gossip::RelayState, overload::Waiting, recent::RecentMap};
use shardnote_protocol::{
    block::Block,
    note::Nullifier,
    signature::PublicKey,
    transaction::{Transaction, TransactionId},
};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::Arc,
};

pub(super) const MAX_POOL_SIZE: usize = 16_384;
/// A debit that is not its account's next may never execute, and then pays no fee. Such debits are
/// refused once the pool holds this many debits.
pub(super) const MAX_WAITING_DEBIT_COUNT: usize = MAX_POOL_SIZE / 4;
const FINALIZED_ID_COUNT: usize = 65_536;

/// Why a valid transaction does not enter the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum PoolRefusal {
    #[error("the mempool has reached its limit={limit}")]
    Full { limit: usize },
    #[error("another pending transaction uses the same nullifier or nonce")]
    Conflict,
}

pub(super) struct Entry {
    pub id: TransactionId,
    pub transaction: Arc<Transaction>,
    /// When it entered the verification queue.
    pub arrival_ms: u64,
    pub relay: RelayState,
}

/// The pooled debits of one account.
#[derive(Default)]
struct Debits {
    /// The account's nonce in the finalized state.
    next_nonce: u64,
    sequences: BTreeMap<u64, u64>,
}

/// The entries of one class that have no debit. A debit may wait for its nonce on an idle shard.
#[derive(Default)]
struct ClassIndex {
    sequences: BTreeSet<u64>,
    output_count: usize,
}

/// The indexes map to an entry's sequence number, which is its order of arrival.
pub(super) struct Pool {
    entries: BTreeMap<u64, Entry>,
    next_sequence: u64,
    ids: HashMap<TransactionId, u64>,
    nullifiers: HashMap<Nullifier, u64>,
    accounts: BTreeMap<PublicKey, Debits>,
    debit_count: usize,
    classes: ByClass<ClassIndex>,
    anchor_heights: BTreeSet<(u64, u64)>,
    finalized_ids: RecentMap<()>,
}

impl Pool {
    pub fn new() -> Self {
        Self {
            entries: BTreeMap::new(),
            next_sequence: 0,
            ids: HashMap::new(),
            nullifiers: HashMap::new(),
            accounts: BTreeMap::new(),
            debit_count: 0,
            classes: ByClass::default(),
            anchor_heights: BTreeSet::new(),
            finalized_ids: RecentMap::new(FINALIZED_ID_COUNT),
        }
    }

    pub fn size(&self) -> usize {
        self.entries.len()
    }

    /// Describes the entries without a debit.
    pub fn measure_waiting(&self, now_ms: u64) -> ByClass<Waiting> {
        let measure = |class: &ClassIndex| Waiting {
            count: class.sequences.len(),
            output_count: class.output_count,
            wait_ms: (class.sequences.first()).map_or(0, |first| {
                now_ms.saturating_sub(self.entries[first].arrival_ms)
            }),
        };
        ByClass {
            retail: measure(&self.classes.retail),
            bulk: measure(&self.classes.bulk),
        }
    }

    /// Returns the entry whose anchor expires first.
    pub fn get_oldest_anchored(&self) -> Option<&Entry> {
        self.entries.get(&self.anchor_heights.first()?.1)
    }

    pub fn is_finalized(&self, id: &TransactionId) -> bool {
        self.finalized_ids.get(id).is_some()
    }

    pub fn get_relay_state_mut(&mut self, id: &TransactionId) -> Option<&mut RelayState> {
        Some(&mut self.entries.get_mut(self.ids.get(id)?)?.relay)
    }

    /// Returns the transactions for which `selector` returns true, in order of arrival.
    pub fn select_relays(
        &mut self,
        mut selector: impl FnMut(&mut RelayState) -> bool,
    ) -> Vec<Arc<Transaction>> {
        (self.entries.values_mut())
            .filter_map(|entry| selector(&mut entry.relay).then(|| entry.transaction.clone()))
            .collect()
    }

    /// Checks that the pool holds fewer than `limit` entries and none that conflicts.
    pub fn check_vacancy(
        &self,
        transaction: &Transaction,
        limit: usize,
    ) -> Result<(), PoolRefusal> {
        if self.list_conflicts(transaction).next().is_some() {
            return Err(PoolRefusal::Conflict);
        }
        if self.size() >= limit {
            return Err(PoolRefusal::Full { limit });
        }
        Ok(())
    }

    /// Inserts a new entry. `next_nonce` is the finalized nonce of its debited account, if any.
    pub fn insert_entry(&mut self, entry: Entry, next_nonce: u64) -> Result<(), PoolRefusal> {
        self.check_vacancy(&entry.transaction, MAX_POOL_SIZE)?;
        let (effects, sequence) = (&entry.transaction.effects, self.next_sequence);
        if let Some(debit) = &effects.debit {
            if debit.nonce > next_nonce && self.debit_count >= MAX_WAITING_DEBIT_COUNT {
                let limit = MAX_WAITING_DEBIT_COUNT;
                return Err(PoolRefusal::Full { limit });
            }
            let debits = self.accounts.entry(debit.account).or_default();
            debits.next_nonce = debits.next_nonce.max(next_nonce);
            debits.sequences.insert(debit.nonce, sequence);
            self.debit_count += 1;
        } else {
            let class = self.classes.get_mut(effects.is_bulk());
            class.sequences.insert(sequence);
            class.output_count += effects.outputs.len();
        }
        let nullifiers = effects.nullifiers.iter();
        (self.nullifiers).extend(nullifiers.map(|nullifier| (*nullifier, sequence)));
        (self.anchor_heights).insert((effects.anchor_height, sequence));
        self.ids.insert(entry.id, sequence);
        self.entries.insert(sequence, entry);
        self.next_sequence += 1;
        Ok(())
    }

    pub fn remove_entry(&mut self, id: &TransactionId) {
        if let Some(&sequence) = self.ids.get(id) {
            self.remove_sequence(sequence);
        }
    }

    /// Removes a finalized transaction and everything that conflicts with it.
    pub fn remove_finalized(&mut self, id: TransactionId, transaction: &Transaction) {
        self.finalized_ids.insert(id, ());
        // Every transaction has a nullifier or a debit, so it conflicts with itself.
        for sequence in self.list_conflicts(transaction).collect::<Vec<_>>() {
            self.remove_sequence(sequence);
        }
        if let Some(debit) = &transaction.effects.debit
            && let Some(debits) = self.accounts.get_mut(&debit.account)
        {
            debits.next_nonce = debits.next_nonce.max(debit.nonce + 1);
        }
    }

    /// Returns the entries that can follow `unfinalized_blocks`, in order of arrival, except that
    /// each account's debits are in nonce order (rule CLEAR-1).
    pub fn list_ready<'a>(
        &'a self,
        unfinalized_blocks: &'a [Arc<Block>],
    ) -> impl Iterator<Item = &'a Entry> {
        let mut spent = HashSet::<&Nullifier>::new();
        let mut next_nonces = BTreeMap::new();
        for transaction in (unfinalized_blocks.iter()).flat_map(|b| b.body.transactions()) {
            let effects = &transaction.effects;
            spent.extend(&effects.nullifiers);
            next_nonces.extend(effects.debit.map(|debit| (debit.account, debit.nonce + 1)));
        }
        let is_unspent = move |entry: &&Entry| {
            let mut nullifiers = entry.transaction.effects.nullifiers.iter();
            !nullifiers.any(|nullifier| spent.contains(nullifier))
        };
        self.entries.values().filter_map(move |entry| {
            let Some(debit) = &entry.transaction.effects.debit else {
                return Some(entry).filter(&is_unspent);
            };
            // The turn of any debit of an account goes to the account's next nonce.
            let debits = &self.accounts[&debit.account];
            let nonce = next_nonces.entry(debit.account).or_default();
            *nonce = debits.next_nonce.max(*nonce);
            let entry = Some(&self.entries[debits.sequences.get(nonce)?]).filter(&is_unspent)?;
            *nonce += 1;
            Some(entry)
        })
    }

    fn list_conflicts(&self, transaction: &Transaction) -> impl Iterator<Item = u64> {
        let effects = &transaction.effects;
        let same_nonce = (effects.debit.as_ref()).and_then(|debit| {
            self.accounts
                .get(&debit.account)?
                .sequences
                .get(&debit.nonce)
        });
        (effects.nullifiers.iter())
            .filter_map(|nullifier| self.nullifiers.get(nullifier))
            .chain(same_nonce)
            .copied()
    }

    fn remove_sequence(&mut self, sequence: u64) {
        let Some(entry) = self.entries.remove(&sequence) else {
            return;
        };
        let effects = &entry.transaction.effects;
        self.ids.remove(&entry.id);
        (self.anchor_heights).remove(&(effects.anchor_height, sequence));
        for nullifier in &effects.nullifiers {
            self.nullifiers.remove(nullifier);
        }
        let class = self.classes.get_mut(effects.is_bulk());
        if class.sequences.remove(&sequence) {
            class.output_count -= effects.outputs.len();
        }
        if let Some(debit) = &effects.debit
            && let Some(debits) = self.accounts.get_mut(&debit.account)
        {
            debits.sequences.remove(&debit.nonce);
            self.debit_count -= 1;
            if debits.sequences.is_empty() {
                self.accounts.remove(&debit.account);
            }
        }
    }
}
