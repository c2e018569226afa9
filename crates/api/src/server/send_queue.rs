//! What the kernel still holds of the bytes that were written to a TCP socket.

use std::os::fd::RawFd;

use nix::libc;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SendQueue {
    /// The bytes that the peer has not acknowledged, sent or not.
    pub byte_count: usize,
    /// Whether some of them are sent. Then the network delays them, and not a full receive buffer.
    pub is_in_flight: bool,
}

impl SendQueue {
    /// Returns `None` unless `socket` is a connected TCP socket.
    pub fn read(socket: RawFd) -> Option<Self> {
        let read_count = |request| {
            let mut count: libc::c_int = 0;
            // SAFETY: both requests only write one `c_int` through the pointer, which is valid.
            #[allow(unsafe_code)]
            let status = unsafe { libc::ioctl(socket, request, &raw mut count) };
            usize::try_from(count).ok().filter(|_| status == 0)
        };
        let unsent_count = read_count(libc::SIOCOUTQNSD as libc::Ioctl)?;
        let byte_count = read_count(libc::TIOCOUTQ)?;
        Some(Self {
            byte_count,
            is_in_flight: byte_count > unsent_count,
        })
    }
}
