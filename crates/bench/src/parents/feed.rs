//! Makes the certified blocks of mock shards and zones, with random outputs and without transactions.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardnote_ledger::create_genesis_block;
use shardnote_node::testing::MockChain;
use shardnote_protocol::block::ShardReport;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::encryption::CompactOutput;
use shardnote_protocol::field::FieldElement;
use shardnote_protocol::header::{Header, Summary};
use shardnote_protocol::settlement::{BatchContents, compute_outputs_digest};
use shardnote_protocol::testing::{TestNetwork, generate_output};
use shardnote_protocol::tree::BatchTree;

pub(super) struct Feed {
    signer: TestNetwork,
    pub chains: BTreeMap<ChainId, MockChain>,
    /// The newest header of every shard and zone.
    headers: BTreeMap<ChainId, Header>,
    /// Every batch has their commitments, so that the feed hashes one tree.
    outputs: Vec<CompactOutput>,
    batch_root: FieldElement,
}

impl Feed {
    /// `signer` has the keys of `chains`.
    pub fn new(signer: TestNetwork, chains: &[ChainId], batch_transfer_count: usize) -> Self {
        let generate = |_| generate_output(&mut rand::rng()).compact;
        let outputs = Vec::from_iter((0..2 * batch_transfer_count).map(generate));
        let commitments = outputs.iter().map(|output| output.commitment);
        let create_header = |chain| {
            let mut header = create_genesis_block(&signer.genesis, chain).block.header;
            signer.upgrade_header(&mut header);
            (chain, header)
        };
        Self {
            headers: signer.genesis.list_chains().map(create_header).collect(),
            chains: (chains.iter().map(|chain| (*chain, MockChain::default()))).collect(),
            batch_root: BatchTree::new(commitments.collect()).root(),
            outputs,
            signer,
        }
    }

    /// Finalizes a block of the mock `chain`, with one batch for each of its shards. Returns their number.
    pub fn finalize_block(&mut self, chain: ChainId, now_ms: u64) -> usize {
        let (genesis, mock) = (
            Arc::clone(&self.signer.genesis),
            self.chains[&chain].clone(),
        );
        let seal = mock.newest_seal();
        let seal = seal.as_ref().map(|proof| &proof.header);
        let (outputs, batch_count) = match chain {
            ChainId::Shard(_) => {
                let mut outputs = self.outputs.clone();
                outputs[0].ephemeral_key = rand::random();
                self.advance_shard(chain, now_ms, seal, Some(&outputs));
                (outputs, 1)
            }
            _ => {
                let advance_shard = |shard| self.advance_shard(shard, now_ms, seal, None).clone();
                let headers = Vec::from_iter(genesis.list_children(chain).map(advance_shard));
                if let Summary::Zone(summary) = &mut self.advance_header(chain, now_ms).summary {
                    summary.batches = headers.iter().filter_map(Header::batch_header).collect();
                    summary.shards = headers.iter().filter_map(Header::shard_status).collect();
                    summary.batch_count += headers.len() as u64;
                }
                (Vec::new(), headers.len())
            }
        };
        let proof = self.signer.certify_header(&self.headers[&chain]);
        mock.append_report(ShardReport { proof, outputs });
        batch_count
    }

    fn advance_header(&mut self, chain: ChainId, now_ms: u64) -> &mut Header {
        let header = self.headers.get_mut(&chain).expect("the chain exists");
        header.parent = header.compute_digest();
        header.height += 1;
        let context = &mut header.context;
        (context.parent_view, context.view) = (context.view, context.view + 1);
        context.timestamp_ms = now_ms.max(context.timestamp_ms + 1);
        header
    }

    /// Gives `shard` a block that mints `seal` and has a batch. Only a zone needs its `outputs`.
    fn advance_shard(
        &mut self,
        shard: ChainId,
        now_ms: u64,
        seal: Option<&Header>,
        outputs: Option<&[CompactOutput]>,
    ) -> &Header {
        let batch = BatchContents {
            root: self.batch_root,
            outputs_digest: compute_outputs_digest(outputs.unwrap_or_default()),
            output_count: self.outputs.len() as u32,
            transfer_count: self.outputs.len() as u32 / 2,
        };
        let header = self.advance_header(shard, now_ms);
        if let (Summary::Shard(summary), Some(extension)) =
            (&mut header.summary, &mut header.extension)
        {
            (summary.batch, summary.batch_count) = (Some(batch), summary.batch_count + 1);
            if let Some((seal_header, seal)) = seal.and_then(|seal| Some((seal, *seal.seal()?))) {
                (summary.minted_epoch, summary.minted_seal) = (seal_header.height, seal);
                extension.ledger_offset_ms = seal_header.ledger_offset_ms().unwrap_or(0);
            }
        }
        header
    }
}
