//! One gRPC-Web request through the browser's `fetch`.

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{FutureExt, SinkExt, StreamExt};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use js_sys::{Array, Promise, Uint8Array};
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, spawn_local};
use web_sys::{
    AbortController, Headers, ReadableStream, ReadableStreamDefaultReader,
    ReadableStreamReadResult, ReferrerPolicy, RequestCredentials, RequestInit, RequestRedirect,
    Response,
};

use super::decoder::BodyDecoder;

const CONTENT_TYPE: &str = "application/grpc-web+proto";

#[wasm_bindgen]
extern "C" {
    fn fetch(url: &str, options: &RequestInit) -> Promise;
}

type FrameSender = mpsc::Sender<Result<Frame<Bytes>, Status>>;

/// Aborts the request when it is dropped, unless its response has ended.
struct AbortGuard(AbortController);

impl Drop for AbortGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

fn convert_error(error: JsValue) -> Status {
    Status::unavailable(format!("fetch failed: {error:?}"))
}

fn build_options(
    header_map: &http::HeaderMap,
    body: &[u8],
    guard: &AbortGuard,
) -> Result<RequestInit, JsValue> {
    let headers = Headers::new()?;
    for (name, value) in header_map {
        headers.set(name.as_str(), &String::from_utf8_lossy(value.as_bytes()))?;
    }
    headers.set("content-type", CONTENT_TYPE)?;
    headers.set("accept", CONTENT_TYPE)?;
    headers.set("x-grpc-web", "1")?;
    let options = RequestInit::new();
    options.set_method("POST");
    options.set_headers(&headers);
    options.set_body(&Uint8Array::from(body));
    options.set_credentials(RequestCredentials::Omit);
    options.set_redirect(RequestRedirect::Error);
    options.set_referrer_policy(ReferrerPolicy::NoReferrer);
    options.set_signal(Some(&guard.0.signal()));
    Ok(options)
}

/// Sends the frames of `stream` until it ends.
async fn forward_frames(stream: ReadableStream, sender: &mut FrameSender) -> Result<(), Status> {
    let reader = ReadableStreamDefaultReader::new(&stream).map_err(convert_error)?;
    let mut decoder = BodyDecoder::default();
    let mut trailers = None;
    loop {
        let result = JsFuture::from(reader.read()).await.map_err(convert_error)?;
        let result: ReadableStreamReadResult = result.unchecked_into();
        if result.get_done() == Some(true) {
            break;
        }
        decoder.push_chunk(&Uint8Array::new(&result.get_value()).to_vec());
        while let Some(frame) = decoder.pop_frame()? {
            match frame.is_trailers() {
                // The caller drops the body after them, and an abort before its end closes the connection.
                true => trailers = Some(frame),
                false => _ = sender.send(Ok(frame)).await,
            }
        }
    }
    if let Some(frame) = trailers {
        sender.send(Ok(frame)).await.ok();
    }
    Ok(())
}

/// A task reads `stream`, because a [`Body`] is `Send` and no browser object is. Dropping the body ends
/// the task and the request.
fn spawn_body(stream: ReadableStream, guard: AbortGuard) -> Body {
    let (mut sender, receiver) = mpsc::channel(1);
    let (task, handle) = async move {
        let _guard = guard;
        if let Err(status) = forward_frames(stream, &mut sender).await {
            sender.send(Err(status)).await.ok();
        }
    }
    .remote_handle();
    spawn_local(task);
    let frames = receiver.inspect(move |_| {
        let _handle = &handle;
    });
    Body::new(StreamBody::new(frames))
}

/// Returns once the response's headers have arrived.
pub(super) async fn send_request(
    base_url: String,
    request: http::Request<Body>,
) -> Result<http::Response<Body>, Status> {
    let (parts, body) = request.into_parts();
    let body = body.collect().await?.to_bytes();
    let guard = AbortGuard(AbortController::new().map_err(convert_error)?);
    let options = build_options(&parts.headers, &body, &guard).map_err(convert_error)?;
    let response = JsFuture::from(fetch(&format!("{base_url}{}", parts.uri), &options)).await;
    let response: Response = response.map_err(convert_error)?.unchecked_into();

    let (status, headers) = (response.status(), response.headers());
    let content_type = headers.get("content-type").map_err(convert_error)?;
    let is_grpc = content_type.is_some_and(|text| text.starts_with("application/grpc"));
    let stream = response.body().filter(|_| is_grpc).ok_or_else(|| {
        Status::unavailable(format!("the response with status={status} is not gRPC-Web"))
    })?;
    let mut builder = http::Response::builder().status(status);
    for header in Array::from(&headers) {
        let header: Array = header.unchecked_into();
        let [name, value] = [0, 1].map(|index| header.get(index).as_string().unwrap_or_default());
        builder = builder.header(name, value);
    }
    (builder.body(spawn_body(stream, guard)))
        .map_err(|error| Status::unavailable(format!("a response header is malformed: {error}")))
}
