//! Computes a wallet's true state from the whole ledger, without tags or heads.

use std::collections::{BTreeMap, HashSet};

use shardnote_protocol::{
    chain::ChainId,
    encryption::{OutputRole, OutputScanner},
    keys::ViewingKey,
};
use shardnote_wallet_core::{Direction, PaymentStatus, SalesScope};

use crate::{
    harness::{Device, HOME_SHARD, World},
    ledger::list_effects,
};

/// What the ledger holds for one wallet, as of one block of its home shard.
#[derive(Default)]
pub struct ExpectedState {
    pub balance: u64,
    pub income_count: usize,
    /// For each payment id and part index, the number of saved outputs that are not refunded.
    pub paid_counts: BTreeMap<(String, u32), usize>,
}

impl World {
    pub fn compute_expected_state(&self, key: &ViewingKey, height: u64) -> ExpectedState {
        let (ledger, hidden) = (self.lock_ledger(), self.hidden_commitments.lock().unwrap());
        let minted_epoch = ledger.get_minted_epoch(HOME_SHARD, height);
        let home_blocks = &ledger.get_blocks(ChainId::Shard(HOME_SHARD))[..=height as usize];
        let spent: HashSet<_> = home_blocks
            .iter()
            .flat_map(list_effects)
            .flat_map(|effects| &effects.nullifiers)
            .collect();
        let (scanner, mut state) = (OutputScanner::new(key), ExpectedState::default());
        for shard in self.network.genesis.list_shards() {
            let is_home = shard == HOME_SHARD;
            for block in if is_home {
                home_blocks
            } else {
                ledger.get_blocks(ChainId::Shard(shard))
            } {
                let receipt = ledger.receipts.get(&(shard, block.header.height));
                let mask = receipt
                    .filter(|receipt| receipt.epoch <= minted_epoch)
                    .map(|receipt| receipt.decision.accept_mask);
                for output in list_effects(block).flat_map(|effects| &effects.outputs) {
                    if hidden.contains(&output.compact.commitment) {
                        continue;
                    }
                    let is_received = is_home || mask.is_some_and(|mask| mask.accepts(HOME_SHARD));
                    let mut owned = scanner
                        .open_as_payee(&output.compact)
                        .filter(|_| is_received);
                    match output.open_as_payer(key) {
                        None => state.income_count += usize::from(owned.is_some()),
                        Some(sent)
                            if mask.is_some_and(|mask| !mask.accepts(sent.opened.note.shard)) =>
                        {
                            owned = Some(sent.opened)
                        }
                        Some(sent) if sent.record.role == OutputRole::Payment => {
                            let part = (sent.record.payment_id.to_string(), sent.record.part_index);
                            *state.paid_counts.entry(part).or_default() += 1;
                        }
                        Some(_) => {}
                    }
                    let unspent = owned.filter(|opened| {
                        !spent.contains(&opened.note.derive_nullifier(key.nullifier_key))
                    });
                    state.balance += unspent.map_or(0, |opened| opened.note.value);
                }
            }
        }
        state
    }
}

impl Device {
    /// Runs one sync, compares the wallet with the ledger, and returns the private balance.
    pub async fn sync_and_verify(&self) -> u64 {
        let height = self.sync().await.unwrap().height;
        let expected = self
            .world
            .compute_expected_state(self.viewing_key(), height);
        let (balance, payments) = (
            self.get_balance().await.unwrap(),
            self.list_payments().await.unwrap(),
        );
        let (mut pending_total, mut income_count, mut paid_counts) = (0, 0, BTreeMap::new());
        for payment in &payments {
            match (payment.direction, payment.status) {
                (Direction::Incoming, _) => income_count += usize::from(payment.output.is_some()),
                (Direction::Internal, PaymentStatus::Pending) => pending_total += payment.fee,
                (_, PaymentStatus::Pending) => pending_total += payment.amount + payment.fee,
                (Direction::Outgoing, PaymentStatus::Saved | PaymentStatus::Settled) => {
                    *paid_counts
                        .entry((payment.id.to_string(), payment.part_index))
                        .or_default() += 1;
                }
                _ => {}
            }
        }
        assert_eq!(
            balance.private.0 + pending_total,
            expected.balance,
            "the balance is wrong"
        );
        assert_eq!(
            income_count, expected.income_count,
            "the number of incoming payments is wrong"
        );
        assert_eq!(
            paid_counts, expected.paid_counts,
            "the outgoing payments are wrong"
        );
        assert!(
            paid_counts.values().all(|&count| count == 1),
            "a part is paid twice: {paid_counts:?}"
        );
        self.verify_failed_payments().await;
        let statement = self.sales().build_statement(SalesScope::default()).await;
        assert_eq!(
            statement.unwrap().closing_balance,
            Some(balance.private),
            "the statement is wrong"
        );
        balance.private.0
    }

    /// Checks that no payment that the wallet reports as failed is in a block.
    pub async fn verify_failed_payments(&self) {
        let payments = self.list_payments().await.unwrap().into_iter();
        let failed = payments.filter(|payment| payment.status == PaymentStatus::Failed);
        let failed: HashSet<_> = failed
            .filter_map(|payment| Some(payment.output?.0))
            .collect();
        let ledger = self.world.lock_ledger();
        let saved = ledger
            .get_blocks(ChainId::Shard(HOME_SHARD))
            .iter()
            .flat_map(list_effects);
        let mut outputs = saved.flat_map(|effects| &effects.outputs);
        assert!(
            !outputs.any(|output| failed.contains(&output.compact.commitment)),
            "a saved payment is reported as failed"
        );
    }
}
