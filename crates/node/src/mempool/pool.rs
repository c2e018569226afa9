//! The verified transactions that wait for a block. No two of them conflict.

use super::{
    class::ByClass, controller::Waiting, debits::DebitIndex, queue::Source, recent::RecentMap,
    relay::RelayState,
};
use shardnote_ledger::Account;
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
const FINALIZED_ID_COUNT: usize = 65_536;

/// Why a valid transaction does not enter the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum PoolRefusal {
    #[error("the mempool has reached its limit={limit}")]
    Full { limit: usize },
    #[error("the debit cannot execute yet, and its sender has reached the limit of such debits")]
    WaitingDebit,
    #[error("another pending transaction uses the same nullifier or nonce")]
    Conflict,
    #[error(
        "another pending transaction uses the same nullifier or nonce at height={height}, but may have expired by anchor_height={anchor_height}"
    )]
    OutdatedConflict { anchor_height: u64, height: u64 },
}

pub(super) struct Entry {
    pub id: TransactionId,
    pub transaction: Arc<Transaction>,
    /// When it entered the verification queue.
    pub arrival_ms: u64,
    pub relay: RelayState,
}

/// The entries of one class that have no debit. A debit may wait for its nonce on an idle shard.
#[derive(Default)]
struct ClassIndex {
    sequences: BTreeSet<u64>,
    output_count: usize,
}

/// The indexes map to an entry's sequence number, which is its order of arrival.
pub(super) struct Pool {
    /// The last finalized block whose saved and expired transactions have been removed.
    pub height: u64,
    entries: BTreeMap<u64, Entry>,
    next_sequence: u64,
    ids: HashMap<TransactionId, u64>,
    nullifiers: HashMap<Nullifier, u64>,
    debits: DebitIndex,
    classes: ByClass<ClassIndex>,
    anchor_heights: BTreeSet<(u64, u64)>,
    finalized_ids: RecentMap<()>,
}

impl Pool {
    pub fn new(height: u64) -> Self {
        Self {
            height,
            entries: BTreeMap::new(),
            next_sequence: 0,
            ids: HashMap::new(),
            nullifiers: HashMap::new(),
            debits: DebitIndex::default(),
            classes: ByClass::default(),
            anchor_heights: BTreeSet::new(),
            finalized_ids: RecentMap::new(FINALIZED_ID_COUNT),
        }
    }

    pub fn size(&self) -> usize {
        self.entries.len()
    }

    /// Returns the number of entries other than waiting debits.
    pub fn count_executable(&self) -> usize {
        self.entries.len() - self.debits.count_waiting()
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

    pub fn get_entry(&self, id: &TransactionId) -> Option<&Entry> {
        self.entries.get(self.ids.get(id)?)
    }

    pub fn get_relay_state_mut(&mut self, id: &TransactionId) -> Option<&mut RelayState> {
        Some(&mut self.entries.get_mut(self.ids.get(id)?)?.relay)
    }

    /// Returns the transactions for which `selector` returns true, in order of arrival.
    /// Its second argument is the size of the pool, without the waiting debits unless the entry is one.
    pub fn select_relays(
        &mut self,
        mut selector: impl FnMut(&mut RelayState, usize) -> bool,
    ) -> Vec<Arc<Transaction>> {
        let (size, executable_count) = (self.size(), self.count_executable());
        let select_entry = |entry: &mut Entry| {
            let debit = entry.transaction.effects.debit;
            let is_waiting = debit.is_some_and(|debit| self.debits.is_waiting(&debit));
            let pool_size = if is_waiting { size } else { executable_count };
            selector(&mut entry.relay, pool_size).then(|| entry.transaction.clone())
        };
        self.entries.values_mut().filter_map(select_entry).collect()
    }

    /// Checks that the pool holds fewer than `limit` executable entries and none that conflicts.
    pub fn check_vacancy(
        &self,
        transaction: &Transaction,
        limit: usize,
    ) -> Result<(), PoolRefusal> {
        if self.list_conflicts(transaction).next().is_some() {
            let (anchor_height, height) = (transaction.effects.anchor_height, self.height);
            return Err(match anchor_height > height {
                true => PoolRefusal::OutdatedConflict {
                    anchor_height,
                    height,
                },
                false => PoolRefusal::Conflict,
            });
        }
        if self.count_executable() >= limit {
            return Err(PoolRefusal::Full { limit });
        }
        Ok(())
    }

    /// Inserts a new entry of `source`. `state` is the finalized one of its debited account, if any.
    pub fn insert_entry(
        &mut self,
        entry: Entry,
        source: Source,
        state: Account,
    ) -> Result<(), PoolRefusal> {
        self.check_vacancy(&entry.transaction, MAX_POOL_SIZE)?;
        let (effects, sequence) = (&entry.transaction.effects, self.next_sequence);
        if let Some(debit) = &effects.debit {
            if !self.debits.insert_debit(debit, sequence, source, state) {
                return Err(PoolRefusal::WaitingDebit);
            }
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
        if let Some(debit) = &transaction.effects.debit {
            self.debits.record_finalized(debit);
        }
    }

    /// Removes the debits that finalized blocks have invalidated. `read_state` reads an account.
    pub fn revalidate_debits(&mut self, read_state: impl Fn(&PublicKey) -> Option<Account>) {
        for sequence in self.debits.list_invalidated(read_state) {
            self.remove_sequence(sequence);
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
            let nonce = next_nonces.entry(debit.account).or_default();
            *nonce = self.debits.get_next_nonce(&debit.account).max(*nonce);
            let sequence = self.debits.find_sequence(&debit.account, *nonce)?;
            let entry = Some(&self.entries[&sequence]).filter(&is_unspent)?;
            *nonce += 1;
            Some(entry)
        })
    }

    fn list_conflicts(&self, transaction: &Transaction) -> impl Iterator<Item = u64> {
        let effects = &transaction.effects;
        let same_nonce = (effects.debit)
            .and_then(|debit| self.debits.find_sequence(&debit.account, debit.nonce));
        (effects.nullifiers.iter())
            .filter_map(|nullifier| self.nullifiers.get(nullifier))
            .copied()
            .chain(same_nonce)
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
        if let Some(debit) = &effects.debit {
            self.debits.remove_debit(debit);
        }
    }
}
