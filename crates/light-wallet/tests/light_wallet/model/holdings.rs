//! Reads what the payees hold from the ledger, with their own keys and without a wallet. Each
//! purchase, wage and order has an amount of its own, which identifies it.

use std::{cell::RefCell, collections::BTreeMap};

use shardnote_protocol::{
    chain::{ChainId, ShardId},
    encryption::OutputScanner,
    keys::{Diversifier, ViewingKey},
    request::PaymentUri,
};
use shardnote_wallet_core::SyncState;

use crate::{
    harness::{Device, HOME_SHARD, World},
    ledger::list_effects,
};

/// A saved output to a payee.
struct SavedOutput {
    amount: u64,
    shard: ShardId,
    height: u64,
}

pub struct Holdings {
    /// The key of all suppliers and workers.
    member_key: ViewingKey,
    scanners: [OutputScanner; 2],
    /// The outputs in the company's shard, and the number of its blocks that are searched.
    outputs: RefCell<(Vec<SavedOutput>, usize)>,
}

/// By amount, whether the payee can already spend each saved output that is not refunded.
pub struct Snapshot(BTreeMap<u64, (usize, bool)>);

/// A process that has tried to sync for a question, with the holdings before and after that sync.
pub struct Question<'a> {
    pub process: &'a Device,
    pub sync: SyncState,
    pub before: Snapshot,
    pub after: Snapshot,
    pub is_quiet: bool,
}

impl Holdings {
    pub fn new(world: &World, shop_key: &ViewingKey) -> Self {
        let member_key = world.lock_ledger().chains.network.derive_member_key(1);
        Self {
            scanners: [member_key.viewing_key(), shop_key].map(OutputScanner::new),
            member_key: member_key.viewing_key().clone(),
            outputs: RefCell::default(),
        }
    }

    /// Returns the address with `address_index` of a supplier or worker on `shard`.
    pub fn derive_payee(&self, shard: ShardId, address_index: u64) -> PaymentUri {
        let diversifier = Diversifier(u128::from(address_index).to_le_bytes());
        self.member_key.derive_address(shard, diversifier).into()
    }

    /// Also asserts that nobody is paid twice.
    pub fn read(&self, world: &World) -> Snapshot {
        let (ledger, (outputs, block_count)) =
            (world.lock_ledger(), &mut *self.outputs.borrow_mut());
        let blocks = ledger.get_blocks(ChainId::Shard(HOME_SHARD));
        for block in &blocks[std::mem::replace(block_count, blocks.len())..] {
            for output in list_effects(block).flat_map(|effects| &effects.outputs) {
                let opened = (self.scanners.iter())
                    .find_map(|scanner| scanner.open_as_payee(&output.compact));
                outputs.extend(opened.map(|opened| SavedOutput {
                    amount: opened.note.value,
                    shard: opened.note.shard,
                    height: block.header.height,
                }));
            }
        }
        let mut snapshot = BTreeMap::new();
        for (index, output) in outputs
            .iter()
            .enumerate()
            .filter(|(_, output)| output.amount > 0)
        {
            let SavedOutput {
                amount,
                shard,
                height,
            } = *output;
            let receipt = ledger.receipts.get(&(HOME_SHARD, height));
            if receipt.is_some_and(|receipt| !receipt.decision.accept_mask.accepts(shard)) {
                continue;
            }
            let minted_epoch =
                ledger.get_minted_epoch(shard, ledger.get_height(ChainId::Shard(shard)));
            let is_held =
                shard == HOME_SHARD || receipt.is_some_and(|receipt| receipt.epoch <= minted_epoch);
            let earlier = snapshot.insert(amount, (index, is_held));
            assert!(earlier.is_none(), "amount={amount} is paid twice");
        }
        Snapshot(snapshot)
    }
}

impl Snapshot {
    pub fn is_held(&self, amount: u64) -> bool {
        self.0.get(&amount).is_some_and(|&(_, is_held)| is_held)
    }

    /// Tells whether the payee holds `amount`, or a saved output of it is on its way.
    pub fn is_live(&self, amount: u64) -> bool {
        self.0.contains_key(&amount)
    }
}

impl Question<'_> {
    /// Tells whether an output of `amount` was saved before the question, and is still not refunded.
    pub fn was_saved(&self, amount: u64) -> bool {
        let get_index = |snapshot: &Snapshot| snapshot.0.get(&amount).map(|&(index, _)| index);
        get_index(&self.before).is_some_and(|index| get_index(&self.after) == Some(index))
    }
}
