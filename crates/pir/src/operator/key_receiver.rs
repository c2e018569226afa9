//! The operator's side of [`QueryKey::generate`]: an HPKE receiver with a prepared key (RFC 9180).
//!
//! The `hpke` crate multiplies with portable code, and derives the operator's public key again for each query.

use aws_lc_rs::{
    agreement::{PrivateKey, UnparsedPublicKey, X25519, agree},
    hmac,
};
use shardnote_protocol::{chain::NetworkId, operator::OperatorKey};
use zeroize::Zeroizing;

use crate::{
    messages::PublicKeyBytes,
    query_key::{EXPORTER_CONTEXT, QueryKey},
};

/// DHKEM(X25519, HKDF-SHA256).
const KEM_SUITE_ID: &[u8] = b"KEM\x00\x20";
/// That KEM, HKDF-SHA256, and the export-only AEAD.
const HPKE_SUITE_ID: &[u8] = b"HPKE\x00\x20\x00\x01\xff\xff";
const VERSION_LABEL: &[u8] = b"HPKE-v1";
const BASE_MODE: u8 = 0;
/// HKDF's default salt.
const EMPTY_SALT: [u8; 32] = [0; 32];

type Secret = Zeroizing<[u8; 32]>;

/// Opens the query keys that are sealed to one operator on one network.
pub(super) struct KeyReceiver {
    private_key: PrivateKey,
    public_key: PublicKeyBytes,
    /// The `key_schedule_context` of section 5.1, which is the same for all queries.
    schedule_context: Vec<u8>,
}

impl KeyReceiver {
    pub fn new(network_id: &NetworkId, key: &OperatorKey) -> Self {
        let hash_input = |label, input| extract_key(HPKE_SUITE_ID, &EMPTY_SALT, label, input);
        let (psk_id_hash, info_hash) = (
            hash_input("psk_id_hash", &[]),
            hash_input("info_hash", &network_id.0),
        );
        Self {
            private_key: PrivateKey::from_private_key(&X25519, key.decryption_key())
                .expect("every 32 bytes are an X25519 private key"),
            public_key: key.encryption_key().0,
            schedule_context: [&[BASE_MODE], &psk_id_hash[..], &info_hash[..]].concat(),
        }
    }

    pub fn public_key(&self) -> PublicKeyBytes {
        self.public_key
    }

    /// Sections 4.1, 5.1 and 5.3. Returns `None` if `encapsulated_key` has small order.
    pub fn open_key(&self, encapsulated_key: &PublicKeyBytes) -> Option<QueryKey> {
        let point = UnparsedPublicKey::new(&X25519, encapsulated_key);
        let kem_key = agree(&self.private_key, point, (), |product| {
            Ok(extract_key(KEM_SUITE_ID, &EMPTY_SALT, "eae_prk", product))
        });
        let kem_context = [*encapsulated_key, self.public_key].concat();
        let shared_secret = expand_key(KEM_SUITE_ID, &kem_key.ok()?, "shared_secret", &kem_context);
        let secret = extract_key(HPKE_SUITE_ID, &shared_secret, "secret", &[]);
        let exporter_secret = expand_key(HPKE_SUITE_ID, &secret, "exp", &self.schedule_context);
        let key = expand_key(HPKE_SUITE_ID, &exporter_secret, "sec", EXPORTER_CONTEXT);
        Some(QueryKey(key))
    }
}

/// `LabeledExtract` of section 4.
fn extract_key(suite_id: &[u8], salt: &[u8; 32], label: &str, input: &[u8]) -> Secret {
    compute_hmac(salt, &[VERSION_LABEL, suite_id, label.as_bytes(), input])
}

/// `LabeledExpand` of section 4 for 32 bytes, which are the first block of HKDF.
fn expand_key(suite_id: &[u8], key: &Secret, label: &str, info: &[u8]) -> Secret {
    let (length, label) = (32u16.to_be_bytes(), label.as_bytes());
    compute_hmac(key, &[&length, VERSION_LABEL, suite_id, label, info, &[1]])
}

fn compute_hmac(key: &[u8; 32], parts: &[&[u8]]) -> Secret {
    let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, key));
    parts.iter().for_each(|part| context.update(part));
    let tag = context.sign();
    Zeroizing::new(tag.as_ref().try_into().expect("SHA-256 has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use hpke::{
        Deserializable, OpModeR, aead::ExportOnlyAead, kdf::HkdfSha256, kem::X25519HkdfSha256,
    };

    use super::*;

    const NETWORK_ID: NetworkId = shardnote_protocol::digest::Digest([7; 32]);

    fn open_with_hpke_crate(key: &OperatorKey, encapsulated_key: &[u8; 32]) -> Option<[u8; 32]> {
        let context = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &Deserializable::from_bytes(key.decryption_key()).ok()?,
            &Deserializable::from_bytes(encapsulated_key).ok()?,
            &NETWORK_ID.0,
        );
        let mut secret = [0; 32];
        context.ok()?.export(EXPORTER_CONTEXT, &mut secret).ok()?;
        Some(secret)
    }

    /// Random bytes include points on the twist, and encodings with the top bit set.
    #[test]
    fn opens_the_same_keys_as_the_hpke_crate_and_refuses_small_orders() {
        let key = OperatorKey::from_seed(&rand::random());
        let receiver = KeyReceiver::new(&NETWORK_ID, &key);
        let mut small_points = [[0; 32]; 2];
        small_points[1][0] = 1;
        let random_points = std::iter::repeat_with(rand::random).take(64);
        for point in small_points.into_iter().chain(random_points) {
            let opened = receiver.open_key(&point).map(|key| *key.0);
            assert_eq!(opened, open_with_hpke_crate(&key, &point));
            assert_eq!(opened.is_none(), small_points.contains(&point));
        }
    }

    #[test]
    #[ignore = "a measurement"]
    fn measure_key_opening() {
        let key = OperatorKey::from_seed(&rand::random());
        let (receiver, point) = (KeyReceiver::new(&NETWORK_ID, &key), rand::random());
        let measure_opening = |open_key: &dyn Fn() -> bool| {
            let started_at = Instant::now();
            assert!((0..2_000).all(|_| open_key()));
            started_at.elapsed() / 2_000
        };
        for _ in 0..3 {
            let portable = measure_opening(&|| open_with_hpke_crate(&key, &point).is_some());
            let prepared = measure_opening(&|| receiver.open_key(&point).is_some());
            println!("hpke_crate={portable:?} key_receiver={prepared:?}");
        }
    }
}
