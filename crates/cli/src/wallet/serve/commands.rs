//! `token` and `webhook`. They also apply to a server that is running.

use std::path::Path;

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use shardnote_command::output::{Report, print_progress};
use shardnote_wallet::Wallet;

use super::{
    database::{Database, get_time_ms},
    tokens::{self, Scope, format_scopes},
    webhooks::{self, EventType, NewWebhook, WebhookEntry},
};

#[derive(Subcommand)]
pub(in crate::wallet) enum TokenAction {
    /// Make a token and print it, once
    Create {
        /// Your name for the token
        name: String,
        /// What it may do; may be repeated
        #[arg(
            long = "scope",
            value_name = "SCOPE",
            required = true,
            value_delimiter = ','
        )]
        scopes: Vec<Scope>,
    },
    /// List the tokens, without their secrets
    List,
    /// Revoke a token, and end the approvals that it has requested or given
    Revoke { name: String },
}

#[derive(Subcommand)]
pub(in crate::wallet) enum WebhookAction {
    /// Add a receiver of later events and print its secret; repeating it prints the same secret
    Create {
        /// Your name for the webhook
        name: String,
        /// An https URL, or an http URL on loopback
        #[arg(long)]
        url: String,
        /// What it receives; may be repeated
        #[arg(
            long = "event",
            value_name = "TYPE",
            default_value = "invoice.paid",
            value_delimiter = ','
        )]
        events: Vec<EventType>,
    },
    /// List the webhooks with their undelivered messages
    List,
    /// Enable a webhook, and make `serve` send its undelivered messages now
    Retry { name: String },
    /// Delete a webhook and its undelivered messages
    Delete { name: String },
}

impl TokenAction {
    pub async fn run_action(self, directory: &Path) -> Result<Report> {
        let database = Database::open(directory)?;
        let report = database.run_transaction(move |transaction| {
            Ok(match self {
                Self::Create { name, scopes } => {
                    let scopes = scopes.into_iter().collect();
                    let created = tokens::create_token(transaction, &name, &scopes, get_time_ms())?;
                    print_progress("Note: the wallet stores only a digest of this token, and cannot show it again.");
                    Report::new(json!(created), created.token)
                }
                Self::List => {
                    let list = tokens::list_tokens(transaction)?;
                    let mut text = format!("status   {:<20} name\n", "scopes");
                    for entry in &list.tokens {
                        let status = entry.revoked_at_ms.map_or("active", |_| "revoked");
                        text += &format!("{status:<9}{:<20} {}\n", format_scopes(&entry.scopes), entry.name);
                    }
                    text += "The wallet's own token, in `api-token`, has the scopes invoice,read,spend.";
                    Report::new(json!(list), text)
                }
                Self::Revoke { name } => {
                    let entry = tokens::revoke_token(transaction, &name, get_time_ms())?;
                    Report::new(json!(entry), format!("Token {name} is revoked."))
                }
            })
        });
        Ok(report.await.unwrap_or_else(|error| error.to_report()))
    }
}

impl WebhookAction {
    pub async fn run_action(self, wallet: &Wallet, directory: &Path) -> Result<Report> {
        let database = Database::open(directory)?;
        let report = match self {
            Self::Create { name, url, events } => {
                let terms = NewWebhook {
                    name,
                    url,
                    events: events.into_iter().collect(),
                };
                let feed = wallet.create_history_feed();
                let created = webhooks::create_webhook(wallet, &feed, &database, terms).await;
                created.map(|created| Report::new(json!(created), created.secret))
            }
            Self::List => {
                let list =
                    database.run_transaction(|transaction| webhooks::list_webhooks(transaction));
                list.await.map(|list| {
                    let text: String = list.webhooks.iter().map(describe_webhook).collect();
                    Report::new(json!(list), text)
                })
            }
            Self::Retry { name } => {
                let entry = database.run_transaction(move |transaction| {
                    webhooks::retry_webhook(transaction, &name)
                });
                (entry.await).map(|entry| Report::new(json!(entry), describe_webhook(&entry)))
            }
            Self::Delete { name } => {
                let entry = webhooks::delete_webhook(wallet, &database, name).await;
                entry.map(|entry| {
                    let text = format!(
                        "Webhook {} is deleted, with {} undelivered message(s).",
                        entry.name, entry.pending_count
                    );
                    Report::new(json!(entry), text)
                })
            }
        };
        Ok(report.unwrap_or_else(|error| error.to_report()))
    }
}

/// Returns whole lines.
fn describe_webhook(entry: &WebhookEntry) -> String {
    let events: Vec<_> = entry.events.iter().map(EventType::to_string).collect();
    let mut text = format!(
        "{}: {} to {}\n  {} undelivered",
        entry.name,
        events.join(","),
        entry.url,
        entry.pending_count
    );
    if entry.disabled {
        text += "; disabled until `webhook retry`";
    }
    if let Some(error) = &entry.last_error {
        text += &format!("; {error}");
    }
    text + "\n"
}
