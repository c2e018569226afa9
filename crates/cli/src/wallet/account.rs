//! `address`, `sync`, `balance` and `history`.

use anyhow::Result;
use clap::Args;
use serde_json::{Value, json};
use shardnote_protocol::{address::TextForm, amount::Amount};
use shardnote_wallet::{Balance, Wallet};

use crate::output::{Report, print_progress};

#[derive(Args)]
pub(super) struct AddressArguments {
    /// Print a fresh private address that nobody can link to the others
    #[arg(long = "new")]
    is_new: bool,
    /// Print the address of the clear account
    #[arg(long = "clear", conflicts_with = "is_new")]
    is_clear: bool,
}

impl AddressArguments {
    pub fn report_address(self, wallet: &Wallet) -> Report {
        let network_id = wallet.get_genesis().get_id();
        let address = if self.is_clear {
            wallet.get_clear_address().to_text(network_id)
        } else if self.is_new {
            wallet.generate_address().to_text(network_id)
        } else {
            wallet.get_address().to_text(network_id)
        };
        Report::new(
            json!({ "address": address, "shard": wallet.get_shard() }),
            address,
        )
    }
}

/// Syncs, warns if the result is stale, and returns the JSON keys that say how new it is.
async fn sync_wallet(wallet: &Wallet) -> Result<Value> {
    let state = wallet.sync().await?;
    if state.is_stale {
        print_progress(&format!(
            "warning: the newest block that any gateway serves is {} s old, so newer payments may be missing",
            state.age_ms / 1000
        ));
    }
    Ok(
        json!({ "height": state.height, "timestamp_ms": state.timestamp_ms, "stale": state.is_stale }),
    )
}

pub(super) async fn report_sync(wallet: &Wallet) -> Result<Report> {
    let json = sync_wallet(wallet).await?;
    let text = format!(
        "Scanned shard {} up to block {}.",
        wallet.get_shard(),
        json["height"]
    );
    Ok(Report::new(json, text))
}

/// Syncs and returns the balances as JSON and as text.
pub(super) async fn fetch_balance(wallet: &Wallet) -> Result<(Value, String)> {
    let mut json = sync_wallet(wallet).await?;
    let Balance {
        private,
        clear,
        pending,
    } = wallet.get_balance().await?;
    let mut text = String::new();
    for (name, amount) in [("private", private), ("clear", clear), ("pending", pending)] {
        json[name] = json!(amount);
        text += &format!("{name:<8}{amount:>18}\n");
    }
    Ok((json, text))
}

pub(super) async fn report_balance(wallet: &Wallet) -> Result<Report> {
    let (json, text) = fetch_balance(wallet).await?;
    Ok(Report::new(json, text))
}

pub(super) async fn report_history(wallet: &Wallet) -> Result<Report> {
    let mut json = sync_wallet(wallet).await?;
    let network_id = wallet.get_genesis().get_id();
    let mut text = format!(
        "{:<21}{:<10}{:<9}{:>14}{:>7}  {:<10}{:<34}memo\n",
        "time (UTC)", "direction", "kind", "amount", "fee", "status", "id"
    );
    let mut entries = Vec::new();
    for payment in wallet.list_payments().await? {
        let (amount, fee) = (Amount(payment.amount), Amount(payment.fee));
        let time = jiff::Timestamp::from_millisecond(payment.timestamp_ms.try_into()?)?;
        text += &format!(
            "{}  {:<10}{:<9}{amount:>14}{fee:>7}  {:<10}{:<32}  {}\n",
            time.strftime("%F %T"),
            payment.direction,
            payment.kind,
            payment.status,
            payment.id,
            payment.memo
        );
        entries.push(json!({
            "id": payment.id.to_string(),
            "part_index": payment.part_index,
            "direction": payment.direction,
            "kind": payment.kind,
            "amount": amount,
            "fee": fee,
            "status": payment.status,
            "to": payment.payee.map(|payee| payee.to_text(network_id)),
            "memo": payment.memo.to_string(),
            "height": payment.height,
            "timestamp_ms": payment.timestamp_ms,
        }));
    }
    json["payments"] = entries.into();
    Ok(Report::new(json, text))
}
