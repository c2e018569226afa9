//! Rules RETURN-1 and RETURN-2: the one-time address at which a payee can refund a payment.
//!
//! It takes no byte of the output. Its owner is the note's `refund_owner`, its transmission key is
//! the note's seed, and its diversifier and tag key derive from the payee's plaintext.

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroize;

use crate::{
    address::{Address, TextForm},
    chain::ShardId,
    digest::derive_secret,
    encryption::OpenedNote,
    keys::Diversifier,
    request::{PaymentUri, TAG_PERIOD_MS, TagKey},
};

/// A light wallet looks up the tag key of each return address for this many days.
pub const RETURN_DAY_COUNT: u64 = 90;

/// The parts of a return address that the note lacks.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize)]
pub struct ReturnKey {
    pub diversifier: Diversifier,
    pub transmission_key: [u8; 32],
}

crate::impl_redacted_debug!(ReturnKey);

impl ReturnKey {
    /// Every refund has a tag, so that a payee cannot tell a light wallet from a scan wallet.
    pub fn derive_tag_key(&self) -> TagKey {
        TagKey(*derive_secret(
            "shardnote 4 return tag key",
            &[&self.transmission_key],
        ))
    }
}

/// Returns the ledger expiry of the return address of a payment that was saved at `save_time_ms`.
pub fn compute_return_expiry_ms(save_time_ms: u64) -> u64 {
    save_time_ms.saturating_add(RETURN_DAY_COUNT * TAG_PERIOD_MS)
}

impl OpenedNote {
    /// Returns the request that pays the payer of this note, which `source_shard` saved at
    /// `save_time_ms`. It is `None` without a return address, or if that is unpayable (rule ADDR-2).
    pub fn derive_return_request(
        &self,
        source_shard: ShardId,
        save_time_ms: u64,
    ) -> Option<PaymentUri> {
        let key = self.return_key.as_ref()?;
        let address = Address {
            shard: source_shard,
            diversifier: key.diversifier,
            owner: self.note.refund_owner,
            transmission_key: key.transmission_key,
        };
        address.check_value().ok()?;
        Some(PaymentUri {
            tag_key: Some(key.derive_tag_key()),
            ledger_expiry_ms: Some(compute_return_expiry_ms(save_time_ms)),
            ..PaymentUri::from_address(address)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        encryption::{NoteSeed, Output, OutputRole, OutputScanner, PayerRecord},
        keys::{SpendingKey, ViewingKey},
        tag::TagSigningKey,
    };

    const LONGEST_MEMO: &str = "0123456789012345678901234567890123456789012345678901234567890123";

    fn derive_key(index: u8) -> ViewingKey {
        SpendingKey::from_seed(&[index; 64]).viewing_key().clone()
    }

    /// Returns a payment from key 0 to key 1.
    fn create_purchase(rho: u64, value: u64, seed_byte: u8) -> Output {
        let record = PayerRecord {
            seed: NoteSeed([seed_byte; 32]),
            address: derive_key(1).derive_address(ShardId(127), Diversifier([7; 16])),
            role: OutputRole::Payment,
            payment_id: "lunch".parse().unwrap(),
            part_index: 0,
        };
        let (payer, memo) = (derive_key(0), LONGEST_MEMO.parse().unwrap());
        let tag = TagSigningKey::derive("test", &[]);
        let (output, sent) =
            Output::create_with_return_address(&payer, record, value, rho.into(), memo, &tag)
                .unwrap();
        assert_eq!(output.open_as_payer(&payer).unwrap(), sent);
        let refund_owner = payer.derive_owner(sent.derive_refund_diversifier());
        assert_eq!(sent.opened.note.refund_owner, refund_owner);
        output
    }

    fn read_return_request(purchase: &Output) -> PaymentUri {
        let scanner = OutputScanner::new(&derive_key(1));
        let opened = scanner.open_as_payee(&purchase.compact).unwrap();
        assert_eq!(opened.memo.to_string(), LONGEST_MEMO);
        assert_eq!(opened.note.shard, ShardId(127));
        opened.derive_return_request(ShardId(3), 0).unwrap()
    }

    #[test]
    fn each_purchase_has_its_own_address_of_the_payer() {
        let requests = [(1, 5), (2, 5), (1, 6)]
            .map(|(rho, value)| read_return_request(&create_purchase(rho, value, 0)));
        for (index, request) in requests.iter().enumerate() {
            let address = &request.address;
            let expected_address = derive_key(0).derive_address(ShardId(3), address.diversifier);
            assert_eq!(*address, expected_address);
            for other in &requests[..index] {
                assert_ne!(address.diversifier, other.address.diversifier);
                assert_ne!(request.tag_key, other.tag_key);
            }
        }
    }

    #[test]
    fn equal_outputs_encrypt_their_records_under_different_keys() {
        let [first, second] = [0, 1].map(|seed_byte| create_purchase(1, 5, seed_byte));
        assert_eq!(first.compact, second.compact);
        assert_ne!(
            first.payer_ciphertext[16..32],
            second.payer_ciphertext[16..32]
        );
        assert!(first.open_as_payer(&derive_key(1)).is_none());
    }

    #[test]
    fn return_key_of_small_order_is_no_address() {
        let scanner = OutputScanner::new(&derive_key(1));
        let mut opened = (scanner.open_as_payee(&create_purchase(1, 5, 0).compact)).unwrap();
        opened.return_key.as_mut().unwrap().transmission_key = [0; 32];
        assert!(opened.derive_return_request(ShardId(3), 0).is_none());
    }
}
