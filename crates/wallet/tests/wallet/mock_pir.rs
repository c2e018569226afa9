//! The PIR service of a [`MockGateway`].

use shardnote_api::proto::{ManifestRequest, Payload, pir_server::Pir};
use shardnote_pir::{Geometry, LeafRange, MemoryStorage, Query, SealedBatch, Tables};
use shardnote_protocol::{chain::ChainId, encoding::decode};
use tonic::{Request, Status};

use crate::mock_gateway::{Fault, MockGateway, Reply, create_reply};

/// Small, so that a few payments cross pages and generations.
const GEOMETRY: Geometry = Geometry {
    page_depth: 1,
    generation_page_count: 2,
};

impl MockGateway {
    fn build_tables(&self) -> Tables {
        let chains = self.lock_chains();
        let tables = Tables::open(GEOMETRY, MemoryStorage::default()).unwrap();
        for block in chains.get_blocks(ChainId::Root) {
            let epoch = chains.build_epoch(block);
            let batches =
                epoch
                    .decisions
                    .iter()
                    .zip(epoch.outputs)
                    .map(|(decision, mut outputs)| {
                        if self.has_fault(Fault::OmitTags) {
                            outputs.iter_mut().for_each(|output| {
                                output.tag = shardnote_protocol::tag::Tag::Signed([0; _])
                            });
                        }
                        SealedBatch::new(decision, epoch.header.height, outputs)
                    });
            tables.append_batches(batches.collect()).unwrap();
        }
        tables
    }
}

#[tonic::async_trait]
impl Pir for MockGateway {
    async fn get_manifest(&self, request: Request<ManifestRequest>) -> Reply {
        let request = request.into_inner();
        self.record_request(format!("{request:?}"))?;
        let range = LeafRange {
            start: request.start,
            end: request.end,
        };
        let manifest = self.build_tables().build_manifest(range);
        let manifest = manifest.map_err(|error| Status::not_found(error.to_string()))?;
        match request.is_digest_only {
            true => create_reply(&manifest.compute_digest()),
            false => create_reply(&manifest),
        }
    }

    async fn answer_query(&self, request: Request<Payload>) -> Reply {
        let bytes = request.into_inner().data;
        let query: Query = decode(&bytes).unwrap();
        self.record_request(format!(
            "query {:?} {:?} {} bytes",
            query.kind,
            query.range,
            bytes.len()
        ))?;
        let mut answer = self
            .build_tables()
            .answer_queries(&[query])
            .remove(0)
            .unwrap();
        answer[10] ^= u8::from(self.has_fault(Fault::CorruptRows));
        create_reply(&answer)
    }
}
