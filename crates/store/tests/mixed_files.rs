//! Rule STATE-1: a store that is assembled from the files of several copies keeps a label only if its
//! state table has exactly the entries that were labeled with it.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use shardnote_store::*;

const STATE_DIRECTORY: &str = "keyspaces/1";

/// The contents of a closed store, by relative path. Journals lack their unwritten end.
type Files = BTreeMap<PathBuf, Vec<u8>>;

fn read_files(directory: &Path) -> Files {
    let entries = walkdir::WalkDir::new(directory).into_iter();
    let paths = entries.map(|entry| entry.unwrap().into_path());
    let read_file = |path: PathBuf| {
        let relative_path = path.strip_prefix(directory).unwrap().to_owned();
        (relative_path, fs::read(path).unwrap())
    };
    paths.filter(|path| path.is_file()).map(read_file).collect()
}

fn write_files(files: &Files) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (path, contents) in files {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }
    directory
}

/// The tests' label is the list of the state's keys, which have one byte each.
fn list_keys(store: &FjallStore) -> Vec<u8> {
    let entries = store.iterate_table(Table::State);
    entries.flat_map(|entry| entry.unwrap().0).collect()
}

#[derive(Clone, Copy)]
enum Step {
    Insert(u8),
    InsertWithoutLabel(u8),
    Ingest(u8),
    Clear,
    Flush(Table),
}

fn apply_step(store: &FjallStore, step: Step) {
    let (mut batch, mut keys) = (WriteBatch::new(), list_keys(store));
    match step {
        Step::Insert(key) => {
            keys.push(key);
            keys.sort();
            keys.dedup();
            batch.put(Table::State, [key], []);
            batch.put(Table::Metadata, STATE_LABEL_KEY, keys);
        }
        Step::InsertWithoutLabel(key) => batch.put(Table::State, [key], []),
        Step::Ingest(key) => {
            (store.ingest(Table::State, &mut [(vec![key], vec![])].into_iter())).unwrap();
        }
        Step::Clear => store.clear_table(Table::State).unwrap(),
        Step::Flush(table) => store.flush_table(table).unwrap(),
    }
    store.write(batch, Durability::Buffered).unwrap();
}

/// Returns the store of `files` after `steps`.
fn apply_steps(files: &Files, steps: &[Step]) -> Files {
    let directory = write_files(files);
    let store = FjallStore::open(directory.path()).unwrap();
    steps.iter().for_each(|&step| apply_step(&store, step));
    drop(store);
    // A second open truncates the unwritten end of a new journal.
    drop(FjallStore::open(directory.path()).unwrap());
    read_files(directory.path())
}

/// Returns whether the store of `files` keeps its label, which must then be right.
fn check_label(files: &Files, context: &str) -> bool {
    let directory = write_files(files);
    let store = match FjallStore::open(directory.path()) {
        Err(StoreError::Corrupt { .. }) => return false,
        result => result.unwrap(),
    };
    let label = store.get(Table::Metadata, STATE_LABEL_KEY).unwrap();
    (label.inspect(|label| assert_eq!(*label, list_keys(&store), "{context}"))).is_some()
}

fn replace_files(files: &mut Files, source: &Files, prefix: &Path) {
    files.retain(|path, _| !path.starts_with(prefix));
    let source = source.iter().filter(|(path, _)| path.starts_with(prefix));
    files.extend(source.map(|(path, contents)| (path.clone(), contents.clone())));
}

#[test]
fn the_state_files_of_another_store_or_a_diverged_copy_lose_the_label() {
    let ancestor = apply_steps(&Files::new(), &[Step::Insert(1)]);
    for base in [&Files::new(), &ancestor] {
        // Both stores have the same sequence numbers.
        let [mut files, other] = [2, 3].map(|key| {
            let steps = [Step::Insert(key), Step::Flush(Table::State)];
            apply_steps(base, &[&steps[..], &[Step::Insert(4)]].concat())
        });
        assert!(check_label(&files, "own files"));
        replace_files(&mut files, &other, STATE_DIRECTORY.as_ref());
        assert!(!check_label(&files, "other files"));
    }
}

fn generate_steps(rng: &mut StdRng) -> Vec<Step> {
    let mut steps = Vec::from_iter((0..rng.random_range(1..6)).map(
        |_| match rng.random_range(0..16) {
            0 => Step::InsertWithoutLabel(rng.random()),
            1 => Step::Ingest(rng.random()),
            2 => Step::Clear,
            3..7 => Step::Flush(Table::State),
            7..10 => Step::Flush(Table::Metadata),
            _ => Step::Insert(rng.random()),
        },
    ));
    steps.insert(
        rng.random_range(0..=steps.len()),
        Step::Insert(rng.random()),
    );
    steps
}

/// Replaces or deletes up to three directories or files of one of `copies`.
fn mix_files(copies: &[Files], rng: &mut StdRng) -> Files {
    let mut files = copies[rng.random_range(0..copies.len())].clone();
    for _ in 0..rng.random_range(1..4) {
        let source = &copies[rng.random_range(0..copies.len())];
        let any_path = source.keys().nth(rng.random_range(0..source.len()));
        match rng.random_range(0..8) {
            0..3 => replace_files(&mut files, source, STATE_DIRECTORY.as_ref()),
            3 => replace_files(&mut files, source, "keyspaces/4".as_ref()),
            4 | 5 => replace_files(&mut files, source, "0.jnl".as_ref()),
            6 => drop(files.remove(Path::new("0.jnl"))),
            _ => replace_files(&mut files, source, any_path.unwrap()),
        }
    }
    files
}

#[test]
fn no_mixture_of_old_foreign_and_diverged_files_keeps_a_wrong_label() {
    let mut outcome_counts = [0; 2];
    for seed in 0..3 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut copies = Vec::new();
        for index in 0..8 {
            let base = match index {
                0 | 1 => &Files::new(),
                _ => &copies[rng.random_range(0..index)],
            };
            copies.push(apply_steps(base, &generate_steps(rng)));
        }
        for index in 0..40 {
            let (files, context) = (
                mix_files(&copies, rng),
                format!("seed={seed} index={index}"),
            );
            let has_label = check_label(&files, &context);
            outcome_counts[usize::from(has_label)] += 1;
            // A store that has continued from a mixture is a source too.
            if has_label && index % 4 == 0 {
                copies.push(apply_steps(&files, &generate_steps(rng)));
            }
        }
    }
    assert!(
        outcome_counts.iter().all(|&count| count >= 10),
        "{outcome_counts:?}"
    );
}
