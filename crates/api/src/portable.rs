//! Bounds that require `Send` and `Sync` except on wasm32, where browser objects have neither.

pub use self::target::*;

#[cfg(not(target_family = "wasm"))]
mod target {
    pub use futures::{future::BoxFuture, stream::BoxStream};

    /// `Send`, except on wasm32.
    pub trait MaybeSend: Send {}
    impl<T: Send + ?Sized> MaybeSend for T {}

    /// `Send + Sync`, except on wasm32.
    pub trait MaybeSendSync: Send + Sync {}
    impl<T: Send + Sync + ?Sized> MaybeSendSync for T {}
}

#[cfg(target_family = "wasm")]
mod target {
    pub use futures::{future::LocalBoxFuture as BoxFuture, stream::LocalBoxStream as BoxStream};

    /// `Send`, except on wasm32.
    pub trait MaybeSend {}
    impl<T: ?Sized> MaybeSend for T {}

    /// `Send + Sync`, except on wasm32.
    pub trait MaybeSendSync {}
    impl<T: ?Sized> MaybeSendSync for T {}
}
