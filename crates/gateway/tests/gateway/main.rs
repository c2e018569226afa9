//! A real gateway against mock nodes that serve the blocks of a real ledger.

mod following;
mod forwarding;
mod harness;
mod ingest_rate;
mod limits;
mod mock_node;
mod monitoring;
mod transport;
mod wallet_reads;
