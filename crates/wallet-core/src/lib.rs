//! The wallet's logic, without I/O, clock or threads. It builds for wasm32.

pub mod account;
pub mod backend;
pub mod context;
pub mod error;
pub mod gateways;
pub mod keystore;
pub mod payment;
pub mod plan;
pub mod platform;
pub mod status;
pub mod storage;
pub mod store;
