//! The reserve's books: a view-only wallet that follows its clear account. They hold nothing private.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use serde_json::json;
use shardnote_command::output::Report;
use shardnote_protocol::{address::TextForm, amount::Amount, chain::ShardId, keys::SpendingKey};
use shardnote_reserve::ReserveKey;
use shardnote_wallet::{
    ClearState, Direction, HistoryEntry, KeyDerivation, Payment, PaymentKind, ViewOnlyKey, Wallet,
    WalletError, WalletSetup,
};

use super::exchange::{PUBLIC_KEY_NAME, read_message, write_message};
use crate::connection::Connection;

#[derive(Args)]
pub(super) struct OpenArguments {
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// The shard that holds the reserve
    #[arg(long, value_name = "INDEX")]
    shard: u8,
    /// The file reserve.public that `reserve keygen` wrote
    #[arg(long = "key", value_name = "FILE")]
    key_file: PathBuf,
}

pub(super) struct Books {
    pub wallet: Wallet,
    pub reserve: ReserveKey,
}

/// One change of the reserve's balance. The fields are the keys of its JSON form.
#[derive(Serialize)]
struct Movement {
    /// That of a transfer from the reserve.
    number: Option<u64>,
    direction: Direction,
    kind: PaymentKind,
    amount: Amount,
    fee: Amount,
    to: Option<String>,
    height: Option<u64>,
    timestamp_ms: u64,
}

fn read_reserve_key(path: &Path) -> Result<ReserveKey> {
    read_message(path)?.with_context(|| format!("{path:?} does not exist"))
}

impl OpenArguments {
    pub async fn create_books(self, directory: &Path, connection: &Connection) -> Result<Report> {
        let (reserve, shard) = (read_reserve_key(&self.key_file)?, ShardId(self.shard));
        let options = connection.build_options()?;
        let wallet = if Wallet::exists(directory) {
            let wallet = Wallet::open(directory, "", options).await;
            wallet.with_context(|| {
                format!("{directory:?} holds a wallet that is not a reserve's books")
            })?
        } else {
            let key = ViewOnlyKey {
                shard,
                // Nobody learns an address of this key, so the history has only clear entries.
                viewing_key: SpendingKey::from_seed(&rand::random())
                    .viewing_key()
                    .clone(),
                clear_account: reserve.account,
                profile: None,
            };
            let setup = WalletSetup {
                key_derivation: KeyDerivation::Minimal,
                ..WalletSetup::new(directory, &self.network_file, shard)
            };
            Wallet::restore_view_only(&setup, key, "", options).await?
        };
        ensure!(
            (wallet.clear_address().account, wallet.shard()) == (reserve.account, shard),
            "{directory:?} holds the books of another account or shard"
        );
        write_message(&directory.join(PUBLIC_KEY_NAME), &reserve)?;
        Books { wallet, reserve }.report_status("").await
    }
}

impl Books {
    pub async fn open(directory: &Path, connection: &Connection) -> Result<Self> {
        let reserve = read_reserve_key(&directory.join(PUBLIC_KEY_NAME))
            .with_context(|| format!("{directory:?} holds no books; run `reserve open`"))?;
        let wallet = Wallet::open(directory, "", connection.build_options()?).await?;
        Ok(Self { wallet, reserve })
    }

    /// Returns a state that covers everything that was saved before the call.
    pub async fn fetch_state(&self) -> Result<ClearState> {
        let shard = self.wallet.shard();
        ensure!(
            !self.wallet.sync().await?.is_stale,
            WalletError::Stale { shard }
        );
        Ok(self.wallet.clear_account().read_state().await?)
    }

    /// Returns the saved transfer from the reserve with `number`, which counts from 1.
    pub async fn read_transfer(&self, number: u64) -> Result<Option<Payment>> {
        let payments = self.wallet.list_payments().await?.into_iter();
        let debits = payments.filter(|payment| payment.direction != Direction::Incoming);
        Ok((1..)
            .zip(debits)
            .find(|&(index, _)| index == number)
            .map(|(_, debit)| debit))
    }

    /// The text of the report starts with `heading`.
    pub async fn report_status(&self, heading: &str) -> Result<Report> {
        let (state, genesis) = (self.fetch_state().await?, self.wallet.genesis());
        let mut entries = self.wallet.list_statement().await?;
        entries.retain(|entry| entry.height <= Some(state.block_time.height));
        let (supply, address) = (
            Amount(genesis.supply()),
            self.wallet.clear_address().to_text(genesis.id()),
        );
        let (circulation, next_number) = (
            Amount(supply.0.saturating_sub(state.balance.0)),
            state.nonce + 1,
        );
        let (mut numbers, mut movements, mut text) = (1.., Vec::new(), heading.to_owned());
        for entry in entries {
            let number = (entry.direction != Direction::Incoming)
                .then(|| numbers.next())
                .flatten();
            let (
                time,
                HistoryEntry {
                    direction,
                    kind,
                    amount,
                    fee,
                    to,
                    height,
                    timestamp_ms,
                    ..
                },
            ) = (entry.format_time(), entry);
            text += &match number {
                Some(number) => format!(
                    "{time}  out {amount:>20}  number {number} to {}\n",
                    to.as_deref().unwrap_or("a private note")
                ),
                None => format!("{time}  in  {amount:>20}\n"),
            };
            movements.push(Movement {
                number,
                direction,
                kind,
                amount,
                fee,
                to,
                height,
                timestamp_ms,
            });
        }
        let ReserveKey { threshold, .. } = self.reserve;
        let (officer_count, fingerprint) = (
            self.reserve.officer_count(),
            self.reserve.compute_fingerprint(),
        );
        text += &format!(
            "Address:     {address}\nOfficers:    {threshold} of {officer_count}, fingerprint {fingerprint}\n\
             Supply:      {supply}\nReserve:     {}\nCirculation: {circulation}\nNext number: {next_number}",
            state.balance
        );
        let json = json!({
            "address": address,
            "threshold": threshold,
            "officer_count": officer_count,
            "fingerprint": fingerprint,
            "supply": supply,
            "reserve": state.balance,
            "circulation": circulation,
            "next_number": next_number,
            "as_of": state.block_time.height,
            "movements": movements,
        });
        Ok(Report::new(json, text))
    }
}
