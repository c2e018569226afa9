//! The handlers' arguments and results. A malformed argument gives an [`HttpError`].

use axum::{
    extract::{FromRequest, FromRequestParts, OptionalFromRequestParts, Request},
    http::request::Parts,
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::json;
use shardnote_protocol::text::{Memo, PaymentId};
use shardnote_wallet::{PaymentOptions, WaitTarget};
use utoipa::{
    IntoParams, ToSchema,
    openapi::{
        Object, Required, Type,
        path::{Parameter, ParameterIn},
    },
};

use super::{error::HttpError, service::Service};

const KEY_HEADER_NAME: &str = "Idempotency-Key";

pub(super) type Reply<T> = Result<Json<T>, HttpError>;

/// utoipa recognizes the body, the query and the path by these three type names.
pub(super) struct Json<T>(pub T);
pub(super) struct Query<T>(pub T);
pub(super) struct Path<T>(pub T);

/// The header `Idempotency-Key`. `params(IdempotencyKey)` documents it.
pub(super) struct IdempotencyKey(pub PaymentId);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct WaitQuery {
    /// The status to wait for; the default is `settled`.
    #[param(inline)]
    wait: Option<WaitParameter>,
    /// Pays although a chain is behind.
    #[serde(default)]
    allow_delay: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum WaitParameter {
    Saved,
    Settled,
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        // A `Value` has each key once, although two flattened fields can share one.
        axum::Json(json!(self.0)).into_response()
    }
}

impl<T: DeserializeOwned> FromRequest<Service> for Json<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, service: &Service) -> Result<Self, HttpError> {
        Ok(Self(axum::Json::from_request(request, service).await?.0))
    }
}

impl<T: DeserializeOwned> FromRequestParts<Service> for Query<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &Service) -> Result<Self, HttpError> {
        Ok(Self(axum::extract::Query::try_from_uri(&parts.uri)?.0))
    }
}

impl<T: DeserializeOwned + Send> FromRequestParts<Service> for Path<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, service: &Service) -> Result<Self, HttpError> {
        let path =
            <axum::extract::Path<T> as FromRequestParts<_>>::from_request_parts(parts, service);
        Ok(Self(path.await?.0))
    }
}

impl FromRequestParts<Service> for IdempotencyKey {
    type Rejection = HttpError;

    /// Accepts the key bare, or as the quoted string of RFC 9651.
    async fn from_request_parts(parts: &mut Parts, service: &Service) -> Result<Self, HttpError> {
        const NAME: &str = KEY_HEADER_NAME;
        let [value] = parts.headers.get_all(NAME).iter().collect::<Vec<_>>()[..] else {
            return Err(Self::build_missing_error());
        };
        let text = str::from_utf8(value.as_bytes()).map_err(HttpError::from_field(NAME))?;
        if !text.starts_with('"') {
            return text.parse().map(Self).map_err(HttpError::from_field(NAME));
        }
        // Release 0.1.0 kept the quotes in the id, and a retry of such a key must not pay again.
        if let Ok(id) = text.parse::<PaymentId>()
            && service.wallet.is_id_used(id.clone()).await?
        {
            return Ok(Self(id));
        }
        let item: sfv::Item = sfv::Parser::new(text)
            .parse()
            .map_err(HttpError::from_field(NAME))?;
        let key =
            (item.bare_item.as_string()).expect("an item that starts with a quote is a string");
        key.as_str()
            .parse()
            .map(Self)
            .map_err(HttpError::from_field(NAME))
    }
}

impl OptionalFromRequestParts<Service> for IdempotencyKey {
    type Rejection = HttpError;

    async fn from_request_parts(
        parts: &mut Parts,
        service: &Service,
    ) -> Result<Option<Self>, HttpError> {
        if !parts.headers.contains_key(KEY_HEADER_NAME) {
            return Ok(None);
        }
        (<Self as FromRequestParts<_>>::from_request_parts(parts, service).await).map(Some)
    }
}

impl IdempotencyKey {
    pub fn build_missing_error() -> HttpError {
        HttpError::from_field(KEY_HEADER_NAME)("the header is missing or repeated")
    }
}

impl IntoParams for IdempotencyKey {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let parameter = Parameter::builder()
            .name(KEY_HEADER_NAME)
            .parameter_in(ParameterIn::Header)
            .required(Required::True)
            .description(Some(
                "Becomes the id, which has at most 48 bytes of UTF-8. It may be bare, or a quoted string of RFC 9651. It never expires.",
            ))
            .schema(Some(Object::with_type(Type::String)));
        vec![parameter.build()]
    }
}

impl WaitQuery {
    pub fn build_options(&self) -> PaymentOptions {
        PaymentOptions {
            wait_target: match self.wait {
                Some(WaitParameter::Saved) => WaitTarget::Saved,
                Some(WaitParameter::Settled) | None => WaitTarget::Settled,
            },
            allow_delay: self.allow_delay,
            ..PaymentOptions::default()
        }
    }
}

/// Parses the `{id}` of a path.
pub(super) fn parse_id(text: &str) -> Result<PaymentId, HttpError> {
    text.parse().map_err(HttpError::from_field("id"))
}

pub(super) fn parse_memo(memo: Option<String>, name: &str) -> Result<Option<Memo>, HttpError> {
    (memo.map(|memo| memo.parse()).transpose()).map_err(HttpError::from_field(name))
}
