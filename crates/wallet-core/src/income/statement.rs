//! The formats and signatures of proofs of income. Nothing here makes a request.

use std::collections::BTreeSet;

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use shardnote_protocol::{
    address::{Address, TextForm},
    address_signature::AddressSignature,
    amount::Amount,
    chain::NetworkId,
    digest::{Digest, derive_secret},
    encoding::{decode, encode},
    keys::{SpendingKey, ViewingKey},
    note::Note,
    poseidon::Domain,
    settlement::Leaf,
    signature::{PublicKey, Signature, SigningKey},
    text::{Memo, PaymentId},
    tree::{BATCH_TREE_DEPTH, MerklePath},
};
use zeroize::Zeroizing;

use crate::{
    error::{Result, WalletError},
    payment::derive_payment_id,
};

/// The most payments of one confirmation or proof.
pub const MAX_INCOME_PAYMENT_COUNT: usize = 120;
/// The text of that many payments has under 220,000 bytes.
pub const MAX_INCOME_TEXT_LENGTH: usize = 1 << 18;
const STATEMENT_NAMESPACE: &[u8] = b"shardnote 4 payment statement";
const CONFIRMATION_PREFIX: &str = "snconfirmation1";
const PROOF_PREFIX: &str = "snincome1";

/// The key that a payer publishes. It is linked to none of the wallet's addresses or transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayerIdentity(PublicKey);

/// What a payer states about one of its payments.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Statement {
    pub network_id: NetworkId,
    pub payer: PayerIdentity,
    /// Empty unless the payer names the payee.
    pub payee_name: Memo,
    pub address: Address,
    pub note: Note,
    pub memo: Memo,
    /// When the payment was saved.
    pub timestamp_ms: u64,
    pub batch_path: MerklePath,
    pub leaf: Leaf,
    /// The position of `leaf` in the receipt tree.
    pub position: u64,
}

/// Each statement has its own signature, so that the payee can show any subset.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct SignedStatement {
    pub statement: Statement,
    signature: Signature,
}

/// What a payer gives its payee. Its signatures are valid.
#[derive(Clone)]
pub struct PaymentConfirmation(pub(super) Vec<SignedStatement>);

/// What a payee gives a verifier.
#[derive(Clone)]
pub struct IncomeProof(Vec<(SignedStatement, AddressSignature)>);

/// One payment of a confirmation or a proof. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct ConfirmedIncome {
    /// The id in the payee's history.
    pub id: String,
    /// The text of the payer's identity.
    pub payer: String,
    pub payee_name: String,
    pub amount: Amount,
    pub memo: String,
    pub timestamp_ms: u64,
}

shardnote_protocol::impl_redacted_debug!(PaymentConfirmation, IncomeProof, ConfirmedIncome);

impl TextForm for PayerIdentity {
    const PREFIX: &'static str = "snid";
    const KIND: &'static str = "payer identity";
}

pub(super) fn reject(cause: impl Into<String>) -> WalletError {
    WalletError::InvalidIncomeProof {
        cause: cause.into(),
    }
}

/// Rule INCOME-1: the key needs the spending key, so a view-only copy confirms nothing.
fn derive_identity_key(key: &SpendingKey) -> SigningKey {
    let secret = Zeroizing::new(key.spend_authority_secret().to_bytes());
    SigningKey::from_seed(&derive_secret("shardnote 4 payer identity", &[&*secret]))
}

impl PayerIdentity {
    pub(super) fn derive(key: &SpendingKey) -> Self {
        Self(derive_identity_key(key).public_key())
    }
}

fn format_text(prefix: &str, value: &impl BorshSerialize) -> String {
    format!("{prefix}{}", URL_SAFE_NO_PAD.encode(encode(value)))
}

/// White space is ignored, because mail programs break long lines. The signatures detect other damage.
fn parse_text<T: BorshDeserialize>(prefix: &str, text: &str) -> Result<Vec<T>> {
    if text.len() > MAX_INCOME_TEXT_LENGTH {
        return Err(reject(format!(
            "its text has more than {MAX_INCOME_TEXT_LENGTH} bytes"
        )));
    }
    let text = text.replace(
        |character: char| character.is_whitespace() || character == '\u{feff}',
        "",
    );
    let payload = (text.strip_prefix(prefix))
        .ok_or_else(|| reject(format!("its text does not start with \"{prefix}\"")))?;
    let bytes = URL_SAFE_NO_PAD.decode(payload).ok();
    let items: Vec<T> = (bytes.and_then(|bytes| decode(&bytes).ok()))
        .ok_or_else(|| reject("its text is incomplete or damaged"))?;
    check_payment_count(items.len()).map(|()| items)
}

pub(super) fn check_payment_count(payment_count: usize) -> Result<()> {
    match payment_count {
        1..=MAX_INCOME_PAYMENT_COUNT => Ok(()),
        _ => Err(WalletError::from_invalid_argument(format!(
            "payment_count={payment_count} is not between 1 and {MAX_INCOME_PAYMENT_COUNT}"
        ))),
    }
}

impl Statement {
    pub fn sign(self, key: &SpendingKey) -> SignedStatement {
        SignedStatement {
            signature: derive_identity_key(key).sign(STATEMENT_NAMESPACE, &encode(&self)),
            statement: self,
        }
    }

    /// Returns the id in the payee's history.
    pub fn derive_payment_id(&self) -> PaymentId {
        derive_payment_id(&self.note.compute_commitment().to_bytes())
    }

    pub fn describe_payment(&self) -> ConfirmedIncome {
        ConfirmedIncome {
            id: self.derive_payment_id().to_string(),
            payer: self.payer.to_text(&self.network_id),
            payee_name: self.payee_name.to_string(),
            amount: Amount(self.note.value),
            memo: self.memo.to_string(),
            timestamp_ms: self.timestamp_ms,
        }
    }
}

impl SignedStatement {
    /// Rule INCOME-2, except for the position of the leaf, which only the ledger shows.
    fn verify(&self, network_id: &NetworkId) -> Result<()> {
        let Statement {
            payer,
            address,
            note,
            batch_path,
            leaf,
            ..
        } = &self.statement;
        if self.statement.network_id != *network_id {
            return Err(reject("it belongs to another network"));
        }
        if !payer.0.is_valid()
            || !(payer.0).verify(
                STATEMENT_NAMESPACE,
                &encode(&self.statement),
                &self.signature,
            )
        {
            return Err(reject(
                "a payer's signature is invalid, so the text was changed",
            ));
        }
        if (note.owner, note.shard) != (address.owner, address.shard)
            || batch_path.siblings.len() != BATCH_TREE_DEPTH
            || batch_path.compute_root(Domain::BatchNode, note.compute_commitment())
                != leaf.batch_root
        {
            return Err(reject("a batch does not hold the stated payment"));
        }
        if !leaf.accept_mask.accepts(address.shard) {
            return Err(reject("a payment was refunded to its payer"));
        }
        Ok(())
    }
}

impl PaymentConfirmation {
    pub fn to_text(&self) -> String {
        format_text(CONFIRMATION_PREFIX, &self.0)
    }

    /// Parses `text`, and checks its signatures.
    pub fn from_text(text: &str, network_id: &NetworkId) -> Result<Self> {
        let statements: Vec<SignedStatement> = parse_text(CONFIRMATION_PREFIX, text)?;
        (statements.iter()).try_for_each(|signed| signed.verify(network_id))?;
        Ok(Self(statements))
    }

    pub fn list_payments(&self) -> Vec<ConfirmedIncome> {
        (self.0.iter())
            .map(|signed| signed.statement.describe_payment())
            .collect()
    }
}

/// Rule INCOME-3: the payee signs the whole selection, so nobody can combine two proofs.
fn compute_selection_digest<'a>(
    statements: impl Iterator<Item = &'a SignedStatement>,
    challenge: &str,
) -> Result<Digest> {
    if challenge.trim().is_empty() {
        return Err(WalletError::from_invalid_argument("the challenge is empty"));
    }
    let selection = (Vec::from_iter(statements), challenge.trim());
    Ok(Digest::from_value("shardnote 4 income proof", &selection))
}

impl IncomeProof {
    /// Each of `statements` must pay an address of `key`.
    pub(super) fn sign(
        statements: Vec<(SignedStatement, ViewingKey)>,
        challenge: &str,
    ) -> Result<Self> {
        check_payment_count(statements.len())?;
        let digest =
            compute_selection_digest(statements.iter().map(|(signed, _)| signed), challenge)?;
        let add_signature = |(signed, key): (SignedStatement, ViewingKey)| {
            let signature = AddressSignature::sign(&key, &signed.statement.address, &digest);
            (signed, signature)
        };
        Ok(Self(statements.into_iter().map(add_signature).collect()))
    }

    pub fn to_text(&self) -> String {
        format_text(PROOF_PREFIX, &self.0)
    }

    /// Parses `text` without verifying it.
    pub fn from_text(text: &str) -> Result<Self> {
        parse_text(PROOF_PREFIX, text).map(Self)
    }

    /// Returns what the proof claims.
    pub fn list_unverified_payments(&self) -> Vec<ConfirmedIncome> {
        (self.0.iter())
            .map(|(signed, _)| signed.statement.describe_payment())
            .collect()
    }

    /// Returns the statements if one of `payers` has signed each, and their payee has signed `challenge`.
    pub(super) fn verify_signatures(
        &self,
        network_id: &NetworkId,
        payers: &[PayerIdentity],
        challenge: &str,
    ) -> Result<Vec<&Statement>> {
        let digest = compute_selection_digest(self.0.iter().map(|(signed, _)| signed), challenge)?;
        let mut commitments = BTreeSet::new();
        for (signed, signature) in &self.0 {
            let statement = &signed.statement;
            signed.verify(network_id)?;
            if !payers.contains(&statement.payer) {
                // Naming that identity would invite the verifier to copy it from the proof.
                return Err(reject("a payment is confirmed by none of the given payers"));
            }
            if !signature.verify(&statement.address, &digest) {
                return Err(reject(
                    "its payee has not signed these payments with this challenge",
                ));
            }
            if !commitments.insert(statement.note.compute_commitment()) {
                return Err(reject("it lists one payment twice"));
            }
        }
        Ok(self.0.iter().map(|(signed, _)| &signed.statement).collect())
    }
}
