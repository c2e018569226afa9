//! `serve`: the wallet's HTTP/JSON API, which `openapi.json` specifies.

mod error;
mod routes;

use std::{env, net::SocketAddr, path::Path};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rand::RngExt;
use serde_json::json;
use shardnote_api::server::{Limits, ServerOptions, TokenCheck, serve_router};
use shardnote_command::{
    files::{read_text, write_wallet_file},
    output::{Report, print_progress},
    wait_for_signal,
};
use shardnote_wallet::Wallet;
use tokio::{net::TcpListener, sync::watch};

use super::poller::follow_chain;

const TOKEN_VARIABLE: &str = "SHARDNOTE_API_TOKEN";
const TOKEN_FILE_NAME: &str = "api-token";
/// For the database and the connections to gateways.
const RESERVED_DESCRIPTOR_COUNT: u64 = 128;
const MIN_TOKEN_BYTE_COUNT: usize = 16;

#[derive(Args)]
pub(super) struct ServeArguments {
    /// A loopback address; port 0 picks a free port
    #[arg(
        long = "listen",
        value_name = "IP:PORT",
        default_value = "127.0.0.1:8650"
    )]
    listen_address: SocketAddr,
    /// Merge notes in the background once there are more than this many; 0 never does [default: 64, or
    /// 0 for a light wallet, because a sweep shows the gateways that it was paid often]
    #[arg(long = "sweep-above", value_name = "COUNT")]
    max_note_count: Option<usize>,
}

impl ServeArguments {
    pub async fn serve_wallet(self, wallet: Wallet, directory: &Path) -> Result<Report> {
        let address = self.listen_address;
        ensure!(
            address.ip().is_loopback(),
            "--listen={address} is not a loopback address; the API has no TLS, so reach it from other machines through a TLS proxy or a tunnel"
        );
        let token = load_token(directory)?;
        let listener = (TcpListener::bind(address).await)
            .with_context(|| format!("cannot listen on {address}"))?;
        let (poll_sender, mut poll_receiver) = watch::channel(false);
        let token_check = routes::create_token_check(&token);
        let router =
            routes::build_router(wallet.clone(), token_check.clone(), poll_receiver.clone());
        let url = format!("http://{}", listener.local_addr()?);
        let sweeper = wallet.sweeper();
        let sweeps = async {
            // A script that waits for this line gets 503 only if the first sync has failed.
            drop(poll_receiver.changed().await);
            print_progress(&format!("Listening on {url}"));
            drop(poll_receiver.wait_for(|has_synced| *has_synced).await);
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
            never = serve_router(listener, router, build_server_options(token_check)) => match never {},
            Err(error) = follow_chain(&wallet, poll_sender) => return Err(error.into()),
            never = sweeps => match never {},
            result = wait_for_signal() => result.map(drop)?,
        }
        Ok(Report::new(json!({ "url": url }), ""))
    }
}

/// All clients share the loopback address, and each route has its own, lower limit for the body.
fn build_server_options(token_check: TokenCheck) -> ServerOptions {
    let limits = Limits::for_bulk_clients();
    ServerOptions {
        max_request_bytes: Some(limits.client_max_buffered_bytes as usize),
        limits,
        token_check: Some(token_check),
        reserved_descriptor_count: RESERVED_DESCRIPTOR_COUNT,
        ..ServerOptions::default()
    }
}

/// Returns the token of the environment, or that of the wallet, which the first call creates.
fn load_token(directory: &Path) -> Result<String> {
    let path = directory.join(TOKEN_FILE_NAME);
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

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    fn assert_integer_formats(value: &Value) {
        if value["type"] == "integer" || value["type"] == json!(["integer", "null"]) {
            assert_eq!(value["format"], "int64", "{value}");
        }
        let fields = value
            .as_object()
            .into_iter()
            .flat_map(|object| object.values());
        fields
            .chain(value.as_array().into_iter().flatten())
            .for_each(assert_integer_formats);
    }

    /// Generated clients give an integer without a format 32 bits.
    #[test]
    fn every_integer_of_the_openapi_document_has_64_bits() {
        assert_integer_formats(&serde_json::from_str(include_str!("openapi.json")).unwrap());
    }
}
