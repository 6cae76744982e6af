//! Keeps the modules of `node`, `engine` and `api` in the order that each one's `lib.rs` draws.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

/// From the bottom up.
const LAYERS: [&str; 20] = [
    "world",
    "config",
    "request",
    "runtime",
    "storage",
    "cluster",
    "settings",
    "policy",
    "wal",
    "replies",
    "timeline",
    "tenants",
    "repair",
    "database",
    "failover",
    "frontend",
    "transfers",
    "inspector",
    "toolkit",
    "server",
];

/// Those of `engine`, from the bottom up.
const ENGINE: [&str; 22] = [
    "outside",
    "error",
    "limits",
    "caller",
    "registry",
    "allowance",
    "common",
    "fiber",
    "pages",
    "blame",
    "context",
    "vfs",
    "functions",
    "sql",
    "request",
    "state",
    "timers",
    "stream",
    "database",
    "engine",
    "import",
    "export",
];

/// Those of `api`, from the bottom up.
const STAGES: [&str; 6] = ["token", "base", "route", "admit", "authorize", "accept"];
/// Every stage may use the lowest so many.
const SHARED_BY_STAGES: usize = 2;

fn root(package: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(package).join("src")
}

fn files_under(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files_under(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

/// The first segment of each path that begins with `prefix`, outside comments.
fn named_after<'a>(prefix: &'a str, source: &'a str) -> impl Iterator<Item = &'a str> {
    let code = source.lines().filter(|line| !line.trim_start().starts_with("//"));
    let rests = code.flat_map(move |line| line.split(prefix).skip(1));
    rests.filter_map(|rest| rest.split(|c: char| !c.is_alphanumeric() && c != '_').next())
}

#[test]
fn no_layer_uses_one_above_it() {
    assert_order("node", &LAYERS, |own, used| used <= own);
    assert_order("engine", &ENGINE, |own, used| used <= own);
}

#[test]
fn each_stage_of_the_api_uses_only_the_next() {
    assert_order("api", &STAGES, |own, used| {
        used <= own && (used + 1 >= own || used < SHARED_BY_STAGES)
    });
}

/// `may_use` is given the heights of a layer and of one that it names.
fn assert_order(package: &str, layers: &[&str], may_use: impl Fn(usize, usize) -> bool) {
    let root = root(package);
    let height = |module: &str| layers.iter().position(|&layer| layer == module);
    for file in files_under(root.clone()).iter().filter(|file| !file.ends_with("lib.rs")) {
        let path = file.strip_prefix(&root).unwrap().with_extension("");
        let layer = path.iter().next().unwrap().to_str().unwrap();
        let own = height(layer).unwrap_or_else(|| panic!("{layer} is not among the layers"));
        let source = fs::read_to_string(file).unwrap();
        // A path through the crate's re-exports, or up through `super`, would hide where it leads.
        let depth = path.iter().filter(|&part| part != "mod").count();
        let to_root = "super::".repeat(depth);
        let outside_tests = source.split("#[cfg(test)]").next().unwrap();
        for used in named_after("crate::", &source).chain(named_after(&to_root, outside_tests)) {
            let is_allowed = height(used).is_some_and(|used| may_use(own, used));
            assert!(is_allowed, "{} may not use `crate::{used}`", path.display());
        }
    }
}

/// The code of each file in a layer, without its comments and tests, by the file's stem.
/// A folder within the layer counts as one file.
fn code_of(package: &str, layer: &str) -> BTreeMap<String, String> {
    let code_in = |file: PathBuf| {
        let source = fs::read_to_string(file).unwrap();
        let lines = source.split("#[cfg(test)]").next().unwrap().lines();
        let code = Vec::from_iter(lines.filter(|line| !line.trim_start().starts_with("//")));
        code.join("\n")
    };
    let read = |path: PathBuf| {
        let mut code = String::new();
        for file in files_under(path.clone()) {
            // There `super` is the folder, and not the layer.
            let is_nested = file != path && !file.ends_with("mod.rs");
            code += &code_in(file).replace("super::", if is_nested { "" } else { "super::" });
        }
        let stem = path.file_stem().unwrap().to_str().unwrap().to_owned();
        (stem, code.replace(&format!("crate::{layer}::"), "super::"))
    };
    fs::read_dir(root(package).join(layer)).unwrap().map(|it| read(it.unwrap().path())).collect()
}

fn words(code: &str) -> impl Iterator<Item = &str> {
    code.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| !word.is_empty())
}

/// The files of its own layer that `code` names, directly or through a re-export in `mod.rs`.
fn siblings_used<'a>(code: &'a str, files: &'a BTreeMap<String, String>) -> BTreeSet<&'a str> {
    let names = code.split("super::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(group) => Vec::from_iter(words(group.split('}').next().unwrap())),
        None => Vec::from_iter(words(rest).take(1)),
    });
    let file_of = |name: &'a str| {
        if files.contains_key(name) {
            return name;
        }
        let mut exports = files["mod"].split("use self::").skip(1);
        let export = exports.find(|export| words(export).any(|word| word == name));
        words(
            export.unwrap_or_else(|| panic!("{name} belongs in a file of its own, not in mod.rs")),
        )
        .next()
        .unwrap()
    };
    names.map(file_of).collect()
}

#[test]
fn the_files_that_own_and_store_a_database_form_no_cycle() {
    for layer in ["replies", "timeline", "tenants", "repair", "database"] {
        assert_no_cycle("node", layer);
    }
}

#[test]
fn the_files_of_the_apis_stages_form_no_cycle() {
    for stage in &STAGES[1..] {
        assert_no_cycle("api", stage);
    }
}

fn assert_no_cycle(package: &str, layer: &str) {
    let files = code_of(package, layer);
    let uses = files.iter().map(|(file, code)| (file.as_str(), siblings_used(code, &files)));
    let mut left = BTreeMap::from_iter(uses);
    // A file is in no cycle if it uses none of those left, or if none of them uses it.
    while let Some((&file, _)) = left.iter().find(|(file, used)| {
        !used.iter().any(|it| left.contains_key(it)) || !left.values().any(|it| it.contains(*file))
    }) {
        left.remove(file);
    }
    assert!(left.is_empty(), "these files of {layer} use each other in a cycle: {left:#?}");
}

#[test]
fn a_timeline_knows_nothing_of_tenants_quotas_or_requests() {
    for (file, code) in code_of("node", "timeline") {
        let is_foreign = |word: &&str| {
            ["tenant", "quota", "policy"].iter().any(|it| word.to_lowercase().contains(it))
                || ["Failure", "Call", "Caller", "Request"].contains(word)
        };
        assert_eq!(words(&code).find(is_foreign), None, "in timeline/{file}.rs");
    }
}
