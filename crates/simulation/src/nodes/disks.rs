//! Loses and damages data, within the limits under which the nodes promise to recover it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{RngExt, seq::IteratorRandom};
use shardnote_node::{
    PeerId,
    testing::{DataImage, MemoryLogFiles, list_peers},
};
use shardnote_protocol::{chain::ChainId, genesis::MAX_FAULTY_COUNT};
use shardnote_store::{Durability, Store, StoreReader, Table, WriteBatch};

use super::{Node, Nodes};
use crate::fault::DiskOutcome;

const SECTOR_SIZE: usize = 512;
/// Above the size of a checksummed cell, so that each node can correct its flips alone.
const BIT_FLIP_DISTANCE: usize = 5000;

/// A copy of a node's disks. The default is a new machine.
#[derive(Default)]
pub(super) struct MachineImage {
    data: DataImage,
    log: MemoryLogFiles,
    /// Of the last finalize vote that the node had sent.
    finalize_view: u64,
    has_damaged_history: bool,
}

#[derive(Default)]
pub(super) struct DiskRecords {
    /// Each machine at its backup or previous crash.
    images: BTreeMap<PeerId, MachineImage>,
    /// The nodes that have lost data, and do not vote with their whole history yet.
    rejoining_nodes: BTreeSet<PeerId>,
    /// The nodes whose history may have a destroyed sector that they have not noticed.
    damaged_nodes: BTreeSet<PeerId>,
    /// The height of each chain when its histories were damaged.
    damaged_heights: BTreeMap<ChainId, u64>,
}

fn has_all_data(node: &Node) -> bool {
    node.chain.is_caught_up() && node.chain.has_full_history()
}

impl Nodes {
    /// Copies every machine, before the first fault.
    pub fn create_backups(&mut self) {
        let images = (self.cluster.disks.keys()).map(|peer| (*peer, self.copy_machine(*peer)));
        self.disk_records.images = images.collect();
    }

    pub(super) fn copy_machine(&self, peer: PeerId) -> MachineImage {
        let disk = &self.cluster.disks[&peer];
        MachineImage {
            data: disk.copy_data(),
            log: (*disk.log).clone(),
            finalize_view: self.monitor.get_last_finalize_view(peer),
            has_damaged_history: self.disk_records.damaged_nodes.contains(&peer),
        }
    }

    pub(super) fn record_restored_nodes(&mut self) {
        let nodes = &self.cluster.nodes;
        (self.disk_records.rejoining_nodes)
            .retain(|peer| !nodes.get(peer).is_some_and(has_all_data));
    }

    /// Tells whether, without `peer`, 7 correct nodes hold their data and one an undamaged history.
    pub(super) fn may_lose_data(&mut self, peer: PeerId) -> bool {
        self.record_restored_nodes();
        let is_lost = |other: &PeerId| {
            *other == peer
                || self.adversary.controls_node(*other)
                || self.is_replaced(*other)
                || self.disk_records.rejoining_nodes.contains(other)
        };
        list_peers(peer.chain).filter(is_lost).count() <= MAX_FAULTY_COUNT
            && self.has_other_history(peer)
    }

    pub(super) fn has_damaged_history(&self, chain: ChainId) -> bool {
        self.disk_records.damaged_heights.contains_key(&chain)
    }

    /// Counts `peer` as lost until it votes with its whole history.
    pub(super) fn record_lost_data(&mut self, peer: PeerId) {
        self.disk_records.rejoining_nodes.insert(peer);
    }

    fn has_other_history(&self, peer: PeerId) -> bool {
        let records = &self.disk_records;
        records
            .damaged_heights
            .get(&peer.chain)
            .is_none_or(|height| {
                self.list_correct_nodes(peer.chain).any(|(other, node)| {
                    other != peer
                        && !records.damaged_nodes.contains(&other)
                        && !self.is_replaced(other)
                        && has_all_data(node)
                        && node.chain.head().height() >= *height
                })
            })
    }

    /// Changes the disk of a stopped node. A loss that [`Self::may_lose_data`] forbids leaves it intact.
    pub(super) fn apply_disk_outcome(&mut self, peer: PeerId, outcome: DiskOutcome) {
        let image = self.copy_machine(peer);
        match (outcome, self.disk_records.images.insert(peer, image)) {
            (DiskOutcome::Intact, _) => {}
            (DiskOutcome::DamagedLog, _) => self.damage_log(peer),
            (DiskOutcome::DamagedState, _) => self.damage_state(peer),
            _ if !self.may_lose_data(peer) => {}
            (DiskOutcome::RolledBack, Some(image)) => {
                self.count_fault("rolled_back_disk");
                self.restore_data(peer, image);
            }
            (DiskOutcome::RestoredMachine, Some(image)) => self.restore_machine(peer, image),
            (DiskOutcome::Replaced, _) => self.replace_machine(peer),
            (DiskOutcome::LostLog, _) => {
                self.count_fault("lost_log");
                self.restore_log(peer, MemoryLogFiles::default());
            }
            _ => {
                self.count_fault("wiped_disk");
                self.restore_data(peer, MachineImage::default());
            }
        }
    }

    pub(super) fn replace_machine(&mut self, peer: PeerId) {
        self.count_fault("replaced_machine");
        self.restore_log(peer, MemoryLogFiles::default());
        self.restore_data(peer, MachineImage::default());
    }

    pub(super) fn restore_machine(&mut self, peer: PeerId, mut image: MachineImage) {
        self.count_fault("restored_machine");
        self.monitor.record_rollback(peer, image.finalize_view);
        self.restore_log(peer, std::mem::take(&mut image.log));
        self.restore_data(peer, image);
    }

    fn restore_log(&mut self, peer: PeerId, log: MemoryLogFiles) {
        self.disk_records.rejoining_nodes.insert(peer);
        (self.cluster.disks.get_mut(&peer).expect("the node exists")).log = Arc::new(log);
    }

    fn restore_data(&mut self, peer: PeerId, image: MachineImage) {
        let records = &mut self.disk_records;
        records.rejoining_nodes.insert(peer);
        records.damaged_nodes.remove(&peer);
        (records.damaged_nodes).extend(image.has_damaged_history.then_some(peer));
        // The copy may be from a time at which reads failed.
        image.data.history.set_unreadable(false);
        (self.cluster.disks.get_mut(&peer).expect("the node exists")).restore_data(image.data);
    }

    /// Damages one of the last pages that were written, which hold the newest votes, or any page.
    fn damage_log(&mut self, peer: PeerId) {
        let log = &self.cluster.disks[&peer].log;
        let (file_index, last_index) = log.last_page();
        let end_index = log.page_counts()[file_index].min(last_index + 1);
        let first_index = match self.rng.random() {
            true => end_index.saturating_sub(4),
            false => 0,
        };
        if let Some(page_index) = (first_index..end_index).choose(&mut self.rng)
            && !log.has_damaged_sector(file_index)
        {
            log.damage_sector((file_index, page_index), &mut self.rng);
            self.count_fault("damaged_log");
        }
    }

    /// Removes or changes an entry. The store then removes the label, as it does for a rolled-back table.
    fn damage_state(&mut self, peer: PeerId) {
        let (store, mut batch) = (&self.cluster.disks[&peer].store, WriteBatch::new());
        let Some(Ok((key, mut value))) = store.iterate_table(Table::State).choose(&mut self.rng)
        else {
            return;
        };
        if let Some(byte) = value.last_mut() {
            *byte ^= self.rng.random_range(1..=u8::MAX);
            batch.put(Table::State, key, value);
        } else {
            batch.delete(Table::State, key);
        }
        // The disk may be failing.
        if store.write(batch, Durability::Synced).is_ok() {
            self.count_fault("damaged_state");
        }
    }

    /// Flips bits in all history files of `chain`, once in a run. Destroys a sector in each file of
    /// `peers`, as long as another node keeps a copy.
    pub(super) fn damage_histories(&mut self, chain: ChainId, peers: &[PeerId]) {
        let heights = self
            .list_correct_nodes(chain)
            .map(|(_, node)| node.chain.history().head_height());
        let height = heights.max().unwrap_or(0);
        let previous_height = self.disk_records.damaged_heights.get(&chain).copied();
        (self.disk_records.damaged_heights).insert(chain, height.max(previous_height.unwrap_or(0)));
        for peer in list_peers(chain) {
            let loses_sectors = peers.contains(&peer)
                && self.cluster.nodes.contains_key(&peer)
                && self.has_other_history(peer);
            (self.disk_records.damaged_nodes).extend(loses_sectors.then_some(peer));
            self.cluster.disks[&peer]
                .history
                .clone()
                .modify_files(|_, contents| {
                    if previous_height.is_none() {
                        for part in contents.chunks_mut(BIT_FLIP_DISTANCE) {
                            part[self.rng.random_range(0..=part.len() / 2)] ^=
                                1 << self.rng.random_range(0..8);
                            self.count_fault("flipped_history_bit");
                        }
                    }
                    if loses_sectors
                        && let Some(sector) = contents.chunks_mut(SECTOR_SIZE).choose(&mut self.rng)
                    {
                        sector.fill(0);
                        self.count_fault("destroyed_history_sector");
                    }
                });
        }
    }
}
