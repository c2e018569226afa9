//! Rules RESTART-1 and RESTART-2: the way back after 4 or more nodes have lost their votes.

use crate::mock_gateway::MockGateway;
use crate::network::{
    ALL_CHAINS, Network, PRIMARY, SHARD, ZONE, create_test_network, run_custom_network,
    run_standard_network,
};
use commonware_p2p::simulated::Link;
use futures::StreamExt;
use shardnote_api::GatewayClient;
use shardnote_api::recovery::{Proposal, RecoveryRequest, RecoveryResponse, encode_authorization};
use shardnote_history::{History, MemoryFiles};
use shardnote_node::{
    ChannelId, NodeError, NodeInputs, PeerId, Phase,
    testing::{ClusterEndpoints, DEFAULT_LINK, DataImage, list_peers},
};
use shardnote_protocol::{
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    header::Header,
    recovery::{
        Acceptance, RecordError, SignedRecord, Source,
        UnknownCause::{self, Damaged, Empty, LostLog, Silent},
    },
    signature::SigningKey,
};
use shardnote_recovery::{Coordinator, Endpoints, RecoveryError};
use shardnote_store::{Durability, Store, StoreReader, Table, WriteBatch};
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

/// The first byte of a finalize vote and of a finalization.
const FINALIZE_TAG: u8 = 2;
/// Those that [`Network::lose_finalizing_nodes`] saves.
const TRANSFER_COUNT: u64 = 6;

/// The operators of the nodes that run when it is created.
struct Operators {
    endpoints: ClusterEndpoints,
    committees: CommitteeTracker,
}

impl Operators {
    fn new(network: &Network) -> Self {
        Self {
            endpoints: network.cluster.create_endpoints(),
            committees: network.cluster.network.create_tracker(),
        }
    }

    fn coordinator(&self) -> Coordinator<'_, ClusterEndpoints> {
        Coordinator {
            endpoints: &self.endpoints,
            committees: &self.committees,
            max_poll_count: 12,
        }
    }

    async fn propose_record(&self, chain: ChainId) -> Result<Proposal, RecoveryError> {
        self.coordinator().propose_record(chain, None).await
    }

    async fn sign_record(
        &self,
        network: &Network,
        proposal: &Proposal,
        indexes: Range<u8>,
        causes: &[UnknownCause],
    ) -> Result<(), RecoveryError> {
        for index in indexes {
            let key = get_key(network, proposal.record.chain, index);
            self.coordinator()
                .sign_record(proposal, &key, causes)
                .await?;
        }
        Ok(())
    }

    async fn apply_record(&self, proposal: &Proposal) -> Result<u64, RecoveryError> {
        self.coordinator().apply_record(proposal, Vec::new()).await
    }

    async fn collect_approvals(&self, proposal: &Proposal) -> SignedRecord {
        self.coordinator()
            .collect_approvals(&proposal.record)
            .await
            .unwrap()
    }

    /// Runs all steps with the signers 0 to 6.
    async fn recover_chain(
        &self,
        network: &Network,
        chain: ChainId,
        causes: &[UnknownCause],
    ) -> Proposal {
        let proposal = self.propose_record(chain).await.unwrap();
        self.sign_record(network, &proposal, 0..7, causes)
            .await
            .unwrap();
        self.apply_record(&proposal).await.unwrap();
        proposal
    }

    /// Sends `request` to a node without the coordinator's checks, and expects a refusal with `text`.
    async fn assert_refusal(
        &self,
        chain: ChainId,
        index: u8,
        request: RecoveryRequest,
        text: &str,
    ) {
        let response = self
            .endpoints
            .call_node(chain, index, request)
            .await
            .unwrap();
        let is_expected =
            matches!(&response, RecoveryResponse::Refused(cause) if cause.contains(text));
        assert!(is_expected, "expected={text:?} response={response:?}");
    }

    /// Returns the request with which the operator of a node asks it to sign `proposal`.
    async fn authorize_record(
        &self,
        network: &Network,
        proposal: &Proposal,
        index: u8,
    ) -> RecoveryRequest {
        let (record, chain) = (&proposal.record, proposal.record.chain);
        let response = self
            .endpoints
            .call_node(chain, index, RecoveryRequest::GetStatus)
            .await;
        let Ok(RecoveryResponse::Status(status)) = response else {
            panic!("response={response:?}");
        };
        let (namespace, message) =
            encode_authorization(self.committees.genesis().id(), record, status.nonce);
        let signature = get_key(network, chain, index).sign(&namespace, &message);
        RecoveryRequest::SignRecord(Box::new(proposal.clone()), signature)
    }
}

fn get_key(network: &Network, chain: ChainId, index: u8) -> SigningKey {
    SigningKey::from_seed(&network.cluster.network.node_seeds[&chain][usize::from(index)])
}

fn select_peers(chain: ChainId, indexes: Range<u8>) -> Vec<PeerId> {
    indexes.map(|index| PeerId { chain, index }).collect()
}

fn list_causes(proposal: &Proposal, source: Source) -> Vec<UnknownCause> {
    let sources = proposal.record.unknown_sources.iter();
    Vec::from_iter(sources.filter_map(|(other, cause)| (*other == source).then_some(*cause)))
}

impl Network {
    async fn start_seats(&mut self, chain: ChainId, indexes: Range<u8>) {
        for peer in select_peers(chain, indexes) {
            self.cluster.start_node(peer).await;
        }
    }

    async fn stop_seats(&mut self, chain: ChainId, indexes: Range<u8>) {
        self.cluster.stop_nodes(&select_peers(chain, indexes)).await;
    }

    async fn crash_seats(&mut self, chain: ChainId, indexes: Range<u8>) {
        self.cluster
            .crash_nodes(&select_peers(chain, indexes))
            .await;
    }

    fn delete_logs(&mut self, chain: ChainId, indexes: Range<u8>) {
        for peer in select_peers(chain, indexes) {
            self.cluster.disks.get_mut(&peer).unwrap().log = Arc::default();
        }
    }

    async fn wipe_seats(&mut self, chain: ChainId, indexes: Range<u8>) {
        self.delete_logs(chain, indexes.clone());
        for peer in select_peers(chain, indexes) {
            self.cluster.restore_data(peer, DataImage::default()).await;
        }
    }

    fn copy_data(&self, chain: ChainId, index: u8) -> DataImage {
        self.cluster.disks[&PeerId { chain, index }].copy_data()
    }

    async fn restore_data(&mut self, chain: ChainId, index: u8, image: DataImage) {
        self.cluster
            .restore_data(PeerId { chain, index }, image)
            .await;
    }

    /// Restarts `chain` without any log. Returns its last header.
    async fn lose_all_logs(&mut self, chain: ChainId) -> Header {
        let header = self.get_header(chain);
        self.stop_seats(chain, 0..10).await;
        self.delete_logs(chain, 0..10);
        self.start_seats(chain, 0..10).await;
        header
    }

    /// Saves the transfer with `nonce` on the shard, and returns the head after it.
    async fn save_transfer(&self, nonce: u64) -> Header {
        let transfer = [self.build_transfer(&self.anchor(), nonce, 25)];
        assert_eq!(
            self.submit_transactions(9, PRIMARY, &transfer).await,
            [Ok(())]
        );
        self.wait_until_saved(&transfer).await;
        self.sleep(100).await;
        self.get_header(SHARD)
    }

    fn open_history(&self, files: impl Into<Arc<MemoryFiles>>, chain: ChainId) -> Arc<History> {
        let genesis = self.cluster.network.genesis.clone();
        History::open(files.into(), genesis, chain, self.cluster.history_options).unwrap()
    }

    async fn assert_stopped(&self, chain: ChainId) {
        self.sleep(2000).await;
        let header = self.get_header(chain);
        self.sleep(8000).await;
        assert_eq!(self.get_header(chain), header);
    }

    /// Checks that all running nodes vote and hold `saved`, and that the shield with `nonce` settles.
    async fn assert_continues_after(&self, saved: &Header, nonce: u64) {
        let is_current = |network: &Self| {
            let mut nodes = network.cluster.nodes.values();
            nodes.all(|node| node.chain.is_caught_up() && node.chain.has_full_history())
        };
        self.wait_until(30_000, is_current).await;
        let get_leaf_count = |network: &Self| {
            let header = network.get_header(SHARD);
            header.shard_summary().unwrap().1.minted_seal.leaf_count
        };
        let (leaf_count, shield) = (get_leaf_count(self), [self.build_shield(nonce)]);
        let batch_count = self.get_header(SHARD).shard_status().unwrap().batch_count;
        assert_eq!(
            self.submit_transactions(0, PRIMARY, &shield).await,
            [Ok(())]
        );
        self.wait_until(15_000, |network| {
            get_leaf_count(network) > leaf_count.max(batch_count)
        })
        .await;
        for node in list_peers(saved.chain).filter_map(|peer| self.cluster.nodes.get(&peer)) {
            assert_eq!(node.chain.read_block(saved.height).unwrap().header, *saved);
        }
    }

    /// Stops the shard, and wipes its first `lost_count` nodes. Returns a header that only those had
    /// finalized, and that no other chain cites.
    async fn lose_finalizing_nodes(&mut self, lost_count: u8) -> Header {
        let is_hidden = Arc::new(AtomicBool::new(false));
        let filter_channels = |inputs: &mut NodeInputs| {
            for id in [ChannelId::Votes, ChannelId::Certificates] {
                let (mut channel, is_hidden) = (
                    inputs.transport.channels.remove(&id).unwrap(),
                    is_hidden.clone(),
                );
                let messages = channel.messages.filter(move |(_, message)| {
                    std::future::ready(
                        message[0] != FINALIZE_TAG || !is_hidden.load(Ordering::Relaxed),
                    )
                });
                channel.messages = messages.boxed();
                inputs.transport.channels.insert(id, channel);
            }
        };
        self.stop_seats(SHARD, lost_count..10).await;
        for peer in select_peers(SHARD, lost_count..10) {
            self.cluster
                .start_modified_node(peer, filter_channels)
                .await;
        }
        let is_caught_up = |n: &Self| {
            n.cluster
                .nodes
                .values()
                .all(|node| node.chain.is_caught_up())
        };
        self.wait_until(20_000, is_caught_up).await;
        self.sleep(3000).await;
        self.stop_seats(ZONE, 0..10).await;
        is_hidden.store(true, Ordering::Relaxed);
        for nonce in 0..TRANSFER_COUNT {
            let transfer = [self.build_transfer(&self.anchor(), nonce, 25)];
            assert_eq!(
                self.submit_transactions(0, PRIMARY, &transfer).await,
                [Ok(())]
            );
            self.sleep(100).await;
        }
        self.sleep(100).await;
        let saved = self.get_header(SHARD);
        let last_node = &self.cluster.nodes[&PeerId {
            chain: SHARD,
            index: 9,
        }];
        let height = last_node.chain.head().height();
        assert!(height + 2 < saved.height, "height={height} saved={saved:?}");
        self.crash_seats(SHARD, 0..10).await;
        self.wipe_seats(SHARD, 0..lost_count).await;
        self.start_seats(ZONE, 0..10).await;
        saved
    }

    /// Saves a transfer while the zone is down, and wipes the shard. Node 0 gets data from before the
    /// transfer, after which the shard runs for `idle_ms`. Returns the last header, and the data of node 9.
    async fn lose_uncited_transfer(&mut self, idle_ms: u64) -> (Header, DataImage) {
        self.stop_seats(ZONE, 0..10).await;
        self.sleep(2000).await;
        let backup = self.copy_data(SHARD, 0);
        self.save_transfer(0).await;
        self.sleep(idle_ms).await;
        self.stop_seats(SHARD, 0..10).await;
        let image = self.copy_data(SHARD, 9);
        let saved = self
            .open_history(image.history.clone(), SHARD)
            .head()
            .unwrap();
        self.wipe_seats(SHARD, 0..10).await;
        self.restore_data(SHARD, 0, backup).await;
        self.start_seats(ZONE, 0..10).await;
        (saved, image)
    }
}

/// Only the wiped nodes knew that the last blocks were final. The others hold them as notarized.
#[test]
fn a_record_keeps_the_blocks_that_only_the_wiped_nodes_had_finalized() {
    for lost_count in [4, 6, 9] {
        run_standard_network(&ALL_CHAINS, async |network| {
            let saved = network.lose_finalizing_nodes(lost_count).await;
            network.start_seats(SHARD, 0..10).await;
            network.assert_stopped(SHARD).await;
            let proposal = Operators::new(network)
                .recover_chain(network, SHARD, &[LostLog])
                .await;
            assert!(proposal.branch.blocks.len() > 2, "lost_count={lost_count}");
            assert_eq!(
                proposal.record.unknown_sources.len(),
                usize::from(lost_count)
            );
            network.assert_continues_after(&saved, TRANSFER_COUNT).await;
        });
    }
}

/// A proposer leaves out the notarized blocks, and the operators skip the coordinator's checks.
#[test]
fn a_node_refuses_a_base_below_its_finalize_vote_and_a_block_without_a_notarization() {
    run_standard_network(&ALL_CHAINS, async |network| {
        network.lose_finalizing_nodes(6).await;
        network.start_seats(SHARD, 0..10).await;
        let operators = Operators::new(network);
        let proposal = operators.propose_record(SHARD).await.unwrap();
        let (mut early, head) = (proposal.clone(), network.get_header(SHARD));
        early.branch = Default::default();
        (early.record.base_height, early.record.base_digest) = (head.height, head.compute_digest());
        early.record.abandoned_views[0].start = head.context.view + 1;
        let error = operators
            .sign_record(network, &early, 0..1, &UnknownCause::ALL)
            .await;
        assert!(
            matches!(error, Err(RecoveryError::LaterBlock { .. })),
            "{error:?}"
        );
        for index in 6..10 {
            let request = operators.authorize_record(network, &early, index).await;
            operators
                .assert_refusal(SHARD, index, request, "has voted for a block")
                .await;
        }
        let mut forged = proposal.clone();
        *forged.branch.notarization.last_mut().unwrap() ^= 1;
        let request = operators.authorize_record(network, &forged, 0).await;
        operators
            .assert_refusal(SHARD, 0, request, "not notarized")
            .await;
        let request = operators.authorize_record(network, &proposal, 1).await;
        operators
            .assert_refusal(SHARD, 0, request, "not signed by this node's key")
            .await;
    });
}

#[test]
fn each_tier_recovers_twice_from_one_store_with_three_nodes_down() {
    for chain in ALL_CHAINS {
        run_standard_network(&ALL_CHAINS, async |network| {
            network.settle_batch(0, 10_000).await;
            let mut running_count = 10;
            for nonce in 1..3 {
                network.stop_seats(chain, 0..running_count).await;
                let images = (0..running_count).map(|index| network.copy_data(chain, index));
                let get_head = |image: &DataImage| {
                    network
                        .open_history(image.history.clone(), chain)
                        .head()
                        .unwrap()
                };
                let image = images.max_by_key(|image| get_head(image).height).unwrap();
                let saved = get_head(&image);
                network.wipe_seats(chain, 0..10).await;
                network.restore_data(chain, 6, image).await;
                network.start_seats(chain, 0..7).await;
                running_count = 7;
                let proposal = Operators::new(network)
                    .recover_chain(network, chain, &[LostLog, Silent])
                    .await;
                assert_eq!(proposal.record.abandoned_views.len() as u64, nonce);
                if chain != SHARD || nonce == 2 {
                    network.start_seats(chain, 7..10).await;
                    running_count = 10;
                }
                network.assert_continues_after(&saved, nonce).await;
            }
        });
    }
}

/// The only copy of a saved transfer is in the history of node 9, which has lost its store.
#[test]
fn a_damaged_or_unreadable_history_of_a_node_needs_a_decision() {
    type Fault = fn(&MemoryFiles);
    let faults: [Fault; 3] = [
        |files| files.set_unreadable(true),
        |files| {
            files.modify_files(|_, bytes| {
                let offset = bytes.len() / 2;
                bytes[offset..]
                    .iter_mut()
                    .step_by(7)
                    .for_each(|byte| *byte ^= 0xff);
            })
        },
        |files| files.modify_files(|_, bytes| bytes.fill(0)),
    ];
    for (fault_index, inject_fault) in faults.into_iter().enumerate() {
        run_standard_network(&ALL_CHAINS, async |network| {
            let (saved, image) = network.lose_uncited_transfer(3000).await;
            let history = image.history.clone();
            inject_fault(&history);
            let store = Default::default();
            network
                .restore_data(SHARD, 9, DataImage { store, history })
                .await;
            network.start_seats(SHARD, 0..10).await;
            let (operators, node) = (
                Operators::new(network),
                Source::Node {
                    chain: SHARD,
                    index: 9,
                },
            );
            let proposal = operators.propose_record(SHARD).await.unwrap();
            assert!(proposal.record.base_height < saved.height);
            assert_eq!(
                list_causes(&proposal, node),
                [Damaged, LostLog],
                "fault_index={fault_index}"
            );
            let sources = vec![(node, Damaged)];
            let mut concealing = proposal.clone();
            concealing
                .record
                .unknown_sources
                .retain(|source| *source != sources[0]);
            for proposal in [&proposal, &concealing] {
                let result = operators
                    .sign_record(network, proposal, 0..1, &[LostLog, Silent, Empty])
                    .await;
                assert_eq!(
                    result,
                    Err(RecoveryError::UnknownSources {
                        sources: sources.clone()
                    })
                );
            }
            let request = operators.authorize_record(network, &concealing, 9).await;
            operators
                .assert_refusal(SHARD, 9, request, "does not list")
                .await;

            network.stop_seats(SHARD, 9..10).await;
            let (store, history) = (Default::default(), image.history);
            network
                .restore_data(SHARD, 9, DataImage { store, history })
                .await;
            network.start_seats(SHARD, 9..10).await;
            let operators = Operators::new(network);
            let result = operators
                .sign_record(network, &proposal, 0..1, &UnknownCause::ALL)
                .await;
            assert!(
                matches!(result, Err(RecoveryError::LaterBlock { .. })),
                "{result:?}"
            );
            operators.recover_chain(network, SHARD, &[LostLog]).await;
            network.assert_continues_after(&saved, 1).await;
        });
    }
}

#[test]
fn a_silent_empty_or_unreadable_gateway_needs_a_decision_and_a_readable_one_supplies_blocks() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let (saved, image) = network.lose_uncited_transfer(3000).await;
        network.start_seats(SHARD, 0..10).await;
        let files = Arc::new(image.history);
        files.set_unreadable(true);
        let history = network.open_history(files.clone(), SHARD);
        let mut operators = Operators::new(network);
        let rows = [
            (None, vec![Silent]),
            (
                Some(network.open_history(MemoryFiles::default(), SHARD)),
                vec![Empty],
            ),
            (
                Some(network.open_history(MemoryFiles::default(), ZONE)),
                vec![Empty],
            ),
            // A gateway whose ingest processes are down answers with the same tip.
            (Some(history.clone()), vec![Silent, Damaged]),
        ];
        for (gateway, causes) in rows {
            operators.endpoints.gateways = vec![gateway];
            let proposal = operators.propose_record(SHARD).await.unwrap();
            let result = operators
                .sign_record(network, &proposal, 0..1, &[LostLog])
                .await;
            let sources = Vec::from_iter(causes.iter().map(|cause| (Source::Gateway(0), *cause)));
            assert_eq!(result, Err(RecoveryError::UnknownSources { sources }));
        }
        files.set_unreadable(false);
        history.retry_damaged_frames();
        operators.recover_chain(network, SHARD, &[LostLog]).await;
        network.assert_continues_after(&saved, 1).await;
    });
}

/// The citing chain is down while the record is signed, so only its ledger can refuse it.
#[test]
fn a_chain_stays_stopped_without_a_copy_of_a_cited_block() {
    for (chain, citing_chain) in [(SHARD, ZONE), (ZONE, ChainId::Root), (ChainId::Root, SHARD)] {
        run_standard_network(&ALL_CHAINS, async |network| {
            let backup = network.copy_data(chain, 0);
            network.settle_batch(0, 10_000).await;
            network.sleep(3000).await;
            network.stop_seats(citing_chain, 0..10).await;
            network.sleep(1500).await;
            network.stop_seats(chain, 0..10).await;
            let history = network.open_history(network.copy_data(chain, 9).history, chain);
            network.wipe_seats(chain, 0..10).await;
            network.restore_data(chain, 0, backup).await;
            network.start_seats(chain, 0..10).await;
            let mut operators = Operators::new(network);
            operators.endpoints.root_histories.clear();
            let early = operators.propose_record(chain).await.unwrap();
            assert_eq!(list_causes(&early, Source::Chain(citing_chain)), [Silent]);
            operators
                .sign_record(network, &early, 0..7, &[LostLog, Silent])
                .await
                .unwrap();
            let result = operators.apply_record(&early).await;
            assert!(
                matches!(result, Err(RecoveryError::NotAccepted { .. })),
                "{result:?}"
            );

            network.start_seats(citing_chain, 0..10).await;
            let mut operators = Operators::new(network);
            let signed = Box::new(operators.collect_approvals(&early).await);
            for index in 0..10 {
                let request = RecoveryRequest::AcceptRecord(signed.clone());
                let response = operators
                    .endpoints
                    .call_node(citing_chain, index, request)
                    .await;
                assert_eq!(response, Ok(RecoveryResponse::Done));
            }
            network.assert_stopped(chain).await;
            assert_eq!(
                network
                    .get_header(citing_chain)
                    .get_cited_branch(chain)
                    .accepted_record,
                None
            );
            let result = operators.apply_record(&early).await;
            let is_omitted =
                |cause: &RecordError| matches!(cause, RecordError::OmittedBlock { .. });
            assert!(
                matches!(&result, Err(RecoveryError::Unacceptable { cause, .. }) if is_omitted(cause)),
                "{result:?}"
            );
            let request =
                RecoveryRequest::VoteForRecord(Box::new(early.clone()), Acceptance::default());
            operators
                .assert_refusal(chain, 0, request, "do not show an acceptance")
                .await;

            operators.endpoints.gateways = vec![Some(history.clone())];
            let proposal = operators.recover_chain(network, chain, &[LostLog]).await;
            assert!(proposal.record.first_view() > early.record.first_view());
            network
                .assert_continues_after(&history.head().unwrap(), 1)
                .await;
        });
    }
}

/// Node 9 is down during the recovery, and holds more blocks than the new branch when it returns.
#[test]
fn a_node_with_an_abandoned_branch_misleads_nobody_and_follows_the_new_one() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let (lost, image) = network.lose_uncited_transfer(20_000).await;
        network.restore_data(SHARD, 9, image).await;
        network.start_seats(SHARD, 0..9).await;
        let proposal = Operators::new(network)
            .recover_chain(network, SHARD, &[LostLog, Silent])
            .await;
        let saved = network.get_header(SHARD);
        assert!(proposal.record.base_height < saved.height && saved.height < lost.height);
        network.start_seats(SHARD, 9..10).await;
        let peer = PeerId {
            chain: SHARD,
            index: 9,
        };
        let is_abandoned = |network: &Network| {
            matches!(
                network.cluster.nodes[&peer].failure(),
                Some(NodeError::AbandonedBranch { .. })
            )
        };
        network.wait_until(5000, is_abandoned).await;
        network.stop_seats(SHARD, 9..10).await;
        network.start_seats(SHARD, 9..10).await;
        // The transfer with nonce 0 is undone.
        network.assert_continues_after(&saved, 0).await;
    });
}

#[test]
fn a_recovery_survives_a_power_loss_after_each_step() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let saved = network.lose_finalizing_nodes(6).await;
        network.start_seats(SHARD, 0..10).await;
        let cut_power = async |network: &mut Network| {
            network.crash_seats(SHARD, 0..10).await;
            network.start_seats(SHARD, 0..10).await;
            network.assert_stopped(SHARD).await;
            Operators::new(network)
        };
        let operators = Operators::new(network);
        let proposal = operators.propose_record(SHARD).await.unwrap();
        operators
            .sign_record(network, &proposal, 0..4, &[LostLog])
            .await
            .unwrap();
        let operators = cut_power(network).await;
        let signer_indexes = vec![0, 1, 2, 3];
        assert_eq!(
            operators.apply_record(&proposal).await,
            Err(RecoveryError::TooFewSigners { signer_indexes })
        );
        operators
            .sign_record(network, &proposal, 6..9, &[LostLog])
            .await
            .unwrap();
        let operators = cut_power(network).await;
        let signed = operators.collect_approvals(&proposal).await;
        let acceptance = operators
            .coordinator()
            .wait_for_acceptance(signed, Vec::new())
            .await
            .unwrap();
        let operators = cut_power(network).await;
        let request = RecoveryRequest::VoteForRecord(Box::new(proposal.clone()), acceptance);
        for index in [0, 1, 2, 3, 6, 7, 8] {
            let response = operators
                .endpoints
                .call_node(SHARD, index, request.clone())
                .await;
            assert!(
                matches!(response, Ok(RecoveryResponse::Vote(..))),
                "{response:?}"
            );
        }
        let operators = cut_power(network).await;
        operators.apply_record(&proposal).await.unwrap();
        network.crash_seats(SHARD, 0..10).await;
        network.start_seats(SHARD, 0..10).await;
        network.assert_continues_after(&saved, TRANSFER_COUNT).await;
        Operators::new(network)
            .apply_record(&proposal)
            .await
            .unwrap();
    });
}

/// The nodes have the blocks below the base only from an import, which they have not synced.
#[test]
fn signers_keep_the_blocks_below_the_base_through_a_power_loss() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let (saved, image) = network.lose_uncited_transfer(3000).await;
        network.start_seats(SHARD, 0..10).await;
        let mut operators = Operators::new(network);
        operators.endpoints.gateways = vec![Some(network.open_history(image.history, SHARD))];
        let proposal = operators.propose_record(SHARD).await.unwrap();
        (operators
            .sign_record(network, &proposal, 0..7, &[LostLog])
            .await)
            .unwrap();
        network.crash_seats(SHARD, 0..10).await;
        network.start_seats(SHARD, 0..10).await;
        network.sleep(1000).await;
        Operators::new(network)
            .apply_record(&proposal)
            .await
            .unwrap();
        network.assert_continues_after(&saved, 1).await;
    });
}

/// The heads name the record and are after its first view, as after a restore of the recovered chain.
#[test]
fn an_applied_record_does_not_show_that_its_chain_runs() {
    run_standard_network(&ALL_CHAINS, async |network| {
        network.lose_finalizing_nodes(6).await;
        network.start_seats(SHARD, 0..10).await;
        let proposal = (Operators::new(network).recover_chain(network, SHARD, &[LostLog])).await;
        network.sleep(3000).await;
        network.crash_seats(SHARD, 0..10).await;
        network.wipe_seats(SHARD, 0..4).await;
        network.start_seats(SHARD, 0..10).await;
        network.assert_stopped(SHARD).await;
        let (chain, lost_log_count) = (SHARD, 4);
        assert_eq!(
            Operators::new(network).apply_record(&proposal).await,
            Err(RecoveryError::LostLogs {
                chain,
                lost_log_count
            })
        );
    });
}

/// No store has been synced since block 0, so only the 6 logs hold the chain.
#[test]
fn a_new_chain_recovers_from_its_logs_alone() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let saved = network.save_transfer(0).await;
        network.crash_seats(SHARD, 0..10).await;
        network.wipe_seats(SHARD, 0..4).await;
        network.start_seats(SHARD, 0..10).await;
        assert_eq!(network.get_header(SHARD).height, 0);
        Operators::new(network)
            .recover_chain(network, SHARD, &[LostLog])
            .await;
        network.assert_continues_after(&saved, 1).await;
    });
}

/// Seat 6 has the highest head and a damaged state, and only the logs of 4 and 5 hold the blocks of that head.
/// It is the seventh signer, so it needs a snapshot of a head that is at least as high.
#[test]
fn a_signer_with_a_damaged_state_gets_one_from_the_finalized_blocks_in_other_logs() {
    run_standard_network(&ALL_CHAINS, async |network| {
        // The blocks that a node downloads do not enter its log.
        network.stop_seats(SHARD, 6..7).await;
        network.save_transfer(0).await;
        network.start_seats(SHARD, 6..7).await;
        network.sleep(3000).await;
        network.stop_seats(SHARD, 6..7).await;
        let saved = network.save_transfer(1).await;
        network.crash_seats(SHARD, 0..6).await;
        network.crash_seats(SHARD, 7..10).await;
        network.wipe_seats(SHARD, 0..4).await;
        let image = network.copy_data(SHARD, 6);
        image.history.modify_files(|_, bytes| bytes.fill(0));
        network.restore_data(SHARD, 6, image).await;
        let store = &network.cluster.disks[&select_peers(SHARD, 6..7)[0]].store;
        let (key, _) = store.iterate_table(Table::State).last().unwrap().unwrap();
        let mut batch = WriteBatch::new();
        batch.delete(Table::State, key);
        store.write(batch, Durability::Synced).unwrap();

        network.start_seats(SHARD, 0..7).await;
        network.sleep(10_000).await;
        Operators::new(network)
            .recover_chain(network, SHARD, &UnknownCause::ALL)
            .await;
        network.assert_continues_after(&saved, 2).await;
    });
}

#[test]
fn of_competing_proposals_only_a_later_one_gets_the_signers_of_another() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let saved = network.lose_all_logs(SHARD).await;
        let operators = Operators::new(network);
        let first = operators.propose_record(SHARD).await.unwrap();
        let mut rival = first.clone();
        rival.record.unknown_sources.reverse();
        operators
            .sign_record(network, &first, 0..5, &[LostLog])
            .await
            .unwrap();
        operators
            .sign_record(network, &rival, 5..10, &[LostLog])
            .await
            .unwrap();
        let result = operators
            .sign_record(network, &rival, 0..1, &[LostLog])
            .await;
        assert!(
            matches!(result, Err(RecoveryError::Refused { .. })),
            "{result:?}"
        );
        let later = operators.propose_record(SHARD).await.unwrap();
        operators
            .sign_record(network, &later, 0..7, &[LostLog])
            .await
            .unwrap();
        let result = operators.apply_record(&first).await;
        assert!(
            matches!(result, Err(RecoveryError::TooFewSigners { .. })),
            "{result:?}"
        );
        operators.apply_record(&later).await.unwrap();
        // Nodes 7 to 9 have signed a record that is never applied.
        network.assert_continues_after(&saved, 0).await;
    });
}

/// After the second loss, the nodes are at the base again, as they were when they first signed.
#[test]
fn an_applied_record_gives_up_no_later_votes() {
    run_standard_network(&ALL_CHAINS, async |network| {
        network.lose_all_logs(SHARD).await;
        let operators = Operators::new(network);
        let proposal = operators.propose_record(SHARD).await.unwrap();
        let recorded_request = operators.authorize_record(network, &proposal, 0).await;
        let backup = network.copy_data(SHARD, 0);
        operators
            .sign_record(network, &proposal, 0..7, &[LostLog])
            .await
            .unwrap();
        operators.apply_record(&proposal).await.unwrap();
        network.stop_seats(SHARD, 0..10).await;
        network.wipe_seats(SHARD, 0..10).await;
        network.restore_data(SHARD, 0, backup).await;
        network.start_seats(SHARD, 0..10).await;
        network.assert_stopped(SHARD).await;
        let operators = Operators::new(network);
        operators
            .assert_refusal(SHARD, 0, recorded_request, "for its current start")
            .await;
        let request = operators.authorize_record(network, &proposal, 0).await;
        operators
            .assert_refusal(SHARD, 0, request, "has restarted since the proposal")
            .await;
    });
}

#[test]
fn the_root_resumes_first_if_other_chains_have_stopped_too() {
    let rows: [&[ChainId]; 3] = [&[ZONE, SHARD], &[ZONE], &[SHARD]];
    for stopped_chains in rows {
        run_standard_network(&ALL_CHAINS, async |network| {
            network.settle_batch(0, 10_000).await;
            let mut saved_headers = Vec::new();
            for &chain in [ChainId::Root].iter().chain(stopped_chains) {
                saved_headers.push(network.lose_all_logs(chain).await);
            }
            let operators = Operators::new(network);
            let sign_record = async |chain, root_record| {
                let proposal = operators
                    .coordinator()
                    .propose_record(chain, root_record)
                    .await;
                let proposal = proposal.unwrap();
                let result = operators.sign_record(network, &proposal, 0..7, &[LostLog]);
                result.await.unwrap();
                (operators.collect_approvals(&proposal).await, proposal)
            };
            let (root_record, root) = sign_record(ChainId::Root, None).await;
            let (mut records, mut proposals) = (Vec::new(), Vec::new());
            for &chain in stopped_chains {
                let (record, proposal) = sign_record(chain, Some(root_record.clone())).await;
                records.push(record);
                proposals.push(proposal);
            }
            for proposal in [&root, &proposals[0]] {
                let result = operators.apply_record(proposal).await;
                let is_waiting = matches!(result, Err(RecoveryError::NotAccepted { .. }));
                assert!(is_waiting, "{result:?}");
            }
            let result = operators.coordinator().apply_record(&root, records).await;
            result.unwrap();
            for proposal in &proposals {
                operators.apply_record(proposal).await.unwrap();
            }
            for (nonce, saved) in (1..).zip(&saved_headers) {
                network.assert_continues_after(saved, nonce).await;
            }
        });
    }
}

/// The operators would otherwise discard the proposal of a chain that needs no other one.
#[test]
fn an_applied_record_is_not_reported_as_unsigned_while_its_signers_are_down() {
    run_standard_network(&ALL_CHAINS, async |network| {
        network.lose_all_logs(SHARD).await;
        let proposal = (Operators::new(network).recover_chain(network, SHARD, &[LostLog])).await;
        network.crash_seats(SHARD, 0..10).await;
        let result = Operators::new(network).apply_record(&proposal).await;
        let is_unknown = matches!(result, Err(RecoveryError::SilentSeats { .. }));
        assert!(is_unknown, "{result:?}");
        network.start_seats(SHARD, 0..10).await;
        Operators::new(network)
            .apply_record(&proposal)
            .await
            .unwrap();
    });
}

/// A shard of the old zone and a new zone with its shard have voted, but no old chain has cited them.
#[test]
fn pending_chains_follow_a_recovery_of_the_root_with_or_without_their_disks() {
    for loses_disks in [true, false] {
        let mut keys = create_test_network();
        let approved = keys.propose_growth(&[0, 1]);
        (keys
            .genesis
            .restore_configurations([&approved.configuration]))
        .unwrap();
        let genesis = keys.genesis.clone();
        let added_chains = || (genesis.list_chains()).filter(|chain| !ALL_CHAINS.contains(chain));
        run_custom_network(keys, &ALL_CHAINS, async |network| {
            assert_eq!(network.get_header(ChainId::Root).configuration_number(), 1);
            for chain in ALL_CHAINS {
                network.stop_seats(chain, 0..10).await;
                network.delete_logs(chain, 0..10);
            }
            for chain in added_chains() {
                network.start_seats(chain, 0..10).await;
            }
            let has_blocks =
                |n: &Network| added_chains().all(|chain| n.get_header(chain).height > 0);
            network.wait_until(10_000, has_blocks).await;
            for chain in added_chains().filter(|_| loses_disks) {
                network.crash_seats(chain, 0..10).await;
                network.wipe_seats(chain, 0..10).await;
            }
            let is_stopped = |chain: &ChainId| loses_disks || ALL_CHAINS.contains(chain);
            for chain in genesis.list_chains().filter(is_stopped) {
                network.start_seats(chain, 0..10).await;
            }

            let operators = Operators::new(network);
            let coordinator = operators.coordinator();
            let (mut records, mut proposals) = (Vec::new(), Vec::new());
            for chain in genesis.list_chains().filter(is_stopped) {
                let proposal = coordinator.propose_record(chain, records.first().cloned());
                let proposal = proposal.await.unwrap();
                assert_eq!(proposal.record.base_height > 0, ALL_CHAINS.contains(&chain));
                let result = operators.sign_record(network, &proposal, 0..7, &[LostLog]);
                result.await.unwrap();
                records.push(operators.collect_approvals(&proposal).await);
                proposals.push(proposal);
            }
            let result = coordinator.apply_record(&proposals[0], records.split_off(1));
            result.await.unwrap();
            for proposal in &proposals[1..] {
                operators.apply_record(proposal).await.unwrap();
            }
            let is_active = |network: &Network| {
                let head = network.cluster.nodes[&select_peers(ChainId::Root, 0..1)[0]]
                    .chain
                    .head();
                !(head.state.shard_statuses().iter()).any(|status| genesis.is_pending(status))
            };
            network.wait_until(10_000, is_active).await;
        });
    }
}

#[test]
fn a_stopped_chain_recovers_with_replaced_keys() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let saved = network.lose_finalizing_nodes(5).await;
        for peer in select_peers(SHARD, 0..3) {
            network
                .cluster
                .replace_key(peer, [peer.index + 1; 32])
                .await;
        }
        network.start_seats(SHARD, 0..10).await;
        network.sleep(5000).await;
        Operators::new(network)
            .recover_chain(network, SHARD, &[LostLog])
            .await;
        network.assert_continues_after(&saved, TRANSFER_COUNT).await;
    });
}

/// The first record's approval has the new key, and its base precedes blocks that the old key has signed.
#[test]
fn a_replaced_record_leaves_no_limit_on_a_replaced_key() {
    run_standard_network(&ALL_CHAINS, async |network| {
        // With 7 running nodes, seat 0 signs every certificate.
        network.stop_seats(SHARD, 1..4).await;
        network.stop_seats(ZONE, 0..4).await;
        network.sleep(2000).await;
        let backup = network.copy_data(SHARD, 0);
        network.sleep(3000).await;
        let shield = [network.build_shield(0)];
        let results = network.submit_transactions(0, PRIMARY, &shield).await;
        assert_eq!(results, [Ok(())]);
        network.sleep(3000).await;
        network.stop_seats(SHARD, 0..1).await;
        network.stop_seats(SHARD, 4..10).await;
        let history = network.open_history(network.copy_data(SHARD, 9).history, SHARD);
        let saved = history.head().unwrap();
        assert_eq!(saved.shard_status().unwrap().batch_count, 1);
        network.wipe_seats(SHARD, 0..10).await;
        network.restore_data(SHARD, 4, backup).await;
        let peer = select_peers(SHARD, 0..1)[0];
        network.cluster.replace_key(peer, [1; 32]).await;
        network.start_seats(SHARD, 0..10).await;
        network.sleep(5000).await;

        let mut operators = Operators::new(network);
        let first = operators.propose_record(SHARD).await.unwrap();
        assert!(first.record.base_height + 1 < saved.height);
        let result = operators.sign_record(network, &first, 0..7, &UnknownCause::ALL);
        result.await.unwrap();
        let result = operators.apply_record(&first).await;
        let is_waiting = matches!(result, Err(RecoveryError::NotAccepted { .. }));
        assert!(is_waiting, "{result:?}");

        operators.endpoints.gateways = vec![Some(history)];
        let second = operators.propose_record(SHARD).await.unwrap();
        assert_eq!(second.record.base_height, saved.height);
        let result = operators.sign_record(network, &second, 0..7, &UnknownCause::ALL);
        result.await.unwrap();
        network.start_seats(ZONE, 0..4).await;
        Operators::new(network).apply_record(&second).await.unwrap();
        network.assert_continues_after(&saved, 1).await;
    });
}

/// The root's nodes have a network file without the change, and follow no shard's keys.
#[test]
fn the_root_resumes_together_with_a_shard_that_has_replaced_a_key() {
    run_standard_network(&ALL_CHAINS, async |network| {
        network.settle_batch(0, 10_000).await;
        let saved = network.lose_all_logs(ChainId::Root).await;
        network.stop_seats(SHARD, 0..10).await;
        network.delete_logs(SHARD, 0..10);
        let peer = select_peers(SHARD, 0..1)[0];
        network.cluster.replace_key(peer, [1; 32]).await;
        network.start_seats(SHARD, 0..10).await;
        network.sleep(5000).await;
        let operators = Operators::new(network);
        let (mut records, mut proposals) = (Vec::new(), Vec::new());
        for chain in [ChainId::Root, SHARD] {
            let coordinator = operators.coordinator();
            let proposal = coordinator.propose_record(chain, records.pop()).await;
            let proposal = proposal.unwrap();
            let result = operators.sign_record(network, &proposal, 0..7, &[LostLog]);
            result.await.unwrap();
            records.push(operators.collect_approvals(&proposal).await);
            proposals.push(proposal);
        }
        let coordinator = operators.coordinator();
        coordinator
            .apply_record(&proposals[0], records)
            .await
            .unwrap();
        operators.apply_record(&proposals[1]).await.unwrap();
        network.assert_continues_after(&saved, 1).await;
    });
}

/// The logs of nodes 4 to 9 are intact, and cover blocks that their restored stores lack.
#[test]
fn intact_votes_above_every_copy_block_a_record_and_a_running_chain_needs_none() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let result = Operators::new(network).propose_record(SHARD).await;
        assert!(
            matches!(result, Err(RecoveryError::ChainIsRunning { .. })),
            "{result:?}"
        );
        network.stop_seats(ZONE, 0..10).await;
        network.sleep(2000).await;
        let backups = Vec::from_iter((0..10).map(|index| network.copy_data(SHARD, index)));
        network.sleep(40_000).await;
        network.crash_seats(SHARD, 0..10).await;
        network.delete_logs(SHARD, 0..4);
        for (index, backup) in (0..).zip(backups) {
            network.restore_data(SHARD, index, backup).await;
        }
        network.start_seats(SHARD, 0..10).await;
        let operators = Operators::new(network);
        let proposal = operators.propose_record(SHARD).await.unwrap();
        for index in 4..10 {
            assert_eq!(
                list_causes(
                    &proposal,
                    Source::Node {
                        chain: SHARD,
                        index
                    }
                ),
                [Damaged]
            );
            let result = operators
                .sign_record(network, &proposal, index..index + 1, &UnknownCause::ALL)
                .await;
            assert!(
                matches!(result, Err(RecoveryError::Refused { .. })),
                "{result:?}"
            );
        }
    });
}

/// The chain has stopped only because 3 nodes are down beside one without a log.
#[test]
fn signers_vote_again_after_the_chain_has_resumed_without_their_record() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let saved = network.save_transfer(0).await;
        network.crash_seats(SHARD, 7..10).await;
        network.crash_seats(SHARD, 0..1).await;
        network.delete_logs(SHARD, 0..1);
        network.start_seats(SHARD, 0..1).await;
        network.assert_stopped(SHARD).await;
        let operators = Operators::new(network);
        let proposal = operators.propose_record(SHARD).await.unwrap();
        let result = operators.sign_record(network, &proposal, 0..3, &[LostLog, Silent]);
        result.await.unwrap();
        network.start_seats(SHARD, 7..10).await;
        network.assert_continues_after(&saved, 1).await;
        network.crash_seats(SHARD, 7..10).await;
        network.assert_continues_after(&saved, 2).await;
    });
}

/// The shard's stop leaves its zone idle, with over two rotations of views between its heartbeats. Each
/// delay gives the views of those heartbeats another remainder by 3.
#[test]
fn an_idle_zone_accepts_a_record_with_its_next_heartbeat() {
    for delay_ms in [0, 170, 340] {
        run_standard_network(&ALL_CHAINS, async |network| {
            for _ in 0..3 {
                network.sleep(delay_ms).await;
                network.lose_all_logs(SHARD).await;
                let operators = Operators::new(network);
                let proposal = operators.propose_record(SHARD).await.unwrap();
                let result = operators.sign_record(network, &proposal, 0..10, &[LostLog]);
                result.await.unwrap();
                network.sleep(5000).await;
                let height = network.get_header(ZONE).height;
                let signed = operators.collect_approvals(&proposal).await;
                for index in 0..10 {
                    let request = RecoveryRequest::AcceptRecord(Box::new(signed.clone()));
                    let result = operators.endpoints.call_node(ZONE, index, request).await;
                    assert!(matches!(result, Ok(RecoveryResponse::Done)), "{result:?}");
                }
                let has_block = |network: &Network| network.get_header(ZONE).height > height;
                network.wait_until(10_000, has_block).await;
                let branch = network.get_header(ZONE).get_cited_branch(SHARD);
                assert_eq!(branch.accepted_record, Some(proposal.record.summarize()));
                operators.apply_record(&proposal).await.unwrap();
            }
        });
    }
}

/// Rule CONFIG-1. The recovery may have undone that configuration.
#[test]
fn a_recovery_of_the_root_voids_the_approvals_of_a_configuration() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let old = network.cluster.network.clone().propose_growth(&[0]);
        network.lose_all_logs(ChainId::Root).await;
        let operators = Operators::new(network);
        let proposal = operators
            .recover_chain(network, ChainId::Root, &[LostLog])
            .await;
        let (changes, digest) = (
            old.configuration.changes.clone(),
            proposal.record.compute_digest(),
        );
        let new = network
            .cluster
            .network
            .approve_changes(changes, Some(digest));
        let request = RecoveryRequest::RecordConfiguration(Box::new(old));
        operators
            .assert_refusal(ChainId::Root, 0, request, "CONFIG-1")
            .await;
        let request = RecoveryRequest::RecordConfiguration(Box::new(new));
        // Like the command, because the heartbeats of an idle root can skip a leader for ever.
        for index in 0..10 {
            let response = (operators.endpoints).call_node(ChainId::Root, index, request.clone());
            assert_eq!(response.await, Ok(RecoveryResponse::Done));
        }
        let is_recorded = |n: &Network| n.get_header(ChainId::Root).configuration_number() == 1;
        network.wait_until(60_000, is_recorded).await;
    });
}

/// The 6 other nodes never restart, and are still in consensus when they sign.
#[test]
fn nodes_that_still_vote_stop_when_they_sign() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let saved = network.save_transfer(0).await;
        network.crash_seats(SHARD, 0..4).await;
        network.wipe_seats(SHARD, 0..4).await;
        network.start_seats(SHARD, 0..4).await;
        network.assert_stopped(SHARD).await;
        let (operators, peer) = (
            Operators::new(network),
            PeerId {
                chain: SHARD,
                index: 6,
            },
        );
        assert_eq!(network.cluster.nodes[&peer].chain.phase(), Phase::Voting);
        let proposal = operators.propose_record(SHARD).await.unwrap();
        operators
            .sign_record(network, &proposal, 0..7, &[LostLog])
            .await
            .unwrap();
        network.sleep(2000).await;
        assert_eq!(network.cluster.nodes[&peer].chain.phase(), Phase::Rejoining);
        operators.apply_record(&proposal).await.unwrap();
        network.assert_continues_after(&saved, 1).await;
    });
}

/// The shard is down while the root makes its last blocks, so only the zone's nodes hold them.
#[test]
fn zone_nodes_supply_the_roots_blocks_or_drop_those_that_a_record_abandons() {
    for is_zone_silent in [false, true] {
        run_standard_network(&ALL_CHAINS, async |network| {
            let root = ChainId::Root;
            network.stop_seats(SHARD, 0..10).await;
            network.sleep(2000).await;
            let backup = network.copy_data(root, 0);
            network.sleep(5000).await;
            let header = network.get_header(root);
            network.sleep(1500).await;
            network.stop_seats(root, 0..10).await;
            network.stop_seats(ZONE, 0..10).await;
            network.wipe_seats(root, 0..10).await;
            network.restore_data(root, 0, backup).await;
            network.start_seats(root, 0..10).await;
            network.start_seats(SHARD, 0..10).await;
            if !is_zone_silent {
                network.start_seats(ZONE, 0..10).await;
                Operators::new(network)
                    .recover_chain(network, root, &[LostLog])
                    .await;
                return network.assert_continues_after(&header, 0).await;
            }
            let operators = Operators::new(network);
            let proposal = operators.propose_record(root).await.unwrap();
            assert_eq!(list_causes(&proposal, Source::Chain(ZONE)), [Silent]);
            assert!(proposal.record.base_height < header.height);
            (operators
                .sign_record(network, &proposal, 0..7, &[LostLog, Silent])
                .await)
                .unwrap();
            network.start_seats(ZONE, 0..10).await;
            Operators::new(network)
                .apply_record(&proposal)
                .await
                .unwrap();
            let have_stopped = |network: &Network| {
                list_peers(ZONE).all(|peer| network.cluster.nodes[&peer].needs_restart())
            };
            network.wait_until(5000, have_stopped).await;
            network.stop_seats(ZONE, 0..10).await;
            network.start_seats(ZONE, 0..10).await;
            network
                .assert_continues_after(&network.get_header(root), 0)
                .await;
            let (endpoints, height) = (network.cluster.create_endpoints(), header.height);
            let chain = &network.cluster.nodes[&PeerId {
                chain: root,
                index: 0,
            }]
                .chain;
            chain.wait_for_height(height + 3).await;
            for history in endpoints.root_histories.values() {
                assert_eq!(history.read_block(height), chain.read_block(height));
            }
        });
    }
}

impl Network {
    /// Cuts or restores all links between two chains.
    async fn set_chain_links(&self, chains: [ChainId; 2], link: Option<Link>) {
        for sender in chains.into_iter().flat_map(list_peers) {
            for receiver in self.cluster.list_neighbors(sender) {
                if receiver.chain != sender.chain && chains.contains(&receiver.chain) {
                    (self.cluster.set_link(sender, receiver, link.clone())).await;
                }
            }
        }
    }

    /// Restarts each chain of `backups` without logs, and with no data but its backup on node 0.
    async fn lose_blocks_after(&mut self, backups: Vec<(ChainId, DataImage)>) {
        let chains = Vec::from_iter(backups.iter().map(|(chain, _)| *chain));
        for (chain, backup) in backups {
            self.stop_seats(chain, 0..10).await;
            self.wipe_seats(chain, 0..10).await;
            self.restore_data(chain, 0, backup).await;
        }
        for chain in chains {
            self.start_seats(chain, 0..10).await;
        }
    }
}

/// Recovers `chain`, and then `losing_chains`, which lose all blocks that show its record's acceptance.
/// The last of them cites `chain`, and then reaches only a node with the abandoned branch.
fn assert_acceptance_survives_a_loss(chain: ChainId, losing_chains: &[ChainId]) {
    run_standard_network(&ALL_CHAINS, async |network| {
        let (lower_chains, upper_chains) = ([SHARD, ZONE], [ZONE, ChainId::Root]);
        for chains in [lower_chains, upper_chains] {
            network.set_chain_links(chains, None).await;
        }
        network.sleep(2000).await;
        let copy_backup = |chain: &ChainId| (*chain, network.copy_data(*chain, 0));
        let (backup, later_backups) = (
            copy_backup(&chain),
            losing_chains.iter().map(copy_backup).collect(),
        );
        network.sleep(8000).await;
        let abandoned_image = network.copy_data(chain, 9);
        network.lose_blocks_after(vec![backup]).await;
        (network.set_chain_links(lower_chains, Some(DEFAULT_LINK))).await;
        let operators = Operators::new(network);
        let proposal = operators.recover_chain(network, chain, &[LostLog]).await;
        let saved = network.get_header(chain);

        network.lose_blocks_after(later_backups).await;
        for &losing_chain in losing_chains {
            // The root must cite the zone's acceptance, and the shard must get no seal of the new branch.
            if losing_chain == SHARD {
                network.set_chain_links(lower_chains, None).await;
                (network.set_chain_links(upper_chains, Some(DEFAULT_LINK))).await;
            }
            (Operators::new(network).recover_chain(network, losing_chain, &[LostLog])).await;
        }
        let citing_chain = losing_chains[losing_chains.len() - 1];
        let branch = network.get_header(citing_chain).get_cited_branch(chain);
        assert_eq!(branch.accepted_record, Some(proposal.record.summarize()));
        network.stop_seats(chain, 0..10).await;
        network.restore_data(chain, 9, abandoned_image).await;
        network.start_seats(chain, 9..10).await;
        for chains in [lower_chains, upper_chains] {
            network.set_chain_links(chains, Some(DEFAULT_LINK)).await;
        }
        network.sleep(8000).await;
        let citing_header = network.get_header(citing_chain);
        let cited_view = citing_header.get_cited_branch(chain).view;
        assert!(
            !proposal.record.summarize().abandons_view(cited_view),
            "chain={} cites the abandoned cited_view={cited_view}",
            citing_header.chain
        );

        network.start_seats(chain, 0..9).await;
        for _ in 0..10 {
            network.sleep(1000).await;
            let nodes = network.cluster.nodes.iter();
            let failed_peers =
                Vec::from_iter(nodes.filter_map(|(peer, node)| node.failure().and(Some(*peer))));
            network.cluster.stop_nodes(&failed_peers).await;
            for peer in failed_peers {
                network.cluster.start_node(peer).await;
            }
        }
        network.assert_continues_after(&saved, 0).await;
    });
}

#[test]
fn a_shard_mints_no_abandoned_seal_after_it_and_its_zone_have_lost_the_acceptance() {
    assert_acceptance_survives_a_loss(ChainId::Root, &[ZONE, SHARD]);
}

/// The zone accepts the shard's record while it is cut off from the root. It then loses that block, and is
/// recovered while the shard is silent.
#[test]
fn a_zone_cites_no_abandoned_block_of_a_shard_that_was_silent_during_its_recovery() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let links = [[SHARD, ZONE], [ZONE, ChainId::Root]];
        for chains in links {
            network.set_chain_links(chains, None).await;
        }
        network.sleep(2000).await;
        let [shard_backup, zone_backup] =
            [SHARD, ZONE].map(|chain| vec![(chain, network.copy_data(chain, 0))]);
        let saved = network.save_transfer(0).await;
        network.sleep(8000).await;
        network.stop_seats(SHARD, 9..10).await;
        let old_image = network.copy_data(SHARD, 9);
        network.start_seats(SHARD, 9..10).await;
        network.lose_blocks_after(shard_backup).await;
        let operators = Operators::new(network);
        let proposal = operators.propose_record(SHARD).await.unwrap();
        let result = operators.sign_record(network, &proposal, 0..7, &[LostLog]);
        result.await.unwrap();
        let result = operators.apply_record(&proposal).await;
        let summary = proposal.record.summarize();
        let get_branch = |network: &Network| network.get_header(ZONE).get_cited_branch(SHARD);
        assert_eq!(get_branch(network).accepted_record.as_ref(), Some(&summary));

        network.stop_seats(SHARD, 0..10).await;
        network.lose_blocks_after(zone_backup).await;
        (Operators::new(network).recover_chain(network, ZONE, &[LostLog, Silent])).await;
        network.restore_data(SHARD, 9, old_image).await;
        network.start_seats(SHARD, 9..10).await;
        for chains in links {
            network.set_chain_links(chains, Some(DEFAULT_LINK)).await;
        }
        let cites_old_branch = |network: &Network| summary.abandons_view(get_branch(network).view);
        network.wait_until(8000, cites_old_branch).await;
        // So the shard must not have resumed, and its next record keeps that branch.
        let chains = vec![ChainId::Root];
        assert_eq!(result, Err(RecoveryError::NotAccepted { chains }));
        network.start_seats(SHARD, 0..9).await;
        (Operators::new(network).recover_chain(network, SHARD, &[LostLog])).await;
        network.assert_continues_after(&saved, 1).await;
    });
}

#[test]
fn the_root_cites_no_abandoned_block_after_it_has_lost_the_acceptance() {
    assert_acceptance_survives_a_loss(ZONE, &[ChainId::Root]);
}

/// Rule RESTART-4. The gateway's tip has another record with the same first view, a higher view, and 7 seats' votes.
#[test]
fn a_gateway_with_an_undone_branch_makes_no_restarted_node_lose_its_log() {
    run_standard_network(&ALL_CHAINS, async |network| {
        network.lose_all_logs(SHARD).await;
        network.sleep(3000).await;
        let operators = Operators::new(network);
        let proposal = (operators.recover_chain(network, SHARD, &UnknownCause::ALL)).await;
        let has_resumed = |network: &Network| {
            list_peers(SHARD)
                .all(|peer| network.cluster.nodes[&peer].chain.phase() == Phase::Voting)
                && network.get_header(SHARD).context.view > proposal.record.first_view() + 10
        };
        network.wait_until(30_000, has_resumed).await;

        let peer = PeerId {
            chain: SHARD,
            index: 0,
        };
        let mut gateway = MockGateway::copy_chain(&network.cluster.nodes[&peer].chain);
        let segments = &mut Arc::get_mut(&mut gateway).unwrap().segments;
        let mut block = segments.last().unwrap().blocks[0].clone();
        let header = &mut block.header;
        (header.height, header.context.view) = (header.height + 100, header.context.view + 100);
        let fields = &mut header.extension.as_mut().unwrap().recovery;
        fields.last_record.as_mut().unwrap().digest.0[0] ^= 1;
        let height = header.height as usize;
        segments.resize(height, network.cluster.network.certify_blocks(vec![block]));
        gateway.is_running.store(true, Ordering::Relaxed);

        let height = network.get_header(SHARD).height;
        network.stop_seats(SHARD, 0..10).await;
        for peer in list_peers(SHARD) {
            let client = GatewayClient::from_transport(
                gateway.clone(),
                network.cluster.network.genesis.id(),
            );
            let add_gateway = |inputs: &mut NodeInputs| inputs.gateways = vec![client];
            network.cluster.start_modified_node(peer, add_gateway).await;
        }
        network.sleep(15_000).await;
        assert!(
            network.get_header(SHARD).height > height + 3,
            "the shard has halted"
        );
    });
}

/// Rule RESTART-4. The second restore knows neither the first one nor the recovery after it.
#[test]
fn a_restore_abandons_every_view_of_the_branches_that_it_undoes() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let links = [[SHARD, ZONE], [ZONE, ChainId::Root]];
        for chains in links {
            network.set_chain_links(chains, None).await;
        }
        network.sleep(2000).await;
        let backups = Vec::from(ALL_CHAINS.map(|chain| (chain, network.copy_data(chain, 0))));
        for chains in links {
            network.set_chain_links(chains, Some(DEFAULT_LINK)).await;
        }
        let mut undone_headers = Vec::<Header>::new();
        for restore_index in 0..2 {
            network.lose_blocks_after(backups.clone()).await;
            let operators = Operators::new(network);
            let (mut records, mut proposals) = (Vec::new(), Vec::new());
            for chain in [ChainId::Root, ZONE, SHARD] {
                let coordinator = operators.coordinator();
                let proposal = coordinator.propose_record(chain, records.first().cloned());
                let proposal = proposal.await.unwrap();
                let result = operators.sign_record(network, &proposal, 0..7, &[LostLog]);
                result.await.unwrap();
                records.push(operators.collect_approvals(&proposal).await);
                proposals.push(proposal);
            }
            let coordinator = operators.coordinator();
            let result = coordinator.apply_record(&proposals[0], records.split_off(1));
            result.await.unwrap();
            for proposal in &proposals[1..] {
                operators.apply_record(proposal).await.unwrap();
            }
            let saved = network.get_header(SHARD);
            network.assert_continues_after(&saved, 0).await;
            for undone in &undone_headers {
                let (chain, view) = (undone.chain, undone.context.view);
                assert!(
                    network.get_header(chain).abandons_view(view),
                    "the restore of chain={chain} has not abandoned view={view}"
                );
            }
            if restore_index == 0 {
                undone_headers.extend(ALL_CHAINS.map(|chain| network.get_header(chain)));
                let saved = network.lose_all_logs(SHARD).await;
                (Operators::new(network).recover_chain(network, SHARD, &[LostLog])).await;
                network.assert_continues_after(&saved, 1).await;
                undone_headers.push(network.get_header(SHARD));
            }
        }
    });
}

/// Seats 0 to 3 cannot store a signature, so the record needs one of them again.
#[test]
fn a_node_with_a_full_disk_signs_a_record_only_once_it_has_space() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let saved = network.lose_all_logs(SHARD).await;
        let operators = Operators::new(network);
        let proposal = operators.propose_record(SHARD).await.unwrap();
        let set_free_space = |network: &Network, has_free_space| {
            for peer in select_peers(SHARD, 0..4) {
                let disk = &network.cluster.disks[&peer];
                disk.has_free_space.store(has_free_space, Ordering::Relaxed);
            }
        };
        set_free_space(network, false);
        let request = operators.authorize_record(network, &proposal, 0).await;
        (operators.assert_refusal(SHARD, 0, request, "its disk is full")).await;
        let result = operators.sign_record(network, &proposal, 4..10, &[LostLog]);
        result.await.unwrap();
        let result = operators.apply_record(&proposal).await;
        let is_unsigned = matches!(result, Err(RecoveryError::TooFewSigners { .. }));
        assert!(is_unsigned, "{result:?}");
        set_free_space(network, true);
        let result = operators.sign_record(network, &proposal, 0..1, &[LostLog]);
        result.await.unwrap();
        operators.apply_record(&proposal).await.unwrap();
        network.assert_continues_after(&saved, 0).await;
    });
}

/// Rule RESTART-4. An early first view could be that of an undone branch, and a late one that of the next restore.
#[test]
fn a_node_signs_no_first_view_that_is_far_from_its_clock() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let saved = network.lose_all_logs(SHARD).await;
        let operators = Operators::new(network);
        let proposal = operators.propose_record(SHARD).await.unwrap();
        let (first_view, two_minutes) = (proposal.record.first_view(), 120_000 * 256);
        for view in [1 << 40, first_view - two_minutes, first_view + two_minutes] {
            let mut misdated = proposal.clone();
            misdated.record.abandoned_views[0].end = view;
            let request = operators.authorize_record(network, &misdated, 0).await;
            (operators.assert_refusal(SHARD, 0, request, "RESTART-4")).await;
        }
        // Operators may take long to pass a proposal on.
        network.sleep(70_000).await;
        let result = operators.sign_record(network, &proposal, 0..7, &[LostLog]);
        result.await.unwrap();
        operators.apply_record(&proposal).await.unwrap();
        network.assert_continues_after(&saved, 0).await;
    });
}

/// Nodes 6 and 7 have a promise that is minutes ahead of all clocks, as after the correction of theirs. Only node 6 signs again.
#[test]
fn a_signature_from_a_fast_clock_blocks_no_later_proposal() {
    run_standard_network(&ALL_CHAINS, async |network| {
        let saved = network.lose_all_logs(SHARD).await;
        let operators = Operators::new(network);
        let mut misdated = operators.propose_record(SHARD).await.unwrap();
        for _ in 0..4 {
            misdated.record.abandoned_views[0].end += 50_000 * 256;
            let result = operators.sign_record(network, &misdated, 6..8, &[LostLog]);
            result.await.unwrap();
        }
        let proposal = operators.recover_chain(network, SHARD, &[LostLog]).await;
        assert!(proposal.record.first_view() < misdated.record.first_view());
        network.assert_continues_after(&saved, 0).await;
    });
}
