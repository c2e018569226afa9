//! `address`, `viewing-key`, `sync`, `balance` and `history`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::{Value, json};
use shardnote_command::{
    files::write_secret,
    output::{Report, print_progress},
};
use shardnote_protocol::{address::TextForm, request::PaymentUri};
use shardnote_wallet::{Balance, HistoryQuery, Wallet, WalletError, format_history_csv};

use super::schedule::BacklogWarning;

#[derive(Args)]
pub(super) struct AddressArguments {
    /// Print a fresh private address that nobody can link to the others
    #[arg(long = "new")]
    is_new: bool,
    /// Print the address of the clear account
    #[arg(long = "clear", conflicts_with = "is_new")]
    is_clear: bool,
}

#[derive(Args)]
pub(super) struct HistoryArguments {
    /// Write the history to this CSV file instead of printing a table
    #[arg(long = "csv", value_name = "FILE")]
    csv_file: Option<PathBuf>,
}

impl AddressArguments {
    pub async fn report_address(self, wallet: &Wallet) -> Result<Report> {
        let network_id = wallet.genesis().id();
        let address = if self.is_clear {
            ensure!(!wallet.is_light(), WalletError::LightClearAccount);
            wallet.clear_address().to_text(network_id)
        } else if self.is_new {
            let request = PaymentUri::from_address(wallet.generate_address());
            (wallet.register_request(request).await?).to_payee_text(network_id)
        } else {
            wallet.default_request().to_payee_text(network_id)
        };
        Ok(Report::new(
            json!({ "address": address, "shard": wallet.shard() }),
            address,
        ))
    }
}

pub(super) fn report_viewing_key(wallet: &Wallet) -> Report {
    print_progress("Note: this key shows every past and future payment, and cannot be revoked.");
    let key = wallet.view_only_key().to_text(wallet.genesis().id());
    Report::new(json!({ "viewing_key": key }), key)
}

/// Syncs, warns if the result is stale, and returns the JSON keys that say how new it is.
pub(super) async fn sync_wallet(wallet: &Wallet) -> Result<Value> {
    let state = wallet.sync().await?;
    (BacklogWarning::default().report_state(wallet, state)).await?;
    if state.is_stale {
        print_progress(&format!(
            "warning: the newest block that any gateway serves is {} s old, so newer payments may be missing",
            state.age_ms / 1000
        ));
    }
    Ok(
        json!({ "height": state.height, "timestamp_ms": state.timestamp_ms, "stale": state.is_stale, "backlog": state.backlog_age_ms.is_some() }),
    )
}

/// Like [`sync_wallet`], but if the gateways fail, describes the stored state and adds `error`.
async fn sync_or_read_stored_state(wallet: &Wallet) -> Result<Value> {
    match sync_wallet(wallet).await {
        Err(error)
            if error
                .downcast_ref()
                .is_some_and(WalletError::is_gateway_failure) =>
        {
            let state = wallet.read_sync_state().await?;
            let error = format!(
                "the sync failed, so the result is that of block {}: {error}",
                state.height
            );
            print_progress(&format!("error: {error}"));
            Ok(
                json!({ "height": state.height, "timestamp_ms": state.timestamp_ms, "stale": true, "backlog": state.backlog_age_ms.is_some(), "error": error }),
            )
        }
        result => result,
    }
}

/// Returns a report that exits with 1 if `json` has an `error`.
fn build_report(json: Value, text: String) -> Report {
    let is_success = json.get("error").is_none();
    Report::new(json, text).with_success(is_success)
}

pub(super) async fn report_sync(wallet: &Wallet) -> Result<Report> {
    let json = sync_wallet(wallet).await?;
    let text = format!(
        "Synced shard {} up to block {}.",
        wallet.shard(),
        json["height"]
    );
    Ok(Report::new(json, text))
}

/// Adds the stored balances to `json`, and returns them as text too.
pub(super) async fn read_balance(wallet: &Wallet, mut json: Value) -> Result<(Value, String)> {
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
    let (json, text) = read_balance(wallet, sync_or_read_stored_state(wallet).await?).await?;
    Ok(build_report(json, text))
}

impl HistoryArguments {
    pub async fn report_history(self, wallet: &Wallet) -> Result<Report> {
        let mut json = sync_or_read_stored_state(wallet).await?;
        let entries = wallet.list_history(HistoryQuery::default()).await?;
        json["payments"] = json!(entries);
        if let Some(path) = self.csv_file {
            write_secret(&path, &format_history_csv(&entries))?;
            let text = format!("Wrote {} entries to {}.", entries.len(), path.display());
            return Ok(build_report(json, text));
        }
        let mut text = format!(
            "{:<21}{:<10}{:<9}{:>14}{:>7}  {:<10}{:<34}memo\n",
            "time (UTC)", "direction", "kind", "amount", "fee", "status", "id"
        );
        for entry in entries {
            text += &format!(
                "{}  {:<10}{:<9}{:>14}{:>7}  {:<10}{:<32}  {}\n",
                entry.format_time(),
                entry.direction,
                entry.kind,
                entry.amount,
                entry.fee,
                entry.status,
                entry.id,
                entry.memo
            );
        }
        Ok(build_report(json, text))
    }
}
