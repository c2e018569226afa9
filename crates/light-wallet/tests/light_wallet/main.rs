//! Real light wallets on a ledger in memory, in simulated time. Queries run the operators' real
//! table code, and every transaction of a wallet is checked against the circuit's constraints.

mod books;
mod cancellations;
mod claims;
mod confirmations;
mod conflicts;
mod counterexamples;
mod dates;
mod decisions;
mod devices;
mod expiries;
mod former_addresses;
mod gateway;
mod harness;
mod head_probes;
mod ids;
mod income;
mod inheritance;
mod interleavings;
mod issuing;
mod key_downloads;
mod ledger;
mod model;
mod move_races;
mod moved_payrolls;
mod moves;
mod observer;
mod operators;
mod oracle;
mod orders;
mod outages;
mod payers;
mod privacy;
mod properties;
mod receiving;
mod records;
mod refunds;
mod retries;
mod revisions;
mod spending;
mod staleness;
#[cfg(feature = "storeless")]
mod storeless;
mod tails;
mod tills;
mod waiting;
