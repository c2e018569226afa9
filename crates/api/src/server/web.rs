//! Lets browsers call a server: gRPC-Web, and CORS for any origin.
//!
//! No request carries a cookie or another ambient credential, so every origin may read responses.

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use tonic_web::GrpcWebLayer;
use tower::{Layer, ServiceExt};

/// Returns the headers that let a browser read a response. Refusals need them too.
pub(super) fn build_cors_headers() -> HeaderMap {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (
            header::ACCESS_CONTROL_EXPOSE_HEADERS,
            "grpc-status, grpc-message, shardnote-protocol-version",
        ),
    ];
    HeaderMap::from_iter(headers.map(|(name, value)| (name, HeaderValue::from_static(value))))
}

/// Returns the response to a CORS preflight.
pub(super) fn answer_preflight() -> Response {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_METHODS, "POST"),
        (
            header::ACCESS_CONTROL_ALLOW_HEADERS,
            "content-type, grpc-timeout, shardnote-network-id, shardnote-protocol-version, x-grpc-web, x-user-agent",
        ),
        (header::ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    (StatusCode::NO_CONTENT, build_cors_headers(), headers).into_response()
}

/// Translates the gRPC-Web requests of `router` to gRPC, and passes all others on unchanged.
pub(super) fn accept_grpc_web(router: Router) -> Router {
    router.layer(from_fn(async |request: Request, next: Next| {
        let content_type = request.headers().get(header::CONTENT_TYPE);
        if !content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc-web"))
        {
            return next.run(request).await;
        }
        let next = next.map_request(|request: Request<tonic::body::Body>| request.map(Body::new));
        GrpcWebLayer::new()
            .layer(next)
            .oneshot(request)
            .await
            .into_response()
    }))
}
