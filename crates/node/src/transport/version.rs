//! Compares protocol versions in the first encrypted frame of a connection (rule VERSION-1).

use crate::membership::{PeerDirectory, PeerId};
use bytes::{Buf, Bytes};
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Clock, Sink, Stream};
use commonware_stream::{Receiver, Sender, Upgrader};
use commonware_utils::sync::Mutex;
use rand::CryptoRng;
use shardnote_protocol::version::{PROTOCOL_VERSION, VersionMismatch, check_protocol_version};
use std::{collections::BTreeMap, sync::Arc};

/// Precedes the version, which has 4 little-endian bytes. Later versions may append further bytes.
const GREETING_PREFIX: &[u8] = b"shardnote";

/// Adds the comparison to the authenticated handshake of `upgrader`.
#[derive(Clone)]
pub(super) struct VersionedUpgrader<U> {
    upgrader: U,
    log: Arc<RefusalLog>,
}

/// Logs the refusal of a peer once, however often it reconnects.
struct RefusalLog {
    neighbors: Arc<PeerDirectory>,
    last_errors: Mutex<BTreeMap<PeerId, Option<GreetingError>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum GreetingError {
    #[error(transparent)]
    Mismatch(#[from] VersionMismatch),
    #[error("VERSION-1: the peer closed the connection before it stated a protocol version")]
    Closed,
    #[error("VERSION-1: the peer's first frame states no protocol version; upgrade the peer")]
    Malformed,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum VersionedUpgradeError<E> {
    #[error(transparent)]
    Handshake(E),
    #[error(transparent)]
    Greeting(#[from] GreetingError),
}

impl<U> VersionedUpgrader<U> {
    pub fn new(upgrader: U, neighbors: Arc<PeerDirectory>) -> Self {
        let log = Arc::new(RefusalLog {
            neighbors,
            last_errors: Mutex::default(),
        });
        Self { upgrader, log }
    }
}

impl RefusalLog {
    fn record_result(
        &self,
        key: &PublicKey,
        result: Result<(), GreetingError>,
    ) -> Result<(), GreetingError> {
        if let Some(peer) = self.neighbors.find_peer(key)
            && self.last_errors.lock().insert(peer, result.err()) != Some(result.err())
            && let Err(error) = result
        {
            tracing::warn!(%peer, %error, "cannot connect to a peer");
        }
        result
    }
}

async fn exchange_greetings(
    sender: &mut impl Sender,
    receiver: &mut impl Receiver,
) -> Result<(), GreetingError> {
    let greeting = Bytes::from([GREETING_PREFIX, &PROTOCOL_VERSION.to_le_bytes()].concat());
    // If the peer has already closed the connection, its greeting may still tell why.
    let sent = sender.send(greeting).await;
    let mut frame = receiver.recv().await.map_err(|_| GreetingError::Closed)?;
    let frame = frame.copy_to_bytes(frame.remaining());
    let version = (frame
        .strip_prefix(GREETING_PREFIX)
        .and_then(<[u8]>::first_chunk))
    .ok_or(GreetingError::Malformed)?;
    check_protocol_version(u32::from_le_bytes(*version), "local node", "peer")?;
    sent.map_err(|_| GreetingError::Closed)
}

impl<U: Upgrader<PublicKey = PublicKey>> Upgrader for VersionedUpgrader<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = PublicKey;
    type Error = VersionedUpgradeError<U::Error>;
    type Sender<I: Stream, O: Sink> = U::Sender<I, O>;
    type Receiver<I: Stream, O: Sink> = U::Receiver<I, O>;

    fn public_key(&self) -> PublicKey {
        self.upgrader.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        context: C,
        namespace: &[u8],
        max_size: u32,
        key: PublicKey,
        stream: I,
        sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), Self::Error> {
        let upgrade = (self.upgrader).dial(context, namespace, max_size, key.clone(), stream, sink);
        let (mut sender, mut receiver) = upgrade.await.map_err(VersionedUpgradeError::Handshake)?;
        (self.log).record_result(&key, exchange_greetings(&mut sender, &mut receiver).await)?;
        Ok((sender, receiver))
    }

    async fn listen<C, I, O, B, F>(
        self,
        context: C,
        namespace: &[u8],
        max_size: u32,
        bouncer: B,
        stream: I,
        sink: O,
    ) -> Result<(PublicKey, Self::Sender<I, O>, Self::Receiver<I, O>), Self::Error>
    where
        C: Clock + CryptoRng,
        I: Stream,
        O: Sink,
        B: FnOnce(PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let upgrade = (self.upgrader).listen(context, namespace, max_size, bouncer, stream, sink);
        let (key, mut sender, mut receiver) =
            upgrade.await.map_err(VersionedUpgradeError::Handshake)?;
        (self.log).record_result(&key, exchange_greetings(&mut sender, &mut receiver).await)?;
        Ok((key, sender, receiver))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::IoBufs;
    use futures::executor::block_on;
    use std::io;

    /// One direction of a connection, which holds one frame.
    #[derive(Default)]
    struct Pipe(Option<IoBufs>);

    impl Sender for Pipe {
        type Error = io::Error;

        async fn send(&mut self, frame: impl Into<IoBufs> + Send) -> io::Result<()> {
            self.0 = Some(frame.into());
            Ok(())
        }
    }

    impl Receiver for Pipe {
        type Error = io::Error;

        async fn recv(&mut self) -> io::Result<IoBufs> {
            self.0.take().ok_or(io::ErrorKind::UnexpectedEof.into())
        }
    }

    #[test]
    fn accepts_only_its_own_version_and_names_the_side_to_upgrade() {
        let create_greeting =
            |version: u32| [b"shardnote", &version.to_le_bytes()[..], b"more"].concat();
        let rows = [
            (None, "before it stated a protocol version"),
            (Some(b"\x01".to_vec()), "upgrade the peer"),
            (Some(b"shardnote\x02".to_vec()), "upgrade the peer"),
            (
                Some(create_greeting(PROTOCOL_VERSION - 1)),
                "upgrade the peer",
            ),
            (
                Some(create_greeting(PROTOCOL_VERSION + 1)),
                "upgrade the local node",
            ),
        ];
        let mut sent = Pipe::default();
        for (frame, expected) in rows {
            let mut received = Pipe(frame.map(|frame| Bytes::from(frame).into()));
            let error = block_on(exchange_greetings(&mut sent, &mut received)).unwrap_err();
            assert!(error.to_string().ends_with(expected), "{error}");
        }
        assert_eq!(
            block_on(exchange_greetings(&mut Pipe::default(), &mut sent)),
            Ok(())
        );
    }
}
