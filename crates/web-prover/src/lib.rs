//! The JavaScript bindings of [`shardnote_proof::segments`]. Each worker of `web/src/prover/` runs
//! one instance of this module.
#![cfg(target_arch = "wasm32")]

use std::{collections::BTreeMap, sync::Arc};

use hex::FromHex;
use js_sys::Uint8Array;
use shardnote_proof::{
    KeyError,
    segments::{KeyFileReader, KeyOutline, MAX_SEGMENT_BYTES, ProofJob, Segment},
};
use shardnote_protocol::{digest::Digest, encoding::decode, transaction::Shape, witness::Witness};
use wasm_bindgen::prelude::*;
use zeroize::Zeroizing;

/// The state of one worker. Only the primary worker has keys and a job.
#[wasm_bindgen]
#[derive(Default)]
pub struct ProverWorker {
    keys: BTreeMap<Shape, Arc<KeyOutline>>,
    key_reader: KeyFileReader,
    job: Option<ProofJob>,
    /// The points of the next segment.
    point_bytes: Vec<u8>,
    segment: Option<Segment>,
}

#[wasm_bindgen]
pub struct EncodedSegment {
    #[wasm_bindgen(js_name = byteCount)]
    pub byte_count: usize,
    #[wasm_bindgen(js_name = windowCount)]
    pub window_count: usize,
    #[wasm_bindgen(js_name = fileStart)]
    pub file_start: usize,
    #[wasm_bindgen(js_name = fileEnd)]
    pub file_end: usize,
}

#[wasm_bindgen]
impl ProverWorker {
    #[wasm_bindgen(constructor)]
    pub fn new() -> Self {
        Self::default()
    }

    #[wasm_bindgen(js_name = appendKeyChunk)]
    pub fn append_key_chunk(&mut self, chunk: &[u8]) {
        self.key_reader.append_chunk(chunk);
    }

    /// Returns false if the chunks since the last call do not have the hexadecimal `digest`.
    #[wasm_bindgen(js_name = loadKey)]
    pub fn load_key(&mut self, shape: &str, digest: &str) -> Result<bool, JsError> {
        let shape = (Shape::ALL
            .into_iter()
            .find(|known| known.to_string() == shape))
        .ok_or_else(|| JsError::new(&format!("shape={shape} is unknown")))?;
        match std::mem::take(&mut self.key_reader).finish(shape, Digest(FromHex::from_hex(digest)?))
        {
            Err(KeyError::DigestMismatch { .. }) => Ok(false),
            key => {
                self.keys.insert(shape, Arc::new(key?));
                Ok(true)
            }
        }
    }

    #[wasm_bindgen(js_name = startProof)]
    pub fn start_proof(&mut self, witness: Vec<u8>) -> Result<(), JsError> {
        let witness: Witness = decode(&Zeroizing::new(witness))?;
        let shape = witness.shape;
        let key = (self.keys.get(&shape))
            .ok_or_else(|| JsError::new(&format!("the key of shape={shape} is not loaded")))?;
        self.job = Some(ProofJob::new(Arc::clone(key), &witness)?);
        Ok(())
    }

    #[wasm_bindgen(getter, js_name = maxSegmentBytes)]
    pub fn max_segment_bytes(&self) -> usize {
        MAX_SEGMENT_BYTES
    }

    /// Writes to the start of `buffer`, whose length is `maxSegmentBytes`.
    #[wasm_bindgen(js_name = encodeNextSegment)]
    pub fn encode_next_segment(&mut self, buffer: &Uint8Array) -> Option<EncodedSegment> {
        let segment = self.job.as_mut()?.encode_next_segment()?;
        buffer
            .subarray(0, segment.bytes.len() as u32)
            .copy_from(&segment.bytes);
        Some(EncodedSegment {
            byte_count: segment.bytes.len(),
            window_count: segment.window_count,
            file_start: segment.file_range.start,
            file_end: segment.file_range.end,
        })
    }

    #[wasm_bindgen(js_name = finishProof)]
    pub fn finish_proof(&mut self, window_sums: &[u8]) -> Result<Vec<u8>, JsError> {
        let job = self
            .job
            .take()
            .ok_or_else(|| JsError::new("no proof is in progress"))?;
        Ok(job.finish(window_sums, &mut rand::rng())?.0.to_vec())
    }

    /// Frees the segment, and prepares for `byte_count` bytes of the next one's points.
    #[wasm_bindgen(js_name = startSegment)]
    pub fn start_segment(&mut self, byte_count: usize) {
        self.unload_segment();
        self.point_bytes = Vec::with_capacity(byte_count);
    }

    #[wasm_bindgen(js_name = appendPointChunk)]
    pub fn append_point_chunk(&mut self, chunk: &[u8]) {
        self.point_bytes.extend_from_slice(chunk);
    }

    #[wasm_bindgen(js_name = loadSegment)]
    pub fn load_segment(&mut self, bytes: &Uint8Array) -> Result<(), JsError> {
        let point_bytes = std::mem::take(&mut self.point_bytes);
        let segment = Segment::new(Zeroizing::new(bytes.to_vec()), point_bytes);
        self.segment =
            Some(segment.ok_or_else(|| JsError::new("the segment has the wrong length"))?);
        Ok(())
    }

    #[wasm_bindgen(js_name = sumWindow)]
    pub fn sum_window(&self, window: usize) -> Result<Vec<u8>, JsError> {
        let segment = self
            .segment
            .as_ref()
            .ok_or_else(|| JsError::new("no segment is loaded"))?;
        Ok(segment.sum_window(window))
    }

    /// Frees the segment and overwrites its scalars.
    #[wasm_bindgen(js_name = unloadSegment)]
    pub fn unload_segment(&mut self) {
        self.segment = None;
    }
}
