//! Moves the votes and blocks of a release without the log into the log.
//!
//! Such a release kept a *vote mark* beside the key, and its vote journal and block cache in the data
//! directory. The mark tells whether the journal is current. All three are deleted once the log is
//! durable, so a crash at any point repeats or completes the migration.

use crate::{
    NodeConfig, NodeError,
    consensus::{Vote, block::ConsensusBlock, journal::read_artifacts},
    log::{Bounds, Integrity, JournalFiles, Log, LogFiles, VoteId, Votes, derive_checksum_key},
    membership::Membership,
    runtime::Runtime,
};
use borsh::BorshDeserialize;
use bytes::{Buf, Bytes};
use commonware_codec::Read;
use commonware_consensus::{Viewable, simplex::types::Artifact};
use commonware_storage::journal;
use shardnote_protocol::encoding::decode;
use shardnote_store::is_disk_fault;
use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

const MARK_VERSION: u8 = 1;
/// The size of Commonware's file header, and the alignment of the vote journal's records.
const PAGE_SIZE: usize = 4096;

type Checksum = [u8; blake3::OUT_LEN];

#[derive(Debug, BorshDeserialize)]
pub(crate) struct VoteMark {
    /// No vote above this view has left the node.
    marked_view: u64,
    /// Every vote above this view that has left the node is in `recent_votes`.
    evicted_view: u64,
    recent_votes: Vec<VoteId>,
    /// The view from which the operator has resumed the chain, or 0.
    resume_view: u64,
}

#[derive(Default, BorshDeserialize)]
pub(crate) struct JournalRecord {
    generation: u64,
    removed_names: Vec<Vec<u8>>,
    files: JournalFiles,
}

pub(crate) fn get_mark_path(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("votes")
}

/// Returns `None` for a damaged mark.
pub(crate) fn decode_mark(bytes: &[u8]) -> Option<VoteMark> {
    let (checksum, payload) = bytes.split_at_checked(size_of::<Checksum>())?;
    let (version, mark) = <(u8, VoteMark)>::deserialize(&mut &*payload).ok()?;
    (blake3::hash(payload) == *checksum && version == MARK_VERSION).then_some(mark)
}

/// Returns the state after the valid records at the start of `bytes`, if there is one. The checksum
/// of each record is keyed with that of the previous one.
pub(crate) fn replay_records(mut bytes: &[u8]) -> Option<JournalRecord> {
    let mut state: Option<JournalRecord> = None;
    let mut previous = Checksum::default();
    while let Ok((checksum, payload)) = <(Checksum, Vec<u8>)>::deserialize(&mut &*bytes)
        && blake3::keyed_hash(&previous, &payload) == checksum
        && let Ok(record) = decode::<JournalRecord>(&payload)
    {
        let state = state.get_or_insert_default();
        state.generation = record.generation;
        (state.files).retain(|name, _| !record.removed_names.contains(name));
        state.files.extend(record.files);
        let record_size = size_of::<Checksum>() + size_of::<u32>() + payload.len();
        bytes = (bytes.get(record_size.next_multiple_of(PAGE_SIZE)..)).unwrap_or_default();
        previous = checksum;
    }
    state
}

/// Runs `operation` on `path`, and returns `None` if that does not exist.
fn access_path<'a, T>(
    path: &'a Path,
    operation: impl FnOnce(&'a Path) -> io::Result<T>,
) -> Result<Option<T>, NodeError> {
    match operation(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(NodeError::from_file_error(path)),
    }
}

/// What the migration does with a file whose read ends in `EIO`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadErrorPolicy {
    Fail,
    /// The file counts as empty, and so as damaged.
    SkipFile,
}

/// Returns `None` if `path` does not exist.
fn read_file(path: &Path, policy: ReadErrorPolicy) -> Result<Option<Vec<u8>>, NodeError> {
    access_path(path, |path| match fs::read(path) {
        Err(error) if policy == ReadErrorPolicy::SkipFile && is_disk_fault(&error) => {
            tracing::error!(?path, %error, "the unreadable file counts as damaged");
            Ok(Vec::new())
        }
        result => result,
    })
}

fn read_journal_files(
    directory: &Path,
    policy: ReadErrorPolicy,
) -> Result<JournalFiles, NodeError> {
    let mut states = Vec::new();
    for name in ["v1-votes/00", "v1-votes/01"] {
        let bytes = read_file(&directory.join(name), policy)?.unwrap_or_default();
        states.extend(bytes.get(PAGE_SIZE..).and_then(replay_records));
    }
    let newest = states.into_iter().max_by_key(|state| state.generation);
    Ok(newest.unwrap_or_default().files)
}

/// Returns the votes in `files`. Their floor is the highest finalization, below which simplex prunes.
async fn read_votes(context: impl Runtime, files: JournalFiles) -> Result<Votes, journal::Error> {
    let mut votes = Votes::from(Bounds::new(0));
    for artifact in read_artifacts(context, files).await? {
        let vote = match artifact {
            Artifact::Notarize(vote) => Vote::Notarize(vote),
            Artifact::Nullify(vote) => Vote::Nullify(vote),
            Artifact::Finalize(vote) => Vote::Finalize(vote),
            Artifact::Finalization(finalization) => {
                votes.bounds.floor_view = votes.bounds.floor_view.max(finalization.view().get());
                continue;
            }
            _ => continue,
        };
        votes.ids.insert(VoteId::from(&vote));
    }
    Ok(votes)
}

/// Combines the votes of a readable `journal` with the `mark`, which proves whether they are all.
fn assess_votes(mark: Option<&VoteMark>, journal: Option<Votes>) -> Votes {
    if let (Some(mark), Some(mut votes)) = (mark, journal) {
        votes.bounds.apply_resume_view(mark.resume_view);
        if mark
            .recent_votes
            .iter()
            .all(|vote| votes.covers_vote(*vote))
            && votes.last_view() >= Some(mark.evicted_view)
        {
            return votes;
        }
    }
    Votes::from(Bounds {
        integrity: Integrity::Lost,
        floor_view: mark.map_or(0, |mark| mark.marked_view),
        ..Bounds::new(0)
    })
}

/// Adds every intact block in the value files of marshal's cache to `log`. A block matches its own
/// header, so searching the bytes for blocks needs no index and skips any damage.
fn import_blocks(
    directory: &Path,
    membership: &Membership,
    log: &Log,
    policy: ReadErrorPolicy,
) -> Result<(), NodeError> {
    let list_paths = |path: &Path| -> io::Result<Vec<_>> {
        fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect()
    };
    for archive in ["verified", "notarized", "certified"] {
        let partition = directory.join(format!("v1-marshal-cache-cache-0-{archive}-value"));
        for path in access_path(&partition, list_paths)?.unwrap_or_default() {
            let mut bytes = Bytes::from(read_file(&path, policy)?.unwrap_or_default());
            while bytes.has_remaining() {
                let mut rest = bytes.clone();
                match ConsensusBlock::read_cfg(&mut rest, &membership.committee_keys) {
                    Ok(block) => {
                        log.add_block(&block.block);
                        bytes = rest;
                    }
                    Err(_) => bytes.advance(1),
                }
            }
        }
    }
    Ok(())
}

/// Durably removes the vote mark. Otherwise a node that loses its log would import stale votes.
fn remove_mark(mark_path: &Path) -> io::Result<()> {
    fs::remove_file(mark_path)?;
    File::open(std::path::absolute(mark_path)?.with_file_name(""))?.sync_all()
}

/// Fills an unwritten log from the vote files, and removes the files that a written log has replaced.
pub(crate) async fn migrate_votes(
    context: impl Runtime,
    config: &NodeConfig,
    membership: &Membership,
    log_files: Arc<dyn LogFiles>,
    policy: ReadErrorPolicy,
) -> Result<(), NodeError> {
    let (mark_path, directory) = (
        get_mark_path(&config.key_file),
        config.data_directory.join("consensus"),
    );
    let mark_bytes = read_file(&mark_path, policy)?;
    if mark_bytes.is_none() && !directory.exists() {
        return Ok(());
    }
    let log = Log::open_despite_read_errors(log_files, derive_checksum_key(membership))?;
    match mark_bytes.map(|bytes| decode_mark(&bytes)) {
        // Rule LOG-6: an unreadable log has been written, and counts as lost until it is readable.
        _ if log.read_error().is_some() => {}
        Some(mark) if log.is_unwritten() => {
            let files = read_journal_files(&directory, policy)?;
            let journal = read_votes(context, files.clone()).await;
            let journal =
                journal.inspect_err(|error| tracing::warn!(%error, "cannot read the vote journal"));
            let votes = assess_votes(mark.as_ref(), journal.ok());
            tracing::info!(?votes.bounds, "moving the vote journal and the block cache to the log");
            import_blocks(&directory, membership, &log, policy)?;
            log.replace_votes(votes, files)?;
        }
        // The mark may be newer than the log.
        Some(mark) => {
            for vote in mark.iter().flat_map(|mark| &mark.recent_votes) {
                log.reject_unless_covered(*vote)?;
            }
        }
        None if log.is_unwritten() => {
            tracing::warn!(
                ?mark_path,
                "the vote mark is missing, so the votes count as lost. To keep them, move the mark there and restart the node"
            );
            return Ok(());
        }
        None => {}
    }
    access_path(&mark_path, remove_mark)?;
    access_path(&directory, fs::remove_dir_all)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        log::VoteKind::{Finalize, Notarize},
        testing::{MemoryLogFiles, create_runner},
    };
    use commonware_runtime::Runner;
    use std::process::Command;

    #[test]
    fn reads_a_mark_that_the_first_release_wrote_and_detects_any_damaged_byte() {
        let record = include_bytes!("../../../cli/tests/fixtures/v1/node.key.votes");
        let mark = decode_mark(record).unwrap();
        let views = [mark.marked_view, mark.evicted_view, mark.resume_view];
        assert_eq!((views, mark.recent_votes.len()), ([51, 8, 0], 48));
        let (view, kind) = (46, Finalize);
        assert_eq!(mark.recent_votes.last(), Some(&VoteId { view, kind }));
        for index in 0..record.len() {
            let mut damaged = *record;
            damaged[index] ^= 1;
            assert!(decode_mark(&damaged).is_none(), "index={index}");
        }
    }

    fn extract_fixture(version: &str) -> (tempfile::TempDir, NodeConfig, Membership) {
        let root = tempfile::tempdir().unwrap();
        let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../cli/tests/fixtures");
        let mut command = Command::new("tar");
        command
            .args(["--extract", "--xz", "--no-same-owner", "--file"])
            .arg(fixtures.join(version).join("devnet.tar.xz"));
        command.args([
            "net/network.toml",
            "net/data/root-0/consensus",
            "net/processes/root-0",
        ]);
        assert!(command.current_dir(&root).status().unwrap().success());
        let config =
            NodeConfig::load(&root.path().join("net/processes/root-0/config.toml")).unwrap();
        let membership = config
            .load_membership(&config.load_network().unwrap())
            .unwrap();
        (root, config, membership)
    }

    /// No process maps address 0, so each read of `/proc/self/mem` from its start ends in `EIO`.
    #[cfg(target_os = "linux")]
    #[test]
    fn an_unreadable_file_delays_the_migration_and_then_counts_as_damaged() {
        let cache_name = "v1-marshal-cache-cache-0-verified-value/0000000000000000";
        // The first row has an unreadable mark.
        let rows: [(&[&str], _); _] = [
            (&[], false),
            (&["v1-votes/00", "v1-votes/01"], false),
            (&[cache_name], true),
        ];
        for (names, expects_intact_log) in rows {
            let (_root, config, membership) = extract_fixture("v1");
            let directory = config.data_directory.join("consensus");
            let mark_path = names.is_empty().then(|| get_mark_path(&config.key_file));
            for path in (names.iter().map(|name| directory.join(name))).chain(mark_path) {
                fs::remove_file(&path).unwrap();
                std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
            }
            let files = Arc::<MemoryLogFiles>::default();
            let run_migration = |policy| {
                create_runner(0).start(|context| {
                    migrate_votes(context, &config, &membership, files.clone(), policy)
                })
            };
            let error = run_migration(ReadErrorPolicy::Fail).err().unwrap();
            assert!(error.is_recoverable() && directory.exists(), "{error}");
            run_migration(ReadErrorPolicy::SkipFile).unwrap();
            let log = Log::open(files, derive_checksum_key(&membership)).unwrap();
            assert_eq!(log.is_intact(), expects_intact_log, "names={names:?}");
        }
    }

    /// One bit of the block cache's header is flipped, which made those releases panic at each start.
    #[test]
    fn migrates_the_votes_and_blocks_of_each_release() {
        for version in ["v1", "v3"] {
            let (root, config, membership) = extract_fixture(version);
            let (mark_path, directory) = (
                get_mark_path(&config.key_file),
                config.data_directory.join("consensus"),
            );
            let mark = decode_mark(&fs::read(&mark_path).unwrap()).unwrap();
            let cache_path =
                directory.join("v1-marshal-cache-cache-0-verified-value/0000000000000000");
            let mut cache = fs::read(&cache_path).unwrap();
            cache[1] ^= 1;
            fs::write(cache_path, cache).unwrap();

            let files = Arc::<MemoryLogFiles>::default();
            let run_migration = || {
                create_runner(0)
                    .start(|context| {
                        migrate_votes(
                            context,
                            &config,
                            &membership,
                            files.clone(),
                            ReadErrorPolicy::Fail,
                        )
                    })
                    .unwrap()
            };
            // The key has been moved to another volume without its mark.
            let old_mark_path = root.path().join("old.votes");
            fs::rename(&mark_path, &old_mark_path).unwrap();
            run_migration();
            assert!(directory.exists(), "the only copy of the votes must stay");
            fs::rename(old_mark_path, &mark_path).unwrap();
            run_migration();
            assert!(!mark_path.exists() && !directory.exists());
            // A restart before the first vote changes nothing.
            run_migration();
            let log = Log::open(files.clone(), derive_checksum_key(&membership)).unwrap();
            assert!(log.is_intact(), "version={version}");
            let blocks = log.list_blocks_after(0);
            assert!(!mark.recent_votes.is_empty() && !blocks.is_empty());
            for vote in mark.recent_votes {
                let has_block = blocks
                    .iter()
                    .any(|block| block.header.context.view == vote.view);
                assert!(
                    log.read_votes(|votes| votes.covers_vote(vote)),
                    "vote={vote:?}"
                );
                assert!(has_block || vote.kind != Finalize, "vote={vote:?}");
            }
        }
    }

    #[test]
    fn a_log_that_lacks_a_vote_of_the_mark_counts_as_lost() {
        let (_root, config, membership) = extract_fixture("v1");
        let (files, key) = (
            Arc::<MemoryLogFiles>::default(),
            derive_checksum_key(&membership),
        );
        let old_log = Log::open(files.clone(), key).unwrap();
        (old_log.replace_votes(Bounds::new(0).into(), JournalFiles::new())).unwrap();
        let policy = ReadErrorPolicy::Fail;
        create_runner(0)
            .start(|context| migrate_votes(context, &config, &membership, files.clone(), policy))
            .unwrap();
        assert!(!Log::open(files, key).unwrap().is_intact());
        assert!(!get_mark_path(&config.key_file).exists());
    }

    #[test]
    fn trusts_a_journal_only_if_it_has_every_vote_of_the_mark() {
        let ids = [(9, Notarize), (9, Finalize), (10, Notarize), (10, Finalize)]
            .map(|(view, kind)| VoteId { view, kind });
        let (intact, lost) = ((Integrity::Intact, 0), |floor_view| {
            (Integrity::Lost, floor_view)
        });
        // Each row gives how many of `ids` the mark and the journal hold.
        let rows = [
            ("restart", Some(4), Some(4), intact),
            ("power loss", Some(3), Some(4), intact),
            ("new node", Some(0), Some(0), intact),
            ("empty disk", Some(4), Some(0), lost(10)),
            ("old disk", Some(4), Some(3), lost(10)),
            ("damaged journal", Some(2), None, lost(9)),
            ("damaged mark", None, Some(4), lost(0)),
        ];
        for (name, mark_count, journal_count, expected) in rows {
            let mark = mark_count.map(|count: usize| VoteMark {
                marked_view: ids[..count].last().map_or(0, |vote| vote.view),
                evicted_view: 0,
                recent_votes: ids[..count].to_vec(),
                resume_view: 0,
            });
            let journal = journal_count.map(|count| Votes {
                bounds: Bounds::new(0),
                ids: ids[..count].iter().copied().collect(),
            });
            let bounds = assess_votes(mark.as_ref(), journal).bounds;
            assert_eq!((bounds.integrity, bounds.floor_view), expected, "{name}");
        }
    }
}
