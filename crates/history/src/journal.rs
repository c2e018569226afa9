//! Durable records that are needed only for a short time, in the checksummed frames of history files.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use crate::HistoryFiles;
use crate::file_name::{FileKind, FileName};
use crate::files::DirectoryFiles;
use crate::frame_file::{FileFault, FrameFile, FrameWriter};

/// A file is closed at this size, so that its records can be deleted together.
const MAX_FILE_SIZE: u64 = 4 << 20;

/// Identifies the file that holds a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JournalFileId(FileName);

/// A directory of append-only files. Every method blocks on the disk.
pub struct Journal {
    files: Arc<dyn HistoryFiles>,
    /// The files that may be deleted. An unreadable one is kept for the next start.
    names: BTreeSet<FileName>,
    writer: Option<FrameWriter>,
    next_sequence: u64,
}

/// Durably creates `directory` if it does not exist, and returns its files.
pub fn create_directory_files(directory: PathBuf) -> io::Result<Arc<dyn HistoryFiles>> {
    Ok(Arc::new(DirectoryFiles::create(directory)?))
}

impl Journal {
    /// Opens the journal in `files`, and passes each intact record to `on_record` once it is durable.
    pub fn open(
        files: Arc<dyn HistoryFiles>,
        mut on_record: impl FnMut(JournalFileId, &[u8]),
    ) -> io::Result<Self> {
        let names = files.list_names()?;
        let mut names = BTreeSet::from_iter(names.iter().filter_map(|name| FileName::parse(name)));
        let next_sequence = names
            .last()
            .map_or(0, |name| name.sequence.saturating_add(1));
        files.sync_directory()?;
        names.retain(|&name| {
            // After a failed sync, the page cache holds bytes that the disk does not.
            let is_synced = files.sync_file(&name.to_string()).is_ok();
            files.evict_cache(&name.to_string());
            let file = FrameFile {
                files: &*files,
                name,
            };
            let scan = file.scan_frames();
            let mut is_readable = is_synced && scan.fault != Some(FileFault::Unreadable);
            for entry in scan.entries.iter().filter(|_| is_synced) {
                match file.read_payload(entry) {
                    Ok(payload) => on_record(JournalFileId(name), &payload.bytes),
                    Err(_) => is_readable = false,
                }
            }
            if !is_readable {
                tracing::error!(file = %name, "cannot read a journal file");
            }
            is_readable
        });
        Ok(Self {
            files,
            names,
            writer: None,
            next_sequence,
        })
    }

    /// Writes and syncs `records`. After a failure the next call uses a new file, because a second sync
    /// could succeed without writing what the first one has lost.
    pub fn append_records(
        &mut self,
        records: impl IntoIterator<Item = Vec<u8>>,
    ) -> io::Result<JournalFileId> {
        let mut writer = self.writer.take().unwrap_or_else(|| {
            let name = FileName {
                range_start: 0,
                sequence: self.next_sequence,
                salt: rand::random(),
                kind: FileKind::Log,
            };
            self.next_sequence = self.next_sequence.saturating_add(1);
            self.names.insert(name);
            FrameWriter::new(name)
        });
        let (name, is_new) = (writer.name, writer.size == 0);
        for record in records {
            // A frame without heights would count as an index.
            writer.append_frame(&*self.files, 0..1, &record)?;
        }
        self.files.sync_file(&name.to_string())?;
        if is_new {
            self.files.sync_directory()?;
        }
        self.writer = Some(writer).filter(|writer| writer.size < MAX_FILE_SIZE);
        Ok(JournalFileId(name))
    }

    /// Deletes every closed file that is not in `needed_ids`. A failure is retried by the next call.
    pub fn retain_files(&mut self, needed_ids: &BTreeSet<JournalFileId>) {
        let open_name = self.writer.as_ref().map(|writer| writer.name);
        self.names.retain(|&name| {
            Some(name) == open_name
                || needed_ids.contains(&JournalFileId(name))
                || (self.files.remove_file(&name.to_string()))
                    .is_err_and(|error| error.kind() != io::ErrorKind::NotFound)
        });
    }
}
