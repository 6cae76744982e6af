//! Proving that a database's derived tables hold no deleted data, so that it needs no [purge](super::purge).
//!
//! Only a proof counts. Whatever is damaged, is not understood, or would take too much memory
//! is a [`Doubt`], and the database is then purged.
//!
//! Both kinds of search index record a deletion as a *marker* for each of the row's words, in a new
//! segment. A merge drops a marker only together with every older entry that it cancels. So an index
//! with no marker has no entry of a deleted row. `fts3` and `fts5` say what else each must rule out.

mod fts3;
mod fts5;

use std::cell::Cell;
use std::collections::BTreeSet;

use roost_format::Evidence;
use roost_hrana::ValueRef;
use roost_memory::{Charge, Holder, OverShare, Use};

use super::purge::{PurgeError, derived_tables, prepare};
use crate::engine::Engine;
use crate::import::rows;
use crate::outside::{Offload, Spool};
use crate::sql;
use crate::vfs::{Connection, SqliteError};

/// The notes on one index take at most so many pieces of memory, of this size.
const MOST_PIECES: usize = 256;
const PIECE_BYTES: usize = 64 << 10;
/// What an entry of a B-tree in memory takes at most, with its allocation but without its contents.
const ENTRY_BYTES: usize = 64;

/// A query whose rows are a kind and its subject: the name of a search table, or a query that must give no row.
const PLAN: &str = concat!(
    derived_tables!(),
    r#"
    SELECT 'fts5', name FROM searches WHERE name || '_idx' IN plain AND name || '_data' IN plain
    UNION ALL
    SELECT iif(sql LIKE '%order=%desc%', 'fts3, perhaps descending', 'fts3'), name
    FROM searches JOIN modules USING (name) WHERE name || '_segdir' IN plain AND name || '_segments' IN plain
    UNION ALL
    SELECT 'query', format('SELECT 1 FROM (SELECT substr(data, 1 + %s) AS spare FROM "%w_node") '
        || 'WHERE spare <> zeroblob(length(spare)) LIMIT 1', used, name) FROM rtrees
    UNION ALL
    SELECT 'query', format('SELECT 1 FROM %s LIMIT 1', name) FROM plain WHERE name GLOB 'sqlite_stat[234]'"#
);

/// The database may hold deleted data.
struct Doubt;

impl From<SqliteError> for Doubt {
    fn from(_: SqliteError) -> Self {
        Self
    }
}

fn require(holds: bool) -> Result<(), Doubt> {
    holds.then_some(()).ok_or(Doubt)
}

impl Engine {
    /// Whether [`Self::purge`] may have anything to remove. It only reads: a few pages of a search index
    /// that is fully merged, and all of any other.
    pub async fn may_have_deleted_data<S: Spool + 'static>(
        &self,
        holder: &Holder,
        file: S,
        evidence: Option<Evidence>,
        offload: &dyn Offload,
    ) -> Result<bool, PurgeError> {
        let len_bytes = file.len_bytes();
        let payer = Payer { holder: holder.clone(), refusal: Cell::new(None) };
        let work = move |engine: &Engine, usual: &_, [file]: &mut [S; 1]| {
            let verdict =
                engine.with_file(usual, file, None, |file, _| Ok(inspect(file, &payer).is_err()));
            payer.refusal.take().map_or(verdict, |refusal| Err(refusal.into()))
        };
        Ok(self.work_on_files(holder, [file], len_bytes, evidence, offload, work).await?.1)
    }
}

struct Payer {
    holder: Holder,
    /// A refusal of memory ends the inspection, but is no verdict.
    refusal: Cell<Option<OverShare>>,
}

fn inspect(file: &Connection, payer: &Payer) -> Result<(), Doubt> {
    prepare(file)?;
    rows(file, PLAN)?.iter().try_for_each(|[kind, subject]| {
        let table = Table { file, name: subject.replace('"', "\"\""), payer };
        match kind.as_str() {
            "query" => require(rows::<1>(file, subject)?.is_empty()),
            "fts5" => fts5::inspect(&table),
            _ => fts3::inspect(&table, kind == "fts3"),
        }
    })
}

struct Table<'a> {
    file: &'a Connection,
    /// As it is written between double quotes.
    name: String,
    payer: &'a Payer,
}

impl Table<'_> {
    /// Visits the rows of a query that gives some integers and then a blob, which may be NULL.
    fn each<const N: usize>(
        &self,
        query: &str,
        mut visit: impl FnMut([i64; N], &[u8]) -> Result<(), Doubt>,
    ) -> Result<(), Doubt> {
        let mut visit_row = |row: &mut dyn Iterator<Item = ValueRef<'_>>| {
            let mut numbers = [0; N];
            for number in &mut numbers {
                let Some(ValueRef::Integer(value)) = row.next() else { return Err(Doubt) };
                *number = value;
            }
            match row.next() {
                Some(ValueRef::Blob(bytes)) => visit(numbers, bytes),
                Some(ValueRef::Null) => visit(numbers, &[]),
                _ => Err(Doubt),
            }
        };
        sql::with_own(self.file, query, |mut statement| {
            let mut verdict = Ok(());
            while verdict.is_ok() && statement.step()? {
                verdict = visit_row(&mut statement.row());
            }
            Ok(verdict)
        })?
    }

    fn notes(&self) -> Notes<'_> {
        Notes {
            payer: self.payer,
            pieces: Vec::new(),
            bytes: 0,
            separators: BTreeSet::new(),
            longest: 0,
        }
    }
}

/// What is remembered of one index while it is read.
///
/// A *separator* is the start of a leaf's first word, by which the leaf is found. A merge that is made in
/// steps leaves those of the leaves that it has consumed, so one may be all that remains of a deleted word.
struct Notes<'a> {
    payer: &'a Payer,
    pieces: Vec<Charge>,
    bytes: usize,
    /// Those that no word has begun with so far.
    separators: BTreeSet<Vec<u8>>,
    longest: usize,
}

impl Notes<'_> {
    fn make_room(&mut self, bytes: usize) -> Result<(), Doubt> {
        self.bytes += ENTRY_BYTES + bytes;
        while self.bytes > self.pieces.len() * PIECE_BYTES {
            require(self.pieces.len() < MOST_PIECES)?;
            let piece = self.payer.holder.try_charge(Use::Requests, PIECE_BYTES);
            self.pieces.push(piece.map_err(|it| self.payer.refusal.set(Some(it))).or(Err(Doubt))?);
        }
        Ok(())
    }

    fn add_separator(&mut self, separator: &[u8]) -> Result<(), Doubt> {
        if separator.is_empty() || !self.separators.insert(separator.to_vec()) {
            return Ok(());
        }
        self.longest = self.longest.max(separator.len());
        self.make_room(separator.len())
    }

    /// The first `shared` bytes are those of the word before it.
    fn see(&mut self, word: &[u8], shared: usize) {
        for length in shared + 1..=word.len().min(self.longest) {
            self.separators.remove(&word[..length]);
        }
    }
}

/// Takes so many bytes off the front.
fn take<'a>(bytes: &mut &'a [u8], count: u64) -> Result<&'a [u8], Doubt> {
    bytes.split_off(..usize::try_from(count).or(Err(Doubt))?).ok_or(Doubt)
}

/// Turns `word` into the next one, and returns how many bytes they share. The first of a node shares none.
fn next_word(
    word: &mut Vec<u8>,
    bytes: &mut &[u8],
    number: fn(&mut &[u8]) -> Result<u64, Doubt>,
) -> Result<usize, Doubt> {
    let shared = if word.is_empty() { 0 } else { number(bytes)? };
    let added = number(bytes)?;
    require(shared <= word.len() as u64 && added > 0)?;
    word.truncate(shared as usize);
    word.extend_from_slice(take(bytes, added)?);
    Ok(shared as usize)
}
