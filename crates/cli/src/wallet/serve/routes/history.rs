//! The history, in pages and as a stream.

use axum::{
    extract::State,
    http::HeaderMap,
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
};
use futures::{TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_wallet::HistoryEntry;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use crate::wallet::serve::{
    coverage::Coverage,
    error::HttpError,
    extract::{Json, Query, Reply},
    router::Api,
    service::{Service, acquire_permit},
    tokens::Scope,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct CursorQuery {
    /// An opaque cursor of this endpoint; 0 is the start.
    #[serde(default)]
    after: u64,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
struct HistoryPageQuery {
    /// An opaque cursor of this endpoint; 0 is the start. A copy of the wallet with other payments
    /// before it answers 400 unknown_cursor.
    #[serde(default)]
    after: u64,
    /// Lists only what a block has saved, and each refund as a further entry with `is_refund`. Use one
    /// value for all pages.
    #[serde(default)]
    events: bool,
}

#[derive(Serialize, ToSchema)]
struct HistoryPage {
    payments: Vec<PageEntry>,
    /// The cursor of the next page.
    next: u64,
    #[serde(flatten)]
    coverage: Coverage,
}

#[derive(Serialize, ToSchema)]
#[schema(as = HistoryEntry)]
struct PageEntry {
    #[serde(flatten)]
    entry: HistoryEntry,
    /// Only with `events`. True for the refund of an earlier entry, whose fields it repeats.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_refund: Option<bool>,
}

pub(super) fn add_routes(api: &mut Api) {
    api.add_route(&[Scope::Read], routes!(list_payments));
    api.add_route(&[Scope::Read], routes!(stream_incoming));
}

/// Returns up to 1,000 entries of the history, oldest first
///
/// Without `events`, a pending payment is listed again once it is saved, and a saved one keeps its
/// position when it is refunded. So pass `events` for bookkeeping.
#[utoipa::path(get, path = "/v1/payments", params(HistoryPageQuery), responses((status = 200, body = HistoryPage)))]
async fn list_payments(
    State(service): State<Service>,
    Query(query): Query<HistoryPageQuery>,
) -> Reply<HistoryPage> {
    let coverage = service.sync_for_read().await?;
    let (cursors, payments): (Vec<_>, Vec<_>) = match query.events {
        true => (service.feed.read_events(query.after).await?.into_iter())
            .map(|(cursor, event)| {
                (
                    cursor,
                    PageEntry {
                        entry: event.entry,
                        is_refund: Some(event.is_refund),
                    },
                )
            })
            .unzip(),
        false => (service
            .feed
            .read_page(query.after, false)
            .await?
            .into_iter())
        .map(|(cursor, entry)| {
            (
                cursor,
                PageEntry {
                    entry,
                    is_refund: None,
                },
            )
        })
        .unzip(),
    };
    let next = cursors.last().copied().unwrap_or(query.after);
    Ok(Json(HistoryPage {
        payments,
        next,
        coverage,
    }))
}

/// Streams settled incoming payments as server-sent events
///
/// Each `payment` event has a cursor as its `id` and a HistoryEntry as its `data`. Without a cursor
/// the stream starts at the first payment. It ends when its token is revoked.
#[utoipa::path(
    get,
    path = "/v1/incoming",
    params(CursorQuery, ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "Overrides `after`")),
    responses((status = 200, body = String, content_type = "text/event-stream"))
)]
async fn stream_incoming(
    State(service): State<Service>,
    headers: HeaderMap,
    query: Result<Query<CursorQuery>, HttpError>,
) -> Result<Response, HttpError> {
    const NAME: &str = "Last-Event-ID";
    let cursor = match headers.get(NAME) {
        Some(value) => (String::from_utf8_lossy(value.as_bytes()).parse())
            .map_err(HttpError::from_field(NAME))?,
        None => query?.0.after,
    };
    let permit = acquire_permit(&service.stream_permits)?;
    // The first page is read before the response starts, so that a wrong cursor gets its status.
    let page = service.feed.read_page(cursor, true).await?;
    // The store is read as the client consumes events, so a slow client loses none and buffers a page.
    let pages = stream::try_unfold(
        (service, headers, cursor, page, permit),
        |(mut service, headers, cursor, mut page, permit)| async move {
            while page.is_empty() {
                page = service.feed.read_page(cursor, true).await?;
                if service.authenticator.find_caller(&headers)?.is_none()
                    || (page.is_empty() && service.poll_receiver.changed().await.is_err())
                {
                    return Ok(None);
                }
            }
            let state = (service, headers, page[page.len() - 1].0, Vec::new(), permit);
            let events = page.into_iter().map(|(cursor, entry)| {
                let event = Event::default().event("payment").id(cursor.to_string());
                Ok::<_, HttpError>(event.data(json!(entry).to_string()))
            });
            Ok::<_, HttpError>(Some((stream::iter(events), state)))
        },
    );
    let events = Sse::new(pages.try_flatten()).keep_alive(KeepAlive::default());
    // Without this header, nginx holds the events until its buffer is full.
    Ok(([("X-Accel-Buffering", "no")], events).into_response())
}
