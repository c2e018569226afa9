//! Outputs: a note commitment with one ciphertext for the payee and one for the payer.
//!
//! Each ciphertext is ChaCha20-Poly1305 under a key that is used once, with a zero nonce.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit, Nonce};
use curve25519_dalek::MontgomeryPoint;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::{
    address::Address,
    chain::ShardId,
    digest::derive_secret,
    field::FieldElement,
    keys::{Diversifier, ViewingKey},
    note::Note,
    tag::{LookupKey, SIGNED_TAG_SIZE, Tag, TagSigningKey},
    text::{Memo, PaymentId},
    x25519::AgreementKey,
};

const AUTHENTICATOR_SIZE: usize = 16;
/// The size of a payee ciphertext in bytes.
pub const PAYEE_CIPHERTEXT_SIZE: usize = 185 + AUTHENTICATOR_SIZE;
/// The size of a payer ciphertext in bytes.
pub const PAYER_CIPHERTEXT_SIZE: usize = 166 + AUTHENTICATOR_SIZE;
/// The encoded size of a [`CompactOutput`] with a signed tag. An unsigned one is smaller.
pub const COMPACT_OUTPUT_SIZE: usize = 32 + 32 + SIGNED_TAG_SIZE + PAYEE_CIPHERTEXT_SIZE;

/// Marks an output with a signed tag. No field element has this bit of its last byte set.
const SIGNED_TAG_FLAG: u8 = 0x80;

/// The part of an output that a payee needs. Zones store it, and wallets scan it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CompactOutput {
    pub commitment: FieldElement,
    pub ephemeral_key: [u8; 32],
    pub tag: Tag,
    pub payee_ciphertext: [u8; PAYEE_CIPHERTEXT_SIZE],
}

/// A new note as the ledger sees it. All outputs have the same size and distribution.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Output {
    pub compact: CompactOutput,
    pub payer_ciphertext: [u8; PAYER_CIPHERTEXT_SIZE],
}

/// The randomness of one output. It derives the ephemeral key, blinding and refund diversifier.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize)]
pub struct NoteSeed(pub [u8; 32]);

/// Why the payer created an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize)]
pub enum OutputRole {
    Payment,
    /// Value that stays with the payer: change, a shielded amount or a sweep.
    Change,
    /// A zero-value output that fills the shape.
    Padding,
}

/// What the payer records for itself in each output, so that a restore recovers its history.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize)]
pub struct PayerRecord {
    pub seed: NoteSeed,
    pub address: Address,
    pub role: OutputRole,
    pub payment_id: PaymentId,
    /// Distinguishes the payments of one `payment_id`, such as the rows of a payroll.
    pub part_index: u32,
}

/// The contents of a payee ciphertext whose commitment has been checked.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize, ZeroizeOnDrop)]
pub struct OpenedNote {
    pub note: Note,
    /// The diversifier of the address that was paid.
    pub diversifier: Diversifier,
    pub memo: Memo,
}

/// An output as its payer sees it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SentNote {
    pub opened: OpenedNote,
    pub record: PayerRecord,
}

#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct PayeePlaintext {
    seed: NoteSeed,
    diversifier: Diversifier,
    value: u64,
    shard: ShardId,
    refund_owner: FieldElement,
    rho: FieldElement,
    memo: Memo,
}

/// The transmission key of an address has small order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "ADDR-2: the address has a transmission key of small order, so anyone could decrypt a payment to it"
)]
pub struct SmallOrderKey;

/// Finds the outputs that are encrypted to one viewing key.
pub struct OutputScanner {
    viewing_key: ViewingKey,
    incoming_key: AgreementKey,
    fixed_owner: Option<FieldElement>,
}

crate::impl_redacted_debug!(NoteSeed, PayerRecord, OpenedNote, SentNote, OutputScanner);

impl NoteSeed {
    /// Returns the diversifier of the note's `refund_owner`, which is fresh for each output.
    pub fn derive_refund_diversifier(&self) -> Diversifier {
        Diversifier(*derive_secret("shardnote 1 refund diversifier", &[&self.0]))
    }

    fn derive_blinding(&self) -> FieldElement {
        FieldElement::derive("shardnote 1 note blinding", &[&self.0])
    }

    /// Multiplies `point` by the ephemeral secret.
    fn multiply(&self, point: MontgomeryPoint) -> [u8; 32] {
        multiply_point(
            point,
            &derive_secret("shardnote 1 ephemeral secret", &[&self.0]),
        )
    }

    fn derive_shared_secret(&self, address: &Address) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.multiply(MontgomeryPoint(address.transmission_key)))
    }
}

impl PayeePlaintext {
    fn to_opened_note(&self, owner: FieldElement) -> OpenedNote {
        OpenedNote {
            note: Note {
                value: self.value,
                shard: self.shard,
                owner,
                refund_owner: self.refund_owner,
                rho: self.rho,
                blinding: self.seed.derive_blinding(),
            },
            diversifier: self.diversifier,
            memo: self.memo.clone(),
        }
    }

    /// Rule OUT-2: the plaintext must open the commitment and derive the ephemeral key.
    /// The second check stops a payer from testing whether two addresses share a key.
    fn check(&self, owner: FieldElement, output: &CompactOutput) -> Option<OpenedNote> {
        let opened = self.to_opened_note(owner);
        (opened.note.compute_commitment() == output.commitment
            && self.seed.multiply(self.diversifier.derive_base_point()) == output.ephemeral_key)
            .then_some(opened)
    }
}

impl Output {
    /// Rule OUT-1: creates the note that pays `value` to `record.address`, and encrypts it.
    pub fn create(
        payer: &ViewingKey,
        record: PayerRecord,
        value: u64,
        rho: FieldElement,
        memo: Memo,
        tag_signing_key: &TagSigningKey,
    ) -> Result<(Self, SentNote), SmallOrderKey> {
        let PayerRecord { seed, address, .. } = &record;
        let shared_secret = seed.derive_shared_secret(address);
        if MontgomeryPoint(*shared_secret) == MontgomeryPoint([0; 32]) {
            return Err(SmallOrderKey);
        }
        let plaintext = PayeePlaintext {
            seed: seed.clone(),
            diversifier: address.diversifier,
            value,
            shard: address.shard,
            refund_owner: payer.derive_owner(seed.derive_refund_diversifier()),
            rho,
            memo,
        };
        let opened = plaintext.to_opened_note(address.owner);
        let ephemeral_key = seed.multiply(address.diversifier.derive_base_point());
        let commitment = opened.note.compute_commitment();
        let compact = CompactOutput {
            commitment,
            ephemeral_key,
            tag: tag_signing_key.sign(&commitment),
            payee_ciphertext: encrypt(
                &derive_payee_cipher(shared_secret.as_slice(), &ephemeral_key),
                &plaintext,
            ),
        };
        let payer_ciphertext = encrypt(&derive_payer_cipher(payer, &compact), &record);
        Ok((
            Self {
                compact,
                payer_ciphertext,
            },
            SentNote { opened, record },
        ))
    }

    /// Opens the output if `payer` created it. A failure costs no curve operation.
    pub fn open_as_payer(&self, payer: &ViewingKey) -> Option<SentNote> {
        let record: PayerRecord = decrypt(
            &derive_payer_cipher(payer, &self.compact),
            &self.payer_ciphertext,
        )?;
        let opened = self.compact.open_with_seed(&record.address, &record.seed)?;
        Some(SentNote { opened, record })
    }
}

impl BorshSerialize for CompactOutput {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut commitment = self.commitment.to_bytes();
        if self.has_signed_tag() {
            commitment[31] |= SIGNED_TAG_FLAG;
        }
        writer.write_all(&commitment)?;
        writer.write_all(&self.ephemeral_key)?;
        writer.write_all(self.tag.as_bytes())?;
        writer.write_all(&self.payee_ciphertext)
    }
}

impl BorshDeserialize for CompactOutput {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut commitment = <[u8; 32]>::deserialize_reader(reader)?;
        let has_signed_tag = commitment[31] & SIGNED_TAG_FLAG != 0;
        commitment[31] &= !SIGNED_TAG_FLAG;
        Ok(Self {
            commitment: borsh::from_slice(&commitment)?,
            ephemeral_key: BorshDeserialize::deserialize_reader(reader)?,
            tag: match has_signed_tag {
                true => Tag::Signed(BorshDeserialize::deserialize_reader(reader)?),
                false => Tag::Unsigned(BorshDeserialize::deserialize_reader(reader)?),
            },
            payee_ciphertext: BorshDeserialize::deserialize_reader(reader)?,
        })
    }
}

impl CompactOutput {
    /// Tells whether the output has the format of block version 2.
    pub fn has_signed_tag(&self) -> bool {
        matches!(self.tag, Tag::Signed(_))
    }

    /// See [`Tag::recover_lookup_key`].
    pub fn recover_lookup_key(&self) -> Option<LookupKey> {
        self.tag.recover_lookup_key(&self.commitment)
    }

    /// Returns [`Self::recover_lookup_key`] of each of `outputs`. It is fastest for 32 or more.
    pub fn recover_lookup_keys(outputs: &[Self]) -> Vec<Option<LookupKey>> {
        let tags = outputs.iter().map(|output| (output.tag, output.commitment));
        crate::tag::recover_lookup_keys(&Vec::from_iter(tags))
    }

    /// Opens the output if it was created from `seed` and pays `address`.
    pub fn open_with_seed(&self, address: &Address, seed: &NoteSeed) -> Option<OpenedNote> {
        let plaintext: PayeePlaintext = decrypt(
            &derive_payee_cipher(
                seed.derive_shared_secret(address).as_slice(),
                &self.ephemeral_key,
            ),
            &self.payee_ciphertext,
        )?;
        if plaintext.seed != *seed
            || plaintext.diversifier != address.diversifier
            || plaintext.shard != address.shard
        {
            return None;
        }
        plaintext.check(address.owner, self)
    }
}

impl OutputScanner {
    /// Prepares `viewing_key` for trial decryption.
    pub fn new(viewing_key: &ViewingKey) -> Self {
        Self {
            viewing_key: viewing_key.clone(),
            incoming_key: AgreementKey::new(&viewing_key.incoming_key),
            fixed_owner: None,
        }
    }

    /// Rule TILL-2: like [`Self::new`], for addresses that all have `owner`.
    pub(crate) fn with_fixed_owner(viewing_key: &ViewingKey, owner: FieldElement) -> Self {
        Self {
            fixed_owner: Some(owner),
            ..Self::new(viewing_key)
        }
    }

    /// Opens `output` if it pays one of the key's addresses.
    ///
    /// The caller must still apply rule WALLET-1: check `note.shard` and the accept mask.
    pub fn open_as_payee(&self, output: &CompactOutput) -> Option<OpenedNote> {
        let ephemeral_key = MontgomeryPoint(output.ephemeral_key);
        let shared_secret = self.incoming_key.multiply_point(ephemeral_key)?;
        let cipher = derive_payee_cipher(shared_secret.as_slice(), &output.ephemeral_key);
        let plaintext: PayeePlaintext = decrypt(&cipher, &output.payee_ciphertext)?;
        let derive_owner = || self.viewing_key.derive_owner(plaintext.diversifier);
        plaintext.check(self.fixed_owner.unwrap_or_else(derive_owner), output)
    }
}

/// X25519. A point of small order gives zeros.
pub(crate) fn multiply_point(point: MontgomeryPoint, secret: &[u8; 32]) -> [u8; 32] {
    let product = AgreementKey::new(secret).multiply_point(point);
    product.map_or([0; 32], |product| *product)
}

fn derive_payee_cipher(shared_secret: &[u8], ephemeral_key: &[u8; 32]) -> ChaCha20Poly1305 {
    derive_cipher("shardnote 1 payee cipher", &[shared_secret, ephemeral_key])
}

fn derive_payer_cipher(payer: &ViewingKey, output: &CompactOutput) -> ChaCha20Poly1305 {
    derive_cipher(
        "shardnote 1 payer cipher",
        &[
            &payer.outgoing_key,
            &output.commitment.to_bytes(),
            &output.ephemeral_key,
        ],
    )
}

fn derive_cipher(context: &str, parts: &[&[u8]]) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new((&*derive_secret::<32>(context, parts)).into())
}

fn encrypt<const N: usize>(cipher: &ChaCha20Poly1305, plaintext: &impl BorshSerialize) -> [u8; N] {
    let mut ciphertext = [0; N];
    let (message, authenticator) = ciphertext.split_at_mut(N - AUTHENTICATOR_SIZE);
    let mut unwritten = &mut *message;
    plaintext
        .serialize(&mut unwritten)
        .expect("the plaintext fits the ciphertext");
    assert!(unwritten.is_empty(), "the plaintext fills the ciphertext");
    let tag = cipher
        .encrypt_inout_detached(&Nonce::default(), &[], message.into())
        .expect("the plaintext is within the cipher's length limit");
    authenticator.copy_from_slice(&tag);
    ciphertext
}

fn decrypt<T: BorshDeserialize, const N: usize>(
    cipher: &ChaCha20Poly1305,
    ciphertext: &[u8; N],
) -> Option<T> {
    let mut buffer = Zeroizing::new(*ciphertext);
    let (message, authenticator) = buffer.split_last_chunk_mut::<AUTHENTICATOR_SIZE>()?;
    cipher
        .decrypt_inout_detached(
            &Nonce::default(),
            &[],
            (&mut *message).into(),
            (&*authenticator).into(),
        )
        .ok()?;
    borsh::from_slice(message).ok()
}
