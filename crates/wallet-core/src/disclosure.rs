//! Proofs of one payment, which anyone who has the network file can verify.
//!
//! A disclosure holds the seed of one output. The seed is random and opens only that output.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use shardnote_protocol::{
    address::{Address, TextForm},
    amount::Amount,
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    encryption::{CompactOutput, NoteSeed},
    field::FieldElement,
    network::Network,
    settlement::Decision,
    tag::LookupKey,
    text::PaymentId,
};

use crate::{
    error::{GatewayFault, Result, WalletError},
    gateways::{Gateway, Gateways, fail_over},
    payment::{Payee, Payment, derive_payment_id},
    platform::Platform,
    status::PaymentStatus,
    store::{PartSelector, ShardStatuses, Store},
};

/// A verifier downloads an aligned run of this many epochs, so a gateway learns only the run.
const WINDOW_EPOCH_COUNT: u64 = 64;

/// Reveals the payee, amount and memo of one output.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Disclosure {
    /// The epoch that decided the output's batch.
    pub epoch: u64,
    pub commitment: FieldElement,
    pub address: Address,
    pub seed: NoteSeed,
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
pub(crate) fn disclose_part(
    store: &Store,
    id: &PaymentId,
    selector: &PartSelector,
) -> Result<(Disclosure, Payment)> {
    let part = store
        .select_part(id, store.list_parts(id)?, selector)?
        .ok_or(WalletError::UnknownPayment)?;
    Ok((create_disclosure(part.clone())?, part))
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
                address,
                seed,
            })
        }
        _ => Err(WalletError::NotDisclosable { kind, status }),
    }
}

impl Disclosure {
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
        let opened = (output.open_with_seed(&self.address, &self.seed))
            .ok_or(reject("its output does not pay its address"))?;
        if !decision.accept_mask.accepts(self.address.shard) {
            return Err(reject("the payment was refunded to the payer"));
        }
        Ok(DisclosedPayment {
            id: derive_payment_id(&self.commitment.to_bytes()).to_string(),
            to: Payee::Private(self.address.clone()).to_text(genesis.id(), false),
            lookup_key: output.recover_lookup_key(),
            amount: Amount(opened.note.value),
            memo: opened.memo.split_reference().0.to_string(),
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
        let (shard, height) = (self.address.shard, self.epoch);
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
