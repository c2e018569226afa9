//! Names the cause of a failed step, for the counts of the report.

use shardnote_api::ApiError;
use shardnote_wallet_core::error::{GatewayFault, WalletError};

/// The cause of a wait that has read up to its end, and has shown no payment.
pub(super) const UNPAID_CAUSE: &str = "unpaid";

/// A failure that the generator itself has found.
#[derive(Debug, thiserror::Error)]
#[error("{detail}")]
pub(super) struct StepError {
    pub cause: &'static str,
    pub detail: String,
}

/// Returns the cause of `error`. If all gateways have failed, that is the fault of the first.
pub(super) fn get_cause(error: &anyhow::Error) -> &'static str {
    match (error.downcast_ref(), error.downcast_ref::<StepError>()) {
        (Some(WalletError::GatewaysFailed { failures }), _) if !failures.is_empty() => {
            match failures[0].fault {
                GatewayFault::Timeout(_) | GatewayFault::Slow(_) => "gateway_timeout",
                GatewayFault::Api(ApiError::Overloaded { .. }) => "gateway_overloaded",
                GatewayFault::Api(ApiError::Unreachable { .. }) => "gateway_unreachable",
                GatewayFault::Api(ApiError::NotFound { .. })
                | GatewayFault::Behind { .. }
                | GatewayFault::Withheld { .. } => "gateway_behind",
                GatewayFault::PeerFailed { .. } => "peer_failed",
                _ => "gateway_invalid",
            }
        }
        (Some(error), _) => error.code(),
        (_, Some(error)) => error.cause,
        _ => "other",
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    #[test]
    fn finds_the_cause_below_a_context() {
        let step_error = StepError {
            cause: "unpaid",
            detail: String::new(),
        };
        let wallet_error = WalletError::UnknownRequest;
        for (expected_cause, error) in [
            ("unpaid", step_error.into()),
            (wallet_error.code(), wallet_error.into()),
            ("other", anyhow!("a process has failed")),
        ] {
            assert_eq!(get_cause(&error.context("step")), expected_cause);
        }
    }
}
