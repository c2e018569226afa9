//! `/v1/approvals`.

use axum::{Extension, extract::State};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::routes;

use crate::wallet::serve::{
    approvals::{self, Approval, ApprovalStatus},
    database::get_time_ms,
    extract::{Json, Path, Reply},
    router::Api,
    service::Service,
    tokens::{Caller, Scope},
};

#[derive(Serialize, ToSchema)]
struct ApprovalList {
    approvals: Vec<Approval>,
}

pub(super) fn add_routes(api: &mut Api) {
    api.add_route(&[Scope::Approve, Scope::Read], routes!(list_approvals));
    // Not for `Spend`: the approval of a payment with `all` states the balance.
    api.add_route(&[Scope::Approve, Scope::Read], routes!(get_approval));
    api.add_route(&[Scope::Approve], routes!(approve_spending));
    api.add_route(&[Scope::Approve], routes!(reject_spending));
}

/// Returns the approvals that have not expired, oldest first
#[utoipa::path(get, path = "/v1/approvals", responses((status = 200, body = ApprovalList)))]
async fn list_approvals(State(service): State<Service>) -> Reply<ApprovalList> {
    let approvals = (service.database)
        .run_transaction(|transaction| approvals::list_approvals(transaction, get_time_ms()));
    Ok(Json(ApprovalList {
        approvals: approvals.await?,
    }))
}

/// Returns one approval with its payees
#[utoipa::path(get, path = "/v1/approvals/{id}", responses((status = 200, body = Approval)))]
async fn get_approval(State(service): State<Service>, Path(id): Path<String>) -> Reply<Approval> {
    let approval = (service.database)
        .run_transaction(move |transaction| approvals::read_approval(transaction, &id));
    approval.await.map(Json)
}

/// Lets the request of another token pass for 24 hours
///
/// It pays nothing: the requester repeats its request.
#[utoipa::path(post, path = "/v1/approvals/{id}/approve", responses((status = 200, body = Approval)))]
async fn approve_spending(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<Approval> {
    decide_approval(&service, caller, id, ApprovalStatus::Approved).await
}

/// Refuses the request for 24 hours
///
/// It also withdraws an approval, and stops a request in progress before its next transaction.
/// A transaction that is already stored can still arrive; cancel its payment.
#[utoipa::path(post, path = "/v1/approvals/{id}/reject", responses((status = 200, body = Approval)))]
async fn reject_spending(
    State(service): State<Service>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<Approval> {
    decide_approval(&service, caller, id, ApprovalStatus::Rejected).await
}

async fn decide_approval(
    service: &Service,
    caller: Caller,
    id: String,
    status: ApprovalStatus,
) -> Reply<Approval> {
    let approval = (service.database).run_transaction(move |transaction| {
        approvals::decide_approval(transaction, &id, status, &caller, get_time_ms())
    });
    approval.await.map(Json)
}
