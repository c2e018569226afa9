//! The model of a shard whose transactions are known.

use std::collections::{HashMap, HashSet, VecDeque};

use shardnote_protocol::{
    chain::ShardId,
    genesis::{BlockTime, Genesis},
    header::Header,
    note::Note,
    settlement::{AcceptMask, AnchorOpening, Leaf},
    signature::PublicKey,
    transaction::{Effects, TransactionId},
    tree::Frontier,
    witness::{Membership, TreeKind},
};

use super::{
    Checker, Event, NoteLocation, Origin, Outcome, Property, SharedBlock,
    notes::{ShortHash, Spend, shorten_hash},
    segment::ShardContents,
    settlement::SavedNote,
    tree::LedgerTree,
};

#[derive(Default)]
struct Account {
    balance: i128,
    nonce: u64,
}

pub(crate) struct ShardModel {
    /// The newest block, once one is observed.
    head: Option<Header>,
    local_tree: LedgerTree,
    nullifiers: HashSet<ShortHash>,
    treasury: PublicKey,
    /// `None` unless the history starts at genesis.
    accounts: Option<HashMap<PublicKey, Account>>,
    clear_total: i128,
    /// The value that the shard had shielded when the history started.
    opening_net_shielded: i128,
    /// The batches below this index precede the history.
    pub first_batch_index: u64,
    /// Requests, each with a block that is at least as new as its anchor, or `None` if that has expired.
    expiries: VecDeque<(Option<BlockTime>, TransactionId)>,
    /// The height of the last block that expired all earlier anchors, or 0.
    min_anchor_height: u64,
    /// The value that the transactions of the shard's other owners have moved into notes.
    foreign_value: i128,
}

impl ShardModel {
    pub fn new(genesis: &Genesis, shard: ShardId, origin: &Origin) -> Self {
        let shard_genesis = &genesis.shards[usize::from(shard.0)];
        let accounts = shard_genesis.accounts.iter().map(|entry| {
            let balance = entry.balance.0.into();
            (entry.account, Account { balance, nonce: 0 })
        });
        let mut model = Self {
            head: None,
            local_tree: LedgerTree::new(Frontier::default()),
            nullifiers: HashSet::new(),
            treasury: shard_genesis.treasury,
            accounts: Some(accounts.collect()),
            clear_total: shard_genesis.opening_total().into(),
            opening_net_shielded: 0,
            first_batch_index: 0,
            expiries: VecDeque::new(),
            min_anchor_height: 0,
            foreign_value: 0,
        };
        if let Some(checkpoint) = origin.get_checkpoint(shard)
            && let Some((_, summary)) = checkpoint.proof.header.shard_summary()
        {
            model.local_tree = LedgerTree::new(checkpoint.local_frontier.clone());
            model.accounts = None;
            model.clear_total = summary.clear_total.into();
            model.opening_net_shielded = summary.net_shielded.into();
            model.first_batch_index = summary.batch_count;
        }
        model
    }

    /// The request's anchor is at most as new as the head.
    pub fn track_expiry(&mut self, id: TransactionId) {
        if let Some(head) = &self.head {
            self.expiries.push_back((Some(head.block_time()), id));
        }
    }

    /// Rules ANCHOR-2 and ANCHOR-3: a request's anchor can have expired before its submission.
    pub fn track_anchor(&mut self, id: TransactionId, anchor_height: u64) {
        if anchor_height < self.min_anchor_height {
            self.expiries.push_front((None, id));
        }
    }

    pub fn value_outside_notes(&self) -> i128 {
        self.clear_total + self.opening_net_shielded + self.foreign_value
    }

    /// Returns whether the debit, if there is one, has the next nonce and fits the balance.
    fn move_clear_value(&mut self, effects: &Effects, fee: u64) -> bool {
        self.clear_total += get_clear_gain(effects, fee);
        let Some(accounts) = &mut self.accounts else {
            return true;
        };
        let is_valid = effects.debit.is_none_or(|debit| {
            let account = accounts.entry(debit.account).or_default();
            account.balance -= i128::from(debit.amount);
            account.nonce += 1;
            account.balance >= 0 && account.nonce == debit.nonce.wrapping_add(1)
        });
        let credit = effects.credit.map(|credit| (credit.account, credit.amount));
        for (key, amount) in credit.into_iter().chain([(self.treasury, fee)]) {
            accounts.entry(key).or_default().balance += i128::from(amount);
        }
        is_valid
    }
}

/// Returns how much a transaction adds to the total of the clear balances.
fn get_clear_gain(effects: &Effects, fee: u64) -> i128 {
    i128::from(effects.credit_amount()) + i128::from(fee) - i128::from(effects.debit_amount())
}

impl Checker {
    /// Tells whether every owned shard has entered block version 4, which expires its earlier anchors (rule ANCHOR-3).
    pub fn has_lasting_anchors(&self) -> bool {
        (self.shards.values()).all(|shard| {
            shard
                .head
                .as_ref()
                .is_some_and(|head| head.extension.is_some())
        })
    }

    /// Returns the anchor of the newest block of an owned shard, once one is observed.
    pub fn get_anchor_opening(&self, shard: ShardId) -> Option<AnchorOpening> {
        self.shards.get(&shard)?.head.as_ref()?.anchor_opening()
    }

    /// Proves that a spendable note is under [`Self::anchor_opening`] of `shard`. Returns
    /// `None` if the root block that this anchor has minted is not among the recent ones.
    pub fn compute_membership(
        &self,
        shard: ShardId,
        location: &NoteLocation,
    ) -> Option<Membership> {
        let model = self.shards.get(&shard)?;
        let tree_path = match location.tree {
            TreeKind::Local => {
                (model.local_tree).compute_path(&model.local_tree.frontier, location.position)
            }
            TreeKind::Receipt => {
                let (_, summary) = model.head.as_ref()?.shard_summary()?;
                (self.root).compute_path(summary.minted_epoch, location.position)
            }
        }?;
        Some(Membership {
            batch_path: location.batch_path.clone(),
            leaf: location.leaf,
            tree: location.tree,
            tree_path,
        })
    }

    pub(crate) fn apply_shard_block(
        &mut self,
        now_ms: u64,
        header: &Header,
        contents: ShardContents,
    ) {
        let Some((shard, summary)) = header.shard_summary() else {
            return;
        };
        if !self.shards.contains_key(&shard) {
            return;
        }
        let mut notes = Vec::new();
        let (mut first_output_index, mut known_count) = (0, 0);
        for (id, effects) in &contents.transactions {
            self.apply_public_effects(shard, id, effects);
            let outputs = self.open_transaction(now_ms, shard, id, effects);
            known_count += u64::from(outputs.is_some());
            for (index, (note, transfer_index)) in outputs.into_iter().flatten().enumerate() {
                if let Some(transfer_index) = transfer_index {
                    self.transfers[transfer_index].set_saved(now_ms);
                }
                if note.value > 0 {
                    let commitment = effects.outputs[index].compact.commitment;
                    self.notes.add_note(&commitment, note.value);
                    notes.push(SavedNote {
                        note,
                        commitment,
                        output_index: first_output_index + index,
                        transfer_index,
                    });
                }
            }
            first_output_index += effects.outputs.len();
        }
        if let Some(blocks) = &mut self.shared_blocks {
            blocks.push(SharedBlock {
                shard,
                timestamp_ms: header.context.timestamp_ms,
                transaction_count: contents.transactions.len() as u64,
                known_count,
            });
        }

        let model = self.shards.get_mut(&shard).expect("the shard is owned");
        let parent = model.head.replace(header.clone());
        let (timing, block) = (self.genesis.timing, header.block_time());
        if parent.is_some_and(|parent| timing.has_anchor_expired_at(parent.block_time(), block)) {
            model.min_anchor_height = header.height;
            (model.expiries.iter_mut()).for_each(|(anchor, _)| *anchor = None);
        }
        let local_leaf = contents.batch_tree.as_ref().map(|batch_tree| {
            let leaf = Leaf {
                batch_root: batch_tree.root(),
                source_shard: shard,
                accept_mask: AcceptMask::ALL,
            };
            (leaf, model.local_tree.append_leaf(&leaf))
        });
        let height = header.height;
        let frontier = &model.local_tree.frontier;
        if summary.batch.map(|batch| batch.root) != local_leaf.map(|(leaf, _)| leaf.batch_root)
            || !frontier.matches(summary.local_root, summary.batch_count)
        {
            self.violations.add(
                Property::SingleSpender,
                format!("the local tree of shard-{shard} at height={height} is not that of its transactions"),
            );
        }
        if model.clear_total != i128::from(summary.clear_total) {
            self.violations.add(
                Property::Supply,
                format!(
                    "shard-{shard} at height={height} has clear_total={}; its transactions give {}",
                    summary.clear_total, model.clear_total
                ),
            );
        }
        if let (Some(batch), Some(batch_tree)) = (header.batch_header(), contents.batch_tree) {
            self.add_batch(now_ms, batch, batch_tree, notes);
        }
        self.expire_requests(shard, block);
    }

    fn apply_public_effects(&mut self, shard: ShardId, id: &TransactionId, effects: &Effects) {
        let model = self.shards.get_mut(&shard).expect("the shard is owned");
        for nullifier in &effects.nullifiers {
            if !model.nullifiers.insert(shorten_hash(&nullifier.0)) {
                self.violations.add(
                    Property::DoubleSpend,
                    format!("transaction {id} repeats a nullifier of shard-{shard}"),
                );
            }
        }
        if !model.move_clear_value(effects, self.genesis.fee.0) {
            self.violations.add(
                Property::DoubleSpend,
                format!("transaction {id} on shard-{shard} has a wrong nonce or overdraws a clear account"),
            );
        }
    }

    /// Spends the transaction's inputs. Returns its outputs, each with its transfer index, or `None`
    /// if they are unknown.
    fn open_transaction(
        &mut self,
        now_ms: u64,
        shard: ShardId,
        id: &TransactionId,
        effects: &Effects,
    ) -> Option<Vec<(Note, Option<usize>)>> {
        let clear_gain = get_clear_gain(effects, self.genesis.fee.0);
        let create_spend = |commitments, outputs: &[(Note, _)]| {
            let output_values = outputs.iter().map(|(note, _)| i128::from(note.value));
            Spend {
                id: *id,
                shard,
                anchor_height: effects.anchor_height,
                commitments,
                required_value: output_values.sum::<i128>() + clear_gain,
            }
        };
        if let Some(request) = self.requests.remove(id) {
            let spend = create_spend(request.inputs, &request.outputs);
            self.notes.spend_notes(&spend, &mut self.violations);
            for ((note, _), output) in request.outputs.iter().zip(&effects.outputs) {
                self.wallets
                    .add_request_output(now_ms, note, output.compact.commitment);
            }
            self.events.push(Event::Saved(*id));
            return Some(request.outputs);
        }
        // A clear transfer has no outputs, and so needs no opening.
        let notes = match effects.outputs.is_empty() {
            true => Some(Vec::new()),
            false => self.wallets.open_outputs(now_ms, effects),
        };
        let Some(notes) = notes else {
            if self.shared_blocks.is_some() {
                let model = self.shards.get_mut(&shard).expect("the shard is owned");
                model.foreign_value -= clear_gain;
                return None;
            }
            self.violations.add(
                Property::UnknownTransaction,
                format!("shard-{shard} saved transaction {id}, which no client sent, or which was saved or had expired before"),
            );
            return None;
        };
        let outputs: Vec<_> = notes.into_iter().map(|note| (note, None)).collect();
        self.wallets
            .defer_spend(create_spend(Vec::new(), &outputs), &effects.nullifiers);
        Some(outputs)
    }

    fn expire_requests(&mut self, shard: ShardId, block: BlockTime) {
        let timing = self.genesis.timing;
        let has_expired = |(anchor, _): &mut (Option<BlockTime>, _)| {
            anchor.is_none_or(|anchor| timing.has_anchor_expired_at(anchor, block))
        };
        while let Some((_, id)) =
            (self.shards.get_mut(&shard)).and_then(|model| model.expiries.pop_front_if(has_expired))
        {
            self.set_outcome(&id, Outcome::Expired);
            if self.requests.remove(&id).is_some() {
                self.events.push(Event::Expired(id));
            }
        }
    }
}
