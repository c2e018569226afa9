//! Records what real processes send and log.

use std::{
    fs::{self, File},
    io::{self, Read},
    net::Ipv4Addr,
    path::PathBuf,
    sync::{Arc, Mutex},
    thread::{self, JoinHandle},
};

use anyhow::Result;
use axum::{Router, body::Body, extract::Request, http::StatusCode};
use http_body_util::BodyExt;
use nix::{sys::stat::Mode, unistd::mkfifo};
use shardnote_api::{
    Limits,
    server::{ServerOptions, serve_router},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tonic::transport::Endpoint;
use tower::ServiceExt;

/// The headers and bodies that passed through HTTP/2 proxies, without framing or compression.
#[derive(Clone, Default)]
pub(crate) struct MessageLog(Arc<Mutex<Vec<Vec<u8>>>>);

impl MessageLog {
    /// Returns the URL of a new proxy to `url`, which runs as long as the runtime.
    pub async fn start_proxy(&self, url: String) -> Result<String> {
        let channel = Endpoint::from_shared(url)?.connect_lazy();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let proxy_url = format!("http://{}", listener.local_addr()?);
        let log = self.clone();
        let forward_request = move |request: Request| async move {
            let headers = format!("{} {:?}", request.uri(), request.headers());
            let request = request.map(|body| log.record_message(headers, body));
            let response = channel.oneshot(request).await;
            let response = response.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
            let headers = format!("{:?}", response.headers());
            Ok::<_, StatusCode>(response.map(|body| log.record_message(headers, Body::new(body))))
        };
        let options = ServerOptions {
            limits: Limits::for_bulk_clients(),
            ..ServerOptions::default()
        };
        tokio::spawn(serve_router(
            listener,
            Router::new().fallback(forward_request),
            options,
        ));
        Ok(proxy_url)
    }

    /// Returns one record for each request and response so far.
    pub fn list_records(&self) -> Vec<Vec<u8>> {
        self.0.lock().expect("no holder panics").clone()
    }

    fn record_message(&self, headers: String, body: Body) -> tonic::body::Body {
        let mut records = self.0.lock().expect("no holder panics");
        let (log, index) = (self.clone(), records.len());
        records.push(headers.into());
        tonic::body::Body::new(body.map_frame(move |frame| {
            let record = &mut log.0.lock().expect("no holder panics")[index];
            match frame.data_ref() {
                Some(data) => record.extend_from_slice(data),
                None => record.extend(format!("{:?}", frame.trailers_ref()).bytes()),
            }
            frame
        }))
    }
}

/// Makes `log_path` a named pipe, which the process cannot rotate, and copies it to `copy_path`.
/// The thread ends when the process exits.
pub(crate) fn record_log(
    log_path: PathBuf,
    copy_path: PathBuf,
) -> Result<JoinHandle<io::Result<u64>>> {
    mkfifo(&log_path, Mode::S_IRUSR | Mode::S_IWUSR)?;
    let mut copy = File::create(&copy_path)?;
    Ok(thread::spawn(move || {
        let mut pipe = File::open(&log_path)?;
        io::copy(&mut (&pipe).take(1), &mut copy)?;
        // The process has opened the pipe. If it fails, the devnet must find a file to read.
        fs::remove_file(&log_path)?;
        fs::hard_link(copy_path, log_path)?;
        io::copy(&mut pipe, &mut copy)
    }))
}

/// Returns the HTTP response of the local server at `port`.
pub(crate) async fn fetch_page(port: u16, path: &str) -> io::Result<Vec<u8>> {
    let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
    let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    let mut response = Vec::new();
    stream.read_to_end(&mut response).await?;
    Ok(response)
}
