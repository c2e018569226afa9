//! Real light wallets on a ledger in memory, in simulated time. Queries run the operators' real
//! table code, and every transaction of a wallet is checked against the circuit's constraints.

mod cancellations;
mod claims;
mod confirmations;
mod conflicts;
mod counterexamples;
mod dates;
mod decisions;
mod devices;
mod expiries;
mod gateway;
mod harness;
mod ids;
mod income;
mod inheritance;
mod interleavings;
mod issuing;
mod key_downloads;
mod ledger;
mod model;
mod moves;
mod observer;
mod operators;
mod oracle;
mod orders;
mod payers;
mod privacy;
mod properties;
mod receiving;
mod records;
mod refunds;
mod revisions;
mod spending;
mod staleness;
mod tills;
mod waiting;
