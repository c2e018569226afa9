//! Rule REQ-1: the bytes of an address that identify its order, and the ids that derive from them.
//!
//! | Bytes of the diversifier | Scan wallet or till | Light wallet |
//! |---|---|---|
//! | 0 to 9 | Bytes 10 to 15, the kind and an invoice's terms; 6 to 9 only from the other bytes | The tag key |
//! | 10 to 13 | The id | The id |
//! | 14 and 15 | The id | Bytes 10 to 13, the kind and an invoice's terms |

use shardnote_protocol::{
    address::Address,
    chain::NetworkId,
    digest::{Digest, derive_secret},
    keys::{Diversifier, ViewingKey},
    text::PaymentId,
};

use crate::receipt::ReceiptNumber;

const ORDER_ID_PREFIX: &str = "invoice-";
/// The number of bytes that the default id of an invoice has of the digests of its order and its address.
const ORDER_DIGEST_LENGTH: usize = 7;
const ADDRESS_DIGEST_LENGTH: usize = 5;

/// The bytes that two addresses of one order share.
pub type OrderTag = [u8; 6];

pub fn get_order_tag(diversifier: &Diversifier) -> OrderTag {
    *(diversifier.0.last_chunk()).expect("a diversifier is longer than its order tag")
}

/// Returns what a payer sees of the order that `address` belongs to.
pub fn compute_order_digest(address: &Address) -> Digest {
    let order = (address.shard, get_order_tag(&address.diversifier));
    Digest::from_value("shardnote 2 order", &order)
}

fn format_order_id(bytes: &[u8]) -> PaymentId {
    let id = format!("{ORDER_ID_PREFIX}{}", hex::encode(bytes));
    id.parse().expect("32 ASCII characters are a payment id")
}

/// Rule LOCK-7: returns the id whose locks serialize the payments of the order of `address`.
pub(crate) fn derive_order_id(address: &Address) -> PaymentId {
    format_order_id(&compute_order_digest(address).0[..ORDER_DIGEST_LENGTH])
}

/// Returns the default id of the payment of the invoice with `address`. It starts with the id of the order.
pub fn derive_invoice_payment_id(address: &Address) -> PaymentId {
    let order_digest = compute_order_digest(address);
    let address_digest = Digest::from_value("shardnote 3 invoice payment id", address);
    let parts = [
        &order_digest.0[..ORDER_DIGEST_LENGTH],
        &address_digest.0[..ADDRESS_DIGEST_LENGTH],
    ];
    format_order_id(&parts.concat())
}

/// Rule LOCK-7: returns the id whose locks a payment or a cancellation of `id` spends. That is the
/// id of the order for an invoice's default id, that of the sale for a refund (rule RETURN-3), and
/// `id` itself for any other.
pub(crate) fn find_lock_id(id: &PaymentId) -> PaymentId {
    if let Some(receipt) = ReceiptNumber::from_refund_id(id) {
        return receipt.to_lock_id();
    }
    let digits = id.as_bytes().strip_prefix(ORDER_ID_PREFIX.as_bytes());
    let digits = digits.and_then(|digits| digits.split(|&byte| byte == 0).next());
    match digits.map(hex::decode) {
        Some(Ok(bytes)) if bytes.len() == ORDER_DIGEST_LENGTH + ADDRESS_DIGEST_LENGTH => {
            format_order_id(&bytes[..ORDER_DIGEST_LENGTH])
        }
        _ => id.clone(),
    }
}

pub(crate) fn derive_id_diversifier(
    diversifier_key: &[u8; 32],
    network_id: &NetworkId,
    id: &PaymentId,
) -> Diversifier {
    let parts: [&[u8]; 3] = [diversifier_key, &network_id.0, id.as_bytes()];
    Diversifier(*derive_secret("shardnote 2 request diversifier", &parts))
}

/// Sets the bytes of `diversifier` that depend on `terms`. The wallet can verify them without the id.
pub(crate) fn insert_terms_checksum(
    key: &ViewingKey,
    is_light: bool,
    mut diversifier: Diversifier,
    terms: &[u8],
) -> Diversifier {
    let (id_range, checksum_range) = if is_light {
        (10..14, 14..16)
    } else {
        (10..16, 0..10)
    };
    let parts = [&key.diversifier_key[..], &diversifier.0[id_range], terms];
    let digest = derive_secret::<16>("shardnote 2 request terms checksum", &parts);
    diversifier.0[checksum_range.clone()].copy_from_slice(&digest[checksum_range]);
    if !is_light {
        diversifier = insert_terms_marker(diversifier);
    }
    diversifier
}

/// Sets bytes 6 to 9 of `diversifier` to a public checksum, which shows a payer that it has terms.
fn insert_terms_marker(mut diversifier: Diversifier) -> Diversifier {
    let parts = (&diversifier.0[..6], &diversifier.0[10..]);
    let digest = Digest::from_value("shardnote 2 request terms marker", &parts);
    diversifier.0[6..10].copy_from_slice(&digest.0[..4]);
    diversifier
}

pub(crate) fn has_terms_marker(address: &Address) -> bool {
    insert_terms_marker(address.diversifier) == address.diversifier
}
