//! Patches the sources that `libsqlite3-sys` and `sqlite-vec` bundle, and compiles them.

use std::path::{Path, PathBuf};
use std::{env, fs};

const PATCHES: &[&str] = &[
    "patches/fuel.patch",
    "patches/module-in-use.patch",
    "patches/importing.patch",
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
    "patches/stored-like.patch",
    "patches/search-names.patch",
    "patches/long-numbers.patch",
    "patches/fts5-counters.patch",
    "patches/current-views.patch",
    "patches/fts5-locale.patch",
    "patches/whole-writes.patch",
    "patches/inner-parents.patch",
    "patches/inner-children.patch",
    "patches/optimize-in-write.patch",
    "patches/concat.patch",
    "patches/fts5-utf16.patch",
    "patches/fts5-secure-delete.patch",
    "patches/importing-column.patch",
    "patches/stale-indexes.patch",
    "patches/check-by-table.patch",
    "patches/check-progress.patch",
    "patches/joined-tables.patch",
    "patches/added-checks.patch",
    "patches/check-in-parts.patch",
    "patches/fts3-stat.patch",
    "patches/uncommitted-schema.patch",
    "patches/namesakes.patch",
    "patches/fts3-automerge.patch",
    "patches/half-parsed-schema.patch",
    "patches/named-optimizers.patch",
    "patches/view-columns.patch",
    "patches/overlooked-failures.patch",
    "patches/virtual-keys.patch",
    "patches/compile-no-snapshot.patch",
    "patches/whole-vacuum.patch",
    "patches/oversized-binds.patch",
    "patches/exact-names.patch",
    "patches/external-content.patch",
    "patches/forced-merge.patch",
    "patches/refused-row.patch",
    "patches/key-actions.patch",
    "patches/builtins.patch",
    "patches/vector-search.patch",
    "patches/alter-column.patch",
    "patches/short-statements.patch",
    "patches/one-returned-row.patch",
    "patches/mended-keys.patch",
    "patches/fts3-large-levels.patch",
    "patches/malformed-keys.patch",
    "patches/cut-pages.patch",
];
const VECTOR_PATCHES: &[&str] = &[
    "patches/sqlite-vec.patch",
    "patches/sqlite-vec-filters.patch",
    "patches/sqlite-vec-rename.patch",
];

/// Those that `libsqlite3-sys` gives its own copy, but for the origins of columns, which nobody asks
/// for and each compiled query would keep, and STAT4, which would compile a statement again whenever
/// its arguments change. Nor are there extensions, or URIs as file names, by which `ATTACH` could
/// choose a VFS that has files.
const BUNDLED_FLAGS: &str = "-DSQLITE_CORE -DSQLITE_DEFAULT_FOREIGN_KEYS=1 \
    -DSQLITE_ENABLE_API_ARMOR -DSQLITE_ENABLE_DBSTAT_VTAB \
    -DSQLITE_ENABLE_FTS3 -DSQLITE_ENABLE_FTS3_PARENTHESIS -DSQLITE_ENABLE_FTS5 \
    -DSQLITE_ENABLE_RTREE -DSQLITE_SOUNDEX -DSQLITE_THREADSAFE=1 -DSQLITE_OMIT_LOAD_EXTENSION \
    -DHAVE_USLEEP=1 -DHAVE_ISNAN -DHAVE_LOCALTIME_R";

/// A node keeps thousands of connections, so each must be small (no lookaside, no pages allocated
/// in advance) and none may share a lock with another (no memory statistics of either kind).
/// These are not in `.cargo/config.toml`, which `cargo install --git` does not read.
const OWN_FLAGS: &str = "-DSQLITE_ENABLE_MATH_FUNCTIONS -DSQLITE_DEFAULT_MEMSTATUS=0 \
    -DSQLITE_DISABLE_PAGECACHE_OVERFLOW_STATS -DSQLITE_DEFAULT_PCACHE_INITSZ=0 \
    -DSQLITE_OMIT_LOOKASIDE -DSQLITE_OMIT_SHARED_CACHE -DSQLITE_MAX_WORKER_THREADS=0 \
    -DSQLITE_TEMP_STORE=3";

fn main() {
    let sqlite = directory("DEP_SQLITE3_INCLUDE");
    // That crate does not say where it is. In Cargo's cache, or vendored, it lies beside the other.
    let crates = sqlite.ancestors().nth(2).expect("the source is inside its crate");
    let vectors = ["sqlite-vec-0.1.9", "sqlite-vec"].map(|name| crates.join(name));
    let vectors = vectors.iter().find(|path| path.exists()).expect("sqlite-vec has been fetched");

    let mut build = cc::Build::new();
    build
        .includes([&sqlite, vectors])
        .flags(BUNDLED_FLAGS.split_whitespace().chain(OWN_FLAGS.split_whitespace()))
        .define("SQLITE_VEC_OMIT_FS", None)
        // Or no public function is inlined into another.
        .flag_if_supported("-fno-semantic-interposition")
        .warnings(false);
    let source = patched(&sqlite, "sqlite3.c", PATCHES);
    let objects = guided(build.clone()).file(source).compile_intermediates();
    build
        .objects(objects)
        .file(patched(vectors, "sqlite-vec.c", VECTOR_PATCHES))
        .link_lib_modifier("+whole-archive")
        .compile("roost_sqlite");
}

/// Has GCC follow the profile that `scripts/train` wrote, or make a new one. It ignores the profile of
/// another version, and that of a function which has changed.
fn guided(mut build: cc::Build) -> cc::Build {
    if env::var("OPT_LEVEL").as_deref() != Ok("3") || !build.get_compiler().is_like_gnu() {
        return build;
    }
    println!("cargo::rerun-if-env-changed=ROOST_TRAINING");
    if env::var_os("ROOST_TRAINING").is_some() {
        println!("cargo::rustc-link-lib=gcov");
        build.flag("-fprofile-generate");
    } else if build.is_flag_supported("-fprofile-partial-training").unwrap_or(false) {
        println!("cargo::rerun-if-changed=profile/sqlite3.gcda");
        build.flags(["-fprofile-use", "-fprofile-partial-training", "-fprofile-correction"]);
        build.flag("-Wno-coverage-mismatch");
    } else {
        return build;
    }
    build.flags(["-dumpdir", "profile/", "-dumpbase", "sqlite3"]);
    build
}

fn directory(variable: &str) -> PathBuf {
    env::var(variable).unwrap_or_else(|_| panic!("{variable} is not set")).into()
}

/// Returns the path of a patched copy of the file.
fn patched(stock: &Path, name: &str, patches: &[&str]) -> PathBuf {
    let mut source = fs::read_to_string(stock.join(name)).expect("its crate bundles the source");
    for path in patches {
        let text = fs::read_to_string(path).expect("the patch can be read");
        let patch = diffy::Patch::from_str(&text).expect("the patch is a unified diff");
        source = diffy::apply(&source, &patch)
            .unwrap_or_else(|error| panic!("{path} does not fit this {name}: {error}"));
        println!("cargo::rerun-if-changed={path}");
    }
    let copy = directory("OUT_DIR").join(name);
    // A profile knows a function by its file too, so that must be the same in every checkout.
    fs::write(&copy, format!("#line 1 \"{name}\"\n{source}"))
        .expect("the build directory can be written");
    copy
}
