//! The response of `GetFrame`. Old blocks repeat much of their predecessor, so it is compressed.

use std::io::Read;

use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::encoding::encode;

use crate::proto::Payload;
use crate::transport::decode_response;
use crate::{ApiError, MAX_RESPONSE_BYTES};

const COMPRESSION_LEVEL: i32 = 1;

impl Payload {
    /// Encodes `segments` as one zstd frame. It takes a few milliseconds.
    pub fn from_frame(segments: &[Segment<Block>]) -> Self {
        let data = zstd::bulk::compress(&encode(segments), COMPRESSION_LEVEL);
        let data = data.expect("the compression level is valid").into();
        Self { data }
    }

    /// Reverses [`Self::from_frame`].
    pub fn decode_frame(&self) -> Result<Vec<Segment<Block>>, ApiError> {
        let mut data = Vec::new();
        zstd::Decoder::with_buffer(&self.data[..])
            .and_then(|decoder| {
                decoder
                    .take(MAX_RESPONSE_BYTES as u64)
                    .read_to_end(&mut data)
            })
            .map_err(|error| ApiError::InvalidResponse {
                detail: error.to_string(),
            })?;
        decode_response(Self { data: data.into() })
    }
}
