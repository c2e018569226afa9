//! Searches recorded bytes for known values in many encodings (rule PRIV-1).

use std::collections::{BTreeMap, BTreeSet};

use aho_corasick::AhoCorasick;
use serde::Serialize;
use shardnote_protocol::{
    address::Address,
    amount::Amount,
    chain::NetworkId,
    encryption::{OutputRole, SentNote},
    keys::SpendingKey,
    request::TagKey,
};

/// Longer patterns are cut to this size, so that a truncated value is found too.
const MAX_PATTERN_SIZE: usize = 32;
const BASE64_DIGITS: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
const BECH32_DIGITS: &str = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
/// The counters of a tag key for which each day's lookup keys are searched.
const TAG_COUNTER_COUNT: u64 = 4;
/// A smaller amount occurs by chance. Only outputs that wallets add themselves have one.
const MIN_SEARCHED_AMOUNT: u64 = 1 << 28;
pub const LOOKUP_KEY: Label = Label::Private("lookup_key");

/// What a value is, such as `amount`, and whether it may be visible.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Label {
    Private(&'static str),
    Public(&'static str),
}

/// Values in every encoding. Each needs about 32 random bits, or it is found by chance.
#[derive(Clone, Default)]
pub struct Patterns(BTreeMap<Vec<u8>, (Label, &'static str)>);

/// Finds [`Patterns`].
pub struct Searcher {
    automaton: AhoCorasick,
    labels: Vec<(Label, &'static str)>,
}

/// What one kind of recording holds. Each finding is a label and an encoding.
#[derive(Debug, Default, Serialize)]
pub struct Findings {
    pub source: &'static str,
    pub byte_count: u64,
    pub private: BTreeSet<String>,
    pub public: BTreeSet<String>,
}

/// Returns `bytes` in a power-of-two radix, once for each alignment within a longer message.
fn list_radix_encodings(bytes: &[u8], digits: &str) -> Vec<Vec<u8>> {
    let digit_size = digits.len().ilog2() as usize;
    let get_bit = |index: usize| usize::from(bytes[index / 8] >> (7 - index % 8) & 1);
    let bits: Vec<_> = (0..bytes.len() * 8).map(get_bit).collect();
    let to_digit =
        |bits: &[usize]| digits.as_bytes()[bits.iter().fold(0, |sum, bit| 2 * sum + bit)];
    let encode = |offset| {
        bits[offset..]
            .chunks_exact(digit_size)
            .map(to_digit)
            .collect()
    };
    (0..digit_size).map(encode).collect()
}

/// Returns the big-endian integer `bytes` in decimal.
fn to_decimal(bytes: &[u8]) -> Vec<u8> {
    let (mut quotient, mut digits) = (bytes.to_vec(), Vec::new());
    while quotient.iter().any(|byte| *byte != 0) {
        let mut remainder = 0;
        for byte in &mut quotient {
            let dividend = remainder << 8 | u32::from(*byte);
            (*byte, remainder) = ((dividend / 10) as u8, dividend % 10);
        }
        digits.insert(0, b'0' + remainder as u8);
    }
    digits
}

impl Patterns {
    /// Adds `bytes` in both byte orders.
    pub fn add_bytes(&mut self, label: Label, bytes: &[u8]) {
        for bytes in [bytes.to_vec(), bytes.iter().rev().copied().collect()] {
            let strip_brackets = |list: String| list.trim_matches(['[', ']']).to_owned();
            let debug_list = strip_brackets(format!("{bytes:?}"));
            for (encoding, pattern) in [
                ("hex", hex::encode(&bytes)),
                ("hex", hex::encode_upper(&bytes)),
                ("list", debug_list.replace(' ', "")),
                ("list", debug_list),
                ("list", strip_brackets(format!("{bytes:x?}"))),
                ("list", strip_brackets(format!("{bytes:02x?}"))),
                ("escaped", bytes.escape_ascii().to_string()),
                ("escaped", strip_bytes_literal(&bytes)),
            ] {
                self.add_pattern(label, encoding, pattern.into());
            }
            for (encoding, digits) in [
                ("base64", format!("{BASE64_DIGITS}+/")),
                ("base64", format!("{BASE64_DIGITS}-_")),
                ("bech32", BECH32_DIGITS.into()),
                ("bech32", BECH32_DIGITS.to_uppercase()),
            ] {
                for pattern in list_radix_encodings(&bytes, &digits) {
                    self.add_pattern(label, encoding, pattern);
                }
            }
            self.add_pattern(label, "decimal", to_decimal(&bytes));
            self.add_pattern(label, "raw", bytes);
        }
    }

    /// Adds a number of minor units.
    pub fn add_amount(&mut self, label: Label, amount: u64) {
        self.add_bytes(label, &amount.to_le_bytes());
        self.add_pattern(label, "decimal", Amount(amount).to_string().into());
        self.add_pattern(label, "hex", format!("{amount:x}").into());
        let mut varint = Vec::new();
        commonware_codec::Write::write(&commonware_codec::varint::UInt(amount), &mut varint);
        self.add_pattern(label, "varint", varint);
    }

    /// Adds each field of `address`, and so its text form too.
    pub fn add_address(&mut self, address: &Address) {
        let owner = address.owner.to_bytes();
        for field in [
            &address.diversifier.0[..],
            &owner,
            &address.transmission_key,
        ] {
            self.add_bytes(Label::Private("address"), field);
        }
    }

    /// Adds every private key of a member.
    pub fn add_keys(&mut self, key: &SpendingKey) {
        let viewing_key = key.viewing_key();
        for field in [
            key.spend_authority_secret().to_bytes(),
            viewing_key.authority_key.to_bytes(),
            viewing_key.nullifier_key.to_bytes(),
            viewing_key.incoming_key,
            viewing_key.outgoing_key,
            viewing_key.diversifier_key,
        ] {
            self.add_bytes(Label::Private("key"), &field);
        }
    }

    /// Adds everything that the payer knows of an output, and its public commitment.
    pub fn add_output(&mut self, SentNote { opened, record }: &SentNote) {
        let note = &opened.note;
        self.add_address(&record.address);
        if note.value >= MIN_SEARCHED_AMOUNT {
            self.add_amount(Label::Private("amount"), note.value);
        }
        // The memo of a light wallet's change is mostly zeros.
        let memo = (record.role != OutputRole::Change)
            .then(|| opened.memo.split_reference().0.to_string());
        for (name, text) in [
            ("memo", memo.unwrap_or_default()),
            ("payment_id", record.payment_id.to_string()),
        ] {
            if !text.is_empty() {
                self.add_bytes(Label::Private(name), text.as_bytes());
            }
        }
        for field in [
            record.seed.0,
            note.blinding.to_bytes(),
            note.refund_owner.to_bytes(),
        ] {
            self.add_bytes(Label::Private("note_opening"), &field);
        }
        // An output's encoding sets a flag in the last byte.
        self.add_bytes(
            Label::Public("commitment"),
            &note.compute_commitment().to_bytes()[..31],
        );
    }

    /// Adds `tag_key`, and its first lookup keys of `day` and the adjacent days.
    pub fn add_tag_key(&mut self, tag_key: &TagKey, network_id: &NetworkId, day: u64) {
        self.add_bytes(Label::Private("tag_key"), &tag_key.0);
        for day in day - 1..=day + 1 {
            for counter in 0..TAG_COUNTER_COUNT {
                let key = tag_key.derive_signing_key(network_id, day, counter);
                self.add_bytes(LOOKUP_KEY, &key.compute_lookup_key());
            }
        }
    }

    /// Removes every value with `label`.
    pub fn remove_label(&mut self, label: Label) {
        self.0.retain(|_, (other, _)| *other != label);
    }

    /// Compiles the patterns.
    pub fn into_searcher(self) -> Searcher {
        Searcher {
            automaton: AhoCorasick::new(self.0.keys()).expect("the patterns fit an automaton"),
            labels: self.0.into_values().collect(),
        }
    }

    fn add_pattern(&mut self, label: Label, encoding: &'static str, mut pattern: Vec<u8>) {
        pattern.truncate(MAX_PATTERN_SIZE);
        self.0.insert(pattern, (label, encoding));
    }
}

/// Returns the `Debug` form of a `Bytes` without its quotes.
fn strip_bytes_literal(bytes: &[u8]) -> String {
    let literal = format!("{:?}", bytes::Bytes::copy_from_slice(bytes));
    literal[2..literal.len() - 1].to_owned()
}

impl Searcher {
    /// Searches each of `records` by itself.
    pub fn search_records(
        &self,
        source: &'static str,
        records: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Findings {
        let mut findings = Findings {
            source,
            ..Findings::default()
        };
        let mut labels = BTreeSet::new();
        for record in records {
            findings.byte_count += record.as_ref().len() as u64;
            let matches = self.automaton.find_overlapping_iter(record.as_ref());
            labels.extend(matches.map(|found| self.labels[found.pattern().as_usize()]));
        }
        for (label, encoding) in labels {
            match label {
                Label::Private(name) => findings.private.insert(format!("{name}:{encoding}")),
                Label::Public(name) => findings.public.insert(format!("{name}:{encoding}")),
            };
        }
        findings
    }
}

impl Findings {
    /// A recording must hold no private value. One without a public value proves nothing.
    pub fn list_violations(&self) -> Vec<String> {
        let source = self.source;
        let leaks = self.private.iter();
        let leaks = leaks.map(|finding| format!("leak: source={source} holds {finding}"));
        let control = (self.public.is_empty())
            .then(|| format!("control: source={source} holds no public value"));
        leaks.chain(control).collect()
    }
}

#[cfg(test)]
mod tests {
    use base64::prelude::*;
    use shardnote_protocol::{address::TextForm, chain::ShardId, testing::TestNetwork};

    use super::*;

    #[test]
    fn finds_planted_values_in_every_encoding() {
        let network = TestNetwork::new(1, 1, 1);
        let key = network.derive_member_key(0);
        let viewing_key = key.viewing_key();
        let address = viewing_key.derive_address(ShardId(0), viewing_key.derive_diversifier(0));
        let (secret, amount) = (viewing_key.incoming_key, 73_914_260_581_u64);
        let mut patterns = Patterns::default();
        patterns.add_keys(&key);
        patterns.add_address(&address);
        patterns.add_amount(Label::Private("amount"), amount);
        let searcher = patterns.into_searcher();

        let mut rows: Vec<(&str, Vec<u8>)> = vec![
            ("key:raw", secret.into()),
            ("key:hex", hex::encode(secret).into()),
            ("key:hex", viewing_key.nullifier_key.0.to_string().into()),
            ("key:list", format!("{secret:?}").into()),
            ("key:list", format!("{secret:02x?}").into()),
            ("key:list", serde_json::to_vec(&secret).unwrap()),
            ("key:escaped", secret.escape_ascii().collect()),
            (
                "address:bech32",
                address.to_text(network.genesis.id()).into(),
            ),
            ("amount:raw", amount.to_le_bytes().into()),
            ("amount:raw", amount.to_be_bytes().into()),
            ("amount:decimal", b"value=73914260581".into()),
            ("amount:decimal", b"739142605.81".into()),
            ("amount:hex", format!("{amount:#x}").into()),
        ];
        for prefix_size in 0..3 {
            let message = [&vec![7; prefix_size][..], &secret, &[9]].concat();
            rows.push(("key:base64", BASE64_STANDARD.encode(&message).into()));
            rows.push(("key:base64", BASE64_URL_SAFE.encode(&message).into()));
        }
        for (index, (expected, record)) in rows.into_iter().enumerate() {
            let findings = searcher.search_records("test", [record]);
            assert!(findings.private.contains(expected), "index={index}");
            assert!(findings.list_violations()[0].starts_with("leak:"));
        }
        let findings = searcher.search_records("test", [b"value=73914260582"]);
        assert!(findings.private.is_empty());
    }
}
