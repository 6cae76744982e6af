//! No SQL changes what SQLite keeps for the whole process, even if it gets past the authorizer.
//!
//! That state is all the static variables of `sqlite3.c`, which are found in this program's own table of
//! symbols, so one that a new version adds is watched too. This test has the process to itself.

#![cfg(all(target_os = "linux", target_pointer_width = "64", target_endian = "little"))]
#![expect(clippy::disallowed_methods, reason = "the tests are the outside world")]

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "engine/harness.rs"]
mod harness;

use std::ffi::CStr;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use harness::{TestDatabase, offload};
use roost_engine::Limits;
use roost_oracle::Hostile;
use rusqlite::{Connection, OpenFlags};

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

/// Reads the ELF symbols that follow the one for the file `sqlite3.c`, and SQLite's few public ones.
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
            is_in_sqlite = name == "sqlite3.c";
        } else if kind == OBJECT
            && (is_in_sqlite || name.starts_with("sqlite3"))
            && number(section(number(at + 6, 2)) + 8, 8) & IS_WRITABLE != 0
        {
            let (address, bytes) = (base + number(at + 8, 8) as u64, number(at + 16, 8));
            variables.push(Variable { name: name.into_owned(), address, bytes });
        }
    }
    variables.retain(|it| !it.name.split('.').any(|part| MAY_CHANGE.contains(&part)));
    for expected in ["sqlite3Config", "aBuiltinFunc", "mem0", "sqlite3_temp_directory"] {
        assert!(variables.iter().any(|it| it.name.contains(expected)), "{expected} was not found");
    }
    variables
}

fn contents(variable: &Variable) -> Vec<u8> {
    let mut bytes = vec![0; variable.bytes];
    File::open("/proc/self/mem").unwrap().read_exact_at(&mut bytes, variable.address).unwrap();
    bytes
}

/// With a node's VFS and flags, and no authorizer.
fn unguarded() -> Connection {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE;
    Connection::open_with_flags_and_vfs(":memory:", flags, "roost").unwrap()
}

/// Returns what went wrong.
fn attack_past_the_authorizer() -> Vec<String> {
    let mut wrongs = Vec::new();
    let path = std::env::temp_dir().join(format!("roost-escape-{}", std::process::id()));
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
    let variables = variables();
    let before = Vec::from_iter(variables.iter().map(contents));
    let mut wrongs = attack_past_the_authorizer();
    for seed in 0..SEEDS {
        attack_through_the_engine(seed).await;
    }
    let changed = variables.iter().zip(before).filter(|(it, before)| contents(it) != *before);
    wrongs.extend(changed.map(|(it, _)| format!("{} changed", it.name)));
    assert!(wrongs.is_empty(), "{wrongs:#?}");
}
