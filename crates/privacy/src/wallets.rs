//! Sets up the wallets of the leak search, and issues their invoices.

use anyhow::Result;
use shardnote_devnet::Devnet;
use shardnote_protocol::{
    chain::ShardId,
    request::{PaymentUri, RequestKind},
    text::{Memo, PaymentId},
};
use shardnote_wallet::{KeyDerivation, RequestTerms, Wallet, WalletSetup, generate_payment_id};

use super::messages::WALLET_NETWORK_FILE_NAME;

/// Returns the setup of a scan wallet whose calls are recorded.
pub(crate) fn build_setup(devnet: &Devnet, name: &str, shard: ShardId) -> WalletSetup {
    let network_file = devnet.directory().join(WALLET_NETWORK_FILE_NAME);
    WalletSetup {
        key_derivation: KeyDerivation::Minimal,
        allow_benchmark_network: true,
        ..WalletSetup::new(devnet.get_wallet_directory(name), network_file, shard)
    }
}

pub(crate) fn generate_memo() -> Memo {
    let text = hex::encode(rand::random::<[u8; 12]>());
    text.parse().expect("the text fits a memo")
}

/// Issues an invoice with a random id and memo, and no amount.
pub(crate) async fn issue_invoice(payee: &Wallet) -> Result<(PaymentId, PaymentUri)> {
    let id = generate_payment_id();
    let terms = RequestTerms {
        id: id.clone(),
        kind: RequestKind::Invoice,
        amount: None,
        memo: Some(generate_memo()),
        lifetime: None,
    };
    let entry = payee.create_new_sale(terms).await?;
    Ok((
        id,
        PaymentUri::parse_payee(&entry.uri, payee.genesis().id())?,
    ))
}
