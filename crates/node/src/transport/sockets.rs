//! The runtime context of the peer network: its own resolver, and sockets that time out only when idle.

use super::{
    dials::{Dial, DialPauses, DialStage},
    resolver::HostResolver,
    tcp::{SocketListener, bind_listener, dial_address},
};
use crate::{
    clock::SteadyContext,
    runtime::{Layer, Layered},
};
use commonware_runtime::{
    Error, IoBufs, Listener, Network, Resolver, Sink, SinkOf, Stream, StreamOf, tokio::Context,
};
use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

/// A socket's timeout covers a whole call. With calls of this size, a connection that
/// carries 105 kbit/s stays open.
const CHUNK_SIZE: usize = 64 << 10;

pub(super) type PeerContext = Layered<SteadyContext<Context>, PeerLayer>;

pub(super) struct PeerLayer {
    pub resolver: HostResolver,
    pub dial_pauses: Arc<DialPauses>,
}

/// A listener, sink or stream that transfers at most [`CHUNK_SIZE`] bytes in one call.
pub(super) struct Chunked<T>(T);

/// A stream with the dial that opened it, until the peer has answered.
pub(super) struct PeerStream<S>(S, Option<Dial>);

impl Layer for PeerLayer {}

impl Resolver for PeerContext {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        let addresses = self.layer.resolver.resolve_host(host);
        self.layer.dial_pauses.record_lookup(host, &addresses);
        Ok(addresses)
    }
}

impl Network for PeerContext {
    type Listener = Chunked<SocketListener>;

    async fn bind(&self, address: SocketAddr) -> Result<Self::Listener, Error> {
        bind_listener(address).await.map(Chunked)
    }

    async fn dial(&self, address: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        let mut attempt = self
            .layer
            .dial_pauses
            .start_dial(address)
            .ok_or(Error::ConnectionFailed)?;
        let (sink, stream) = dial_address(address).await?;
        attempt.stage = DialStage::Connected;
        Ok((Chunked(sink), PeerStream(Chunked(stream), Some(attempt))))
    }
}

impl<L: Listener> Listener for Chunked<L> {
    type Sink = Chunked<L::Sink>;
    type Stream = PeerStream<Chunked<L::Stream>>;

    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, Self::Stream), Error> {
        let (address, sink, stream) = self.0.accept().await?;
        Ok((address, Chunked(sink), PeerStream(Chunked(stream), None)))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

impl<S: Sink> Sink for Chunked<S> {
    async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let mut buffers = buffers.into();
        while buffers.len() > CHUNK_SIZE {
            self.0.send(buffers.split_to(CHUNK_SIZE)).await?;
        }
        self.0.send(buffers).await
    }
}

impl<S: Stream> Stream for Chunked<S> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let mut buffers = self.0.recv(length.min(CHUNK_SIZE)).await?;
        for offset in (CHUNK_SIZE..length).step_by(CHUNK_SIZE) {
            buffers.append(
                self.0
                    .recv(CHUNK_SIZE.min(length - offset))
                    .await?
                    .coalesce(),
            );
        }
        Ok(buffers)
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        self.0.peek(max_length)
    }
}

impl<S: Stream> Stream for PeerStream<S> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let buffers = self.0.recv(length).await?;
        if let Some(mut dial) = self.1.take() {
            dial.stage = DialStage::Answered;
        }
        Ok(buffers)
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        self.0.peek(max_length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A connection that times out if one call transfers more than a chunk.
    #[derive(Default)]
    struct SlowConnection(IoBufs);

    impl Sink for SlowConnection {
        async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), Error> {
            let buffer = buffers.into().coalesce();
            (buffer.len() <= CHUNK_SIZE)
                .then(|| self.0.append(buffer))
                .ok_or(Error::Timeout)
        }
    }

    impl Stream for SlowConnection {
        async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
            (length <= CHUNK_SIZE)
                .then(|| self.0.split_to(length))
                .ok_or(Error::Timeout)
        }

        fn peek(&self, _: usize) -> &[u8] {
            &[]
        }
    }

    #[tokio::test]
    async fn messages_of_any_size_pass_a_slow_connection() {
        let mut connection = Chunked(SlowConnection::default());
        for size in [
            1,
            CHUNK_SIZE,
            CHUNK_SIZE + 1,
            2 * CHUNK_SIZE,
            crate::MAX_MESSAGE_SIZE,
        ] {
            let message: Vec<_> = (0..size).map(|index| (index % 251) as u8).collect();
            connection.send(message.clone()).await.unwrap();
            let received = connection.recv(size).await.unwrap().coalesce();
            assert!(received.as_ref() == message, "size={size}");
        }
    }
}
