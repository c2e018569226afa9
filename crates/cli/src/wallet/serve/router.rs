//! Collects the routes, and admits each request by the scopes of its route.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, Request},
    http::{Method, StatusCode, header},
    middleware::{Next, from_fn},
    response::{IntoResponse, Response},
    routing::get,
};
use serde_json::Value;
use utoipa::openapi::{Components, security::SecurityRequirement};
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouter, UtoipaMethodRouterExt};

use super::{
    document::{self, SECURITY_SCHEME_NAME},
    error::{HttpError, RedactedBody},
    routes,
    service::{Service, acquire_permit},
    tokens::{Caller, Scope},
};
use crate::wallet::error_codes;

const MAX_BODY_SIZE: usize = 16 << 10;

/// The routes, each with its entry in the OpenAPI document.
pub(super) struct Api(OpenApiRouter<Service>);

/// The scopes of a route, of which a token needs one.
#[derive(Clone)]
struct RouteScopes(Arc<[Scope]>);

impl Api {
    fn collect_routes() -> Self {
        let mut api = Self(OpenApiRouter::default());
        routes::add_routes(&mut api);
        api
    }

    /// Adds the result of `routes!` for the tokens that have one of `scopes`.
    /// A handler that spends must also take a [`super::approvals::Spender`].
    pub fn add_route(&mut self, scopes: &[Scope], route: UtoipaMethodRouter<Service>) {
        let requirements = (scopes.iter())
            .map(|scope| SecurityRequirement::new(SECURITY_SCHEME_NAME, [scope.to_string()]));
        let route = route.map(|router| {
            (router.route_layer(from_fn(admit_request)))
                .route_layer(Extension(RouteScopes(scopes.into())))
        });
        self.insert_route(requirements.collect(), route);
    }

    /// Adds a route that needs no token. No quota limits it, so it must answer from memory.
    pub fn add_public_route(&mut self, route: UtoipaMethodRouter<Service>) {
        self.insert_route(Vec::new(), route);
    }

    fn insert_route(
        &mut self,
        security: Vec<SecurityRequirement>,
        mut route: UtoipaMethodRouter<Service>,
    ) {
        let components = (self.0.get_openapi_mut().components).get_or_insert_with(Components::new);
        for (name, schema) in &route.0 {
            let known_schema = components
                .schemas
                .entry(name.clone())
                .or_insert_with(|| schema.clone());
            assert!(
                known_schema == schema,
                "two types have the schema name {name}"
            );
        }
        for item in route.1.paths.values_mut() {
            let operations = [
                &mut item.get,
                &mut item.post,
                &mut item.put,
                &mut item.patch,
                &mut item.delete,
            ];
            for operation in operations.into_iter().flatten() {
                operation.security = Some(security.clone());
            }
        }
        self.0 = std::mem::take(&mut self.0).routes(route);
    }

    fn split_into_parts(self) -> (Router<Service>, Value) {
        let (router, openapi) = self.0.split_for_parts();
        (router, document::complete_document(&openapi))
    }
}

#[cfg(test)]
pub(super) fn build_document() -> Value {
    Api::collect_routes().split_into_parts().1
}

pub(super) fn build_router(service: Service) -> Router {
    let (router, document) = Api::collect_routes().split_into_parts();
    let document = (
        [(header::CONTENT_TYPE, "application/json")],
        Bytes::from(format!("{document:#}")),
    );
    router
        .route("/openapi.json", get(document))
        .fallback(async || HttpError::not_found("/openapi.json lists the paths"))
        .method_not_allowed_fallback(async || {
            HttpError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                error_codes::INVALID_REQUEST,
                "/openapi.json lists the methods",
            )
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_SIZE))
        .layer(Extension(service.clone()))
        .with_state(service)
}

/// Checks the token, the number of requests in progress, and that the wallet has synced. It redacts errors.
async fn admit_request(
    Extension(service): Extension<Service>,
    Extension(RouteScopes(scopes)): Extension<RouteScopes>,
    mut request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let caller = service.authenticator.find_caller(request.headers())?;
    let caller = caller.ok_or_else(HttpError::unauthorized)?;
    let can_read = caller.can_read();
    caller.check_scopes(&scopes)?;
    request.extensions_mut().insert::<Caller>(caller);
    // A payment can wait for minutes, and must not keep the shop from selling.
    let is_payment = request.method() == Method::POST && scopes.contains(&Scope::Spend);
    let _permit = acquire_permit(match is_payment {
        true => &service.payment_permits,
        false => &service.request_permits,
    })?;
    // A token must be revocable while no gateway answers.
    if !scopes.contains(&Scope::Admin) {
        service.wait_for_first_sync().await?;
    }
    let mut response = next.run(request).await;
    Ok(match response.extensions_mut().remove() {
        Some(RedactedBody(body)) if !can_read => (response.status(), Json(body)).into_response(),
        _ => response,
    })
}
