//! Keeps the crate's modules in the layers that `lib.rs` draws.

use std::fs;
use std::path::{Path, PathBuf};

/// From the bottom up.
const LAYERS: [&str; 12] = [
    "world",
    "config",
    "request",
    "runtime",
    "storage",
    "cluster",
    "wal",
    "database",
    "failover",
    "frontend",
    "inspector",
    "server",
];

/// These are not yet in order among themselves, and count as part of `database`.
const BESIDE_DATABASE: [&str; 4] = ["replies", "timeline", "tenants", "repair"];

fn files_under(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files_under(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

fn height(module: &str) -> Option<usize> {
    let module = if BESIDE_DATABASE.contains(&module) { "database" } else { module };
    LAYERS.iter().position(|&layer| layer == module)
}

/// The first segment of each path that begins with `prefix`, outside comments.
fn named_after<'a>(prefix: &'a str, source: &'a str) -> impl Iterator<Item = &'a str> {
    let code = source.lines().filter(|line| !line.trim_start().starts_with("//"));
    let rests = code.flat_map(move |line| line.split(prefix).skip(1));
    rests.filter_map(|rest| rest.split(|c: char| !c.is_alphanumeric() && c != '_').next())
}

#[test]
fn no_layer_uses_one_above_it() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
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
            let is_allowed = height(used).is_some_and(|used| used <= own);
            assert!(is_allowed, "{} may not use `crate::{used}`", path.display());
        }
    }
}
