//! The names of history files. They say what a file holds, so that a start opens no range file.

use std::fmt;

/// What a file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum FileKind {
    /// Uncompressed frames in the order of their arrival.
    Log,
    /// Every block of the range, with all certificates.
    Whole,
    /// Every block of the range after pruning, with one certificate for each frame.
    Pruned,
    /// An unfinished rewrite.
    Temporary,
    /// An empty file that marks a range with a damaged file until its rewrite.
    Damaged,
}

const EXTENSIONS: [(FileKind, &str); 5] = [
    (FileKind::Log, "log"),
    (FileKind::Whole, "whole"),
    (FileKind::Pruned, "pruned"),
    (FileKind::Temporary, "tmp"),
    (FileKind::Damaged, "damaged"),
];

/// `FIRST_HEIGHT-SEQUENCE-SALT.EXTENSION`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FileName {
    /// The first height of the file's range.
    pub range_start: u64,
    /// Where files overlap, the one with the greater sequence number counts.
    pub sequence: u64,
    /// Random. It starts every frame and seeds the checksums, so that neither a transaction's bytes
    /// nor a sector of another file can pass as a frame.
    pub salt: u64,
    pub kind: FileKind,
}

impl FileName {
    pub fn parse(text: &str) -> Option<Self> {
        let (stem, extension) = text.split_once('.')?;
        let mut fields = stem.split('-');
        let name = Self {
            range_start: fields.next()?.parse().ok()?,
            sequence: fields.next()?.parse().ok()?,
            salt: u64::from_str_radix(fields.next()?, 16).ok()?,
            kind: EXTENSIONS.iter().find(|entry| entry.1 == extension)?.0,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            range_start,
            sequence,
            salt,
            kind,
        } = *self;
        let (_, extension) = EXTENSIONS[kind as usize];
        write!(
            formatter,
            "{range_start:012}-{sequence:08}-{salt:016x}.{extension}"
        )
    }
}
