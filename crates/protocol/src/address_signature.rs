//! Rule INCOME-3: a Schnorr signature that shows knowledge of the key which opens payments to an address.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY, scalar::clamp_integer};
use zeroize::Zeroizing;

use crate::{
    address::Address,
    digest::{Digest, derive_secret},
    encoding::encode,
    keys::ViewingKey,
};

/// A signature under the transmission key of an address. It links no other address to that one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AddressSignature {
    /// The transmission key as an Edwards point, which has a sign.
    public_key: [u8; 32],
    commitment: [u8; 32],
    response: [u8; 32],
}

fn derive_scalar(context: &str, parts: &[&[u8]]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&derive_secret(context, parts))
}

impl AddressSignature {
    /// Signs `message`. The signature verifies only if `address` derives from `key`.
    pub fn sign(key: &ViewingKey, address: &Address, message: &Digest) -> Self {
        let base = address.diversifier.derive_edwards_base_point();
        let secret = Zeroizing::new(Scalar::from_bytes_mod_order(clamp_integer(
            key.incoming_key,
        )));
        let nonce = Zeroizing::new(derive_scalar(
            "shardnote 4 address signature nonce",
            &[&key.incoming_key, &encode(address), &message.0],
        ));
        let mut signature = Self {
            public_key: (base * *secret).compress().0,
            commitment: (base * *nonce).compress().0,
            response: [0; 32],
        };
        let challenge = signature.compute_challenge(address, message);
        signature.response = (*nonce + challenge * *secret).to_bytes();
        signature
    }

    /// Tells whether the holder of the incoming key of `address` has signed `message`.
    pub fn verify(&self, address: &Address, message: &Digest) -> bool {
        let is_transmission_key = |point: &EdwardsPoint| {
            !point.is_small_order() && point.to_montgomery().0 == address.transmission_key
        };
        let public_key = CompressedEdwardsY(self.public_key).decompress();
        let response = Scalar::from_canonical_bytes(self.response).into_option();
        let Some((public_key, response)) = public_key.filter(is_transmission_key).zip(response)
        else {
            return false;
        };
        let base = address.diversifier.derive_edwards_base_point();
        let commitment = base * response - public_key * self.compute_challenge(address, message);
        commitment.compress().0 == self.commitment
    }

    fn compute_challenge(&self, address: &Address, message: &Digest) -> Scalar {
        derive_scalar(
            "shardnote 4 address signature challenge",
            &[
                &encode(address),
                &self.public_key,
                &self.commitment,
                &message.0,
            ],
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        chain::ShardId,
        keys::{Diversifier, SpendingKey},
    };

    #[test]
    fn signature_binds_its_key_address_and_message() {
        let messages = [1, 2].map(|byte| Digest([byte; 32]));
        for seed_byte in 0..8 {
            let keys = [seed_byte, 100].map(|byte| SpendingKey::from_seed(&[byte; 64]));
            let [key, other_key] = keys.each_ref().map(SpendingKey::viewing_key);
            let [address, other_address] =
                [1, 2].map(|byte| key.derive_address(ShardId(0), Diversifier([byte; 16])));
            let signature = AddressSignature::sign(key, &address, &messages[0]);
            assert!(signature.verify(&address, &messages[0]));
            assert!(!signature.verify(&address, &messages[1]));
            assert!(!signature.verify(&other_address, &messages[0]));
            let forgery = AddressSignature::sign(other_key, &address, &messages[0]);
            assert!(!forgery.verify(&address, &messages[0]));
        }
    }
}
