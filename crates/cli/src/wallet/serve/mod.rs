//! `serve`: the wallet's HTTP/JSON API. `docs/integration.md` describes it, and `/openapi.json` specifies it.

mod approvals;
mod commands;
mod coverage;
mod database;
mod document;
mod error;
mod extract;
mod redaction;
mod router;
mod routes;
mod service;
mod tokens;
mod webhooks;

use std::{
    env,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rand::RngExt;
use serde_json::json;
use shardnote_api::server::{Limits, ServerOptions, TlsFiles, serve_router};
use shardnote_command::{
    files::{read_text, write_wallet_file},
    output::{Report, print_progress},
    wait_for_signal,
};
use shardnote_protocol::amount::Amount;
use shardnote_wallet::Wallet;
use tokio::{net::TcpListener, sync::watch};

pub(super) use self::commands::{TokenAction, WebhookAction};
use self::{
    database::Database,
    service::Service,
    tokens::{Authenticator, WALLET_TOKEN_NAME},
};
use super::poller::{PollStatus, follow_chain};

const TOKEN_VARIABLE: &str = "SHARDNOTE_API_TOKEN";
/// For the databases, and the connections to gateways and to the receivers of webhooks.
const RESERVED_DESCRIPTOR_COUNT: u64 = 256;
const MIN_TOKEN_BYTE_COUNT: usize = 16;

#[derive(Args)]
pub(super) struct ServeArguments {
    /// A loopback address, or any address with TLS; port 0 picks a free port
    #[arg(
        long = "listen",
        value_name = "IP:PORT",
        default_value = "127.0.0.1:8650"
    )]
    listen_address: SocketAddr,
    /// Serve TLS 1.3 with the certificate chain in this PEM file
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The PEM file of the certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Require a second token's approval for whatever would make the API spend more than this in 24 hours
    #[arg(
        long = "approval-above",
        value_name = "AMOUNT",
        allow_hyphen_values = true
    )]
    approval_limit: Option<Amount>,
    /// Merge notes in the background once there are more than this many; 0 never does [default: 64, or
    /// 0 for a light wallet, because a sweep shows the gateways that it was paid often]
    #[arg(long = "sweep-above", value_name = "COUNT")]
    max_note_count: Option<usize>,
}

impl ServeArguments {
    pub async fn serve_wallet(self, wallet: Wallet, directory: &Path) -> Result<Report> {
        let address = self.listen_address;
        let tls_acceptor = (self.tls_certificate.zip(self.tls_key))
            .map(|(certificate_file, key_file)| {
                TlsFiles {
                    certificate_file,
                    key_file,
                }
                .load_acceptor()
            })
            .transpose()?;
        ensure!(
            address.ip().is_loopback() || tls_acceptor.is_some(),
            "--listen={address} is not a loopback address, so it needs --tls-certificate and --tls-key"
        );
        let database = Database::open(directory)?;
        let authenticator = Arc::new(Authenticator::new(&database, &load_token(directory)?)?);
        let listener = (TcpListener::bind(address).await)
            .with_context(|| format!("cannot listen on {address}"))?;
        let scheme = if tls_acceptor.is_some() {
            "https"
        } else {
            "http"
        };
        let url = format!("{scheme}://{}", listener.local_addr()?);
        let options = ServerOptions {
            tls_acceptor,
            ..build_server_options(Arc::clone(&authenticator))
        };
        let (poll_sender, mut poll_receiver) = watch::channel(PollStatus::default());
        let service = Service::new(
            wallet.clone(),
            database,
            authenticator,
            self.approval_limit,
            poll_receiver.clone(),
        );
        let router = router::build_router(service.clone());
        let sweeper = wallet.sweeper();
        let sweeps = async {
            // A script that waits for this line gets 503 only if the first sync has failed.
            drop(poll_receiver.changed().await);
            print_progress(&format!("Listening on {url}"));
            drop(poll_receiver.wait_for(|status| status.has_synced).await);
            if self.approval_limit.is_some() {
                // After a failure, each request that spends tries again and gets the error.
                drop(approvals::restore_lost_charges(&service).await);
            }
            let report_error = |error| {
                print_progress(&format!(
                    "warning: the background sweep will be repeated: {error}"
                ));
            };
            sweeper
                .sweep_in_background(self.max_note_count, report_error)
                .await
        };
        // Every payment is stored before it is submitted, so stopping at any point is safe.
        tokio::select! {
            never = serve_router(listener, router, options) => match never {},
            Err(error) = follow_chain(&wallet, poll_sender) => return Err(error.into()),
            never = sweeps => match never {},
            never = webhooks::deliver_webhooks(service.clone()) => match never {},
            result = wait_for_signal() => result.map(drop)?,
        }
        Ok(Report::new(json!({ "url": url }), ""))
    }
}

/// Many clients can share one address, and each route has its own, lower limit for the body.
fn build_server_options(authenticator: Arc<Authenticator>) -> ServerOptions {
    let limits = Limits::for_bulk_clients();
    ServerOptions {
        max_request_bytes: Some(limits.client_max_buffered_bytes as usize),
        limits,
        token_check: Some(Arc::new(move |headers| {
            matches!(authenticator.find_caller(headers), Ok(Some(_)))
        })),
        reserved_descriptor_count: RESERVED_DESCRIPTOR_COUNT,
        ..ServerOptions::default()
    }
}

/// Returns the token of the environment, or that of the wallet, which the first call creates.
fn load_token(directory: &Path) -> Result<String> {
    let path = directory.join(WALLET_TOKEN_NAME);
    let token = match env::var_os(TOKEN_VARIABLE) {
        Some(token) => token.to_string_lossy().into_owned(),
        None => {
            if !path.exists() {
                write_wallet_file(&path, &hex::encode(rand::rng().random::<[u8; 32]>()))?;
            }
            print_progress(&format!("The bearer token is in {}", path.display()));
            read_text(&path)?.trim().to_owned()
        }
    };
    ensure!(
        token.len() >= MIN_TOKEN_BYTE_COUNT && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "the token in {TOKEN_VARIABLE} or {path:?} must have at least {MIN_TOKEN_BYTE_COUNT} printable ASCII characters and no space"
    );
    Ok(token)
}
