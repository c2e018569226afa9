//! The handlers: JSON in, one library call, JSON out. Their types and comments make the OpenAPI document.

mod approvals;
mod balance;
mod books;
mod claims;
mod health;
mod history;
mod payments;
mod payrolls;
mod requests;
mod sales;
mod tokens;
mod webhooks;

use super::router::Api;

pub(super) fn add_routes(api: &mut Api) {
    approvals::add_routes(api);
    balance::add_routes(api);
    books::add_routes(api);
    claims::add_routes(api);
    health::add_routes(api);
    history::add_routes(api);
    payments::add_routes(api);
    payrolls::add_routes(api);
    requests::add_routes(api);
    sales::add_routes(api);
    tokens::add_routes(api);
    webhooks::add_routes(api);
}
