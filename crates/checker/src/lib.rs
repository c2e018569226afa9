//! The history checker: a model of the ledger that knows every note opening.
//!
//! It shares encodings and hash functions with the product, but no rule: it imports neither the
//! `ledger` crate nor the protocol's certificate verification and spend rule. It performs no I/O
//! and reads no clock. The chains may be observed in any interleaving.
//!
//! Blocks are not retained. A transfer leaves two nullifiers, its unspent notes and one
//! [`TransferRecord`] behind.

mod health;
mod history;
mod invoices;
mod notes;
mod progress;
mod replicas;
mod root;
mod segment;
mod settlement;
mod shard;
mod tree;
mod violations;
mod votes;
mod wallets;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

pub use health::{HealthReport, HealthSubject};
pub use history::{
    History, NEVER, Outcome, SealRecord, SharedBlock, TransferRecord, UnhealthyInterval,
};
pub use invoices::PayeeView;
pub use replicas::{MIN_REPLICA_COUNT, Replica};
pub use segment::CheckedSegment;
pub use settlement::{NoteLocation, SpendableNote};
use shardnote_api::SubmitErrorCode;
use shardnote_protocol::{
    address::Address,
    chain::{ChainId, ShardId},
    compact::Checkpoint,
    field::FieldElement,
    genesis::Genesis,
    keys::ViewingKey,
    note::Note,
    transaction::{Shape, TransactionId},
};
pub use violations::Property;
pub use votes::{Vote, VoteKind};
pub use wallets::WalletReport;

use self::{
    invoices::InvoiceModel,
    notes::NoteTable,
    progress::ProgressLog,
    root::RootModel,
    segment::{CheckedBlock, Contents, get_fingerprint},
    settlement::Settlement,
    shard::ShardModel,
    violations::Violations,
    votes::VoteLog,
    wallets::WalletModel,
};

/// Where the observed history starts.
#[derive(Clone, Debug)]
pub struct Origin {
    /// By shard index; empty at genesis.
    checkpoints: Vec<Checkpoint>,
}

/// What a client knows about a transaction that it submits.
pub struct Request {
    pub id: TransactionId,
    pub shard: ShardId,
    /// When the transaction was due. Latency is measured from this time.
    pub scheduled_ms: u64,
    /// The commitments of the notes that it spends, without dummies.
    pub inputs: Vec<FieldElement>,
    /// One for each output of the transaction, in order.
    pub outputs: Vec<OutputOpening>,
}

/// The opening of one output.
pub struct OutputOpening {
    pub note: Note,
    /// Whether the output is a transfer, which gets a [`TransferRecord`].
    pub is_transfer: bool,
}

/// What the observed blocks mean for clients.
pub enum Event {
    Saved(TransactionId),
    /// No later block can hold the transaction.
    Expired(TransactionId),
    Spendable(Box<SpendableNote>),
}

struct OpenRequest {
    inputs: Vec<FieldElement>,
    /// Each with its index in `Checker::transfers`.
    outputs: Vec<(Note, Option<usize>)>,
}

/// The fingerprints of the digests of a chain's blocks, from `first_height`.
struct ChainLog {
    first_height: u64,
    fingerprints: Vec<u64>,
}

/// Checks a history while it is recorded. All times are milliseconds on the caller's clock.
pub struct Checker {
    genesis: Arc<Genesis>,
    violations: Violations,
    chains: BTreeMap<ChainId, ChainLog>,
    /// The shards whose transactions are known. Of the others, only headers are checked.
    shards: BTreeMap<ShardId, ShardModel>,
    root: RootModel,
    progress: ProgressLog,
    max_timestamp_lead_ms: u64,
    settlement: Settlement,
    notes: NoteTable,
    requests: HashMap<TransactionId, OpenRequest>,
    transfers: Vec<TransferRecord>,
    votes: VoteLog,
    wallets: WalletModel,
    invoices: InvoiceModel,
    events: Vec<Event>,
    refusal_times_ms: BTreeSet<u64>,
    /// `None` unless other checkers own the same shards.
    shared_blocks: Option<Vec<SharedBlock>>,
}

impl Origin {
    /// Starts every chain at block 1.
    pub fn genesis() -> Self {
        Self::from_checkpoints(Vec::new())
    }

    /// Starts after `checkpoints`, one verified checkpoint for each shard in order. Notes that
    /// exist by then must stay unspent, and only the total of the clear balances is checked.
    pub fn from_checkpoints(checkpoints: Vec<Checkpoint>) -> Self {
        Self { checkpoints }
    }

    fn get_checkpoint(&self, shard: ShardId) -> Option<&Checkpoint> {
        self.checkpoints.get(usize::from(shard.0))
    }
}

impl ChainLog {
    fn next_height(&self) -> u64 {
        self.first_height + self.fingerprints.len() as u64
    }

    fn get_fingerprint(&self, height: u64) -> Option<u64> {
        let index = height.checked_sub(self.first_height)?;
        self.fingerprints.get(index as usize).copied()
    }
}

impl Checker {
    /// Creates a checker that is told of every transaction of `owned_shards`.
    pub fn new(
        genesis: Arc<Genesis>,
        origin: Origin,
        owned_shards: impl IntoIterator<Item = ShardId>,
    ) -> Self {
        // The copy learns no further configuration, so the set of checked chains is fixed.
        let genesis = Arc::new(Genesis::clone(&genesis));
        let root = RootModel::new(&genesis, &origin);
        let chains = genesis.list_chains().map(|chain| {
            let start_height = match chain {
                ChainId::Root => root.start_epoch(),
                ChainId::Zone(_) => 0,
                ChainId::Shard(shard) => origin
                    .get_checkpoint(shard)
                    .map_or(0, |checkpoint| checkpoint.proof.header.height),
            };
            let log = ChainLog {
                first_height: start_height + 1,
                fingerprints: Vec::new(),
            };
            (chain, log)
        });
        Self {
            violations: Violations::default(),
            chains: chains.collect(),
            shards: owned_shards
                .into_iter()
                .map(|shard| (shard, ShardModel::new(&genesis, shard, &origin)))
                .collect(),
            root,
            progress: ProgressLog::default(),
            max_timestamp_lead_ms: 0,
            settlement: Settlement::new(&genesis),
            notes: NoteTable::default(),
            requests: HashMap::new(),
            transfers: Vec::new(),
            votes: VoteLog::default(),
            wallets: WalletModel::default(),
            invoices: InvoiceModel::default(),
            events: Vec::new(),
            refusal_times_ms: BTreeSet::new(),
            shared_blocks: None,
            genesis,
        }
    }

    /// Declares that other checkers know the remaining transactions of the owned shards. An unknown
    /// transaction is then only counted in [`History::shared_blocks`], and the caller compares the counts.
    pub fn share_shards(&mut self) {
        self.shared_blocks.get_or_insert_default();
    }

    /// Returns the genesis.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Returns the shards whose transactions are known.
    pub fn list_owned_shards(&self) -> Vec<ShardId> {
        self.shards.keys().copied().collect()
    }

    /// Returns the height at which the observed history of `chain` starts.
    pub fn get_first_height(&self, chain: ChainId) -> u64 {
        self.chains[&chain].first_height
    }

    /// Returns the height of the first block of `chain` that has not been observed.
    pub fn get_next_height(&self, chain: ChainId) -> u64 {
        self.chains[&chain].next_height()
    }

    /// Returns the transfers so far.
    pub fn transfers(&self) -> &[TransferRecord] {
        &self.transfers
    }

    /// Returns the events since the last call.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Records the first submission of a transaction to an owned shard.
    pub fn record_request(&mut self, now_ms: u64, request: Request) {
        let is_payout = request.outputs.len() == Shape::Payout.output_count();
        let outputs = request.outputs.into_iter().map(|output| {
            let transfer_index = output.is_transfer.then(|| {
                let mut record =
                    TransferRecord::new(request.scheduled_ms, request.shard, output.note.shard);
                record.submit_delay_ms = record.get_delay_ms(now_ms);
                record.outcome = Outcome::Pending;
                record.is_payout = is_payout;
                self.transfers.push(record);
                self.transfers.len() - 1
            });
            (output.note, transfer_index)
        });
        let open_request = OpenRequest {
            inputs: request.inputs,
            outputs: outputs.collect(),
        };
        self.requests.insert(request.id, open_request);
        self.shards
            .get_mut(&request.shard)
            .expect("requests go to owned shards")
            .track_expiry(request.id);
    }

    /// Records the anchor of a request, which may have expired while its transaction was being proved.
    pub fn record_anchor(&mut self, id: TransactionId, shard: ShardId, anchor_height: u64) {
        let model = self
            .shards
            .get_mut(&shard)
            .expect("requests go to owned shards");
        model.track_anchor(id, anchor_height);
    }

    /// Records a transfer that was due, but for which no transaction was submitted.
    pub fn record_unsent_transfer(
        &mut self,
        scheduled_ms: u64,
        source: ShardId,
        destination: ShardId,
    ) {
        self.transfers
            .push(TransferRecord::new(scheduled_ms, source, destination));
    }

    /// Records the reply after which the client gave up. A block may still hold the transaction.
    pub fn record_refusal(&mut self, id: &TransactionId, code: SubmitErrorCode) {
        self.set_outcome(id, Outcome::Refused(code));
    }

    /// Records that a client has received `Overloaded` or `Unavailable`.
    pub fn record_lack_of_capacity(&mut self, now_ms: u64) {
        self.refusal_times_ms.insert(now_ms);
    }

    /// Records a submission of a transaction whose earlier ones were all refused as overloaded.
    pub fn record_retry(&mut self, now_ms: u64, id: &TransactionId) {
        self.update_transfers(id, |record| {
            record.retry_delay_ms = record.get_delay_ms(now_ms)
        });
    }

    /// Records finalized blocks from any source. Blocks that were observed before are compared
    /// with the earlier ones, and blocks after a gap are ignored.
    pub fn observe_segment(&mut self, now_ms: u64, segment: CheckedSegment) {
        for (property, detail) in segment.findings {
            self.violations.add(property, detail);
        }
        for vote in segment.votes {
            self.record_vote(vote);
        }
        for block in segment.blocks {
            if self.append_block(&block) {
                self.apply_block(now_ms, block);
            }
        }
    }

    /// Records a vote that a node signed.
    pub fn record_vote(&mut self, vote: Vote) {
        self.votes.record_vote(vote, &mut self.violations);
    }

    /// Stops checking the votes of a node that the test makes Byzantine.
    pub fn exempt_byzantine_node(&mut self, chain: ChainId, signer_index: u8) {
        self.votes.exempt_node(chain, signer_index);
    }

    /// Adds a wallet before it is first paid. Its transactions need no [`Request`], because
    /// `viewing_key` opens them. Requests may pay it at `address`.
    pub fn add_wallet(&mut self, name: &str, viewing_key: &ViewingKey, address: &Address) {
        self.wallets.add_wallet(name, viewing_key, address);
    }

    /// Records what a wallet showed. It is checked by [`Self::finish`].
    pub fn record_wallet_report(&mut self, report: WalletReport) {
        self.wallets.add_report(report);
    }

    /// Records a violation that only the caller can detect.
    pub fn record_violation(&mut self, property: Property, detail: String) {
        self.violations.add(property, detail);
    }

    /// Runs the checks that need the whole history.
    pub fn finish(mut self, now_ms: u64) -> History {
        // A wallet may have seen a note become spendable before the checker did.
        for spend in self.wallets.take_spends() {
            self.notes.spend_notes(&spend, &mut self.violations);
        }
        self.wallets
            .check_reports(&self.notes, &mut self.violations);
        self.invoices.check_views(&mut self.violations);
        self.check_decided_batches();
        self.check_supply();
        History {
            transfers: self.transfers,
            shared_blocks: self.shared_blocks.unwrap_or_default(),
            seals: self.root.into_seals(),
            end_ms: now_ms,
            receipts_in_flight: self.settlement.list_receipts_in_flight(),
            progress: self.progress,
            max_timestamp_lead_ms: self.max_timestamp_lead_ms,
            health_reports: Vec::new(),
            refusal_times_ms: self.refusal_times_ms,
            safety_violations: self.violations,
            genesis: self.genesis,
        }
    }

    /// Returns whether `block` is the next block of its chain.
    fn append_block(&mut self, block: &CheckedBlock) -> bool {
        let (chain, height) = (block.header.chain, block.header.height);
        let Some(log) = self.chains.get_mut(&chain) else {
            return false;
        };
        let fingerprint = get_fingerprint(&block.digest);
        let parent = (
            height.saturating_sub(1),
            get_fingerprint(&block.header.parent),
        );
        for (height, fingerprint) in [(height, fingerprint), parent] {
            if log
                .get_fingerprint(height)
                .is_some_and(|observed| observed != fingerprint)
            {
                self.violations.add(
                    Property::Durability,
                    format!("{chain} has replaced its finalized block at height={height}"),
                );
                return false;
            }
        }
        let is_next = height == log.next_height();
        if is_next {
            log.fingerprints.push(fingerprint);
        }
        is_next
    }

    fn apply_block(&mut self, now_ms: u64, block: CheckedBlock) {
        let header = &block.header;
        (self.progress).record_height(header.chain, header.height, now_ms);
        let lead_ms = header.context.timestamp_ms.saturating_sub(now_ms);
        self.max_timestamp_lead_ms = self.max_timestamp_lead_ms.max(lead_ms);
        match block.contents {
            Contents::Transactions(batch) => self.apply_shard_block(now_ms, header, batch),
            Contents::Decisions(decisions) => self.apply_root_block(now_ms, header, decisions),
            Contents::None => {}
        }
        if let Some((shard, summary)) = header.shard_summary() {
            self.root.check_mint(header, summary, &mut self.violations);
            self.apply_mint(now_ms, shard, header.height, summary.minted_epoch);
        }
    }

    fn set_outcome(&mut self, id: &TransactionId, outcome: Outcome) {
        self.update_transfers(id, |record| {
            if record.outcome == Outcome::Pending {
                record.outcome = outcome;
            }
        });
    }

    fn update_transfers(&mut self, id: &TransactionId, update: impl Fn(&mut TransferRecord)) {
        let outputs = self.requests.get(id).map(|request| &request.outputs);
        for index in outputs.into_iter().flatten().filter_map(|output| output.1) {
            update(&mut self.transfers[index]);
        }
    }

    /// Clear balances, unspent notes and receipts in flight sum to the owned shards' supply.
    fn check_supply(&mut self) {
        let private_total = self.notes.compute_total();
        let (mut total, mut supply) = (private_total, 0);
        for (shard, model) in &self.shards {
            total += model.value_outside_notes();
            supply += i128::from(self.genesis.shards[usize::from(shard.0)].opening_total());
        }
        if total != supply {
            self.violations.add(
                Property::Supply,
                format!("clear balances, unspent notes and receipts in flight sum to total={total}; expected supply={supply}"),
            );
        }
    }
}
