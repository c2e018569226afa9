//! `address`, `viewing-key`, `sync`, `balance` and `history`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::json;
use shardnote_command::{
    files::write_secret,
    output::{Report, print_progress},
};
use shardnote_protocol::{address::TextForm, request::RequestKind};
use shardnote_wallet::{
    RequestTerms, Wallet, WalletError, format_history_csv, format_time, generate_payment_id,
};

use super::messages;
use super::results::{BalanceResult, Failure, SyncResult, build_report, describe_unpaid_wages};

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
pub(super) struct SyncArguments {
    /// In a light wallet, read only the days that have ended; run this daily at a random time
    #[arg(long = "background")]
    is_background: bool,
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
        wallet.check_not_moved().await?;
        let address = if self.is_clear {
            ensure!(!wallet.is_light(), WalletError::NO_CLEAR_ACCOUNT);
            wallet.clear_address().to_text(network_id)
        } else if self.is_new && wallet.is_light() {
            let terms = RequestTerms {
                id: generate_payment_id(),
                kind: RequestKind::Standing,
                amount: None,
                memo: None,
                lifetime: None,
            };
            let entry = wallet.create_new_sale(terms).await?;
            if entry.linkable {
                print_progress(messages::LINKABLE_REQUEST_WARNING);
            }
            entry.uri
        } else if wallet.is_light() {
            let (request, is_linkable) = wallet.generate_request().await?;
            if is_linkable {
                print_progress(messages::LINKABLE_REQUEST_WARNING);
            }
            request.to_payee_text(network_id)
        } else if self.is_new {
            wallet.generate_address().to_text(network_id)
        } else {
            wallet
                .read_default_request()
                .await?
                .to_payee_text(network_id)
        };
        if wallet.is_light() {
            print_progress(messages::STANDING_REQUEST_WARNING);
        }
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

/// Syncs, and warns of a stale result, of lagging chains and of unpaid wages.
pub(super) async fn sync_wallet(wallet: &Wallet) -> Result<SyncResult, WalletError> {
    let state = wallet.sync().await?;
    if state.is_stale {
        print_progress(messages::STALE_WARNING);
    }
    if let Some(state) = wallet.moves().read_state().await? {
        print_progress(&format!(
            "warning: this wallet has moved; {}",
            messages::describe_move(&state)
        ));
    }
    let result = SyncResult::read(wallet, state).await?;
    for chain in &result.lagging_chains {
        print_progress(&format!(
            "warning: {chain} is behind, so payments from and to other shards are delayed and may be refunded"
        ));
    }
    if !result.unpaid_wages.is_empty() {
        print_progress(&format!(
            "warning: {} refunded wage(s) are unpaid; `balance` lists them",
            result.unpaid_wages.len()
        ));
    }
    Ok(result)
}

/// Like [`sync_wallet`], but if the gateways fail, describes the stored state and the failure.
pub(super) async fn sync_or_read_stored_state(wallet: &Wallet) -> Result<SyncResult, WalletError> {
    match sync_wallet(wallet).await {
        Err(cause) if cause.is_gateway_failure() => {
            let state = wallet.read_sync_state().await?;
            let mut failure = Failure::new(&cause);
            failure.error = format!(
                "the sync failed, so the result is that of block {}: {}",
                state.height, failure.error
            );
            Ok(SyncResult {
                stale: true,
                failure: Some(failure),
                ..SyncResult::read(wallet, state).await?
            })
        }
        result => result,
    }
}

impl SyncArguments {
    pub async fn report_sync(self, wallet: &Wallet) -> Result<Report> {
        if self.is_background && wallet.reads_by_tags() {
            let sync = SyncResult::read(wallet, wallet.sync_closed_days().await?).await?;
            return Ok(Report::new(json!(sync), "Synced the days that have ended."));
        }
        let sync = sync_wallet(wallet).await?;
        let text = format!(
            "Synced shard {} up to block {}.\n{}",
            wallet.shard(),
            sync.height,
            describe_unpaid_wages(&sync.unpaid_wages, sync.has_moved)
        );
        Ok(Report::new(json!(sync), text))
    }
}

pub(super) async fn report_balance(wallet: &Wallet) -> Result<Report> {
    let result = BalanceResult::read(wallet, sync_or_read_stored_state(wallet).await?).await?;
    Ok(build_report(
        &result,
        result.format_text(),
        result.sync.failure.as_ref(),
    ))
}

/// Rule WALLET-4: reports `conflict` with the ids that a restored wallet must repeat.
async fn report_unverified_history(wallet: &Wallet, conflict: &Failure) -> Result<Report> {
    let payments = wallet.list_unverified_payments().await?;
    let mut text = format!(
        "Any of these entries may be undone. Compare them with the `history` of the restored wallet.\n\
         {:<21}{:<10}{:<13}{:>14}  {:<34}memo\n",
        "time (UTC)", "direction", "kind", "amount", "id"
    );
    for payment in &payments {
        text += &format!(
            "{}  {:<10}{:<13}{:>14}  {:<32}  {}\n",
            format_time(payment.timestamp_ms),
            payment.direction,
            payment.kind,
            payment.amount,
            payment.id,
            payment.memo
        );
    }
    let mut json = json!(conflict);
    json["unverified_payments"] = json!(payments);
    Ok(build_report(&json, text, Some(conflict)))
}

impl HistoryArguments {
    pub async fn report_history(self, wallet: &Wallet) -> Result<Report> {
        let sync = match sync_or_read_stored_state(wallet).await {
            Err(conflict @ WalletError::HistoryConflict { .. }) => {
                return report_unverified_history(wallet, &Failure::new(&conflict)).await;
            }
            result => result?,
        };
        let mut json = json!(sync);
        let entries = wallet.list_statement().await?;
        json["payments"] = json!(entries);
        if let Some(path) = self.csv_file {
            write_secret(&path, &format_history_csv(&entries))?;
            let text = format!("Wrote {} entries to {}.", entries.len(), path.display());
            return Ok(build_report(&json, text, sync.failure.as_ref()));
        }
        let mut text = format!(
            "{:<21}{:<10}{:<9}{:>14}{:>7}  {:<10}{:<34}{:<23}memo\n",
            "time (UTC)", "direction", "kind", "amount", "fee", "status", "id", "receipt"
        );
        for entry in entries {
            text += &format!(
                "{}  {:<10}{:<9}{:>14}{:>7}  {:<10}{:<32}  {:<23}{}\n",
                entry.format_time(),
                entry.direction,
                entry.kind,
                entry.amount,
                entry.fee,
                entry.status,
                entry.id,
                entry
                    .receipt
                    .map_or_else(String::new, |receipt| receipt.to_string()),
                entry.memo
            );
        }
        Ok(build_report(&json, text, sync.failure.as_ref()))
    }
}
