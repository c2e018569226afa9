//! The lists of requests and sales, the cancellation of an invoice, and the statement.

use std::str::FromStr;

use axum::extract::State;
use serde::{Deserialize, Serialize};
use shardnote_wallet::{RequestEntry, SaleEntry, SalesScope, SalesStatement};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use crate::wallet::{
    dates::{parse_date, parse_time_zone},
    serve::{
        coverage::Coverage,
        error::HttpError,
        extract::{Json, Path, Query, Reply, parse_id},
        router::Api,
        service::Service,
        tokens::Scope,
    },
};

const PAGE_SIZE: usize = 1000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct RequestQuery {
    /// Selects the requests with this status, such as `open`.
    status: Option<String>,
    /// The `next` of the previous page.
    after: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ScopeQuery {
    /// The first day, as YYYY-MM-DD.
    from: Option<String>,
    /// The last day, which is included.
    to: Option<String>,
    /// Such as `Europe/Berlin`, or `%2B08:00` for +08:00. The default is UTC.
    time_zone: Option<String>,
    /// The name of one till.
    till: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct SaleQuery {
    /// The first day, as YYYY-MM-DD.
    from: Option<String>,
    /// The last day, which is included.
    to: Option<String>,
    /// Such as `Europe/Berlin`, or `%2B08:00` for +08:00. The default is UTC.
    time_zone: Option<String>,
    /// The name of one till.
    till: Option<String>,
    /// The `next` of the previous page.
    after: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct RequestPage {
    requests: Vec<RequestEntry>,
    /// Null on the last page.
    next: Option<String>,
    #[serde(flatten)]
    coverage: Coverage,
}

#[derive(Serialize, ToSchema)]
struct SalePage {
    sales: Vec<SaleEntry>,
    /// Null on the last page.
    next: Option<String>,
    #[serde(flatten)]
    coverage: Coverage,
}

#[derive(Serialize, ToSchema)]
struct StatementResult {
    #[serde(flatten)]
    statement: SalesStatement,
    #[serde(flatten)]
    coverage: Coverage,
}

pub(super) fn add_routes(api: &mut Api) {
    api.add_route(&[Scope::Read], routes!(list_requests));
    api.add_route(&[Scope::Invoice], routes!(cancel_request));
    api.add_route(&[Scope::Read], routes!(list_sales));
    api.add_route(&[Scope::Read], routes!(get_statement));
}

fn parse_parameter<T: FromStr<Err: std::fmt::Display>>(
    text: Option<String>,
    name: &str,
) -> Result<Option<T>, HttpError> {
    (text.map(|text| text.parse()).transpose()).map_err(HttpError::from_field(name))
}

impl ScopeQuery {
    fn into_scope(self) -> Result<SalesScope, HttpError> {
        let time_zone = parse_time_zone(self.time_zone.as_deref().unwrap_or("UTC"));
        let parse_day = |text: Option<String>, name| {
            (text.as_deref().map(parse_date).transpose()).map_err(HttpError::from_field(name))
        };
        Ok(SalesScope {
            first_date: parse_day(self.from, "from")?,
            last_date: parse_day(self.to, "to")?,
            time_zone: time_zone.map_err(HttpError::from_field("time_zone"))?,
            till: parse_parameter(self.till, "till")?,
        })
    }
}

/// Returns up to 1,000 requests of this directory, oldest first
#[utoipa::path(get, path = "/v1/requests", params(RequestQuery), responses((status = 200, body = RequestPage)))]
async fn list_requests(
    State(service): State<Service>,
    Query(query): Query<RequestQuery>,
) -> Reply<RequestPage> {
    let status = parse_parameter(query.status, "status")?;
    let after = parse_parameter(query.after, "after")?;
    let coverage = service.sync_for_page(after.is_some()).await?;
    let requests = (service.wallet.list_request_page(status, after, PAGE_SIZE)).await?;
    let next = requests.get(PAGE_SIZE - 1).map(|entry| entry.id.clone());
    Ok(Json(RequestPage {
        requests,
        next,
        coverage,
    }))
}

/// Withdraws an unpaid invoice
///
/// A payer who holds the invoice can still pay it until it expires; it is then `paid_late`.
/// 409 request_already_paid: refund it instead. 503: the wallet cannot rule out a payment.
#[utoipa::path(post, path = "/v1/requests/{id}/cancel", responses((status = 200, body = RequestEntry)))]
async fn cancel_request(
    State(service): State<Service>,
    Path(id): Path<String>,
) -> Reply<RequestEntry> {
    let id = parse_id(&id)?;
    let _permit = service.acquire_sync_permit()?;
    Ok(Json(service.wallet.cancel_request(id).await?))
}

/// Returns up to 1,000 incoming private payments, with the till and the order id of each
///
/// They are in the order of their arrival in this directory, so `after` skips none. A sale from another
/// shard can follow one with a later `timestamp_ms`.
#[utoipa::path(get, path = "/v1/sales", params(SaleQuery), responses((status = 200, body = SalePage)))]
async fn list_sales(
    State(service): State<Service>,
    Query(query): Query<SaleQuery>,
) -> Reply<SalePage> {
    let SaleQuery {
        from,
        to,
        time_zone,
        till,
        after,
    } = query;
    let scope = ScopeQuery {
        from,
        to,
        time_zone,
        till,
    }
    .into_scope()?;
    let after = parse_parameter(after, "after")?;
    let coverage = service.sync_for_page(after.is_some()).await?;
    let sales = (service.wallet.sales().list_sales(scope, after, PAGE_SIZE)).await?;
    let next = sales
        .get(PAGE_SIZE - 1)
        .map(|sale| sale.receipt.to_string());
    Ok(Json(SalePage {
        sales,
        next,
        coverage,
    }))
}

/// Returns the totals by day and till, which lead from the opening to the closing balance
#[utoipa::path(get, path = "/v1/statement", params(ScopeQuery), responses((status = 200, body = StatementResult)))]
async fn get_statement(
    State(service): State<Service>,
    Query(query): Query<ScopeQuery>,
) -> Reply<StatementResult> {
    let scope = query.into_scope()?;
    let coverage = service.sync_for_read().await?;
    let statement = service.wallet.sales().build_statement(scope).await?;
    Ok(Json(StatementResult {
        statement,
        coverage,
    }))
}
