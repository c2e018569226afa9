//! Wallets with real proofs against an in-memory ledger behind the gateway API.

mod concurrency;
mod gateway_faults;
mod harness;
mod light;
mod mock_gateway;
mod mock_pir;
mod payments;
mod privacy;
mod recovery;
mod refusals;
