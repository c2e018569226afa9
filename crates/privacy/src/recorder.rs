//! Records what real processes send and log.

use std::{
    fs::{self, File},
    io::{self, Read},
    net::Ipv4Addr,
    path::PathBuf,
    sync::{Arc, Mutex},
    thread::{self, JoinHandle},
    time::Instant,
};

use anyhow::Result;
use axum::{Router, body::Body, extract::Request, http::StatusCode};
use http_body_util::BodyExt;
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
    service::TowerToHyperService,
};
use nix::{sys::stat::Mode, unistd::mkfifo};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tonic::transport::Endpoint;
use tower::ServiceExt;

/// A request or a response, without HTTP/2 framing or header compression.
#[derive(Clone)]
pub(crate) struct Message {
    /// The path of the call.
    pub path: String,
    pub is_request: bool,
    /// The headers and the trailers.
    headers: String,
    pub body: Vec<u8>,
    pub received_at: Instant,
    /// When the body was complete, or its call was cancelled.
    pub ended_at: Option<Instant>,
}

/// Selects one message of a log, and ends it when it is dropped.
struct OpenMessage(MessageLog, usize);

impl OpenMessage {
    fn update_message(&self, update: impl FnOnce(&mut Message)) {
        update(&mut self.0.0.lock().expect("no holder panics")[self.1]);
    }
}

impl Drop for OpenMessage {
    fn drop(&mut self) {
        self.update_message(|message| message.ended_at = Some(Instant::now()));
    }
}

/// The messages that passed through HTTP/2 proxies.
#[derive(Clone, Default)]
pub(crate) struct MessageLog(Arc<Mutex<Vec<Message>>>);

impl MessageLog {
    /// Returns the URL of a new proxy to `url`, which runs as long as the runtime.
    pub async fn start_proxy(&self, url: String) -> Result<String> {
        let channel = Endpoint::from_shared(url)?.connect_lazy();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let proxy_url = format!("http://{}", listener.local_addr()?);
        let log = self.clone();
        let forward_request = move |request: Request| async move {
            let path = request.uri().path().to_owned();
            let headers = format!("{} {:?}", request.uri(), request.headers());
            let request = request.map(|body| log.record_message(&path, true, headers, body));
            let response = channel.oneshot(request).await;
            let response = response.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
            let headers = format!("{:?}", response.headers());
            Ok::<_, StatusCode>(
                response.map(|body| log.record_message(&path, false, headers, Body::new(body))),
            )
        };
        tokio::spawn(serve_proxy(
            listener,
            Router::new().fallback(forward_request),
        ));
        Ok(proxy_url)
    }

    pub fn list_messages(&self) -> Vec<Message> {
        self.0.lock().expect("no holder panics").clone()
    }

    /// Returns the headers and the body of each message so far.
    pub fn list_records(&self) -> impl Iterator<Item = Vec<u8>> + use<> {
        let messages = self.list_messages().into_iter();
        messages.map(|message| [message.headers.into_bytes(), message.body].concat())
    }

    fn record_message(
        &self,
        path: &str,
        is_request: bool,
        headers: String,
        body: Body,
    ) -> tonic::body::Body {
        let mut messages = self.0.lock().expect("no holder panics");
        let open_message = OpenMessage(self.clone(), messages.len());
        messages.push(Message {
            path: path.into(),
            is_request,
            ended_at: None,
            headers,
            body: Vec::new(),
            received_at: Instant::now(),
        });
        // An empty body is dropped at once, which takes the lock.
        drop(messages);
        tonic::body::Body::new(body.map_frame(move |frame| {
            open_message.update_message(|message| match frame.data_ref() {
                Some(data) => message.body.extend_from_slice(data),
                None => message.headers += &format!("{:?}", frame.trailers_ref()),
            });
            frame
        }))
    }
}

/// The product's server cannot be the proxy: it refuses an operator session of another server.
async fn serve_proxy(listener: TcpListener, router: Router) -> io::Result<()> {
    loop {
        let (socket, _) = listener.accept().await?;
        socket.set_nodelay(true)?;
        let service = TowerToHyperService::new(router.clone());
        let builder = auto::Builder::new(TokioExecutor::new());
        tokio::spawn(
            builder
                .serve_connection(TokioIo::new(socket), service)
                .into_owned(),
        );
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
