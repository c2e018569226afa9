//! Signed tags (rule TAG-1), and the encodings that tell them from unsigned ones.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shardnote_protocol::{
    digest::Digest,
    encoding::{decode, encode},
    encryption::{CompactOutput, PAYEE_CIPHERTEXT_SIZE},
    field::FieldElement,
    request::TagKey,
    tag::Tag,
    testing::generate_output,
};

#[test]
fn recovers_the_payees_lookup_key_only_from_the_signed_output() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let key = TagKey(rng.random());
    let mut lookup_keys = std::collections::BTreeSet::new();
    for index in 0..64 {
        let (network_id, day, counter) = (Digest([index as u8 / 16; 32]), index / 4 % 4, index % 4);
        let expected = key.derive_lookup_key(&network_id, day, counter);
        assert!(lookup_keys.insert(expected));
        let commitment = FieldElement::generate(&mut rng);
        let tag = key
            .derive_signing_key(&network_id, day, counter)
            .sign(&commitment);
        assert_eq!(tag.recover_lookup_key(&commitment), Some(expected));
        let other_commitment = FieldElement::generate(&mut rng);
        assert_ne!(tag.recover_lookup_key(&other_commitment), Some(expected));
    }
}

/// Operators with and without IFMA must build the same tables.
#[test]
fn a_batch_recovers_the_keys_of_its_single_outputs() {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    let outputs = Vec::from_iter((0..200).map(|index| {
        let mut output = generate_output(rng).compact;
        match index % 5 {
            0 => output.tag = Tag::Signed(rng.random()),
            1 if index % 3 == 0 => output.tag = Tag::Signed([[0; 64], [0xff; 64]][index % 2]),
            2 if index % 3 == 0 => output.tag = Tag::Unsigned(rng.random()),
            _ => {}
        }
        output
    }));
    let expected = Vec::from_iter(outputs.iter().map(CompactOutput::recover_lookup_key));
    for output_count in [0, 1, 7, 8, 9, 200] {
        let keys = CompactOutput::recover_lookup_keys(&outputs[..output_count]);
        assert_eq!(keys, expected[..output_count]);
    }
}

#[test]
fn recovers_no_key_from_a_scalar_outside_its_range() {
    const ORDER: &str = "fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141";
    const MAX_S: &str = "7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0";
    const ABOVE_MAX_S: &str = "7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a1";
    // 1 is the x-coordinate of a point, and 5 is not.
    for (r, s, has_key) in [
        ("1", "1", true),
        ("1", MAX_S, true),
        ("1", ABOVE_MAX_S, false),
        ("1", "0", false),
        ("0", "1", false),
        ("5", "1", false),
        (ORDER, "1", false),
    ] {
        let bytes = hex::decode(format!("{r:0>64}{s:0>64}")).unwrap();
        let lookup_key = Tag::Signed(bytes.try_into().unwrap()).recover_lookup_key(&1u64.into());
        assert_eq!(lookup_key.is_some(), has_key, "r={r} s={s}");
    }
}

#[test]
fn keeps_the_encoding_of_an_unsigned_output_and_marks_a_signed_one() {
    type UnsignedOutput = (
        FieldElement,
        [u8; 32],
        [u8; 16],
        [u8; PAYEE_CIPHERTEXT_SIZE],
    );
    let signed = generate_output(&mut ChaCha20Rng::seed_from_u64(1)).compact;
    let fields: UnsignedOutput = (signed.commitment, [1; _], [2; _], [3; _]);
    let unsigned: CompactOutput = decode(&encode(&fields)).unwrap();
    assert_eq!(unsigned.tag, Tag::Unsigned([2; _]));
    assert_eq!(unsigned.recover_lookup_key(), None);
    assert_eq!(encode(&unsigned), encode(&fields));

    let bytes = encode(&signed);
    assert_eq!(decode(&bytes), Ok(signed));
    assert!(decode::<UnsignedOutput>(&bytes[..encode(&fields).len()]).is_err());
}

/// The Python packages `ecdsa` and `blake3` computed the expected values.
#[test]
fn matches_an_independent_implementation() {
    let key = TagKey([1; 16]).derive_signing_key(&Digest([2; 32]), 3, 4);
    let r = "764f2adf52c891fa0e941a6200bfe01ceabc5976f55d0f5e077e9cd8ff4e72d9";
    let s = "542e2c3b0a937696c7d30b4f5817129026bd6ce17e6c4c472299761aea39264b";
    assert_eq!(
        hex::encode(key.sign(&5u64.into()).as_bytes()),
        [r, s].concat()
    );
    assert_eq!(
        hex::encode(key.compute_lookup_key()),
        "ff485572ddd6c7af13cf933f6d2fe9b1"
    );
}
