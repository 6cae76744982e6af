//! Proving an FTS5 index free of deleted data. SQLite's `fts5_index.c` describes the format.
//!
//! Besides a marker, these raise doubt:
//! - An entry that replaces an older one, as an `UPDATE` writes, unless no segment is older.
//! - A page outside every segment. It is a list of rows that `contentless_delete` has deleted, or a
//!   merge has consumed it, and perhaps the markers for its entries too.
//! - Any version but 4. `secure-delete` sets it to 5 when it first deletes, and leaves no marker.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::{Doubt, Notes, Table, next_word, require, take};
use crate::export::btree::varint;
use crate::import::rows;
use crate::sql;

/// After the cookie, it marks a structure record that has five more numbers for each segment.
const WITH_TOMBSTONES: &[u8] = b"\xff\x00\x00\x01";

struct Structure {
    /// The leaves of each segment, by its id.
    segments: BTreeMap<u64, RangeInclusive<u64>>,
    oldest: Option<u64>,
    /// It has one segment, which a merge into the highest level wrote. Such a merge drops every marker.
    is_merged: bool,
}

pub(super) fn inspect(table: &Table<'_>) -> Result<(), Doubt> {
    let name = &table.name;
    let version = format!(r#"SELECT v, NULL FROM "{name}_config" WHERE k = 'version'"#);
    table.each(&version, |[version], _| require(version == 4))?;
    let mut structure = Err(Doubt);
    table.each(&format!(r#"SELECT block FROM "{name}_data" WHERE id = 10"#), |[], record| {
        structure = Structure::parse(record);
        Ok(())
    })?;
    let structure = structure?;
    if structure.is_merged {
        return Ok(());
    }

    let mut notes = table.notes();
    let separators = format!(r#"SELECT segid, pgno >> 1, term FROM "{name}_idx""#);
    table.each(&separators, |[segment, leaf], separator| {
        // One whose leaf has been cut short, as the first may be, need not start any word of it.
        let [segment, leaf] = [segment as u64, leaf as u64];
        let is_whole = structure.has(segment, leaf) && structure.has(segment, leaf.wrapping_sub(1));
        if is_whole { Ok(()) } else { notes.add_separator(separator) }
    })?;
    let has_positions = structure.segments.is_empty() || has_positions(table)?;
    let mut reader = LeafReader { notes, has_positions, awaits_entry: false };
    let pages =
        format!(r#"SELECT id, block FROM "{name}_data" WHERE id NOT IN (1, 10) ORDER BY id"#);
    table.each(&pages, |[id], page| {
        let (segment, lists_rowids, leaf) = (id as u64 >> 37, id >> 36 & 1 == 1, id % (1 << 36));
        if lists_rowids {
            return require(structure.segments.contains_key(&segment));
        }
        require(structure.has(segment, leaf as u64))?;
        reader.read(page, structure.oldest == Some(segment))
    })?;
    require(!reader.awaits_entry && reader.notes.separators.is_empty())
}

/// False with `detail = none`, whose entries have another format. An index with no live word is in doubt.
fn has_positions(Table { file, name, .. }: &Table<'_>) -> Result<bool, Doubt> {
    // A name that hides neither the table nor its inner ones.
    let words = format!(r#"temp."{name}_words""#);
    let create =
        format!(r#"CREATE VIRTUAL TABLE {words} USING fts5vocab(main, "{name}", instance)"#);
    sql::run_own(file, &create)?;
    let mut first = rows(file, &format!("SELECT typeof(col) FROM {words} LIMIT 1"))?;
    first.pop().map(|[column]| column != "null").ok_or(Doubt)
}

fn number(bytes: &mut &[u8]) -> Result<u64, Doubt> {
    let mut length = 0;
    let value = varint(bytes, &mut length).ok_or(Doubt)?;
    *bytes = &bytes[length..];
    Ok(value)
}

fn numbers<const N: usize>(bytes: &mut &[u8]) -> Result<[u64; N], Doubt> {
    let mut values = [0; N];
    for value in &mut values {
        *value = number(bytes)?;
    }
    Ok(values)
}

impl Structure {
    fn parse(mut record: &[u8]) -> Result<Self, Doubt> {
        let _cookie = take(&mut record, 4)?;
        let longer = record.strip_prefix(WITH_TOMBSTONES);
        let record = &mut longer.unwrap_or(record);
        let [levels, total, _writes] = numbers(record)?;
        let mut structure = Self { segments: BTreeMap::new(), oldest: None, is_merged: false };
        for level in 0..levels {
            let [_being_merged, count] = numbers(record)?;
            for place in 0..count {
                let [id, first, last] = numbers(record)?;
                if longer.is_some() {
                    let [_, _, tombstone_pages, _, _] = numbers(record)?;
                    require(tombstone_pages == 0)?;
                }
                require(id < 1 << 16 && structure.segments.insert(id, first..=last).is_none())?;
                if place == 0 {
                    structure.oldest = Some(id);
                }
                structure.is_merged = total == 1 && level > 0 && level + 1 == levels;
            }
        }
        require(structure.segments.len() as u64 == total).map(|()| structure)
    }

    fn has(&self, segment: u64, leaf: u64) -> bool {
        self.segments.get(&segment).is_some_and(|leaves| leaves.contains(&leaf))
    }
}

struct LeafReader<'a> {
    notes: Notes<'a>,
    has_positions: bool,
    /// The last word has had no entry yet. Old versions of SQLite kept a word whose entries had all gone.
    awaits_entry: bool,
}

impl LeafReader<'_> {
    /// A leaf has two offsets, the rest of the last word's entries, words with their entries, and the words' offsets.
    fn read(&mut self, leaf: &[u8], is_oldest: bool) -> Result<(), Doubt> {
        let &[a, b, c, d] = leaf.first_chunk().ok_or(Doubt)?;
        let [first_entry, end] = [[a, b], [c, d]].map(|it| usize::from(u16::from_be_bytes(it)));
        let (body, mut offsets) = leaf.split_at_checked(end).ok_or(Doubt)?;
        let mut after = |start: usize| match offsets {
            [] => Ok(end),
            _ => start.checked_add(number(&mut offsets)? as usize).ok_or(Doubt),
        };
        let (mut start, mut word) = (after(0)?, Vec::new());
        if first_entry > 0 {
            self.read_entries(body.get(first_entry..start).ok_or(Doubt)?, is_oldest)?;
        }
        while start != end {
            let next = after(start)?;
            let mut bytes = body.get(start..next).ok_or(Doubt)?;
            let shared = next_word(&mut word, &mut bytes, number)?;
            self.notes.see(&word, shared);
            require(!std::mem::replace(&mut self.awaits_entry, true))?;
            self.read_entries(bytes, is_oldest)?;
            start = next;
        }
        Ok(())
    }

    /// The positions of the last may go on in the next leaf.
    fn read_entries(&mut self, mut entries: &[u8], is_oldest: bool) -> Result<(), Doubt> {
        while !entries.is_empty() {
            let _rowid = number(&mut entries)?;
            let (replaces, is_marker, bytes) = match entries {
                _ if self.has_positions => {
                    let size = number(&mut entries)?;
                    (size & 1 == 1, size < 2, (size / 2) as usize)
                }
                [0, 0, ..] => (true, false, 2),
                [0, ..] => (true, true, 1),
                _ => (false, false, 0),
            };
            require(!is_marker && (is_oldest || !replaces))?;
            (entries, self.awaits_entry) = (entries.get(bytes..).unwrap_or_default(), false);
        }
        Ok(())
    }
}
