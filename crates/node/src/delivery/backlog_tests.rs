//! A shard with one batch in every block, whose zone starts late and is connected by slow links.

use super::start_delivery;
use crate::{
    Backlog, ChannelId, EntrySource, NodeInputs, Parent, PeerId, ServiceInputs, start_services,
    testing::{Cluster, NodeContext, cap_shared_links, create_runner, list_peers},
};
use commonware_runtime::{Clock, Runner, Supervisor};
use futures::future::{BoxFuture, FutureExt, ready};
use rand::{SeedableRng, rngs::StdRng};
use shardnote_ledger::{BlockBuilder, ChainState};
use shardnote_proof::testing::generate_transaction;
use shardnote_protocol::{
    block::Block,
    chain::{ChainId, ShardId, ZoneId},
    encoding::get_encoded_size,
    field::FieldElement,
    note::Nullifier,
    testing::TestNetwork,
    transaction::{ProofBytes, Shape, Transaction},
};
use std::{sync::Arc, time::Duration};
use tokio::sync::Notify;

const SHARD: ChainId = ChainId::Shard(ShardId(0));
const ZONE: ChainId = ChainId::Zone(ZoneId(0));
const OUTAGE_SECONDS: u64 = 12;
/// About 1.7 times the rate of the shard's reports.
const LINK_BYTES_PER_SECOND: u32 = 40_000;

/// Puts one unproven transfer into every block.
struct TransferSource {
    template: Transaction,
    change_signal: Notify,
}

impl EntrySource for TransferSource {
    fn change_signal(&self) -> &Notify {
        &self.change_signal
    }

    fn get_backlog(&self, _: &Parent) -> Backlog {
        Backlog::Entries
    }

    fn fill_block(&self, parent: &Parent, builder: &mut BlockBuilder<'_>) {
        let opening = parent.state.header.anchor_opening().unwrap();
        let (mut rng, mut transaction) =
            (StdRng::seed_from_u64(opening.height), self.template.clone());
        transaction.effects.anchor_height = opening.height;
        transaction.effects.anchor = opening.compute_anchor();
        (transaction.effects.nullifiers).fill_with(|| Nullifier(FieldElement::generate(&mut rng)));
        builder.add_transaction(&Arc::new(transaction)).unwrap();
    }

    fn verify_block(&self, _: Arc<Block>) -> BoxFuture<'_, bool> {
        ready(true).boxed()
    }

    fn observe_finalized(&self, _: &Block, _: &ChainState) {}
}

#[test]
fn a_backlog_drains_over_links_that_are_less_than_twice_as_fast_as_the_traffic() {
    assert_backlog_drains(false);
}

#[test]
fn a_backlog_drains_if_all_senders_share_one_link() {
    assert_backlog_drains(true);
}

fn assert_backlog_drains(shares_links: bool) {
    // Rule SUPPLY-1 admits the fees of unproven notes only if another shard holds money too.
    let network = TestNetwork::new(1, 2, 1);
    let template = generate_transaction(&network, Shape::Pay, &mut StdRng::seed_from_u64(0));
    let source: Arc<dyn EntrySource> = Arc::new(TransferSource {
        template: template.finish(ProofBytes([0; 192])),
        change_signal: Notify::new(),
    });
    let start_node_services = move |context: NodeContext, inputs: ServiceInputs| {
        if inputs.local_peer.chain == ZONE {
            return (start_services(context, inputs).unwrap().0, ());
        }
        let (peer, chain, timing) = (inputs.local_peer, &inputs.chain, &inputs.timing);
        start_delivery(
            context,
            &inputs.committees,
            peer,
            chain,
            timing,
            (&inputs.root_archive, &inputs.batches),
            inputs.delivery,
        );
        (source.clone(), ())
    };
    create_runner(1).start(|context| async move {
        let mut cluster = Cluster::new(context, network, Arc::new(start_node_services)).await;
        let shared_idle_times = Arc::default();
        for peer in list_peers(SHARD) {
            let idle_times = match shares_links {
                true => Arc::clone(&shared_idle_times),
                false => Arc::default(),
            };
            let context = cluster.context.child("links");
            let cap_delivery = |inputs: &mut NodeInputs| {
                let is_uncapped = |id: &ChannelId, _: &mut _| *id != ChannelId::Delivery;
                let uncapped =
                    Vec::from_iter(inputs.transport.channels.extract_if(.., is_uncapped));
                cap_shared_links(
                    context,
                    &mut inputs.transport,
                    LINK_BYTES_PER_SECOND,
                    idle_times,
                );
                inputs.transport.channels.extend(uncapped);
            };
            cluster.start_modified_node(peer, cap_delivery).await;
        }
        (cluster.context.sleep(Duration::from_secs(OUTAGE_SECONDS))).await;
        for peer in list_peers(ZONE) {
            cluster.start_node(peer).await;
        }
        let [shard, zone] =
            [SHARD, ZONE].map(|chain| &cluster.nodes[&PeerId { chain, index: 0 }].chain);
        let get_batch_count = |chain: &crate::FinalizedChain| {
            super::message::Cursor::from_header(&chain.head().state.header).batch_count
        };
        let report_size =
            get_encoded_size(&super::reporter::ReportSource::read_report(shard, 1).unwrap());
        let traffic = get_batch_count(shard) * report_size as u64 / OUTAGE_SECONDS;
        assert!(
            2 * traffic > u64::from(LINK_BYTES_PER_SECOND),
            "traffic={traffic}"
        );

        let mut backlog_counts = Vec::new();
        while backlog_counts.len() < 40 && !backlog_counts.ends_with(&[0; 3]) {
            cluster.context.sleep(Duration::from_secs(1)).await;
            // The shard makes 8 batches in half an epoch.
            backlog_counts.push((get_batch_count(shard) - get_batch_count(zone)).saturating_sub(8));
        }
        println!("traffic={traffic} backlog_counts={backlog_counts:?}");
        assert!(
            backlog_counts.ends_with(&[0; 3]),
            "backlog_counts={backlog_counts:?}"
        );
    });
}
