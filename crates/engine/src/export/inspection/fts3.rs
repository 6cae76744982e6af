//! Proving an FTS3 or FTS4 table free of deleted data. SQLite's `fts3.c` describes the format.
//!
//! A table has an index for each language and each length of prefix. Besides a marker, these raise doubt:
//! - A row in two segments whose ranges of words overlap. An `UPDATE` leaves no marker for a word that
//!   the row keeps, and the older entry still tells where that word used to stand.
//! - A block outside every segment.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::{Doubt, Notes, Table, next_word, require, take};

const LEVELS_PER_INDEX: i64 = 1024;

/// A row of `_segdir`.
struct Segment {
    level: i64,
    place: i64,
    first_block: i64,
    last_leaf: i64,
    last_block: i64,
    /// A merge that is made in steps wrote it, and may have kept markers. Its last block is NULL.
    is_appendable: bool,
}

/// What one segment has entries for.
#[derive(Default)]
struct Coverage {
    first_word: Vec<u8>,
    last_word: Vec<u8>,
    /// A bit for each row, by its docid divided by 64.
    rows: BTreeMap<u64, u64>,
}

/// Unless its docids are known to `ascend`, an entry's row is unknown, so an index may have only one segment.
pub(super) fn inspect(table: &Table<'_>, ascend: bool) -> Result<(), Doubt> {
    let (name, mut segments, mut notes) = (&table.name, Vec::new(), table.notes());
    let directory = format!(
        r#"SELECT level, idx, start_block, leaves_end_block, CAST(end_block AS INTEGER), EXISTS (SELECT 1
        FROM "{name}_segments" WHERE blockid = CAST(end_block AS INTEGER) AND typeof(block) = 'null'), NULL
        FROM "{name}_segdir" ORDER BY level"#
    );
    table.each(&directory, |[level, place, first_block, last_leaf, last_block, is_null], _| {
        let is_appendable = is_null == 1;
        segments.push(Segment { level, place, first_block, last_leaf, last_block, is_appendable });
        notes.make_room(size_of::<Segment>())
    })?;
    for index in segments.chunk_by(|a, b| a.level / LEVELS_PER_INDEX == b.level / LEVELS_PER_INDEX)
    {
        match index {
            // A merge of all that there was wrote it, and such a merge drops every marker.
            [only] if only.level % LEVELS_PER_INDEX > 0 && !only.is_appendable => {}
            [_, _, ..] if !ascend => return Err(Doubt),
            _ => inspect_index(table, index)?,
        }
    }
    segments.sort_by_key(|it| it.first_block);
    let ends = [0].into_iter().chain(segments.iter().map(|it| it.last_block));
    let starts = segments.iter().map(|it| it.first_block).chain([i64::MAX]);
    ends.zip(starts).try_for_each(|(end, start)| {
        let between = format!(
            r#"SELECT NULL FROM "{name}_segments" WHERE blockid > {end} AND blockid < {start}"#
        );
        table.each(&between, |[], _| Err(Doubt))
    })
}

fn inspect_index(table: &Table<'_>, segments: &[Segment]) -> Result<(), Doubt> {
    let (name, mut notes) = (&table.name, table.notes());
    let root_and = |Segment { level, place, .. }: &Segment, first: i64, last: i64| {
        format!(
            r#"SELECT root FROM "{name}_segdir" WHERE level = {level} AND idx = {place} UNION ALL
            SELECT block FROM "{name}_segments" WHERE blockid BETWEEN {first} AND {last}"#
        )
    };
    // A node begins with its height, which is zero for a leaf.
    for segment in segments {
        let inner = root_and(segment, segment.last_leaf.saturating_add(1), segment.last_block);
        table.each(&inner, |[], node| match node {
            [] | [0, ..] => Ok(()),
            [_, separators @ ..] => read_separators(separators, &mut notes),
        })?;
    }
    let mut others = Vec::new();
    for segment in segments {
        let mut coverage = Coverage::default();
        let all = root_and(segment, segment.first_block, segment.last_block);
        table.each(&all, |[], node| match node {
            [0, words @ ..] => coverage.read_leaf(words, &mut notes),
            _ => Ok(()),
        })?;
        require(!others.iter().any(|other| coverage.overlaps(other)))?;
        notes.make_room(coverage.first_word.len() + coverage.last_word.len())?;
        others.push(coverage);
    }
    require(notes.separators.is_empty())
}

fn read_separators(mut bytes: &[u8], notes: &mut Notes<'_>) -> Result<(), Doubt> {
    let (_first_child, mut separator) = (number(&mut bytes)?, Vec::new());
    while !bytes.is_empty() {
        next_word(&mut separator, &mut bytes, number)?;
        notes.add_separator(&separator)?;
    }
    Ok(())
}

/// Seven bits to a byte, the lowest first.
fn number(bytes: &mut &[u8]) -> Result<u64, Doubt> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first().ok_or(Doubt)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(Doubt)
}

impl Coverage {
    /// Each word has entries. An entry is a step in docids, and positions that end in a zero. A marker has none.
    fn read_leaf(&mut self, mut bytes: &[u8], notes: &mut Notes<'_>) -> Result<(), Doubt> {
        let mut word = Vec::new();
        while !bytes.is_empty() {
            let shared = next_word(&mut word, &mut bytes, number)?;
            notes.see(&word, shared);
            if self.first_word.is_empty() || word < self.first_word {
                self.first_word.clone_from(&word);
            }
            let (length, mut docid) = (number(&mut bytes)?, 0u64);
            let mut entries = take(&mut bytes, length)?;
            require(length > 0)?;
            while !entries.is_empty() {
                docid = docid.wrapping_add(number(&mut entries)?);
                require(number(&mut entries)? != 0)?;
                while number(&mut entries)? != 0 {}
                let rows = self.rows.entry(docid / 64);
                if let Entry::Vacant(_) = rows {
                    notes.make_room(0)?;
                }
                *rows.or_default() |= 1 << (docid % 64);
            }
        }
        self.last_word = word.max(std::mem::take(&mut self.last_word));
        Ok(())
    }

    fn overlaps(&self, other: &Self) -> bool {
        let is_shared = |(at, bits): (_, &u64)| other.rows.get(at).is_some_and(|it| it & bits != 0);
        self.first_word <= other.last_word
            && other.first_word <= self.last_word
            && self.rows.iter().any(is_shared)
    }
}
