//! Resolves the host name of one server without Tokio's blocking pool.
//!
//! A lookup cannot be cancelled. With a silent name server, each connection attempt would otherwise
//! occupy another thread of the pool that also reads and writes the archive.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::{io, thread, vec};

use tokio::sync::oneshot;

type Addresses = vec::IntoIter<SocketAddr>;
type Waiter = oneshot::Sender<Result<Addresses, Arc<io::Error>>>;

/// Runs at most one lookup at a time. Its clones must all resolve the same name.
#[derive(Clone, Default)]
pub(crate) struct Resolver {
    /// `Some` while a lookup is in progress.
    waiters: Arc<Mutex<Option<Vec<Waiter>>>>,
}

impl Resolver {
    pub(crate) async fn resolve_host(self, host: String) -> io::Result<Addresses> {
        self.join_lookup(move || (host, 0).to_socket_addrs()).await
    }

    /// Returns the result of the lookup in progress, or else of `lookup`.
    async fn join_lookup(
        &self,
        lookup: impl FnOnce() -> io::Result<Addresses> + Send + 'static,
    ) -> io::Result<Addresses> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut waiters = self.waiters.lock().expect("no update panics");
            if waiters.is_none() {
                let waiters = self.waiters.clone();
                thread::Builder::new().name("dns".into()).spawn(move || {
                    let result = lookup().map_err(Arc::new);
                    let waiters = waiters.lock().expect("no update panics").take();
                    for waiter in waiters.into_iter().flatten() {
                        drop(waiter.send(result.clone()));
                    }
                })?;
            }
            let waiters = waiters.get_or_insert_default();
            waiters.retain(|waiter| !waiter.is_closed());
            waiters.push(sender);
        }
        (receiver.await.map_err(io::Error::other)?).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_retry_joins_the_lookup_that_a_cancelled_attempt_started() {
        let (resolver, address) = (Resolver::default(), SocketAddr::from(([127, 0, 0, 1], 0)));
        let (answer, silent_server) = std::sync::mpsc::channel();
        let attempt = resolver.join_lookup(move || Ok(silent_server.recv().unwrap()));
        assert!(attempt.now_or_never().is_none());
        let mut retry = Box::pin(resolver.join_lookup(|| Err(io::Error::other("a second lookup"))));
        assert!((&mut retry).now_or_never().is_none());
        answer.send(vec![address].into_iter()).unwrap();
        assert_eq!(retry.await.unwrap().as_slice(), [address]);
    }
}
