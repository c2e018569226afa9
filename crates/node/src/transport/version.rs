//! Compares protocol versions in the first encrypted frame of a connection (rule VERSION-1). The rest
//! of that frame belongs to the [`AddressBook`].

use super::addresses::AddressBook;
use crate::membership::{PeerDirectory, PeerId};
use bytes::{Buf, Bytes};
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Clock, IoBufs, Sink, Stream};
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
    address_book: Arc<AddressBook>,
}

/// The receiver of a connection that the [`AddressBook`] counts as open.
pub(super) struct GreetedReceiver<R> {
    receiver: R,
    _connection: Option<Arc<()>>,
}

impl<R: Receiver> Receiver for GreetedReceiver<R> {
    type Error = R::Error;

    fn recv(&mut self) -> impl Future<Output = Result<IoBufs, R::Error>> + Send {
        self.receiver.recv()
    }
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
    pub fn new(upgrader: U, neighbors: Arc<PeerDirectory>, address_book: Arc<AddressBook>) -> Self {
        let log = Arc::new(RefusalLog {
            neighbors,
            last_errors: Mutex::default(),
        });
        Self {
            upgrader,
            log,
            address_book,
        }
    }
}

impl RefusalLog {
    fn record_result(&self, peer: PeerId, error: Option<GreetingError>) {
        if self.last_errors.lock().insert(peer, error) != Some(error)
            && let Some(error) = error
        {
            tracing::warn!(%peer, %error, "cannot connect to a peer");
        }
    }
}

async fn greet_peer<R: Receiver>(
    (log, address_book): (&RefusalLog, &AddressBook),
    key: &PublicKey,
    sender: &mut impl Sender,
    mut receiver: R,
) -> Result<GreetedReceiver<R>, GreetingError> {
    let peer = log.neighbors.find_peer(key);
    let suffix = peer.map_or(Vec::new(), |peer| address_book.encode_addresses(peer));
    let result = exchange_greetings(sender, &mut receiver, &suffix).await;
    if let Some(peer) = peer {
        log.record_result(peer, result.as_ref().err().copied());
    }
    let suffix = result?;
    Ok(GreetedReceiver {
        receiver,
        _connection: peer.map(|peer| address_book.record_greeting(peer, &suffix)),
    })
}

/// Sends `suffix` after the version, and returns that of the peer.
async fn exchange_greetings(
    sender: &mut impl Sender,
    receiver: &mut impl Receiver,
    suffix: &[u8],
) -> Result<Vec<u8>, GreetingError> {
    let greeting = Bytes::from([GREETING_PREFIX, &PROTOCOL_VERSION.to_le_bytes(), suffix].concat());
    // If the peer has already closed the connection, its greeting may still tell why.
    let sent = sender.send(greeting).await;
    let mut frame = receiver.recv().await.map_err(|_| GreetingError::Closed)?;
    let frame = frame.copy_to_bytes(frame.remaining());
    let (version, peer_suffix) = (frame
        .strip_prefix(GREETING_PREFIX)
        .and_then(<[u8]>::split_first_chunk))
    .ok_or(GreetingError::Malformed)?;
    check_protocol_version(u32::from_le_bytes(*version), "local node", "peer")?;
    sent.map_err(|_| GreetingError::Closed)?;
    Ok(peer_suffix.to_vec())
}

impl<U: Upgrader<PublicKey = PublicKey>> Upgrader for VersionedUpgrader<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = PublicKey;
    type Error = VersionedUpgradeError<U::Error>;
    type Sender<I: Stream, O: Sink> = U::Sender<I, O>;
    type Receiver<I: Stream, O: Sink> = GreetedReceiver<U::Receiver<I, O>>;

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
        let (mut sender, receiver) = upgrade.await.map_err(VersionedUpgradeError::Handshake)?;
        let receiver =
            greet_peer((&self.log, &self.address_book), &key, &mut sender, receiver).await?;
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
        let (key, mut sender, receiver) =
            upgrade.await.map_err(VersionedUpgradeError::Handshake)?;
        let receiver =
            greet_peer((&self.log, &self.address_book), &key, &mut sender, receiver).await?;
        Ok((key, sender, receiver))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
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
            let error = block_on(exchange_greetings(&mut sent, &mut received, b"own")).unwrap_err();
            assert!(error.to_string().ends_with(expected), "{error}");
        }
        assert_eq!(
            block_on(exchange_greetings(&mut Pipe::default(), &mut sent, &[])),
            Ok(b"own".to_vec())
        );
    }
}
