//! `move`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{ArgGroup, Args};
use serde_json::json;
use shardnote_command::{
    output::{Report, print_progress},
    wait_for_signal,
};
use shardnote_protocol::chain::ShardId;
use shardnote_wallet::{ErrorKind, MoveReport, PaymentOptions, RepaidWage, Wallet, WalletError};

use super::{
    WalletLocation, income::format_date, progress::ProgressPrinter, results::describe_unpaid_wages,
    secrets,
};

#[derive(Args)]
#[command(group = ArgGroup::new("destination").required(true).multiple(true))]
pub(super) struct MoveArguments {
    /// Move to a wallet on this shard, which the same mnemonic recovers. It does not stop a thief
    #[arg(long = "to-shard", value_name = "SHARD", group = "destination")]
    shard: Option<u8>,
    /// The directory of the new wallet. Without --to-shard, `create` it first: its mnemonic is read
    /// from stdin once [default: the old directory's name with -shard-SHARD]
    #[arg(long = "to-dir", value_name = "DIRECTORY", group = "destination")]
    successor_directory: Option<PathBuf>,
    /// End the refusals with `move_incomplete` in this wallet, for one fee, if you do not have the wallet
    /// whose move has not ended. Ids and invoices that it has paid can then be paid again
    #[arg(long = "close-incomplete", group = "destination", conflicts_with_all = ["shard", "successor_directory", "is_following"])]
    closes_incomplete_moves: bool,
    /// Keep forwarding income as it arrives, until interrupted
    #[arg(long = "follow")]
    is_following: bool,
    /// Move even if a shard or the root is behind; the money may then be delayed or refunded
    #[arg(long)]
    allow_delay: bool,
}

impl MoveArguments {
    pub async fn move_wallet(self, location: &WalletLocation) -> Result<Report> {
        let passphrase = location.read_passphrase()?;
        let wallet = location.open_with_passphrase(&passphrase).await?;
        anyhow::ensure!(!wallet.is_till(), WalletError::TillRestricted);
        anyhow::ensure!(!wallet.is_view_only(), WalletError::ViewOnly);
        let options = PaymentOptions {
            allow_delay: self.allow_delay,
            on_event: Some(ProgressPrinter::default().to_callback()),
            ..PaymentOptions::default()
        };
        if self.closes_incomplete_moves {
            let is_saved = wallet.moves().close_incomplete_moves(&options).await?;
            let text = match is_saved {
                true => "No unfinished move restricts this wallet any more.\n",
                false => {
                    "No unfinished move restricts this directory any more. Repeat this command for the other copies once the wallet has money for a fee.\n"
                }
            };
            return Ok(Report::new(
                json!({ "is_saved": is_saved }),
                text.to_string(),
            ));
        }
        let directory = self.resolve_directory(&location.directory)?;
        let (moves, wallet_options) = (wallet.moves(), location.connection.build_options()?);
        let mut mnemonic = None;
        if let Some(shard) = self.shard {
            let derived = moves.derive_successor(ShardId(shard), &options).await?;
            if !Wallet::exists(&directory) {
                (wallet.restore_successor(
                    &directory,
                    &derived,
                    &passphrase,
                    wallet_options.clone(),
                ))
                .await?;
            }
            mnemonic = Some(derived);
        }
        let successor = match Wallet::open(&directory, &passphrase, wallet_options.clone()).await {
            Err(WalletError::WrongPassphrase) => {
                Wallet::open(
                    &directory,
                    &secrets::read_successor_passphrase()?,
                    wallet_options,
                )
                .await
            }
            result => result,
        };
        let successor = successor.context("cannot open the new wallet")?;
        if !moves.is_successor(&successor).await? {
            let mnemonic = match mnemonic {
                Some(mnemonic) => mnemonic,
                None => {
                    print_progress(
                        "The money moves once you have entered the mnemonic of the new wallet.",
                    );
                    secrets::read_mnemonic()?
                }
            };
            successor.sync().await?;
            (moves.start_move(&successor, &mnemonic).await)
                .with_context(|| format!("cannot move to directory={directory:?}"))?;
        }
        let mut report = moves.continue_move(&successor, &options).await?;
        if self.is_following {
            print_progress("Forwarding income until interrupted.");
            tokio::select! {
                _ = wait_for_signal() => {}
                result = forward_income(&wallet, &successor, &options, &mut report) => result?,
            }
        }
        Ok(build_move_report(&successor, &directory, &report))
    }

    fn resolve_directory(&self, old_directory: &Path) -> Result<PathBuf> {
        if let Some(directory) = &self.successor_directory {
            return Ok(directory.clone());
        }
        let mut name = old_directory.canonicalize()?.into_os_string();
        name.push(format!(
            "-shard-{}",
            self.shard.expect("the group requires one option")
        ));
        Ok(name.into())
    }
}

/// Continues the move whenever the balance changes, and after each temporary failure.
async fn forward_income(
    wallet: &Wallet,
    successor: &Wallet,
    options: &PaymentOptions,
    report: &mut MoveReport,
) -> Result<(), WalletError> {
    let mut remaining_balance = None;
    loop {
        let step = async {
            wallet.poll_chain().await?;
            let balance = wallet.get_balance().await?;
            if remaining_balance != Some(balance) {
                let new_report = wallet.moves().continue_move(successor, options).await?;
                remaining_balance = (new_report.moved == report.moved).then_some(balance);
                *report = new_report;
            }
            Ok::<_, WalletError>(())
        };
        match step.await {
            Err(error) if error.kind() == ErrorKind::Unavailable => {
                print_progress(&format!(
                    "warning: forwarding is delayed, with error_code={}",
                    error.code()
                ));
            }
            result => result?,
        }
    }
}

fn describe_failed_move(report: &MoveReport) -> String {
    let remedy = match report.is_supplied_fee_spent {
        true => {
            "another copy of the old wallet has spent the fee that the new one supplies only once, so pay two fees to the old wallet"
        }
        false => "pay five fees to the new wallet if it has no money, and otherwise to the old one",
    };
    format!(
        "this move has not taken effect, because no money covers the fee of the transaction that tells all copies; {remedy}, and repeat this command. Until then, or until `move --close-incomplete` in the new directory, that one pays no id and no invoice"
    )
}

fn build_move_report(successor: &Wallet, directory: &Path, report: &MoveReport) -> Report {
    let (directory, shard) = (directory.to_string_lossy(), successor.shard());
    let fee = successor.genesis().fee;
    let mut text = match report.has_moved {
        true => format!(
            "Moved {} in all to the wallet in {directory}, on shard {shard}. Use that directory from now on.\n\
             Old addresses and tills still pay the old wallet. Repeat this command to forward that income.\n",
            report.moved
        ),
        false => format!("error: {}\n", describe_failed_move(report)),
    };
    if report.outflow.moved_elsewhere.0 > 0 {
        text += &format!(
            "warning: another move has paid {} to a different wallet. If you did not make it, someone else has the old mnemonic and that money.\n",
            report.outflow.moved_elsewhere
        );
    }
    if report.outflow.paid_elsewhere.0 > 0 {
        text += &format!(
            "warning: other copies have paid {} since this directory's last sync before the move. If you did not make these payments, which `history` lists, someone else has the old mnemonic and that money.\n",
            report.outflow.paid_elsewhere
        );
    }
    if report.has_incomplete_move {
        text += "warning: the new wallet pays no id and no invoice, because the move of a still earlier wallet has not ended. Move that wallet here too. If you have none, run `move --close-incomplete` in the new wallet.\n";
    }
    if !report.ids_in_transit.is_empty() {
        text += &format!(
            "Still in transit: \"{}\". Repeat this command later, which forwards what comes back and frees its id.\n",
            report.ids_in_transit.join("\", \"")
        );
    }
    if report.has_moved && report.unsaved_id_count > 0 {
        text += "Repeat it also once the new wallet has money for a fee. Until then, other copies of the new wallet pay no id and no invoice.\n";
    }
    for id in &report.unfinished_payrolls {
        text += &format!(
            "\nPayroll \"{id}\" was unfinished at the move. Repeat it in the new wallet with the same --id, which names the rows that the old wallet has paid, and pays the rest once you have removed those. If it refuses the whole id, because an amendment or another payment may have replaced a wage, remove what the `history` of either wallet shows as paid, and use a new --id.\n"
        );
    }
    text += &describe_unpaid_wages(&report.unpaid_wages, true);
    for RepaidWage { wage, new_id } in &report.repaid_wages {
        text += &format!(
            "Refunded: {} to {} of \"{}\"; a later payment has paid that amount there under \"{new_id}\"\n",
            wage.amount, wage.to, wage.id
        );
    }
    if !report.active_tills.is_empty() {
        text += &format!(
            "These tills still pay the old wallet, so replace their keys: {:?}\n",
            report.active_tills
        );
    }
    if report.open_claim_count > 0 {
        text += &format!(
            "{} claim code(s) of the old wallet are open, and whoever has the old mnemonic can take their money. To move it, run `claims reclaim --all` there, and repeat this command.\n",
            report.open_claim_count
        );
    }
    if !report.payers.is_empty() {
        text += "\nThese payers need a new address or request:\n";
    }
    for source in &report.payers {
        text += &format!("  {}", source.name.as_ref().unwrap_or(&source.address));
        if let (Some(amount), Some(timestamp_ms), Some(memo)) = (
            source.last_amount,
            source.last_timestamp_ms,
            &source.last_memo,
        ) {
            let (count, date) = (source.payment_count, format_date(timestamp_ms));
            text += &format!(": {count} payment(s), last {amount} on {date}  {memo}");
        }
        text += "\n";
    }
    let mut json = json!(report);
    json["directory"] = json!(directory);
    if !report.has_moved {
        json["error"] = json!(describe_failed_move(report));
        json["error_code"] = json!(WalletError::InsufficientPrivateFunds { fee }.code());
    }
    Report::new(json, text).with_success(report.has_moved)
}
