//! The encoding of a [`SavedTransaction`], which omits a repeated proof and the empty nodes of batch
//! paths. Rule ENC-2: a decoder refuses a message that has either.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{SavedTransaction, TreeUpdate};
use crate::{
    certificate::HeaderProof,
    encoding::build_invalid_data_error,
    field::FieldElement,
    poseidon::Domain,
    transaction::Shape,
    tree::{ARITY, BATCH_TREE_DEPTH, MerklePath, get_empty_node},
};

/// A path in a batch tree, with `None` for each empty node.
#[derive(BorshSerialize, BorshDeserialize)]
struct SparsePath {
    position: u64,
    siblings: Vec<[Option<FieldElement>; ARITY - 1]>,
}

fn get_empty_batch_node(level: usize) -> Option<FieldElement> {
    (level < BATCH_TREE_DEPTH).then(|| get_empty_node(Domain::BatchNode, level))
}

impl SparsePath {
    fn from_path(path: &MerklePath) -> Self {
        let siblings = path.siblings.iter().enumerate().map(|(level, nodes)| {
            nodes.map(|node| Some(node).filter(|&node| Some(node) != get_empty_batch_node(level)))
        });
        Self {
            position: path.position,
            siblings: siblings.collect(),
        }
    }

    fn into_path(self) -> io::Result<MerklePath> {
        let siblings = self.siblings.into_iter().enumerate().map(|(level, nodes)| {
            let empty_node = get_empty_batch_node(level)
                .filter(|&empty_node| !nodes.contains(&Some(empty_node)))
                .ok_or_else(|| {
                    build_invalid_data_error("a batch path is too long, or lists an empty node")
                })?;
            Ok(nodes.map(|node| node.unwrap_or(empty_node)))
        });
        Ok(MerklePath {
            position: self.position,
            siblings: siblings.collect::<io::Result<_>>()?,
        })
    }
}

impl BorshSerialize for SavedTransaction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let proof = Some(&self.proof).filter(|&proof| *proof != self.update.checkpoint.proof);
        let batch_paths = Vec::from_iter(self.batch_paths.iter().map(SparsePath::from_path));
        (&self.update, proof, batch_paths, &self.leaf_path).serialize(writer)
    }
}

impl BorshDeserialize for SavedTransaction {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let update = TreeUpdate::deserialize_reader(reader)?;
        let proof = Option::<HeaderProof>::deserialize_reader(reader)?;
        if proof.as_ref() == Some(&update.checkpoint.proof) {
            return Err(build_invalid_data_error(
                "the proof repeats that of the checkpoint",
            ));
        }
        let path_count = u32::deserialize_reader(reader)?;
        if path_count as usize > Shape::Payout.output_count() {
            return Err(build_invalid_data_error(
                "a transaction has fewer outputs than batch paths",
            ));
        }
        let batch_paths =
            (0..path_count).map(|_| SparsePath::deserialize_reader(reader)?.into_path());
        Ok(Self {
            proof: proof.unwrap_or_else(|| update.checkpoint.proof.clone()),
            batch_paths: batch_paths.collect::<io::Result<_>>()?,
            leaf_path: MerklePath::deserialize_reader(reader)?,
            update,
        })
    }
}
