//! The one table that the pair's databases have, as SQL and as a file.
//!
//! Each item's filler is stored twice, and an item counts only if the two agree. So a list of the
//! items vouches for every page.

use bytes::Bytes;
use rusqlite::{Connection, MAIN_DB};

use crate::clients::sql::body;
use crate::dice::Dice;

const CREATE: &str = "CREATE TABLE IF NOT EXISTS items(id, filler, copy)";
const LIST: &str = "SELECT group_concat(id, ' ' ORDER BY rowid) FROM items WHERE filler = copy";

pub fn read() -> Bytes {
    body(None, &[LIST.into()], true)
}

pub fn append(id: u64, bytes: usize) -> Bytes {
    body(None, &[insert(id, bytes), commit()].concat(), true)
}

/// Fails before it comes to a write, unless the table is there.
pub fn append_if_there(id: u64, bytes: usize) -> Bytes {
    body(
        None,
        &[vec!["SELECT 1 FROM items WHERE false".into()], insert(id, bytes), commit()].concat(),
        true,
    )
}

pub fn begin_append(id: u64, bytes: usize) -> Bytes {
    body(None, &insert(id, bytes), false)
}

pub fn finish_append(baton: &str) -> Bytes {
    body(Some(baton), &commit(), true)
}

fn insert(id: u64, bytes: usize) -> Vec<String> {
    let insert = format!("INSERT INTO items VALUES ({id}, randomblob({bytes}), NULL)");
    let copy = format!("UPDATE items SET copy = filler WHERE id = {id}");
    vec!["BEGIN IMMEDIATE".into(), CREATE.into(), insert, copy]
}

fn commit() -> Vec<String> {
    vec![LIST.into(), "COMMIT".into()]
}

pub fn parse(list: &str) -> Vec<u64> {
    list.split(' ').filter_map(|id| id.parse().ok()).collect()
}

/// A file of a shape that is drawn, with `bytes` of filler for each item.
pub fn file(dice: &Dice, ids: &[u64], bytes: usize) -> rusqlite::Result<Vec<u8>> {
    let mut stock = Connection::open_in_memory()?;
    stock.pragma_update(None, "page_size", dice.pick(&[512, 4096, 4096, 16384]))?;
    stock.pragma_update(None, "encoding", dice.pick(&["UTF-8", "UTF-8", "UTF-16le"]))?;
    stock.pragma_update(None, "auto_vacuum", dice.pick(&[0, 0, 1, 2]))?;
    stock.execute(CREATE, [])?;
    for &id in ids {
        let filler: Vec<u8> = (0..bytes / 8).flat_map(|_| dice.bits().to_le_bytes()).collect();
        stock.execute("INSERT INTO items VALUES (?1, ?2, ?2)", (id as i64, filler))?;
    }
    Ok(stock.serialize(MAIN_DB)?.to_vec())
}

/// What stock SQLite finds in a file.
pub fn of_file(file: &[u8]) -> Result<Vec<u64>, String> {
    let read = || {
        let mut stock = Connection::open_in_memory()?;
        stock.deserialize_read_exact(MAIN_DB, file, file.len(), true)?;
        let text = |sql| stock.query_row(sql, [], |row| row.get::<_, String>(0));
        Ok::<_, rusqlite::Error>((text("PRAGMA integrity_check")?, text(LIST)?))
    };
    let (verdict, list) = read().map_err(|error| error.to_string())?;
    if verdict == "ok" { Ok(parse(&list)) } else { Err(verdict) }
}
