//! The notes of real wallets, and the check of what the wallets show.

use std::collections::{BTreeMap, HashMap};

use shardnote_protocol::{
    address::Address,
    encryption::{OutputRole, SentNote},
    field::FieldElement,
    keys::ViewingKey,
    note::{Note, Nullifier},
    transaction::Effects,
};

use super::{
    Property, SpendableNote,
    notes::{NoteTable, Spend},
    violations::Violations,
};

/// What a wallet showed after a synchronization. Amounts are in minor units.
#[derive(Clone)]
pub struct WalletReport {
    /// As passed to [`super::Checker::add_wallet`].
    pub name: String,
    /// The wallet must show what was confirmed before this time, when it began to synchronize.
    pub started_ms: u64,
    /// Of its outgoing private payments that are saved, settled or refunded.
    pub sent_amounts: Vec<u64>,
    /// Of its incoming private payments that are settled.
    pub received_amounts: Vec<u64>,
    /// Its private balance, if it has no payment in progress and makes or gets none afterwards.
    pub final_balance: Option<u64>,
}

struct Wallet {
    name: String,
    viewing_key: ViewingKey,
    /// Of the address at which requests pay it.
    owner: FieldElement,
}

/// A note that a wallet created or can open. Wallets are indexes in `WalletModel::wallets`.
struct WalletNote {
    value: u64,
    payer: Option<usize>,
    payee: Option<usize>,
    is_payment: bool,
    saved_ms: u64,
    /// When the payee could first spend it.
    settled_ms: Option<u64>,
    /// The wallet that can spend it.
    holder: Option<usize>,
}

#[derive(Default)]
pub(crate) struct WalletModel {
    wallets: Vec<Wallet>,
    notes: HashMap<FieldElement, WalletNote>,
    commitments: HashMap<Nullifier, FieldElement>,
    spends: Vec<(Spend, Vec<Nullifier>)>,
    reports: Vec<WalletReport>,
}

/// Returns how many of `amounts` have no equal in `other_amounts`, counting repeats.
fn count_missing(
    amounts: impl IntoIterator<Item = u64>,
    other_amounts: impl IntoIterator<Item = u64>,
) -> i64 {
    let mut surpluses = BTreeMap::<u64, i64>::new();
    for amount in amounts {
        *surpluses.entry(amount).or_default() += 1;
    }
    for amount in other_amounts {
        *surpluses.entry(amount).or_default() -= 1;
    }
    surpluses.into_values().map(|surplus| surplus.max(0)).sum()
}

impl WalletModel {
    pub fn add_wallet(&mut self, name: &str, viewing_key: &ViewingKey, address: &Address) {
        self.wallets.push(Wallet {
            name: name.into(),
            viewing_key: viewing_key.clone(),
            owner: address.owner,
        });
    }

    pub fn add_report(&mut self, report: WalletReport) {
        self.reports.push(report);
    }

    /// Tracks the output of a request if it pays a wallet.
    pub fn add_request_output(&mut self, now_ms: u64, note: &Note, commitment: FieldElement) {
        let payee = (self.wallets.iter()).position(|wallet| wallet.owner == note.owner);
        if payee.is_some() {
            self.add_note(now_ms, note, commitment, [None, payee], true);
        }
    }

    /// Returns the notes of a transaction if a wallet created all its outputs.
    pub fn open_outputs(&mut self, now_ms: u64, effects: &Effects) -> Option<Vec<Note>> {
        let (payer, sent_notes) = self
            .wallets
            .iter()
            .enumerate()
            .find_map(|(index, wallet)| {
                let outputs = effects.outputs.iter();
                let opened = outputs.map(|output| output.open_as_payer(&wallet.viewing_key));
                Some((index, opened.collect::<Option<Vec<SentNote>>>()?))
            })?;
        let mut notes = Vec::new();
        for (sent, output) in sent_notes.iter().zip(&effects.outputs) {
            let note = &sent.opened.note;
            let payee = self.wallets.iter().position(|wallet| {
                wallet.viewing_key.derive_owner(sent.opened.diversifier) == note.owner
            });
            let is_payment = sent.record.role == OutputRole::Payment;
            let commitment = output.compact.commitment;
            self.add_note(now_ms, note, commitment, [Some(payer), payee], is_payment);
            notes.push(note.clone());
        }
        Some(notes)
    }

    pub fn release_note(&mut self, now_ms: u64, spendable: &SpendableNote) {
        match self.notes.get_mut(&spendable.commitment) {
            Some(note) if spendable.is_refund => note.holder = note.payer,
            Some(note) => (note.holder, note.settled_ms) = (note.payee, Some(now_ms)),
            None => {}
        }
    }

    /// Keeps a spend until all notes are known that its `nullifiers` may belong to.
    pub fn defer_spend(&mut self, spend: Spend, nullifiers: &[Nullifier]) {
        self.spends.push((spend, nullifiers.to_vec()));
    }

    /// Returns the deferred spends. A nullifier of no known note is that of a dummy.
    pub fn take_spends(&mut self) -> Vec<Spend> {
        let spends = self.spends.drain(..).map(|(spend, nullifiers)| Spend {
            commitments: (nullifiers.iter())
                .filter_map(|nullifier| self.commitments.get(nullifier).copied())
                .collect(),
            ..spend
        });
        spends.collect()
    }

    /// Returns the value of the notes that wallets have sent to addresses of no known wallet.
    pub fn compute_value_paid_to_others(&self) -> i128 {
        let notes = self.notes.values().filter(|note| note.payee.is_none());
        notes.map(|note| i128::from(note.value)).sum()
    }

    pub fn check_reports(&self, note_table: &NoteTable, violations: &mut Violations) {
        for report in &self.reports {
            for finding in self.list_findings(report, note_table) {
                let detail = format!("wallet {} {finding}", report.name);
                violations.add(Property::WalletView, detail);
            }
        }
    }

    fn list_findings(&self, report: &WalletReport, note_table: &NoteTable) -> Vec<String> {
        let wallet = (self.wallets.iter()).position(|wallet| wallet.name == report.name);
        if wallet.is_none() {
            return vec!["is not known to the checker".into()];
        }
        let list_amounts = |get_time: &dyn Fn(&WalletNote) -> Option<u64>, before_ms| {
            (self.notes.values())
                .filter(|note| note.is_payment && get_time(note).is_some_and(|ms| ms < before_ms))
                .map(|note| note.value)
                .collect::<Vec<_>>()
        };
        let get_sent_time = |note: &WalletNote| (note.payer == wallet).then_some(note.saved_ms);
        let get_received_time =
            |note: &WalletNote| note.settled_ms.filter(|_| note.payee == wallet);
        let mut findings = Vec::new();
        for (direction, get_time, shown) in [
            (
                "outgoing",
                &get_sent_time as &dyn Fn(&_) -> _,
                &report.sent_amounts,
            ),
            ("incoming", &get_received_time, &report.received_amounts),
        ] {
            let shown = || shown.iter().copied();
            let missing_count = count_missing(list_amounts(get_time, report.started_ms), shown());
            if missing_count > 0 {
                findings.push(format!(
                    "omits {missing_count} confirmed {direction} payments"
                ));
            }
            let extra_count = count_missing(shown(), list_amounts(get_time, u64::MAX));
            if extra_count > 0 {
                findings.push(format!(
                    "shows {extra_count} {direction} payments that the ledger has not confirmed"
                ));
            }
        }
        let balance: u64 = (self.notes.iter())
            .filter(|(commitment, note)| note.holder == wallet && note_table.is_unspent(commitment))
            .map(|(_, note)| note.value)
            .sum();
        if report.final_balance.is_some_and(|shown| shown != balance) {
            findings.push("shows a balance that is not the sum of its unspent notes".into());
        }
        findings
    }

    fn add_note(
        &mut self,
        now_ms: u64,
        note: &Note,
        commitment: FieldElement,
        [payer, payee]: [Option<usize>; 2],
        is_payment: bool,
    ) {
        if note.value == 0 {
            return;
        }
        for wallet in payer.into_iter().chain(payee) {
            let nullifier = note.derive_nullifier(self.wallets[wallet].viewing_key.nullifier_key);
            self.commitments.insert(nullifier, commitment);
        }
        let wallet_note = WalletNote {
            value: note.value,
            payer,
            payee,
            is_payment,
            saved_ms: now_ms,
            settled_ms: None,
            holder: None,
        };
        self.notes.insert(commitment, wallet_note);
    }
}
