//! Reads simplex's journal without running simplex.

use super::{
    Digest, RoutedContext, Scheme,
    storage::{BUFFER_SIZE, JOURNAL_PARTITION, MemoryStorage, create_page_cache},
};
use crate::{log::JournalFiles, runtime::Runtime};
use commonware_consensus::simplex::types::Artifact;
use commonware_runtime::ReadOptions;
use commonware_storage::journal::{
    Error,
    segmented::variable::{Config, Journal},
};
use shardnote_protocol::genesis::COMMITTEE_SIZE;

/// Returns the votes and certificates in `files`, by view.
pub(crate) async fn read_artifacts(
    context: impl Runtime,
    files: JournalFiles,
) -> Result<Vec<Artifact<Scheme, Digest>>, Error> {
    let config = Config {
        partition: JOURNAL_PARTITION.to_owned(),
        compression: None,
        codec_config: COMMITTEE_SIZE,
        page_cache: create_page_cache(),
        write_buffer: BUFFER_SIZE,
    };
    let context = RoutedContext::new(context, MemoryStorage::from_journal(files));
    let journal: Journal<_, Artifact<Scheme, Digest>> = Journal::init(context, config).await?;
    let mut replay = (journal.replay(0, 0, BUFFER_SIZE, ReadOptions::default())).await?;
    let mut artifacts = Vec::new();
    while let Some(item) = replay.next().await {
        let (_, _, _, artifact) = item?;
        artifacts.push(artifact);
    }
    replay.finish()?;
    Ok(artifacts)
}
