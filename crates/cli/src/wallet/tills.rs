//! `till add`, `till retire`, `till list` and `till rescan`.

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use shardnote_command::output::{Report, print_progress};
use shardnote_protocol::{address::TextForm, text::Memo};
use shardnote_wallet::{PaymentOptions, Wallet};

use super::{account::sync_wallet, progress::ProgressPrinter};

#[derive(Subcommand)]
pub(super) enum TillAction {
    /// Add a till for one fee and print its key, for `import-till-key`; repeating it prints the same key
    Add(AddArguments),
    /// Stop a till from issuing invoices, for one fee; its earlier invoices still pay the shop
    Retire(NameArgument),
    /// Sync and list the tills
    List,
    /// Scan the whole ledger for the payments to retired tills that release 0.2.0 skipped
    Rescan,
}

#[derive(Args)]
pub(super) struct NameArgument {
    /// Your name for the till, of up to 64 bytes
    name: Memo,
}

#[derive(Args)]
pub(super) struct AddArguments {
    #[command(flatten)]
    till: NameArgument,
    /// Make a new till scan the whole ledger through any one gateway, instead of reading by tags
    #[arg(long = "scan")]
    reads_by_scanning: bool,
}

impl TillAction {
    pub async fn run_action(self, wallet: &Wallet) -> Result<Report> {
        let options = PaymentOptions {
            on_event: Some(ProgressPrinter::default().to_callback()),
            ..PaymentOptions::default()
        };
        match self {
            Self::Add(arguments) => {
                let (tills, name) = (wallet.tills(), &arguments.till.name);
                let (entry, key) = match arguments.reads_by_scanning {
                    true => tills.add_till_with_scheme(name, None, &options).await?,
                    false => tills.add_till(name, &options).await?,
                };
                print_progress(
                    "Note: this key shows the till's own sales and nothing else. Give it to one till only.",
                );
                let (mut json, key) = (json!(entry), key.to_text(wallet.genesis().id()));
                json["till_key"] = json!(key);
                Ok(Report::new(json, key))
            }
            Self::Retire(NameArgument { name }) => {
                let entry = wallet.tills().retire_till(&name, &options).await?;
                Ok(Report::new(
                    json!(entry),
                    format!("Till {name} is retired."),
                ))
            }
            Self::List => report_tills(wallet).await,
            Self::Rescan => {
                wallet.tills().rescan_retired_tills().await?;
                report_tills(wallet).await
            }
        }
    }
}

async fn report_tills(wallet: &Wallet) -> Result<Report> {
    let mut json = json!(sync_wallet(wallet).await?);
    let entries = wallet.tills().list_tills().await?;
    json["tills"] = json!(entries);
    let mut text = String::from("index  status   name\n");
    for entry in entries {
        let status = entry.retired_at_ms.map_or("active", |_| "retired");
        text += &format!("{:>5}  {status:<9}{}\n", entry.index, entry.name);
    }
    Ok(Report::new(json, text))
}
