//! FROST's distributed key generation, over files that anyone may read.
//!
//! 1. Each officer publishes an [`Announcement`]: the commitment to a polynomial, and an HPKE key.
//! 2. With all announcements, each publishes [`SealedShares`]: one share for every other officer.
//! 3. With all of those, each computes its key. The officers then compare the fingerprint, which
//!    is the only authentication of the announcements.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use frost_ed25519::{
    Identifier, Signature,
    keys::{
        SigningShare, VerifiableSecretSharingCommitment,
        dkg::{self, round1, round2},
    },
};
use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::ChaCha20Poly1305, kdf::HkdfSha256,
    kem::X25519HkdfSha256,
};
use rand::{CryptoRng, RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shardnote_protocol::{
    digest::{Digest, derive_secret},
    encoding::encode,
    signature::PublicKey,
};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    error::{ReserveError, Result},
    keys::{MAX_OFFICER_COUNT, OfficerKey, ReserveKey, to_array, to_identifier},
    rng::FrostRng,
};

/// One officer's secret state. Every message derives from it, so each step can be repeated.
#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct KeyGeneration {
    /// From 1.
    pub officer: u16,
    pub threshold: u16,
    pub officer_count: u16,
    seed: [u8; 32],
    /// The digest of the only announcements to which this officer sends shares.
    #[zeroize(skip)]
    transcript: Option<Digest>,
}

shardnote_protocol::impl_redacted_debug!(KeyGeneration);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    officer_count: u16,
    /// One point for each of the threshold's coefficients.
    commitment: Vec<[u8; 32]>,
    proof_of_knowledge: [u8; 64],
    pub(crate) encryption_key: [u8; 32],
}

/// The shares from one officer, by recipient.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedShares(BTreeMap<u16, SealedShare>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct SealedShare {
    encapsulated_key: [u8; 32],
    ciphertext: [u8; 32],
    authenticator: [u8; 16],
}

/// The result of FROST's second part.
struct SecondRound {
    transcript: Digest,
    announcements: BTreeMap<Identifier, round1::Package>,
    secret: round2::SecretPackage,
    shares: BTreeMap<Identifier, round2::Package>,
}

impl Announcement {
    fn to_package(&self) -> Result<round1::Package> {
        Ok(round1::Package::new(
            VerifiableSecretSharingCommitment::deserialize(&self.commitment)?,
            Signature::deserialize(&self.proof_of_knowledge)?,
        ))
    }
}

impl SealedShare {
    /// Returns `None` if `encryption_key` has small order.
    fn seal(
        share: &SigningShare,
        encryption_key: &[u8; 32],
        info: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Option<Self> {
        let mut ciphertext = to_array(Zeroizing::new(share.serialize()));
        let (encapsulated_key, mut context) =
            hpke::setup_sender_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                &OpModeS::Base,
                &Deserializable::from_bytes(encryption_key).ok()?,
                info,
                rng,
            )
            .ok()?;
        let authenticator = context.seal_inout_detached(<&mut [u8]>::into(&mut ciphertext), &[]);
        Some(Self {
            encapsulated_key: to_array(encapsulated_key.to_bytes()),
            authenticator: to_array(authenticator.ok()?.to_bytes()),
            ciphertext,
        })
    }

    fn open(
        &self,
        secret_key: &<X25519HkdfSha256 as Kem>::PrivateKey,
        info: &[u8],
    ) -> Option<SigningShare> {
        let context = hpke::setup_receiver::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            secret_key,
            &Deserializable::from_bytes(&self.encapsulated_key).ok()?,
            info,
        );
        let mut plaintext = Zeroizing::new(self.ciphertext);
        let authenticator = Deserializable::from_bytes(&self.authenticator).ok()?;
        (context.ok()?)
            .open_inout_detached(plaintext.as_mut_slice().into(), &[], &authenticator)
            .ok()?;
        SigningShare::deserialize(plaintext.as_slice()).ok()
    }
}

fn encode_share_info(transcript: Digest, sender: u16, recipient: u16) -> Vec<u8> {
    encode(&("shardnote 4 reserve share", transcript, sender, recipient))
}

impl KeyGeneration {
    pub fn new(
        officer: u16,
        threshold: u16,
        officer_count: u16,
        rng: &mut impl CryptoRng,
    ) -> Result<Self> {
        if !(2..=officer_count).contains(&threshold) || officer_count > MAX_OFFICER_COUNT {
            return Err(ReserveError::InvalidThreshold {
                threshold,
                officer_count,
            });
        }
        if !(1..=officer_count).contains(&officer) {
            return Err(ReserveError::UnknownOfficer {
                officer,
                officer_count,
            });
        }
        Ok(Self {
            officer,
            threshold,
            officer_count,
            seed: rng.random(),
            transcript: None,
        })
    }

    fn derive_rng(&self, context: &str, transcript: &[u8]) -> ChaCha20Rng {
        ChaCha20Rng::from_seed(*derive_secret(context, &[&self.seed, transcript]))
    }

    fn derive_encryption_keys(
        &self,
    ) -> (
        <X25519HkdfSha256 as Kem>::PrivateKey,
        <X25519HkdfSha256 as Kem>::PublicKey,
    ) {
        X25519HkdfSha256::gen_keypair_with_rng(
            &mut self.derive_rng("shardnote 4 reserve encryption key", &[]),
        )
    }

    fn run_first_round(&self) -> Result<(round1::SecretPackage, Announcement)> {
        let rng = FrostRng(self.derive_rng("shardnote 4 reserve polynomial", &[]));
        let (secret, package) = dkg::part1(
            to_identifier(self.officer)?,
            self.officer_count,
            self.threshold,
            rng,
        )?;
        let announcement = Announcement {
            officer_count: self.officer_count,
            commitment: package
                .commitment()
                .serialize()?
                .into_iter()
                .map(to_array)
                .collect(),
            proof_of_knowledge: to_array(package.proof_of_knowledge().serialize()?),
            encryption_key: to_array(self.derive_encryption_keys().1.to_bytes()),
        };
        Ok((secret, announcement))
    }

    pub fn build_announcement(&self) -> Result<Announcement> {
        Ok(self.run_first_round()?.1)
    }

    /// Returns the officer that `error` blames, if it names one.
    fn find_culprit(&self, error: &frost_ed25519::Error) -> Option<u16> {
        (1..=self.officer_count)
            .find(|&officer| to_identifier(officer).is_ok_and(|id| error.culprits().contains(&id)))
    }

    fn run_second_round(&self, announcements: &[Announcement]) -> Result<SecondRound> {
        let transcript = Digest::from_value("shardnote 4 reserve transcript", announcements);
        if self.transcript.is_some_and(|pinned| pinned != transcript) {
            return Err(ReserveError::AnnouncementChanged);
        }
        let ((secret, own_announcement), mut packages) = (self.run_first_round()?, BTreeMap::new());
        for (officer, announcement) in (1..).zip(announcements) {
            let is_consistent = announcement.officer_count == self.officer_count
                && announcement.commitment.len() == usize::from(self.threshold)
                && (officer == self.officer) == (*announcement == own_announcement);
            let package = announcement.to_package().ok().filter(|_| is_consistent);
            let package = package.ok_or(ReserveError::InvalidAnnouncement { officer })?;
            if officer != self.officer {
                packages.insert(to_identifier(officer)?, package);
            }
        }
        let (secret, shares) = dkg::part2(secret, &packages).map_err(|error| {
            (self.find_culprit(&error)).map_or(error.into(), |officer| {
                ReserveError::InvalidAnnouncement { officer }
            })
        })?;
        Ok(SecondRound {
            transcript,
            announcements: packages,
            secret,
            shares,
        })
    }

    /// `announcements` are those of all officers, in order. Store `self` before you publish the result:
    /// shares for two sets of encryption keys could reveal the polynomial.
    pub fn seal_shares(&mut self, announcements: &[Announcement]) -> Result<SealedShares> {
        let round = self.run_second_round(announcements)?;
        let mut rng = self.derive_rng("shardnote 4 reserve sealing", &round.transcript.0);
        let mut sealed_shares = BTreeMap::new();
        for (officer, announcement) in (1..).zip(announcements) {
            if let Some(package) = round.shares.get(&to_identifier(officer)?) {
                let info = encode_share_info(round.transcript, self.officer, officer);
                let share = SealedShare::seal(
                    package.signing_share(),
                    &announcement.encryption_key,
                    &info,
                    &mut rng,
                );
                sealed_shares.insert(
                    officer,
                    share.ok_or(ReserveError::InvalidAnnouncement { officer })?,
                );
            }
        }
        self.transcript = Some(round.transcript);
        Ok(SealedShares(sealed_shares))
    }

    /// `announcements` and `shares` are those of all officers, in order.
    pub fn compute_key(
        &self,
        announcements: &[Announcement],
        shares: &[SealedShares],
    ) -> Result<OfficerKey> {
        let (round, (secret_key, _)) = (
            self.run_second_round(announcements)?,
            self.derive_encryption_keys(),
        );
        let mut packages = BTreeMap::new();
        for (officer, shares) in (1..)
            .zip(shares)
            .filter(|&(officer, _)| officer != self.officer)
        {
            let info = encode_share_info(round.transcript, officer, self.officer);
            let share = shares
                .0
                .get(&self.officer)
                .and_then(|share| share.open(&secret_key, &info));
            let share = share.ok_or(ReserveError::InvalidShares { officer })?;
            packages.insert(to_identifier(officer)?, round2::Package::new(share));
        }
        let (key, public_key) = dkg::part3(&round.secret, &round.announcements, &packages)
            .map_err(|error| {
                (self.find_culprit(&error)).map_or(error.into(), |officer| {
                    ReserveError::InvalidShares { officer }
                })
            })?;
        let verifying_shares = (1..=self.officer_count).map(|officer| {
            Ok(to_array(
                public_key.verifying_shares()[&to_identifier(officer)?].serialize()?,
            ))
        });
        Ok(OfficerKey {
            officer: self.officer,
            signing_share: to_array(Zeroizing::new(key.signing_share().serialize())),
            reserve: ReserveKey {
                account: PublicKey(to_array(public_key.verifying_key().serialize()?)),
                threshold: self.threshold,
                verifying_shares: verifying_shares.collect::<Result<_>>()?,
                transcript: round.transcript,
            },
        })
    }
}
