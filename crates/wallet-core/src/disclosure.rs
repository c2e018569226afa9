//! Proofs of one payment, which anyone who has the network file can verify.
//!
//! A disclosure holds the address and the seed of one output, which open only that output. A return
//! address would also open its purchase, and that of a claim code would show its redemption. So the
//! disclosure of a payment to either holds the note instead.

use std::{
    io::{self, Read},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use shardnote_protocol::{
    address::{Address, TextForm},
    amount::Amount,
    chain::{ChainId, ShardId},
    committee_tracker::CommitteeTracker,
    encryption::{CompactOutput, NoteSeed},
    field::FieldElement,
    network::Network,
    note::Note,
    settlement::Decision,
    tag::LookupKey,
    text::{Memo, PaymentId},
};

use crate::{
    context::Context,
    error::{GatewayFault, Result, WalletError},
    gateways::{Gateway, Gateways, fail_over},
    income::fetch_epoch,
    payment::{Payee, Payment, derive_payment_id},
    platform::Platform,
    status::PaymentStatus,
    store::{PartSelector, ShardStatuses, parse_claim_page_id},
};

/// A verifier downloads an aligned run of this many epochs, so a gateway learns only the run.
const WINDOW_EPOCH_COUNT: u64 = 64;

/// Precedes a note in place of the shard of an address, which has 7 bits.
const NOTE_MARKER: u8 = u8::MAX;

/// The payee of a [`DisclosedPayment`] without an address.
const HIDDEN_PAYEE: &str = "not shown; the payee's history has this id";

/// Reveals one output.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Disclosure {
    /// The epoch that decided the output's batch.
    pub epoch: u64,
    pub commitment: FieldElement,
    pub opening: OutputOpening,
}

/// What a [`Disclosure`] reveals.
#[derive(Clone, PartialEq, Eq)]
pub enum OutputOpening {
    /// The payee, the amount and the memo.
    Ciphertext { address: Address, seed: NoteSeed },
    /// Rules RETURN-4 and CLAIM-3: only the amount. The ciphertext has the diversifier, against which
    /// anyone could test guesses of the purchase, or later nullifiers.
    Note(Note),
}

impl BorshSerialize for OutputOpening {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Ciphertext { address, seed } => {
                BorshSerialize::serialize(&(address, seed), writer)
            }
            Self::Note(note) => BorshSerialize::serialize(&(NOTE_MARKER, note), writer),
        }
    }
}

impl BorshDeserialize for OutputOpening {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first_byte = [u8::deserialize_reader(reader)?];
        if first_byte == [NOTE_MARKER] {
            return Note::deserialize_reader(reader).map(Self::Note);
        }
        let (address, seed) = BorshDeserialize::deserialize_reader(&mut first_byte.chain(reader))?;
        Ok(Self::Ciphertext { address, seed })
    }
}

impl OutputOpening {
    fn shard(&self) -> ShardId {
        match self {
            Self::Ciphertext { address, .. } => address.shard,
            Self::Note(note) => note.shard,
        }
    }

    /// Returns the note and the memo of `output`, if this opens it.
    pub(crate) fn open_output(&self, output: &CompactOutput) -> Option<(Note, Memo)> {
        match self {
            Self::Ciphertext { address, seed } => (output.open_with_seed(address, seed))
                .map(|opened| (opened.note.clone(), opened.memo.split_reference().0)),
            Self::Note(note) => (note.compute_commitment() == output.commitment)
                .then(|| (note.clone(), Memo::default())),
        }
    }
}

/// What a verified [`Disclosure`] shows. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct DisclosedPayment {
    /// The id in the payee's history. Two disclosures of one payment have the same.
    pub id: String,
    pub to: String,
    pub amount: Amount,
    pub memo: String,
    /// When the payment was saved.
    pub timestamp_ms: u64,
    /// The ledger time of that block, or else its timestamp.
    #[serde(skip)]
    pub save_time_ms: u64,
    /// What a light payee must look up to find the output.
    #[serde(skip)]
    pub lookup_key: Option<LookupKey>,
}

shardnote_protocol::impl_redacted_debug!(Disclosure, DisclosedPayment);

impl TextForm for Disclosure {
    const PREFIX: &'static str = "snproof";
    const KIND: &'static str = "disclosure";
}

/// Returns the disclosure of one part of the wallet's own payment, with the part that it proves.
pub(crate) async fn disclose_part(
    context: &Context,
    id: PaymentId,
    selector: PartSelector,
) -> Result<(Disclosure, Payment)> {
    let part = context.read_store(move |store| {
        let part = store.select_part(&id, store.list_parts(&id)?, &selector)?;
        // Rule FENCE-4: another copy may have paid the id, or paid it again.
        if (part.as_ref()).is_none_or(|part| !part.status.is_live()) {
            store.check_current()?;
        }
        let part = part.ok_or(WalletError::UnknownPayment)?;
        let funds_code = parse_claim_page_id(&part.id).is_some();
        Ok((funds_code || store.pays_return_address(&part)?, part))
    });
    let (is_address_secret, part) = part.await?;
    let mut disclosure = create_disclosure(part.clone())?;
    if is_address_secret {
        // The history lacks the note's `rho`.
        let epoch = fetch_epoch(context, disclosure.epoch).await?;
        let (note, _) = (epoch.outputs.iter().flatten())
            .find(|output| output.commitment == disclosure.commitment)
            .and_then(|output| disclosure.opening.open_output(output))
            .ok_or(WalletError::Corrupt {
                detail: "the ledger lacks a settled payment",
            })?;
        disclosure.opening = OutputOpening::Note(note);
    }
    Ok((disclosure, part))
}

pub(crate) fn create_disclosure(part: Payment) -> Result<Disclosure> {
    let (kind, status) = (part.kind, part.status);
    match (part.sealed_epoch, part.output, part.payee, part.seed) {
        (Some(epoch), Some((commitment, _)), Some(Payee::Private(address)), Some(seed))
            if status == PaymentStatus::Settled =>
        {
            Ok(Disclosure {
                epoch,
                commitment,
                opening: OutputOpening::Ciphertext { address, seed },
            })
        }
        _ => Err(WalletError::NotDisclosable { kind, status }),
    }
}

impl Disclosure {
    /// Returns the payee, unless that is a return address.
    pub fn address(&self) -> Option<&Address> {
        match &self.opening {
            OutputOpening::Ciphertext { address, .. } => Some(address),
            OutputOpening::Note(_) => None,
        }
    }

    /// Checks rule WALLET-1 against certified epochs of `network`.
    pub async fn verify(
        &self,
        network: &Network,
        platform: impl Into<Platform>,
    ) -> Result<DisclosedPayment> {
        let genesis = &*network.genesis;
        let committees = &CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let gateways = Gateways::new(network, committees, &platform.into())?.list_by_preference();
        let evidence = fail_over(gateways, |gateway| async move {
            Ok(self.fetch_output(&gateway, committees).await?)
        })
        .await?;
        let reject = |cause| WalletError::InvalidDisclosure { cause };
        let (decision, output) = evidence.ok_or(reject("the ledger does not hold its output"))?;
        let (note, memo) = (self.opening.open_output(&output))
            .ok_or(reject("its output does not pay its address"))?;
        if !decision.accept_mask.accepts(note.shard) {
            return Err(reject("the payment was refunded to the payer"));
        }
        Ok(DisclosedPayment {
            id: derive_payment_id(&self.commitment.to_bytes()).to_string(),
            to: self.address().map_or(HIDDEN_PAYEE.into(), |address| {
                Payee::Private(address.clone()).to_text(genesis.id(), false)
            }),
            lookup_key: output.recover_lookup_key(),
            amount: Amount(note.value),
            memo: memo.to_string(),
            timestamp_ms: decision.batch.timestamp_ms,
            save_time_ms: decision.batch.save_time_ms(),
        })
    }

    /// Downloads the whole window, whatever it finds (rule PRIV-3). A gateway that cannot show
    /// the epoch, or the mint of an accepted receipt, may be behind, so that is its fault.
    async fn fetch_output(
        &self,
        gateway: &Gateway,
        committees: &CommitteeTracker,
    ) -> Result<Option<(Decision, CompactOutput)>, GatewayFault> {
        let status = gateway
            .retry_while_overloaded(|| gateway.client.get_network_status())
            .await?;
        status.verify(committees)?;
        let statuses = ShardStatuses::new(status);
        let mut window = self.get_window(statuses.epoch);
        let mut found = None;
        while !window.is_empty() {
            let height = window.start;
            let segment = gateway
                .retry_while_overloaded(|| {
                    gateway
                        .client
                        .get_compact_epochs(height, Default::default())
                })
                .await?;
            let segment = segment.ok_or(GatewayFault::Withheld {
                kind: "epoch",
                height,
            })?;
            let epochs = segment
                .verify(committees, ChainId::Root, height)?
                .into_inner()
                .blocks;
            window.start += epochs.len() as u64;
            let batches = (epochs
                .into_iter()
                .filter(|epoch| epoch.header.height == self.epoch))
            .flat_map(|epoch| epoch.decisions.into_iter().zip(epoch.outputs));
            for (decision, mut outputs) in batches {
                outputs.retain(|output| output.commitment == self.commitment);
                found = found.or(outputs.pop().map(|output| (decision, output)));
            }
        }
        let (shard, height) = (self.opening.shard(), self.epoch);
        let needs_mint = found.as_ref().is_some_and(|(decision, _)| {
            decision.batch.source_shard != shard && decision.accept_mask.accepts(shard)
        });
        if statuses.epoch < height {
            return Err(GatewayFault::Withheld {
                kind: "epoch",
                height,
            });
        }
        if needs_mint && statuses.get_minted_epoch(shard) < height {
            return Err(GatewayFault::Withheld {
                kind: "mint of the epoch",
                height,
            });
        }
        Ok(found)
    }

    fn get_window(&self, newest_epoch: u64) -> Range<u64> {
        let start = self.epoch - self.epoch % WINDOW_EPOCH_COUNT;
        start.max(1)
            ..start
                .saturating_add(WINDOW_EPOCH_COUNT)
                .min(newest_epoch + 1)
    }
}
