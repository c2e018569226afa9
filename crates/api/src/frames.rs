//! The response of `GetFrame`. Old blocks repeat much of their predecessor, so it is compressed.

use std::io::{self, Read};

use shardnote_protocol::block::{Block, MAX_BLOCK_SIZE};
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::encoding::{decode, encode};

use crate::ApiError;
use crate::proto::Payload;
use crate::transport::decode_response;

const COMPRESSION_LEVEL: i32 = 1;
/// A frame has at most this many blocks, and each segment has one or more.
const MAX_FRAME_SEGMENT_COUNT: u32 = 256;
/// A frame has one block of any size, or 1 MiB of blocks. The rest is for the certificates, and the
/// headers that lead to them.
const MAX_FRAME_BYTES: usize = 4 * MAX_BLOCK_SIZE;

impl Payload {
    /// Encodes `segments` as one zstd frame. It takes a few milliseconds.
    pub fn from_frame(segments: &[Segment<Block>]) -> Self {
        let data = zstd::bulk::compress(&encode(segments), COMPRESSION_LEVEL);
        let data = data.expect("the compression level is valid").into();
        Self { data }
    }

    /// Reverses [`Self::from_frame`].
    pub fn decode_frame(&self) -> Result<Vec<Segment<Block>>, ApiError> {
        let data = decompress_frame(&self.data).map_err(|error| ApiError::InvalidResponse {
            detail: error.to_string(),
        })?;
        decode_response(Self { data: data.into() })
    }
}

/// Returns the encoded segments, unless they exceed what one frame can hold.
fn decompress_frame(compressed: &[u8]) -> io::Result<Vec<u8>> {
    let mut decoder = zstd::Decoder::with_buffer(compressed)?;
    decoder.window_log_max(MAX_FRAME_BYTES.ilog2())?;
    // The format version and the length of the list.
    let mut prefix = [0; 5];
    decoder.read_exact(&mut prefix)?;
    let segment_count: u32 = decode(&prefix).map_err(io::Error::other)?;
    if segment_count > MAX_FRAME_SEGMENT_COUNT {
        return Err(io::Error::other(format!(
            "the frame has segment_count={segment_count}; the limit is {MAX_FRAME_SEGMENT_COUNT}"
        )));
    }
    let mut data = prefix.to_vec();
    decoder
        .take(MAX_FRAME_BYTES as u64)
        .read_to_end(&mut data)?;
    if data.len() > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!(
            "the frame expands to more than max_frame_bytes={MAX_FRAME_BYTES}"
        )));
    }
    Ok(data)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_response_that_expands_beyond_one_frame() {
        for (segment_count, byte_count, expected) in [
            (1_700_000_u32, 1 << 20, "segment_count=1700000"),
            (1, MAX_FRAME_BYTES, "max_frame_bytes="),
        ] {
            let data = [encode(&segment_count), vec![0; byte_count]].concat();
            let data = zstd::bulk::compress(&data, COMPRESSION_LEVEL)
                .unwrap()
                .into();
            let error = Payload { data }.decode_frame().unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
        assert!(Payload::from_frame(&[]).decode_frame().unwrap().is_empty());
    }
}
