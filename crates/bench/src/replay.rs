//! Serves the chains of an in-process ledger through the node API, for real gateways to follow.

use std::{net::Ipv4Addr, ops::Range, sync::Arc};

use anyhow::Result;
use rand::{Rng, RngExt};
use shardnote_api::{
    ApiError, Limits, NodeHandler, NodeMode, NodeStatus, SubmitError, SubmitErrorCode,
    SubmitOrigin, SubmitResult, serve_node, server::ServerOptions,
};
use shardnote_ledger::testing::TestLedger;
use shardnote_proof::Verifier;
use shardnote_protocol::{
    block::Block,
    certificate::Segment,
    chain::{ChainId, ShardId},
    compact::ChainHead,
    digest::Digest,
    encryption::{CompactOutput, Output},
    fence::FenceVote,
    network::{NETWORK_FILE_VERSION, Network, NodeEndpoint},
    note::Nullifier,
    tag::Tag,
    transaction::{Authorization, Effects, ProofBytes, Shape, Transaction},
    version::Release,
};
use tokio::{net::TcpListener, sync::watch};

/// A ledger that its owner extends while gateways follow it.
#[derive(Clone)]
pub struct ReplayedLedger(watch::Sender<TestLedger>);

/// Stands in for one node.
struct ChainReplay {
    ledger: ReplayedLedger,
    chain: ChainId,
    signer_index: u8,
}

impl ReplayedLedger {
    pub fn new(ledger: TestLedger) -> Self {
        Self(watch::Sender::new(ledger))
    }

    /// Runs `update`, and then publishes the blocks that it added.
    pub fn update<T>(&self, update: impl FnOnce(&mut TestLedger) -> T) -> T {
        let mut result = None;
        self.0.send_modify(|ledger| result = Some(update(ledger)));
        result.expect("send_modify calls its argument")
    }

    /// Serves each seat on a loopback port until the runtime ends. The result lists no gateway.
    pub async fn serve_chains(&self) -> Result<Network> {
        let genesis = self.0.borrow().network.genesis.clone();
        let mut nodes = Vec::new();
        let list_seats = |chain| {
            let members = genesis
                .get_committee(chain)
                .into_iter()
                .flat_map(|committee| &committee.members);
            (0..)
                .zip(members)
                .map(move |(signer_index, key)| (chain, signer_index, *key))
        };
        for (chain, signer_index, public_key) in
            Vec::from_iter(genesis.list_chains().flat_map(list_seats))
        {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            nodes.push(NodeEndpoint {
                public_key,
                peer_address: String::new(),
                api_url: format!("http://{}", listener.local_addr()?),
            });
            let replay = Arc::new(ChainReplay {
                ledger: self.clone(),
                chain,
                signer_index,
            });
            tokio::spawn(serve_node(
                listener,
                self.0.borrow().committees.clone(),
                replay,
                Default::default(),
                ServerOptions {
                    limits: Limits::for_bulk_clients(),
                    ..ServerOptions::default()
                },
            ));
        }
        Ok(Network {
            format_version: NETWORK_FILE_VERSION,
            operators: Vec::new(),
            key_changes: Vec::new(),
            gateways: Vec::new(),
            nodes,
            genesis,
        })
    }
}

/// Verifies the proof of `transaction`, and saves it in a block unless the ledger already has it.
fn save_submission(ledger: &mut TestLedger, transaction: Transaction) -> Result<()> {
    let (shard, transaction) = (transaction.effects.shard, Arc::new(transaction));
    let mut blocks = ledger.chains[&ChainId::Shard(shard)].blocks.iter().rev();
    if !blocks.any(|block| block.body.transactions().contains(&transaction)) {
        Verifier::new(&ledger.network.genesis)?
            .verify_transactions(&[&transaction])
            .remove(0)?;
        ledger.save_transactions(shard, &[transaction])?;
    }
    Ok(())
}

impl NodeHandler for ChainReplay {
    async fn submit_transactions(
        &self,
        _: SubmitOrigin,
        transactions: Vec<Transaction>,
    ) -> Vec<SubmitResult> {
        let save_transaction = |transaction| {
            (self
                .ledger
                .update(|ledger| save_submission(ledger, transaction)))
            .map_err(|error| SubmitError::new(SubmitErrorCode::Invalid, error))
        };
        transactions.into_iter().map(save_transaction).collect()
    }

    fn get_status(&self) -> NodeStatus {
        let header = &self.ledger.0.borrow().chains[&self.chain].state.header;
        NodeStatus {
            chain: self.chain,
            height: header.height,
            timestamp_ms: header.context.timestamp_ms,
            view: header.context.view,
            leader_index: 0,
            mode: NodeMode::Voting,
            version: Release::current(),
        }
    }

    async fn wait_for_height(&self, height: u64) {
        let has_height =
            |ledger: &TestLedger| ledger.chains[&self.chain].state.header.height >= height;
        // The wait cannot fail, because `self` owns a sender.
        drop(self.ledger.0.subscribe().wait_for(has_height).await);
    }

    fn read_segment(&self, start_height: u64) -> Result<Segment<Block>, ApiError> {
        let ledger = self.ledger.0.borrow();
        let (network, block) = (
            ledger.network.clone(),
            ledger.chains[&self.chain].blocks[start_height as usize].clone(),
        );
        drop(ledger);
        Ok(network.certify_blocks(vec![block]))
    }

    /// Serves only single blocks, which is how a striped stream reads.
    fn read_frame(&self, heights: Range<u64>) -> Vec<Segment<Block>> {
        if !(1..=self.get_status().height).contains(&heights.start)
            || heights.end != heights.start + 1
        {
            return Vec::new();
        }
        Vec::from_iter(self.read_segment(heights.start))
    }

    fn sign_fence(&self, root: &Digest) -> Result<FenceVote, ApiError> {
        let ChainId::Shard(shard) = self.chain else {
            let detail = format!("chain={} is not a shard", self.chain);
            return Err(ApiError::Rejected { detail });
        };
        let (view, ledger) = (self.get_status().view, self.ledger.0.borrow());
        Ok(ledger
            .network
            .sign_fence(shard, self.signer_index, root, None, view))
    }

    /// Without a head, the gateway reads every block from the stream.
    fn get_head(&self) -> Option<ChainHead> {
        None
    }
}

/// Returns a transaction with random contents and an empty proof. No wallet reads proofs or other
/// members' plaintexts.
pub fn generate_transaction(
    ledger: &TestLedger,
    shard: ShardId,
    shape: Shape,
    rng: &mut impl Rng,
) -> Transaction {
    let header = &ledger.chains[&ChainId::Shard(shard)].state.header;
    let anchor = header.anchor_opening().expect("the chain is a shard");
    let nullifiers = (0..shape.input_count()).map(|_| Nullifier(rng.random::<u128>().into()));
    let nullifiers = nullifiers.collect();
    let outputs = (0..shape.output_count()).map(|_| Output {
        compact: CompactOutput {
            commitment: rng.random::<u128>().into(),
            ephemeral_key: rng.random(),
            tag: Tag::Signed(rng.random()),
            payee_ciphertext: rng.random(),
        },
        payer_ciphertext: rng.random(),
    });
    Transaction {
        effects: Effects {
            shard,
            anchor_height: anchor.height,
            anchor: anchor.compute_anchor(),
            nullifiers,
            outputs: outputs.collect(),
            debit: None,
            credit: None,
        },
        authorization: Authorization {
            proof: Some(ProofBytes([0; _])),
            signature: None,
        },
    }
}
