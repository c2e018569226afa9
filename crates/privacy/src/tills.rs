//! Checks that a till's key and directory show only its own sale (rule TILL-1).

use anyhow::{Result, ensure};
use shardnote_devnet::{Devnet, WALLET_PASSPHRASE};
use shardnote_protocol::{
    address::{Address, TextForm},
    builder::PlannedOutput,
    encryption::{Output, OutputScanner, SentNote},
    keys::ViewingKey,
    till::TillKey,
};
use shardnote_wallet::{PaymentOptions, Wallet, WalletOptions};

use super::{
    search::{Label, Patterns},
    wallets::{build_setup, issue_invoice},
};

/// The wallet directory that is searched. It also gets a file with the till's key.
pub(crate) const SEARCHED_TILL_NAME: &str = "front";

/// A till with one invoice.
pub(crate) struct Till {
    key: TillKey,
    wallet: Wallet,
    pub sale: PlannedOutput,
    address: Address,
}

impl Till {
    pub async fn create(
        devnet: &Devnet,
        shop: &Wallet,
        name: &str,
        price: u64,
        options: &WalletOptions,
    ) -> Result<Self> {
        let payment_options = PaymentOptions {
            allow_delay: true,
            ..PaymentOptions::default()
        };
        let (_, key) = shop
            .tills()
            .add_till(&name.parse()?, &payment_options)
            .await?;
        let setup = build_setup(devnet, name, key.shard);
        let wallet =
            Wallet::restore_till(&setup, key.clone(), WALLET_PASSPHRASE, options.clone()).await?;
        std::fs::write(
            devnet.get_wallet_directory(name).join("till-key.txt"),
            key.to_text(shop.genesis().id()),
        )?;
        let (_, invoice) = issue_invoice(&wallet).await?;
        Ok(Self {
            key,
            wallet,
            sale: invoice.plan_output(price),
            address: invoice.address,
        })
    }

    /// Syncs the till, and returns `keys` with every other value that it must not hold. The amount
    /// of its own sale is the control. `outputs` are those of the whole ledger.
    pub async fn list_patterns(
        &self,
        shop: &Wallet,
        mut keys: Patterns,
        outputs: &[(Output, SentNote)],
    ) -> Result<Patterns> {
        self.wallet.sync().await?;
        shop.sync().await?;
        self.check_key(shop.viewing_key(), outputs)?;
        keys.add_amount(
            Label::Private("balance"),
            shop.get_balance().await?.private.0,
        );
        for (_, sent) in outputs {
            if sent.record.address != self.address {
                keys.add_output(sent);
            }
        }
        keys.remove_label(Label::Public("commitment"));
        keys.add_amount(Label::Public("own_sale"), self.sale.value);
        Ok(keys)
    }

    /// Adds the keys that only this till and its shop may hold.
    pub fn add_keys(&self, patterns: &mut Patterns) {
        patterns.add_keys(&self.key.secret.derive_local_keys());
    }

    /// Tries to open every output as its payee and as its payer, without the wallet's restrictions.
    fn check_key(&self, shop_key: &ViewingKey, outputs: &[(Output, SentNote)]) -> Result<()> {
        let list_opened = |scanner: OutputScanner, key: &ViewingKey| -> Vec<_> {
            let opened = outputs.iter().filter(|(output, _)| {
                scanner.open_as_payee(&output.compact).is_some()
                    || output.open_as_payer(key).is_some()
            });
            opened.map(|(_, sent)| &sent.record.address).collect()
        };
        let secret = &self.key.secret;
        let opened = list_opened(
            secret.create_scanner(),
            secret.derive_local_keys().viewing_key(),
        );
        ensure!(
            opened == [&self.address],
            "leak: a till's key opens output_count={}; expected only its own sale",
            opened.len()
        );
        ensure!(
            list_opened(OutputScanner::new(shop_key), shop_key).len() > 1,
            "control: the shop's viewing key opens no more outputs than its till's key"
        );
        Ok(())
    }
}
