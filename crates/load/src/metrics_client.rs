//! Reads the `/metrics` page of a node or gateway.

use std::{io, sync::Arc, time::Duration};

use anyhow::Result;
use shardnote_devnet::Process;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        ClientConfig, RootCertStore, crypto,
        pki_types::{CertificateDer, ServerName, pem::PemObject},
    },
};

/// A paused or cut-off server is left out after this time.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub(crate) struct MetricsClient(TlsConnector);

impl MetricsClient {
    /// For servers with TLS, the client trusts only `ca_certificate_pem`.
    pub fn new(ca_certificate_pem: Option<&str>) -> Result<Self> {
        let mut authorities = RootCertStore::empty();
        if let Some(pem) = ca_certificate_pem {
            authorities.add(CertificateDer::from_pem_slice(pem.as_bytes())?)?;
        }
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(authorities)
            .with_no_client_auth();
        Ok(Self(Arc::new(config).into()))
    }

    /// Returns the whole HTTP response, or `None` after any failure.
    pub async fn fetch_text(&self, process: &Process) -> Option<String> {
        let fetch_text = async {
            let stream = TcpStream::connect((&*process.host, process.port)).await?;
            if !process.has_tls {
                return request_metrics(stream).await;
            }
            let name = ServerName::try_from(process.host.clone()).map_err(io::Error::other)?;
            request_metrics(self.0.connect(name, stream).await?).await
        };
        timeout(REQUEST_TIMEOUT, fetch_text).await.ok()?.ok()
    }
}

async fn request_metrics(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<String> {
    let mut text = String::new();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
    stream.flush().await?;
    stream.read_to_string(&mut text).await.map(|_| text)
}
