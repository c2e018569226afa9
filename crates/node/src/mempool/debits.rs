//! The pooled debits of each clear account.
//!
//! A debit is *executable* if the pool holds every nonce from its account's up to its own, and the
//! balance covers their total. Any other debit is *waiting*. It may only have overtaken its
//! predecessor, but it may also never execute and so pay no fee. Waiting debits therefore take none
//! of the pool's capacity: they count against a limit of the source that sent them.

use super::queue::Source;
use shardnote_ledger::Account;
use shardnote_protocol::{signature::PublicKey, transaction::ClearDebit};
use std::collections::{BTreeMap, BTreeSet};

pub(super) const MAX_WAITING_DEBITS_PER_SOURCE: usize = 512;
const MAX_WAITING_DEBIT_COUNT: usize = 8192;

struct PooledDebit {
    /// The sequence number of the pool's entry.
    sequence: u64,
    amount: u64,
    /// `None` if the debit is executable.
    waiting_source: Option<Source>,
}

#[derive(Default)]
struct AccountDebits {
    /// The account's nonce in the finalized state.
    next_nonce: u64,
    by_nonce: BTreeMap<u64, PooledDebit>,
}

impl AccountDebits {
    /// Returns `state` after the executable debits.
    fn apply_executable(&self, mut state: Account) -> Account {
        for (&nonce, debit) in self.by_nonce.range(state.nonce..) {
            if nonce != state.nonce || debit.amount > state.balance {
                break;
            }
            state.nonce += 1;
            state.balance -= debit.amount;
        }
        state
    }
}

#[derive(Default)]
pub(super) struct DebitIndex {
    accounts: BTreeMap<PublicKey, AccountDebits>,
    waiting_counts: BTreeMap<Source, usize>,
    /// The accounts whose debits may have stopped being executable.
    changed_accounts: BTreeSet<PublicKey>,
}

impl DebitIndex {
    pub fn count_waiting(&self) -> usize {
        self.waiting_counts.values().sum()
    }

    pub fn find_sequence(&self, account: &PublicKey, nonce: u64) -> Option<u64> {
        Some(self.accounts.get(account)?.by_nonce.get(&nonce)?.sequence)
    }

    pub fn is_waiting(&self, debit: &ClearDebit) -> bool {
        (self.accounts.get(&debit.account))
            .and_then(|debits| debits.by_nonce.get(&debit.nonce)?.waiting_source)
            .is_some()
    }

    /// Returns the finalized nonce of `account`, which must have a pooled debit.
    pub fn get_next_nonce(&self, account: &PublicKey) -> u64 {
        self.accounts[account].next_nonce
    }

    /// Inserts `debit`, whose account has the finalized `state`. Returns false instead if the debit
    /// would wait and `source` has reached its limit.
    pub fn insert_debit(
        &mut self,
        debit: &ClearDebit,
        sequence: u64,
        source: Source,
        state: Account,
    ) -> bool {
        let pending_state = (self.accounts.get(&debit.account))
            .map_or(state, |debits| debits.apply_executable(state));
        let is_executable =
            debit.nonce == pending_state.nonce && debit.amount <= pending_state.balance;
        let is_full = self.count_waiting() >= MAX_WAITING_DEBIT_COUNT;
        let waiting_count = self.waiting_counts.entry(source).or_default();
        if !is_executable && (is_full || *waiting_count >= MAX_WAITING_DEBITS_PER_SOURCE) {
            return false;
        }
        *waiting_count += 1;
        let pooled = PooledDebit {
            sequence,
            amount: debit.amount,
            waiting_source: Some(source),
        };
        let debits = self.accounts.entry(debit.account).or_default();
        debits.by_nonce.insert(debit.nonce, pooled);
        self.promote_debits(&debit.account, state);
        true
    }

    /// Marks the debits that are executable in `state`, and returns the nonce after them.
    fn promote_debits(&mut self, account: &PublicKey, state: Account) -> Option<u64> {
        let debits = self.accounts.get_mut(account)?;
        debits.next_nonce = debits.next_nonce.max(state.nonce);
        let end_nonce = debits.apply_executable(state).nonce;
        for (_, debit) in debits.by_nonce.range_mut(state.nonce..end_nonce) {
            if let Some(source) = debit.waiting_source.take() {
                *self.waiting_counts.entry(source).or_default() -= 1;
            }
        }
        Some(end_nonce)
    }

    pub fn remove_debit(&mut self, debit: &ClearDebit) {
        let Some(debits) = self.accounts.get_mut(&debit.account) else {
            return;
        };
        let removed = debits.by_nonce.remove(&debit.nonce);
        if let Some(source) = removed.and_then(|removed| removed.waiting_source) {
            *self.waiting_counts.entry(source).or_default() -= 1;
        }
        if debits.by_nonce.is_empty() {
            self.accounts.remove(&debit.account);
            self.changed_accounts.remove(&debit.account);
        } else {
            self.changed_accounts.insert(debit.account);
        }
    }

    /// Notes that a block with `debit` is final.
    pub fn record_finalized(&mut self, debit: &ClearDebit) {
        if let Some(debits) = self.accounts.get_mut(&debit.account) {
            debits.next_nonce = debits.next_nonce.max(debit.nonce + 1);
            self.changed_accounts.insert(debit.account);
        }
    }

    /// Returns the sequence numbers of the debits that the finalized state has made invalid: each
    /// one that is no longer executable, and an account's next one if its balance is too low.
    pub fn list_invalidated(
        &mut self,
        read_state: impl Fn(&PublicKey) -> Option<Account>,
    ) -> Vec<u64> {
        let mut sequences = Vec::new();
        while let Some(account) = self.changed_accounts.pop_first() {
            if let Some(state) = read_state(&account)
                && let Some(end_nonce) = self.promote_debits(&account, state)
            {
                let invalidated = (self.accounts[&account].by_nonce.range(end_nonce..)).filter(
                    |(nonce, debit)| **nonce == state.nonce || debit.waiting_source.is_none(),
                );
                sequences.extend(invalidated.map(|(_, debit)| debit.sequence));
            }
        }
        sequences
    }
}
