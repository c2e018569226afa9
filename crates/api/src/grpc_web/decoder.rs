//! Splits the body of a gRPC-Web response into the bytes of its messages and its trailers.

use bytes::{Buf, Bytes, BytesMut};
use http_body::Frame;
use tonic::Status;
use tonic::codegen::http::{HeaderMap, HeaderName, HeaderValue};

/// A flag byte and a big-endian length.
const PREFIX_BYTE_COUNT: usize = 5;
const TRAILERS_FLAG: u8 = 0x80;
const MAX_TRAILERS_BYTE_COUNT: usize = 64 << 10;

/// The result depends on no chunk boundary. The bytes of a message pass as they arrive, so that a caller
/// can measure their rate.
#[derive(Default)]
pub(super) struct BodyDecoder {
    buffer: BytesMut,
    /// The rest of the current message, with its prefix.
    remaining_byte_count: u64,
}

impl BodyDecoder {
    pub fn push_chunk(&mut self, chunk: &[u8]) {
        self.buffer.extend_from_slice(chunk);
    }

    /// Returns `None` if the next frame needs another chunk.
    pub fn pop_frame(&mut self) -> Result<Option<Frame<Bytes>>, Status> {
        if self.remaining_byte_count == 0 {
            let Some(&[flag, length @ ..]) = self.buffer.first_chunk::<PREFIX_BYTE_COUNT>() else {
                return Ok(None);
            };
            let length = u32::from_be_bytes(length);
            if flag & TRAILERS_FLAG != 0 {
                return self.pop_trailers(length as usize);
            }
            self.remaining_byte_count = PREFIX_BYTE_COUNT as u64 + u64::from(length);
        }
        let byte_count = self.remaining_byte_count.min(self.buffer.len() as u64);
        self.remaining_byte_count -= byte_count;
        let data = self.buffer.split_to(byte_count as usize).freeze();
        Ok((byte_count > 0).then(|| Frame::data(data)))
    }

    fn pop_trailers(&mut self, byte_count: usize) -> Result<Option<Frame<Bytes>>, Status> {
        if byte_count > MAX_TRAILERS_BYTE_COUNT {
            return Err(Status::unavailable(format!(
                "the trailers have byte_count={byte_count}, more than {MAX_TRAILERS_BYTE_COUNT}"
            )));
        }
        if self.buffer.len() < PREFIX_BYTE_COUNT + byte_count {
            return Ok(None);
        }
        self.buffer.advance(PREFIX_BYTE_COUNT);
        let bytes = self.buffer.split_to(byte_count);
        let lines = bytes[..].split(|&byte| byte == b'\n');
        let trailers: Option<HeaderMap> = (lines.filter(|line| !line.trim_ascii().is_empty()))
            .map(parse_trailer)
            .collect();
        let trailers = trailers.ok_or_else(|| Status::unavailable("a trailer is malformed"))?;
        Ok(Some(Frame::trailers(trailers)))
    }
}

fn parse_trailer(line: &[u8]) -> Option<(HeaderName, HeaderValue)> {
    let (name, value) = line.split_at(line.iter().position(|&byte| byte == b':')?);
    Some((
        HeaderName::from_bytes(name).ok()?,
        HeaderValue::from_bytes(value[1..].trim_ascii()).ok()?,
    ))
}
