//! Rule TILL-7: the encrypted id of a till's request, which its payer passes on to the shop.
//!
//! It travels in the unused end of the memo: the text, the padding, the reference, and one byte with its
//! length. No UTF-8 text ends with that byte.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    digest::derive_secret,
    keys::{Diversifier, ViewingKey},
    text::{Memo, PaymentId},
};

const MAX_LENGTH: usize = size_of::<PaymentId>();
/// The index of the length byte in a memo.
const LENGTH_INDEX: usize = size_of::<Memo>() - 1;
/// The length byte is the sum of this and the length. UTF-8 has such bytes only before others.
const LENGTH_OFFSET: u8 = 0xc0;
/// Ids are padded to a multiple of this, so that a payer cannot count the digits of an order number.
const PADDING_UNIT: usize = 16;

/// 1 to 48 bytes of ciphertext. It has no authenticator: the address proves the id (rule REQ-1).
#[derive(Clone, PartialEq, Eq, BorshSerialize)]
pub struct OrderReference(Vec<u8>);

crate::impl_redacted_debug!(OrderReference);

fn count_text_bytes(bytes: &[u8]) -> usize {
    (bytes.iter().rposition(|&byte| byte != 0)).map_or(0, |index| index + 1)
}

/// One address has one id, so no key stream encrypts two ids.
fn apply_key_stream(till: &ViewingKey, diversifier: Diversifier, bytes: &mut [u8]) {
    let parts = [&till.diversifier_key[..], &diversifier.0];
    let stream = derive_secret::<MAX_LENGTH>("shardnote 4 order reference", &parts);
    (bytes.iter_mut().zip(stream.iter())).for_each(|(byte, key_byte)| *byte ^= key_byte);
}

impl OrderReference {
    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        ((1..=MAX_LENGTH).contains(&bytes.len())).then(|| Self(bytes.to_vec()))
    }

    /// Encrypts the `id` of the request with `diversifier` and `memo` under the local keys of `till`.
    /// Returns `None` if the id and the memo together have more than 63 bytes.
    pub fn encrypt(
        till: &ViewingKey,
        diversifier: Diversifier,
        id: &PaymentId,
        memo: &Memo,
    ) -> Option<Self> {
        let free_length = LENGTH_INDEX.checked_sub(count_text_bytes(memo.as_bytes()))?;
        let id_length = count_text_bytes(id.as_bytes());
        let length = id_length.next_multiple_of(PADDING_UNIT).min(free_length);
        let mut reference =
            Self::from_bytes(&id.as_bytes()[..length]).filter(|_| length >= id_length)?;
        apply_key_stream(till, diversifier, &mut reference.0);
        Some(reference)
    }

    /// A payer can write any reference, so the caller must derive the order tag from the result.
    pub fn decrypt(&self, till: &ViewingKey, diversifier: Diversifier) -> PaymentId {
        let mut bytes = [0; MAX_LENGTH];
        let ciphertext = &mut bytes[..self.0.len()];
        ciphertext.copy_from_slice(&self.0);
        apply_key_stream(till, diversifier, ciphertext);
        PaymentId::from_bytes(bytes)
    }
}

impl BorshDeserialize for OrderReference {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_bytes(&Vec::<u8>::deserialize_reader(reader)?).ok_or_else(|| {
            let message = format!("an order reference has 1 to {MAX_LENGTH} bytes");
            io::Error::new(io::ErrorKind::InvalidData, message)
        })
    }
}

impl Memo {
    /// Returns the memo with `reference` at its end, or unchanged if its text leaves no room.
    pub(crate) fn append_reference(&self, reference: &OrderReference) -> Self {
        let (mut bytes, start) = (*self.as_bytes(), LENGTH_INDEX - reference.0.len());
        if count_text_bytes(&bytes) <= start {
            bytes[start..LENGTH_INDEX].copy_from_slice(&reference.0);
            bytes[LENGTH_INDEX] = LENGTH_OFFSET + reference.0.len() as u8;
        }
        Self::from_bytes(bytes)
    }

    /// Returns the text of the memo of a payment, and its reference.
    pub fn split_reference(&self) -> (Self, Option<OrderReference>) {
        let mut bytes = *self.as_bytes();
        let start = LENGTH_INDEX - usize::from(bytes[LENGTH_INDEX].saturating_sub(LENGTH_OFFSET));
        let reference = OrderReference::from_bytes(&bytes[start..LENGTH_INDEX]);
        if reference.is_some() {
            bytes[start..].fill(0);
        }
        (Self::from_bytes(bytes), reference)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::SpendingKey;

    #[test]
    fn reference_never_changes_the_text_of_a_memo() {
        let key = SpendingKey::from_seed(&[1; 64]).viewing_key().clone();
        let diversifier = Diversifier([2; 16]);
        for (id_length, memo_length) in (1..=48).flat_map(|id| (0..=64).map(move |memo| (id, memo)))
        {
            let id: PaymentId = "7".repeat(id_length).parse().unwrap();
            let text = "m".repeat(memo_length % 2) + &"é".repeat(memo_length / 2);
            let memo: Memo = text.parse().unwrap();
            assert_eq!(memo.split_reference(), (memo.clone(), None));
            let reference = OrderReference::encrypt(&key, diversifier, &id, &memo);
            assert_eq!(reference.is_some(), id_length + memo_length < 64);
            let Some(reference) = reference else { continue };
            assert_eq!(reference.decrypt(&key, diversifier), id);
            let parts = memo.append_reference(&reference).split_reference();
            assert_eq!(parts, (memo, Some(reference.clone())));
            let longest_memo: Memo = "é".repeat(32).parse().unwrap();
            assert_eq!(longest_memo.append_reference(&reference), longest_memo);
        }
    }
}
