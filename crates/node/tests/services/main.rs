//! The mempool and the delivery between chains, on production nodes in simulated time.

mod blocks;
mod clocks;
mod delivery;
mod fences;
mod health;
mod mempool;
#[path = "../cluster/mock_gateway.rs"]
mod mock_gateway;
mod network;
mod recovery;
mod restart;
mod slow_network;
