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
    encoding::encode,
    field::FieldElement,
    keys::{Diversifier, ViewingKey},
    note::Note,
    return_address::ReturnKey,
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
/// Marks a payee plaintext whose seed is the key of a return address. A shard index has 7 bits.
const RETURN_ADDRESS_FLAG: u8 = 0x80;
const SALT_SIZE: usize = 16;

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
    /// `None` unless the payer has given a return address.
    pub return_key: Option<ReturnKey>,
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
    /// The note's shard, and [`RETURN_ADDRESS_FLAG`].
    shard_and_flag: u8,
    refund_owner: FieldElement,
    rho: FieldElement,
    memo: Memo,
}

/// The [`PayerRecord`] of an output with a return address, whose diversifier derives the seed.
/// That leaves room for a salt.
#[derive(BorshSerialize, BorshDeserialize)]
struct SaltedRecord {
    return_diversifier: Diversifier,
    address: Address,
    role: OutputRole,
    payment_id: PaymentId,
    part_index: u32,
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
    /// Returns the diversifier of the `refund_owner` of a note without a return address.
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

impl SentNote {
    /// Returns the diversifier of the note's `refund_owner`, which is fresh for each output.
    pub fn derive_refund_diversifier(&self) -> Diversifier {
        match &self.opened.return_key {
            Some(key) => key.diversifier,
            None => self.record.seed.derive_refund_diversifier(),
        }
    }
}

impl PayeePlaintext {
    fn shard(&self) -> ShardId {
        ShardId(self.shard_and_flag & !RETURN_ADDRESS_FLAG)
    }

    /// Rule RETURN-1: the result depends on everything that the payer chooses for this plaintext, so
    /// no seed encrypts two plaintexts.
    fn derive_return_diversifier(&self, owner: FieldElement) -> Diversifier {
        let note = (self.rho, owner, self.value, self.shard());
        let contents = Zeroizing::new(encode(&(note, self.diversifier, &self.memo)));
        Diversifier(*derive_secret(
            "shardnote 4 return diversifier",
            &[&contents],
        ))
    }

    /// Returns the output that pays `address`, and its opening.
    fn encrypt_output(
        &self,
        address: &Address,
        tag_signing_key: &TagSigningKey,
    ) -> Result<(CompactOutput, OpenedNote), SmallOrderKey> {
        let shared_secret = self.seed.derive_shared_secret(address);
        if MontgomeryPoint(*shared_secret) == MontgomeryPoint([0; 32]) {
            return Err(SmallOrderKey);
        }
        let opened = self.to_opened_note(address.owner);
        let ephemeral_key = self.seed.multiply(address.diversifier.derive_base_point());
        let commitment = opened.note.compute_commitment();
        let cipher = derive_payee_cipher(shared_secret.as_slice(), &ephemeral_key);
        let compact = CompactOutput {
            commitment,
            ephemeral_key,
            tag: tag_signing_key.sign(&commitment),
            payee_ciphertext: encrypt(&cipher, self),
        };
        Ok((compact, opened))
    }

    fn to_opened_note(&self, owner: FieldElement) -> OpenedNote {
        OpenedNote {
            note: Note {
                value: self.value,
                shard: self.shard(),
                owner,
                refund_owner: self.refund_owner,
                rho: self.rho,
                blinding: self.seed.derive_blinding(),
            },
            diversifier: self.diversifier,
            memo: self.memo.clone(),
            return_key: (self.shard_and_flag & RETURN_ADDRESS_FLAG != 0).then(|| ReturnKey {
                diversifier: self.derive_return_diversifier(owner),
                transmission_key: self.seed.0,
            }),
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
        let plaintext = PayeePlaintext {
            seed: seed.clone(),
            diversifier: address.diversifier,
            value,
            shard_and_flag: address.shard.0,
            refund_owner: payer.derive_owner(seed.derive_refund_diversifier()),
            rho,
            memo,
        };
        let (compact, opened) = plaintext.encrypt_output(address, tag_signing_key)?;
        let payer_ciphertext = encrypt(&derive_payer_cipher(payer, &compact), &record);
        Ok((
            Self {
                compact,
                payer_ciphertext,
            },
            SentNote { opened, record },
        ))
    }

    /// Rule RETURN-1: like [`Self::create`], but the note's seed is the transmission key of a
    /// one-time address of `payer`. `record.seed` only salts the payer ciphertext.
    pub fn create_with_return_address(
        payer: &ViewingKey,
        mut record: PayerRecord,
        value: u64,
        rho: FieldElement,
        memo: Memo,
        tag_signing_key: &TagSigningKey,
    ) -> Result<(Self, SentNote), SmallOrderKey> {
        let salt = derive_secret::<SALT_SIZE>("shardnote 4 payer salt", &[&record.seed.0]);
        let address = &record.address;
        let mut plaintext = PayeePlaintext {
            seed: record.seed.clone(),
            diversifier: address.diversifier,
            value,
            shard_and_flag: address.shard.0 | RETURN_ADDRESS_FLAG,
            refund_owner: FieldElement::ZERO,
            rho,
            memo,
        };
        let return_diversifier = plaintext.derive_return_diversifier(address.owner);
        record.seed = NoteSeed(payer.derive_transmission_key(return_diversifier));
        plaintext.seed = record.seed.clone();
        plaintext.refund_owner = payer.derive_owner(return_diversifier);
        let (compact, opened) = plaintext.encrypt_output(address, tag_signing_key)?;
        let salted_record = SaltedRecord {
            return_diversifier,
            address: address.clone(),
            role: record.role,
            payment_id: record.payment_id.clone(),
            part_index: record.part_index,
        };
        let ciphertext: [u8; PAYER_CIPHERTEXT_SIZE - SALT_SIZE] = encrypt(
            &derive_salted_cipher(payer, &compact, &salt),
            &salted_record,
        );
        let payer_ciphertext = [&salt[..], &ciphertext].concat().try_into();
        let output = Self {
            compact,
            payer_ciphertext: payer_ciphertext
                .expect("the salt and the record fill the ciphertext"),
        };
        Ok((output, SentNote { opened, record }))
    }

    /// Opens the output if `payer` created it. A failure costs no curve operation.
    pub fn open_as_payer(&self, payer: &ViewingKey) -> Option<SentNote> {
        let cipher = derive_payer_cipher(payer, &self.compact);
        let record: PayerRecord = decrypt(&cipher, &self.payer_ciphertext)
            .or_else(|| self.decrypt_salted_record(payer))?;
        let opened = self.compact.open_with_seed(&record.address, &record.seed)?;
        Some(SentNote { opened, record })
    }

    fn decrypt_salted_record(&self, payer: &ViewingKey) -> Option<PayerRecord> {
        let (salt, ciphertext) = self.payer_ciphertext.split_first_chunk()?;
        let ciphertext: &[u8; PAYER_CIPHERTEXT_SIZE - SALT_SIZE] = ciphertext.try_into().ok()?;
        let cipher = derive_salted_cipher(payer, &self.compact, salt);
        let record: SaltedRecord = decrypt(&cipher, ciphertext)?;
        Some(PayerRecord {
            seed: NoteSeed(payer.derive_transmission_key(record.return_diversifier)),
            address: record.address,
            role: record.role,
            payment_id: record.payment_id,
            part_index: record.part_index,
        })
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
            || plaintext.shard() != address.shard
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

/// Two attempts of one payment can have the same `output` and different payment ids. The salt gives
/// their records different keys.
fn derive_salted_cipher(
    payer: &ViewingKey,
    output: &CompactOutput,
    salt: &[u8; SALT_SIZE],
) -> ChaCha20Poly1305 {
    derive_cipher(
        "shardnote 4 salted payer cipher",
        &[&payer.outgoing_key, &output.commitment.to_bytes(), salt],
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
