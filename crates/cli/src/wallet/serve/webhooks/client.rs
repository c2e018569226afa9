//! Signs and posts one message. The client follows no redirect and uses no proxy.

use std::{net::IpAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::{
    body::Bytes,
    http::{Request, StatusCode, Uri, header},
};
use base64::{Engine, engine::general_purpose::STANDARD};
use hmac::{Hmac, KeyInit, Mac};
use http_body_util::{BodyExt, Full, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use jiff::{Timestamp, fmt::rfc2822::DateTimeParser};
use sha2::Sha256;
use shardnote_command::get_unix_time_ms;
use tokio::time::{Instant, timeout_at};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs};

use super::events::Message;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_URL_BYTE_COUNT: usize = 2048;
/// A longer response closes its connection.
const MAX_RESPONSE_BYTE_COUNT: usize = 16 << 10;

/// The connections to one receiver.
#[derive(Clone)]
pub(super) struct WebhookClient(Client<HttpsConnector<HttpConnector>, Full<Bytes>>);

#[derive(Clone, Default)]
pub(super) struct DeliveryFailure {
    /// It holds nothing that the receiver has written.
    pub cause: String,
    /// The receiver wants no more messages.
    pub is_gone: bool,
    /// The status concerns the receiver and not the message, so all messages wait.
    pub is_overloaded: bool,
    pub retry_after: Duration,
}

/// Parses the seconds or the date of a `Retry-After` (RFC 9110, section 10.2.3).
fn parse_retry_after(text: &str, now: Timestamp) -> Option<Duration> {
    text.parse().map(Duration::from_secs).ok().or_else(|| {
        let date = DateTimeParser::new().parse_timestamp(text).ok()?;
        date.duration_since(now).try_into().ok()
    })
}

/// Messages hold amounts, so only loopback may get them in plaintext.
pub(super) fn parse_url(text: &str) -> Result<Uri> {
    ensure!(
        text.len() <= MAX_URL_BYTE_COUNT,
        "it has more than {MAX_URL_BYTE_COUNT} bytes"
    );
    let url: Uri = text.parse()?;
    let authority = url.authority().context("it has no host")?;
    ensure!(
        !authority.as_str().contains('@'),
        "it has a user name or a password; verify the signature instead"
    );
    let host = authority.host();
    ensure!(
        !host.is_empty() && (authority.as_str() == host || authority.port_u16().is_some()),
        "its host or port is invalid"
    );
    let is_loopback = host == "localhost"
        || (host.trim_matches(['[', ']']).parse())
            .is_ok_and(|address: IpAddr| address.is_loopback());
    ensure!(
        url.scheme_str() == Some("https") || (url.scheme_str() == Some("http") && is_loopback),
        "it must start with https://, or with http:// for a loopback address"
    );
    Ok(url)
}

/// Returns the value of `webhook-signature`.
fn sign_message(secret: &[u8], message: &Message, timestamp: u64) -> String {
    let mut mac = Hmac::<Sha256>::new_from_slice(secret).expect("HMAC takes any key");
    mac.update(format!("{}.{timestamp}.{}", message.id, message.body).as_bytes());
    format!("v1,{}", STANDARD.encode(mac.finalize().into_bytes()))
}

impl WebhookClient {
    /// It trusts the system's certificate authorities, or those of `SSL_CERT_FILE`.
    pub fn new() -> Self {
        let mut authorities = RootCertStore::empty();
        authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .expect("the provider has the default versions")
            .with_root_certificates(authorities)
            .with_no_client_auth();
        let mut tcp_connector = HttpConnector::new();
        tcp_connector.enforce_http(false);
        tcp_connector.set_nodelay(true);
        let connector = (HttpsConnectorBuilder::new()
            .with_tls_config(config)
            .https_or_http())
        .enable_http1()
        .wrap_connector(tcp_connector);
        Self(
            Client::builder(TokioExecutor::new())
                .pool_timer(TokioTimer::new())
                .build(connector),
        )
    }

    pub async fn post_message(
        &self,
        url: &str,
        secret: &[u8],
        message: &Message,
    ) -> Result<(), DeliveryFailure> {
        let (deadline, timestamp) = (Instant::now() + REQUEST_TIMEOUT, get_unix_time_ms() / 1000);
        let send_request = async {
            let request = Request::post(url)
                .header(header::CONTENT_TYPE, "application/json")
                .header(header::USER_AGENT, "shardnote")
                .header("webhook-id", &message.id)
                .header("webhook-timestamp", timestamp)
                .header(
                    "webhook-signature",
                    sign_message(secret, message, timestamp),
                )
                .body(Full::from(message.body.clone()))?;
            let response = timeout_at(deadline, self.0.request(request)).await;
            anyhow::Ok(
                response.with_context(|| format!("no response within {REQUEST_TIMEOUT:?}"))??,
            )
        };
        let response = send_request.await.map_err(|error| DeliveryFailure {
            cause: format!("{error:#}"),
            ..DeliveryFailure::default()
        })?;
        let (parts, body) = response.into_parts();
        // Only a connection whose response was read is reused.
        drop(
            timeout_at(
                deadline,
                Limited::new(body, MAX_RESPONSE_BYTE_COUNT).collect(),
            )
            .await,
        );
        if parts.status.is_success() {
            return Ok(());
        }
        let retry_after = (parts.headers.get(header::RETRY_AFTER))
            .and_then(|value| parse_retry_after(value.to_str().ok()?, Timestamp::now()));
        Err(DeliveryFailure {
            cause: format!("the receiver answered {}", parts.status),
            is_gone: parts.status == StatusCode::GONE,
            is_overloaded: matches!(parts.status.as_u16(), 429 | 502..=504),
            retry_after: retry_after.unwrap_or_default(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_has_seconds_or_a_date() {
        let now = "2027-01-10T12:00:00Z".parse().unwrap();
        for (text, expected_seconds) in [
            ("120", Some(120)),
            ("Sun, 10 Jan 2027 12:10:00 GMT", Some(600)),
            ("Sun, 10 Jan 2027 11:00:00 GMT", None),
            ("soon", None),
        ] {
            let expected = expected_seconds.map(Duration::from_secs);
            assert_eq!(parse_retry_after(text, now), expected, "{text}");
        }
    }

    #[test]
    fn only_loopback_gets_plaintext() {
        for (url, is_valid) in [
            ("https://shop.example/hook?key=1", true),
            ("http://127.0.0.1:8080/hook", true),
            ("http://[::1]/hook", true),
            ("http://localhost", true),
            ("http://shop.example/hook", false),
            ("http://localhost.shop.example/", false),
            ("http://127.0.0.1@shop.example/", false),
            ("https://user:password@shop.example/", false),
            ("https://shop.example:99999/", false),
            ("ftp://127.0.0.1/", false),
            ("shop.example", false),
            ("/hook", false),
        ] {
            assert_eq!(parse_url(url).is_ok(), is_valid, "{url}");
        }
    }
}
