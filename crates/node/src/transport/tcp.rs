//! TCP sockets for the peer network. Those of Commonware's runtime cannot select a congestion control.

use crate::timing::CONNECTION_TIMEOUT;
use commonware_runtime::{Error, IoBufs, Listener, Sink, Stream};
use std::{io, net::SocketAddr};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    time::timeout,
};

const READ_BUFFER_SIZE: usize = 64 << 10;

pub(super) struct SocketListener(TcpListener);
pub(super) struct SocketSink(OwnedWriteHalf);
pub(super) struct SocketStream(BufReader<OwnedReadHalf>);

pub(super) async fn bind_listener(address: SocketAddr) -> Result<SocketListener, Error> {
    let listener = TcpListener::bind(address).await;
    listener.map(SocketListener).map_err(|_| Error::BindFailed)
}

/// The kernel repeats a lost SYN ever more rarely, so a timeout and a new dial end a partition sooner.
pub(super) async fn dial_address(address: SocketAddr) -> Result<(SocketSink, SocketStream), Error> {
    split_socket(await_io(TcpStream::connect(address), Error::ConnectionFailed).await?)
}

fn split_socket(socket: TcpStream) -> Result<(SocketSink, SocketStream), Error> {
    (shardnote_api::tcp::configure_stream(&socket))
        .and_then(|()| socket.set_zero_linger())
        .map_err(|_| Error::ConnectionFailed)?;
    let (reader, writer) = socket.into_split();
    let reader = BufReader::with_capacity(READ_BUFFER_SIZE, reader);
    Ok((SocketSink(writer), SocketStream(reader)))
}

async fn await_io<T>(
    call: impl Future<Output = io::Result<T>>,
    failure: Error,
) -> Result<T, Error> {
    let result = timeout(CONNECTION_TIMEOUT, call).await;
    result.map_err(|_| Error::Timeout)?.map_err(|_| failure)
}

impl Listener for SocketListener {
    type Sink = SocketSink;
    type Stream = SocketStream;

    async fn accept(&mut self) -> Result<(SocketAddr, SocketSink, SocketStream), Error> {
        let (socket, address) = self.0.accept().await.map_err(|_| Error::Closed)?;
        split_socket(socket).map(|(sink, stream)| (address, sink, stream))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

impl Sink for SocketSink {
    async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), Error> {
        await_io(self.0.write_all_buf(&mut buffers.into()), Error::SendFailed).await
    }
}

impl Stream for SocketStream {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let mut buffer = vec![0; length];
        await_io(self.0.read_exact(&mut buffer), Error::RecvFailed).await?;
        Ok(buffer.into())
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        let buffered = self.0.buffer();
        &buffered[..buffered.len().min(max_length)]
    }
}
