//! Proofs of chosen received payments. `docs/income-proofs.md` states what they prove.
//!
//! Anyone can pay a second wallet of their own, so the ledger alone shows no income. The payer signs each
//! payment under a published identity, and the payee signs a selection for one verifier.

mod evidence;
mod statement;

use std::collections::BTreeMap;

use serde::Serialize;
use shardnote_protocol::{
    address::Address,
    amount::Amount,
    committee_tracker::CommitteeTracker,
    keys::ViewingKey,
    network::Network,
    text::{Memo, PaymentId},
    till::TillSecret,
};

pub(crate) use self::evidence::fetch_epoch;
pub use self::statement::{
    ConfirmedIncome, IncomeProof, MAX_INCOME_PAYMENT_COUNT, MAX_INCOME_TEXT_LENGTH, PayerIdentity,
    PaymentConfirmation,
};
use self::statement::{SignedStatement, check_payment_count, reject};
use crate::{
    account::Account,
    disclosure::create_disclosure,
    error::{Result, WalletError},
    gateways::Gateways,
    payment::Payment,
    platform::Platform,
    spend::Payer,
    status::{Direction, PaymentStatus},
    store::{Store, Till},
};

/// What a verified [`IncomeProof`] shows. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct VerifiedIncome {
    /// Oldest first.
    pub payments: Vec<ConfirmedIncome>,
    pub total: Amount,
}

shardnote_protocol::impl_redacted_debug!(VerifiedIncome);

/// The calls of a payer, a payee and a verifier.
pub struct Income<'a>(pub(crate) &'a Payer);

impl Income<'_> {
    /// Returns the identity under which the wallet confirms its payments. A restore has the same.
    pub fn get_identity(&self) -> Result<PayerIdentity> {
        Ok(PayerIdentity::derive(self.0.get_spending_key()?))
    }

    /// Signs the wallet's settled payments to `address`, as of the last sync: those of `ids`, or else the
    /// newest [`MAX_INCOME_PAYMENT_COUNT`]. It downloads the epoch of each.
    pub async fn confirm_payments(
        &self,
        address: &Address,
        ids: &[PaymentId],
        payee_name: &Memo,
    ) -> Result<PaymentConfirmation> {
        let (context, key) = (&self.0.context, self.0.get_spending_key()?);
        if find_payee_key(&context.account, &self.read_tills().await?, address).is_some() {
            return Err(WalletError::from_invalid_argument(
                "the address is the wallet's own, and a payment to oneself is no income",
            ));
        }
        let (address, ids) = (address.clone(), ids.to_vec());
        let read = move |store: &Store| {
            let payments = store.list_by_address(&address, Direction::Outgoing)?;
            for payment in &payments {
                check_not_return_address(store.pays_return_address(payment)?)?;
            }
            let selection = select_payments(payments, &ids);
            // Rule FENCE-4: these results rely on the absence of other copies' payments.
            if matches!(selection, Err(WalletError::UnknownPayment))
                || (selection.is_ok() && ids.is_empty())
            {
                store.check_current()?;
            }
            selection
        };
        let payments = context.read_store(read).await?;
        if (payments.iter()).any(|payment| {
            payment.status == PaymentStatus::Settled && payment.sealed_epoch.is_none()
        }) {
            return Err(WalletError::PaymentUnsealed);
        }
        let disclosures = payments
            .into_iter()
            .map(create_disclosure)
            .collect::<Result<Vec<_>>>()?;
        let (network_id, payer) = (*context.genesis().id(), self.get_identity()?);
        let mut statements = Vec::new();
        for disclosures in disclosures.chunk_by(|left, right| left.epoch == right.epoch) {
            let epoch = evidence::fetch_epoch(context, disclosures[0].epoch).await?;
            for disclosure in disclosures {
                let statement = evidence::build_statement(
                    &epoch,
                    disclosure,
                    network_id,
                    payer,
                    payee_name.clone(),
                );
                let statement = statement.ok_or(WalletError::Corrupt {
                    detail: "the ledger lacks a settled payment",
                })?;
                statements.push(statement.sign(key));
            }
        }
        Ok(PaymentConfirmation(statements))
    }

    /// Returns the distinct payments of `confirmations` that this wallet can prove, oldest first.
    pub async fn list_confirmed_payments(
        &self,
        confirmations: &[PaymentConfirmation],
    ) -> Result<Vec<ConfirmedIncome>> {
        let (account, tills) = (&self.0.context.account, self.read_tills().await?);
        let statements = (list_distinct_statements(confirmations).into_iter())
            .filter(|signed| find_payee_key(account, &tills, &signed.statement.address).is_some());
        Ok(Vec::from_iter(
            statements.map(|signed| signed.statement.describe_payment()),
        ))
    }

    /// Signs the payments of `confirmations` that have `ids` in the wallet's history, or else all of them,
    /// for the verifier who has chosen `challenge`. It makes no request.
    pub async fn create_proof(
        &self,
        confirmations: &[PaymentConfirmation],
        ids: &[PaymentId],
        challenge: &str,
    ) -> Result<IncomeProof> {
        Self::create_joint_proof(std::slice::from_ref(self), confirmations, ids, challenge).await
    }

    /// Like [`Self::create_proof`], for the payments to any of `payees`, such as both wallets of a move.
    pub async fn create_joint_proof(
        payees: &[Self],
        confirmations: &[PaymentConfirmation],
        ids: &[PaymentId],
        challenge: &str,
    ) -> Result<IncomeProof> {
        (payees.iter()).try_for_each(|payee| payee.0.context.account.check_not_till())?;
        let mut statements = list_distinct_statements(confirmations);
        let get_id = |signed: &SignedStatement| signed.statement.derive_payment_id();
        if let Some(id) = ids
            .iter()
            .find(|&id| !statements.iter().any(|signed| get_id(signed) == *id))
        {
            let detail = format!("no confirmation has the payment with id=\"{id}\"");
            return Err(WalletError::from_invalid_argument(detail));
        }
        statements.retain(|signed| ids.is_empty() || ids.contains(&get_id(signed)));
        let diversifiers = Vec::from_iter(
            statements
                .iter()
                .map(|signed| signed.statement.address.diversifier),
        );
        let mut accounts = Vec::new();
        for payee in payees {
            let (context, diversifiers) = (&payee.0.context, diversifiers.clone());
            let check_addresses = move |store: &Store| {
                (diversifiers.into_iter()).try_for_each(|diversifier| {
                    check_not_return_address(store.find_purchase(diversifier)?.is_some())
                })
            };
            context.read_store(check_addresses).await?;
            accounts.push((&context.account, payee.read_tills().await?));
        }
        let add_key = |signed: SignedStatement| {
            let key = (accounts.iter()).find_map(|(account, tills)| {
                find_payee_key(account, tills, &signed.statement.address)
            });
            key.map(|key| (signed, key))
        };
        let statements = (statements.into_iter().map(add_key).collect::<Option<_>>()).ok_or_else(|| {
            WalletError::from_invalid_argument(
                "a confirmation is of a payment to another wallet, or to a till that this copy has not synced yet; after a move, the old wallet proves its own income",
            )
        })?;
        IncomeProof::sign(statements, challenge)
    }

    async fn read_tills(&self) -> Result<Vec<Till>> {
        self.0.context.read_store(|store| store.list_tills()).await
    }

    /// Like [`IncomeProof::verify`], through the wallet's gateways.
    pub async fn verify_proof(
        &self,
        proof: &IncomeProof,
        payers: &[PayerIdentity],
        challenge: &str,
    ) -> Result<VerifiedIncome> {
        let context = &self.0.context;
        verify_proof(
            proof,
            payers,
            challenge,
            &context.gateways,
            context.committees(),
        )
        .await
    }
}

impl IncomeProof {
    /// Checks rules INCOME-2 and INCOME-3, with one small request for each payment. `payers` must come
    /// from a source that the verifier trusts, and never from the payee.
    pub async fn verify(
        &self,
        payers: &[PayerIdentity],
        challenge: &str,
        network: &Network,
        platform: impl Into<Platform>,
    ) -> Result<VerifiedIncome> {
        let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let gateways = Gateways::new(network, &committees, &platform.into())?;
        verify_proof(self, payers, challenge, &gateways, &committees).await
    }
}

async fn verify_proof(
    proof: &IncomeProof,
    payers: &[PayerIdentity],
    challenge: &str,
    gateways: &Gateways,
    committees: &CommitteeTracker,
) -> Result<VerifiedIncome> {
    let mut payments = Vec::new();
    for statement in proof.verify_signatures(committees.genesis().id(), payers, challenge)? {
        if evidence::fetch_minted_leaf(gateways, committees, statement).await?
            != statement.leaf.compute_hash()
        {
            return Err(reject("the ledger does not hold one of its payments"));
        }
        payments.push(statement.describe_payment());
    }
    payments.sort_by_key(|payment| payment.timestamp_ms);
    let total =
        (payments.iter()).try_fold(0u64, |total, payment| total.checked_add(payment.amount.0));
    let total = Amount(total.ok_or_else(|| reject("its total exceeds the largest amount"))?);
    Ok(VerifiedIncome { payments, total })
}

/// Rule RETURN-4: a confirmation and a proof of income show their addresses.
fn check_not_return_address(is_return_address: bool) -> Result<()> {
    match is_return_address {
        true => Err(WalletError::from_invalid_argument(
            "a refund is no income, and its return address would show the purchase; a disclosure proves it",
        )),
        false => Ok(()),
    }
}

/// Returns the key that opens the payments to `address`, if that is one of `account` or of its `tills`.
fn find_payee_key(account: &Account, tills: &[Till], address: &Address) -> Option<ViewingKey> {
    let Some(till) = tills.iter().find(|till| till.owner == address.owner) else {
        return (account.owns_address(address)).then(|| account.viewing_key.clone());
    };
    let secret = TillSecret::derive(&account.viewing_key, till.index);
    (secret.derive_address(account.shard, address.diversifier) == *address)
        .then(|| secret.derive_local_keys().viewing_key().clone())
}

/// Returns the last statement of each payment, oldest payment first.
fn list_distinct_statements(confirmations: &[PaymentConfirmation]) -> Vec<SignedStatement> {
    let statements = confirmations
        .iter()
        .flat_map(|confirmation| &confirmation.0);
    let add_key = |signed: &SignedStatement| {
        (
            (
                signed.statement.timestamp_ms,
                signed.statement.derive_payment_id(),
            ),
            signed.clone(),
        )
    };
    BTreeMap::from_iter(statements.map(add_key))
        .into_values()
        .collect()
}

/// `payments` are the wallet's attempts to pay one address, oldest first.
fn select_payments(mut payments: Vec<Payment>, ids: &[PaymentId]) -> Result<Vec<Payment>> {
    payments.retain(|payment| payment.amount > 0 && (ids.is_empty() || ids.contains(&payment.id)));
    let (mut selected, others): (Vec<_>, Vec<_>) =
        payments
            .into_iter()
            .partition(|payment| match ids.is_empty() {
                true => payment.status == PaymentStatus::Settled,
                false => payment.status.is_live(),
            });
    let missing_id = (ids.iter()).find(|&id| selected.iter().all(|payment| payment.id != *id));
    if selected.is_empty() || missing_id.is_some() {
        let attempt = (others.iter()).rfind(|other| missing_id.is_none_or(|id| other.id == *id));
        return Err(attempt.map_or(WalletError::UnknownPayment, |attempt| {
            WalletError::NotDisclosable {
                kind: attempt.kind,
                status: attempt.status,
            }
        }));
    }
    if ids.is_empty() {
        selected.drain(..selected.len().saturating_sub(MAX_INCOME_PAYMENT_COUNT));
    }
    check_payment_count(selected.len()).map(|()| selected)
}
