//! Checks that the crate's top-level modules have no import cycle. Test code is exempt.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

/// By module, the other modules that it imports.
type ImportGraph = BTreeMap<String, BTreeSet<String>>;

/// Returns the source of the file or directory at `path`, without comments and tests.
fn read_source(path: &Path) -> String {
    if let Ok(entries) = fs::read_dir(path) {
        return (entries.map(|entry| read_source(&entry.unwrap().path()))).collect();
    }
    if path.to_string_lossy().ends_with("tests.rs") || !path.exists() {
        return String::new();
    }
    let text = fs::read_to_string(path).unwrap();
    let lines = text.lines().take_while(|line| *line != "mod tests {");
    (lines.filter(|line| !line.trim_start().starts_with("//"))).collect()
}

fn list_identifiers(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
        .filter(|identifier| !identifier.is_empty())
}

/// Returns the first segment of each path in the use tree at the start of `text`.
fn list_first_segments(text: &str) -> Vec<&str> {
    let (mut segments, mut depth) = (Vec::new(), 0);
    for (index, character) in text.char_indices() {
        depth += i32::from(character == '{') - i32::from(character == '}');
        let is_separator = depth == 1 && character == ',';
        if index == 0 || is_separator && !text[index + 1..].trim_start().starts_with('}') {
            segments.extend(list_identifiers(&text[index..]).next());
        }
        if depth == 0 {
            break;
        }
    }
    segments
}

/// A name that `root_source` exports counts as an import of the module that defines it.
fn build_graph(root_source: &str, read_module: impl Fn(&str) -> String) -> ImportGraph {
    let mut owners = BTreeMap::new();
    for statement in root_source.split(';') {
        match list_identifiers(statement).collect::<Vec<_>>()[..] {
            [.., "mod", module] => owners.extend([(module, module)]),
            ["pub", "use", module, ref names @ ..] => {
                owners.extend(names.iter().map(|name| (*name, module)));
            }
            _ => {}
        }
    }
    let list_imports = |module: &str| {
        let source = read_module(module);
        let names = source
            .split("crate::")
            .skip(1)
            .flat_map(list_first_segments);
        let imports = names.map(|name| owners[name].to_owned());
        imports.filter(|import| import != module).collect()
    };
    (BTreeSet::from_iter(owners.values()).into_iter())
        .map(|module| (module.to_string(), list_imports(module)))
        .collect()
}

/// Returns the part of `graph` that is on or between cycles.
fn find_cycles(mut graph: ImportGraph) -> ImportGraph {
    loop {
        let previous = graph.clone();
        graph.retain(|module, imports| {
            imports.retain(|import| previous.contains_key(import));
            !imports.is_empty() && previous.values().any(|imports| imports.contains(module))
        });
        if graph == previous {
            return graph;
        }
    }
}

#[test]
fn top_level_modules_have_no_import_cycle() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let graph = build_graph(&read_source(&directory.join("lib.rs")), |module| {
        let path = directory.join(module);
        read_source(&path.with_extension("rs")) + &read_source(&path)
    });
    assert!(graph["node"].contains("consensus"), "graph={graph:?}");
    assert_eq!(find_cycles(graph), ImportGraph::new());
}

#[test]
fn finds_a_cycle_through_each_form_of_import() {
    let rows = [
        ("use crate::first::Item;", 2),
        ("use crate::{third::{Other, Last}, Item};", 2),
        ("let item = crate::Item::new();", 2),
        ("use crate::{third::{Other, Item},}; use first;", 0),
    ];
    for (source, expected_module_count) in rows {
        let root_source = "mod first; mod second; mod third; pub use first::Item;";
        let graph = build_graph(root_source, |module| match module {
            "first" => "use crate::second;".into(),
            "second" => source.into(),
            _ => String::new(),
        });
        assert_eq!(find_cycles(graph).len(), expected_module_count, "{source}");
    }
}
