//! Patches the SQLite source that `libsqlite3-sys` bundles, and compiles it.

use std::path::PathBuf;
use std::{env, fs};

const PATCHES: &[&str] = &[
    "patches/fuel.patch",
    "patches/module-in-use.patch",
    "patches/no-addresses.patch",
    "patches/laps.patch",
    "patches/many-connections.patch",
    "patches/authorizer.patch",
    "patches/no-tokenizer-pointers.patch",
    "patches/process-wide.patch",
    "patches/depth.patch",
    "patches/wide-keys.patch",
    "patches/shadow-tables.patch",
    "patches/interrupt.patch",
    "patches/shared-connection.patch",
    "patches/null-constraints.patch",
];

/// Those that `libsqlite3-sys` gives its own copy, but for the origins of columns, which nobody asks
/// for and each compiled query would keep. Nor are there extensions, or URIs as file names, by which
/// `ATTACH` could choose a VFS that has files. Ours follow, from `.cargo/config.toml`.
const BUNDLED_FLAGS: &str = "-DSQLITE_CORE -DSQLITE_DEFAULT_FOREIGN_KEYS=1 \
    -DSQLITE_ENABLE_API_ARMOR -DSQLITE_ENABLE_DBSTAT_VTAB \
    -DSQLITE_ENABLE_FTS3 -DSQLITE_ENABLE_FTS3_PARENTHESIS -DSQLITE_ENABLE_FTS5 \
    -DSQLITE_ENABLE_RTREE -DSQLITE_SOUNDEX -DSQLITE_THREADSAFE=1 -DSQLITE_OMIT_LOAD_EXTENSION \
    -DHAVE_USLEEP=1 -DHAVE_ISNAN -DHAVE_LOCALTIME_R";

fn main() {
    let variable = |name| env::var(name).unwrap_or_else(|_| panic!("{name} is not set"));
    let stock = PathBuf::from(variable("DEP_SQLITE3_INCLUDE")).join("sqlite3.c");
    let mut source = fs::read_to_string(stock).expect("libsqlite3-sys bundles SQLite");
    for path in PATCHES {
        let text = fs::read_to_string(path).expect("the patch can be read");
        let patch = diffy::Patch::from_str(&text).expect("the patch is a unified diff");
        source = diffy::apply(&source, &patch)
            .unwrap_or_else(|error| panic!("{path} does not fit this SQLite: {error}"));
        println!("cargo::rerun-if-changed={path}");
    }
    let patched = PathBuf::from(variable("OUT_DIR")).join("sqlite3.c");
    fs::write(&patched, source).expect("the build directory can be written");

    println!("cargo::rerun-if-env-changed=LIBSQLITE3_FLAGS");
    let flags = format!("{BUNDLED_FLAGS} {}", env::var("LIBSQLITE3_FLAGS").unwrap_or_default());
    cc::Build::new()
        .file(patched)
        .flags(flags.split_whitespace())
        .warnings(false)
        .link_lib_modifier("+whole-archive")
        .compile("roost_sqlite");
}
