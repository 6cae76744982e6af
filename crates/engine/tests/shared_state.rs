//! No SQL changes what SQLite keeps for the whole process, even if it gets past the authorizer.
//!
//! That state is all the static variables of `sqlite3.c` and `sqlite-vec.c`, which are found in this program's own table of
//! symbols, so one that a new version adds is watched too. This test has the process to itself.

#![cfg(all(target_os = "linux", target_pointer_width = "64", target_endian = "little"))]
#![expect(clippy::disallowed_methods, reason = "the tests are the outside world")]
#![expect(unsafe_code, reason = "the engine has no switch for its authorizer")]

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "engine/harness.rs"]
mod harness;

use std::ffi::{CStr, c_char, c_int};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};
use std::{env, ptr};

use harness::{TestDatabase, offload};
use roost_engine::Limits;
use roost_oracle::Hostile;
use rusqlite::{Connection, OpenFlags, ffi};

/// The state of the cryptographic generator, and the instruction that is written in place of a real one
/// after an allocation has failed, which is never run.
const MAY_CHANGE: [&str; 2] = ["sqlite3Prng", "dummy"];
const SEEDS: u64 = 12;
const ROUNDS: usize = 60;

struct Variable {
    name: String,
    address: u64,
    bytes: usize,
}

/// Reads the ELF symbols that follow those for the two files, and SQLite's few public ones.
fn variables() -> Vec<Variable> {
    const SYMBOL_TABLE: usize = 2;
    const IS_WRITABLE: usize = 1;
    const OBJECT: usize = 1;
    const FILE: usize = 4;
    let elf = fs::read("/proc/self/exe").unwrap();
    let number = |at: usize, bytes: usize| {
        elf[at..at + bytes].iter().rev().fold(0, |number, &byte| number << 8 | usize::from(byte))
    };
    let section = |index: usize| number(0x28, 8) + index * 64;
    let mut sections = (0..number(0x3c, 2)).map(section);
    let table = sections.find(|at| number(at + 4, 4) == SYMBOL_TABLE).expect("it is not stripped");
    let names = number(section(number(table + 40, 4)) + 24, 8);
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    let base = u64::from_str_radix(maps.split('-').next().unwrap(), 16).unwrap();

    let (mut variables, mut is_in_sqlite) = (Vec::new(), false);
    for at in (number(table + 24, 8)..).step_by(24).take(number(table + 32, 8) / 24) {
        let name = CStr::from_bytes_until_nul(&elf[names + number(at, 4)..]).unwrap();
        let (name, kind) = (name.to_string_lossy(), number(at + 4, 1) & 0xf);
        if kind == FILE {
            is_in_sqlite = name == "sqlite3.c" || name == "sqlite-vec.c";
        } else if kind == OBJECT
            && (is_in_sqlite || name.starts_with("sqlite3"))
            && number(section(number(at + 6, 2)) + 8, 8) & IS_WRITABLE != 0
        {
            let (address, bytes) = (base + number(at + 8, 8) as u64, number(at + 16, 8));
            variables.push(Variable { name: name.into_owned(), address, bytes });
        }
    }
    variables.retain(|it| !it.name.split('.').any(|part| MAY_CHANGE.contains(&part)));
    for expected in
        ["sqlite3Config", "aBuiltinFunc", "mem0", "sqlite3_temp_directory", "vec0Module"]
    {
        assert!(variables.iter().any(|it| it.name.contains(expected)), "{expected} was not found");
    }
    variables
}

fn contents(variable: &Variable) -> Vec<u8> {
    let mut bytes = vec![0; variable.bytes];
    File::open("/proc/self/mem").unwrap().read_exact_at(&mut bytes, variable.address).unwrap();
    bytes
}

fn changes(variables: &[Variable], before: &[Vec<u8>]) -> impl Iterator<Item = String> {
    let changed = variables.iter().zip(before).filter(|(it, before)| contents(it) != **before);
    changed.map(|(it, _)| format!("{} changed", it.name))
}

/// With a node's VFS and flags, and no authorizer.
fn unguarded() -> Connection {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE;
    Connection::open_with_flags_and_vfs(":memory:", flags, "roost").unwrap()
}

/// Returns what went wrong.
fn attack_past_the_authorizer() -> Vec<String> {
    let mut wrongs = Vec::new();
    let path = env::temp_dir().join(format!("roost-escape-{}", std::process::id()));
    let file = path.display();
    for sql in [
        format!("ATTACH 'file:{file}?vfs=unix' AS other; CREATE TABLE other.t(x)"),
        format!("ATTACH '{file}' AS other; CREATE TABLE other.t(x)"),
        format!("CREATE TABLE t(x); VACUUM INTO 'file:{file}?vfs=unix'"),
        "ATTACH 'file:/shared?vfs=memdb' AS other; CREATE TABLE other.t(x)".to_owned(),
        "CREATE VIRTUAL TABLE r USING rtree(id, low, high); BEGIN; INSERT INTO r VALUES (1, 2, 3); \
            PRAGMA case_sensitive_like = ON"
            .to_owned(),
    ] {
        wrongs.extend(unguarded().execute_batch(&sql).is_ok().then(|| format!("{sql} succeeded")));
        wrongs.extend(fs::remove_file(&path).is_ok().then(|| format!("{sql} made a file")));
    }
    for call in ["fts3_tokenizer(?)", "fts3_tokenizer(?, ?)", "load_extension(?)"] {
        let exists = unguarded().prepare(&format!("SELECT {call}")).is_ok();
        wrongs.extend(exists.then(|| format!("{call} exists")));
    }
    let mut pragmas = Vec::<String>::new();
    let list = |row: &rusqlite::Row<'_>| row.get(0).map(|name| pragmas.push(name));
    unguarded().pragma_query(None, "pragma_list", list).unwrap();
    for pragma in pragmas {
        for value in ["ON", "1000000000000", "'/tmp'"] {
            // Any outcome will do.
            let _ = unguarded().execute_batch(&format!("PRAGMA {pragma} = {value}"));
        }
    }
    wrongs
}

/// The one on which SQL last called `note_connection()`.
static CONNECTION: AtomicPtr<ffi::sqlite3> = AtomicPtr::new(ptr::null_mut());

unsafe extern "C" fn note_connection(
    call: *mut ffi::sqlite3_context,
    _: c_int,
    _: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: the call is in progress.
    CONNECTION.store(unsafe { ffi::sqlite3_context_db_handle(call) }, Relaxed);
}

unsafe extern "C" fn add_function(
    db: *mut ffi::sqlite3,
    _: *mut *mut c_char,
    _: *const ffi::sqlite3_api_routines,
) -> c_int {
    let (name, flags, data) = (c"note_connection".as_ptr(), ffi::SQLITE_UTF8, ptr::null_mut());
    let function = Some(note_connection as _);
    // SAFETY: the connection is open, and the name is a string.
    unsafe { ffi::sqlite3_create_function_v2(db, name, 0, flags, data, function, None, None, None) }
}

const SCHEMA: [&str; 7] = [
    "CREATE TABLE t(x)",
    "CREATE VIRTUAL TABLE r USING rtree(id, low, high)",
    "CREATE VIRTUAL TABLE f4 USING fts4(x)",
    "CREATE VIRTUAL TABLE f5 USING fts5(x)",
    "INSERT INTO f4 VALUES ('a b')",
    "INSERT INTO f5 VALUES ('a b')",
    "CREATE TEMP TABLE scratch(x)",
];
/// With a small cache, stock SQLite would use a journal and temporary files.
const WORK: [&str; 5] = [
    "PRAGMA cache_size = 1",
    "INSERT INTO t SELECT randomblob(300000) FROM (VALUES (1), (2), (3), (4), (5)) ORDER BY 1",
    "INSERT INTO scratch SELECT DISTINCT x FROM t",
    "DELETE FROM t WHERE x LIKE 'a%' OR rowid = 1",
    "VACUUM",
];

/// On a connection of the engine's own. Any outcome will do.
async fn run_unguarded(sql: &[String]) -> Vec<String> {
    let limits = Limits { allows_vectors: true, ..Limits::default() };
    let mut client = TestDatabase::with_limits(limits).client();
    client.all_ok(&SCHEMA).await;
    client.all_ok(&["SELECT note_connection()"]).await;
    // SAFETY: the connection is idle, and the stream keeps it open for its TEMP table.
    unsafe { ffi::sqlite3_set_authorizer(CONNECTION.load(Relaxed), None, ptr::null_mut()) };
    let forbidden = "PRAGMA cell_size_check = OFF";
    client.all_ok(&[forbidden]).await;
    let sql = Vec::from_iter(sql.iter().map(String::as_str));
    let executed = client.attempt(&sql, client.db.new_key()).await;
    let results = executed.map(|it| client.accept(it)).unwrap_or_default();
    results.iter().map(harness::outcome).collect()
}

async fn listed(query: &str) -> Vec<String> {
    let rows = run_unguarded(&[query.to_owned()]).await.remove(0);
    assert!(rows.contains(';'), "{query}: {rows}");
    rows.split(';').map(str::to_owned).collect()
}

/// They give names of files, and what could pass for pointers, to everything that this build lists.
async fn scripts_for_all_that_is_listed(directory: &str) -> Vec<Vec<String>> {
    let files = [
        "'escape'".to_owned(),
        format!("'{directory}'"),
        format!("'{directory}/escape'"),
        format!("'file:{directory}/escape?vfs=unix'"),
    ];
    let others = ["0", "1", "1000000000000", "x'4141414141414141'", "'simple'", "'[1]'"];
    let values = Vec::from_iter(files.iter().map(String::as_str).chain(others));
    let lists = |value| (0..5).map(move |count| vec![value; count].join(", "));
    let mixed = [
        "1, 0.5",
        "'[1, 2]', 0, 1",
        "'[1]', 'unit'",
        "'[1, 2, 3, 4, 5, 6, 7, 8]'",
        "vec_bit(x'41'), vec_bit(x'41')",
        "'r'",
    ];
    let lists = values.iter().copied().flat_map(lists).chain(mixed.map(str::to_owned));
    let (lists, mut scripts) = (Vec::from_iter(lists), Vec::new());
    let work = || WORK.map(str::to_owned);

    for name in listed("SELECT DISTINCT name FROM pragma_function_list").await {
        let calls = lists.iter().flat_map(|list| {
            let comma = if list.is_empty() { "" } else { "," };
            [
                format!("SELECT `{name}`({list})"),
                format!("SELECT `{name}`({list}) OVER ()"),
                format!("SELECT `{name}`(f4 {comma} {list}) FROM f4 WHERE f4 MATCH 'a'"),
                format!("SELECT `{name}`(f5 {comma} {list}) FROM f5 WHERE f5 MATCH 'a'"),
            ]
        });
        scripts.push(Vec::from_iter(calls));
    }
    let mut modules = listed("PRAGMA module_list").await;
    modules.extend(["json_each", "json_tree", "jsonb_each", "jsonb_tree"].map(str::to_owned));
    for name in modules {
        let options = ["content", "tokenize", "compress"].map(|it| format!("x, {it}={}", files[2]));
        let sound = ["x float[1]", "x, low, high", "f4", "f5, row"].map(str::to_owned);
        let uses = lists.iter().chain(&options).chain(&sound).flat_map(|list| {
            [
                format!("SELECT * FROM {name}({list})"),
                format!("CREATE VIRTUAL TABLE v USING {name}({list})"),
                "INSERT INTO v DEFAULT VALUES".to_owned(),
                "SELECT * FROM v".to_owned(),
                "DROP TABLE v".to_owned(),
            ]
        });
        scripts.push(Vec::from_iter(uses));
    }
    for name in listed("PRAGMA pragma_list").await {
        for value in values.iter().chain(&["FILE", "WAL", "PERSIST", "EXCLUSIVE", "8192"]) {
            let uses = [
                format!("PRAGMA {name} = {value}"),
                format!("PRAGMA temp.{name} = {value}"),
                format!("PRAGMA {name}"),
                format!("SELECT * FROM pragma_{name}"),
            ];
            scripts.push(Vec::from_iter(uses.into_iter().chain(work())));
        }
    }
    for file in files.iter().map(String::as_str).chain(["''", "':memory:'", "'roost'"]) {
        let attach = [format!("ATTACH {file} AS other"), "CREATE TABLE other.u(x)".to_owned()];
        scripts.push(Vec::from_iter(attach.into_iter().chain(work())));
        scripts.push(vec![format!("VACUUM INTO {file}")]);
    }
    scripts
}

/// Its statements are stopped, and refused memory, in many places.
async fn attack_through_the_engine(seed: u64) {
    let db = TestDatabase::with_limits(Limits {
        memory_bytes: [256 << 10, 384 << 10, 16 << 20][seed as usize % 3],
        value_bytes: 1 << 20,
        statement_time: Duration::from_micros(200 << (seed % 4)),
        ..Limits::default()
    });
    let (mut sql, mut client) = (Hostile::new(seed), db.client());
    let schema = Vec::from_iter(sql.statements("schema").iter().map(|it| harness::execute(it)));
    for requests in [schema].into_iter().chain((0..ROUNDS).map(|_| sql.requests("anything"))) {
        match db.opened.execute(&client.request(&requests), db.new_key(), &offload).await {
            Ok(executed) => drop(client.accept(executed)),
            Err(_) => client = db.client(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn hostile_sql_reaches_no_file_no_pointer_and_nothing_that_the_process_shares() {
    // SQLite sets itself up as it is first used.
    TestDatabase::with_table().await.client().all_ok(&["VACUUM"]).await;
    // SAFETY: the function is what SQLite expects of an extension.
    unsafe { ffi::sqlite3_auto_extension(Some(add_function)) };
    // Even a file that is removed at once changes the time of its directory.
    let directory = env::temp_dir().join(format!("roost-empty-{}", std::process::id()));
    fs::create_dir(&directory).unwrap();
    File::open(&directory).unwrap().set_modified(UNIX_EPOCH).unwrap();
    env::set_current_dir(&directory).unwrap();
    let variables = variables();
    let before = Vec::from_iter(variables.iter().map(contents));
    let mut wrongs = attack_past_the_authorizer();
    for script in scripts_for_all_that_is_listed(directory.to_str().unwrap()).await {
        run_unguarded(&script).await;
        // At once, as the next script could set it back.
        wrongs.extend(
            changes(&variables, &before).map(|it| format!("{it} by the end of {}", script[0])),
        );
    }
    for seed in 0..SEEDS {
        attack_through_the_engine(seed).await;
    }
    wrongs.extend(changes(&variables, &before));
    let is_touched = fs::metadata(&directory).unwrap().modified().unwrap() != UNIX_EPOCH;
    wrongs.extend(is_touched.then(|| "a file was made".to_owned()));
    fs::remove_dir_all(&directory).unwrap();
    assert!(wrongs.is_empty(), "{wrongs:#?}");
}
