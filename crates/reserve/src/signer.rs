//! An officer's part of signing one approved order.

use std::{mem, sync::Arc};

use frost_ed25519::{
    keys::KeyPackage,
    round1::{self, SigningNonces},
    round2,
};
use rand::CryptoRng;
use shardnote_protocol::genesis::Genesis;

use crate::{
    error::Result,
    keys::{OfficerKey, to_array},
    messages::{Attempt, Commitment, Order, Reply},
    rng::FrostRng,
};

/// Signs every attempt of one order, each with new nonces.
///
/// Shares of two attempts with the same nonces reveal the officer's key. So the nonces exist only in
/// this value, which can be neither cloned nor stored, and each is replaced before it is used.
pub struct Signer {
    genesis: Arc<Genesis>,
    key: KeyPackage,
    nonces: SigningNonces,
    reply: Reply,
}

shardnote_protocol::impl_redacted_debug!(Signer);

fn generate_nonces(
    key: &KeyPackage,
    rng: &mut impl CryptoRng,
) -> Result<(SigningNonces, Commitment)> {
    let (nonces, commitments) = round1::commit(key.signing_share(), &mut FrostRng(rng));
    let commitment = [
        commitments.hiding().serialize()?,
        commitments.binding().serialize()?,
    ];
    Ok((nonces, commitment.map(to_array)))
}

impl Signer {
    /// Call it only after the officer has approved `order`.
    pub fn new(
        genesis: Arc<Genesis>,
        key: &OfficerKey,
        order: Order,
        rng: &mut impl CryptoRng,
    ) -> Result<Self> {
        order.check(&genesis, &key.reserve)?;
        let (officer, key) = (key.officer, key.to_package()?);
        let (nonces, commitment) = generate_nonces(&key, rng)?;
        let reply = Reply {
            order,
            officer,
            commitment,
            last_attempt: None,
            share: None,
        };
        Ok(Self {
            genesis,
            key,
            nonces,
            reply,
        })
    }

    pub fn reply(&self) -> &Reply {
        &self.reply
    }

    /// Signs the approved order under the anchor of `attempt`, and returns true, if `attempt` has the
    /// commitment of the unused nonces.
    pub fn sign_attempt(&mut self, attempt: &Attempt, rng: &mut impl CryptoRng) -> Result<bool> {
        self.reply.last_attempt = Some(attempt.compute_digest());
        if attempt.commitments.get(&self.reply.officer) != Some(&self.reply.commitment) {
            return Ok(false);
        }
        let package = attempt.build_package(&self.genesis, &self.reply.order)?;
        let (next_nonces, commitment) = generate_nonces(&self.key, rng)?;
        let nonces = mem::replace(&mut self.nonces, next_nonces);
        self.reply.commitment = commitment;
        let share = round2::sign(&package, &nonces, &self.key)?;
        self.reply.share = Some((attempt.compute_digest(), to_array(share.serialize())));
        Ok(true)
    }
}
