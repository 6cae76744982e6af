//! Where each object lives, relative to the fleet's prefix.

pub mod dots;
mod layout;

pub use self::layout::{Layout, Place, Shard};
use crate::table::RunId;
use crate::{
    ArchiveId, AtHome, Cell, DatabaseName, DoubtedTimes, Epoch, LayerId, LayerRef, PackId, PartId,
    SearchId, TermId, Timestamp,
};

pub const FLEET: &str = "fleet";
pub const POLICY: &str = "policy";
pub const SETTINGS: &str = "settings";
pub const RULES: &str = "rules/";
pub const OPERATOR_REPLIES: &str = "rules/replies";
pub const PLACEMENT: &str = "placement";
pub const MEMBERS: &str = "members/";
pub const PEERS: &str = "peers/";
pub const TERMS: &str = "terms/";
pub const HEIRS: &str = "heirs/";
pub const DATABASES: &str = "entities/";
pub const CREATION_MARKERS: &str = "births/";
pub const CATALOGUE: &str = "catalogue/";
pub const INDEX: &str = "index/";
pub const INDEX_HEAD: &str = "index/head";
pub const BATCHES: &str = "index/batches/";
pub const TIMER_RUNS: &str = "index/timers/";
pub const JUMPS: &str = "jumps/";
/// Only a backup, or a fleet that began as one, has these.
pub const FLEET_JUMPS: &str = "jumps/new/";
pub const LOGS: &str = "log/";
pub const PACKS: &str = "packs/";
pub const OVERFLOWS: &str = "overflow/";
pub const LAYERS: &str = "layers/";
pub const SEARCHES: &str = "searches/";
pub const ARCHIVES: &str = "archives/";
pub const ARCHIVE_CUTOFF: &str = "archives/cutoff";
pub const CLOCKS: &str = "clocks/";
pub const INCARNATION: &str = "incarnation";
pub const HOME: &str = "home/";
pub const HOME_PLACE: &str = "home/place";
pub const HOME_ANCHOR: &str = "home/anchor";
pub const FORKS: &str = "forks/";
/// Only a backup, or a fleet that began as one, has these. [`crate::backup`] spells them.
pub const BACKUP: &str = "backup/";
pub const GENERATIONS: &str = "backup/generations/";
pub const BACKUP_NAMES: &str = "backup/names/";
pub const BACKUP_DATA: &str = "backup/data/";
pub const BACKUP_SOURCE: &str = "backup/source";
/// Every key that a fleet depends on begins with one of these.
pub const ROOTS: &[&str] = &[
    FLEET,
    POLICY,
    SETTINGS,
    RULES,
    PLACEMENT,
    MEMBERS,
    PEERS,
    TERMS,
    HEIRS,
    LOGS,
    PACKS,
    OVERFLOWS,
    DATABASES,
    CREATION_MARKERS,
    CATALOGUE,
    INDEX,
    JUMPS,
    LAYERS,
    SEARCHES,
    ARCHIVES,
    CLOCKS,
    FORKS,
    INCARNATION,
    HOME,
];

/// A copy of one revision of the rules in [`POLICY`].
pub fn rules(revision: u64) -> String {
    format!("{RULES}{revision}")
}

pub fn revision_of(key: &str) -> Option<u64> {
    key.strip_prefix(RULES)?.parse().ok().filter(|&revision| key == rules(revision))
}

pub fn term(term: TermId) -> String {
    format!("{TERMS}{term}")
}

pub fn term_of(key: &str) -> Option<TermId> {
    term_id(key.strip_prefix(TERMS)?)
}

/// A copy of the term's record, as it was when its [heirs](crate::Will::heirs) had been named.
pub fn heirs(term: TermId) -> String {
    format!("{HEIRS}{term}")
}

/// An empty marker, there from a term's start until it has been swept.
pub fn member(term: TermId) -> String {
    format!("{MEMBERS}{term}")
}

pub fn term_of_member(key: &str) -> Option<TermId> {
    term_id(key.strip_prefix(MEMBERS)?)
}

/// The prefix of a term's [`peer_key`]. Later terms sort first, so one page of a listing has those that are open.
pub fn peer_keys(term: TermId, started_ms: u64) -> String {
    format!("{PEERS}{:016x}-{term}/", u64::MAX - started_ms)
}

/// An empty marker, which says that the term's holder has the public key with this digest.
pub fn peer_key(term: TermId, started_ms: u64, digest: &str) -> String {
    peer_keys(term, started_ms) + digest
}

pub fn term_of_peer_key(key: &str) -> Option<TermId> {
    term_id(key.strip_prefix(PEERS)?.split_once('/')?.0.split_once('-')?.1)
}

/// Only as a term is spelt in a key, so that no stray key passes for a term's.
fn term_id(text: &str) -> Option<TermId> {
    let term = TermId(u64::from_str_radix(text, 16).ok()?);
    (term.to_string() == text).then_some(term)
}

pub fn log(term: TermId) -> String {
    format!("log/{term}/")
}

pub fn cell(term: TermId, cell: Cell) -> String {
    format!("log/{term}/{cell:05}")
}

/// Where a fence has put what a cell held. It is among the packs, since among the cells an earlier build
/// would take it for a segment that has been packed, and write over it.
pub fn set_aside(term: TermId, cell: Cell, number: u64) -> String {
    format!("packs/{term}/{cell:05}.{number:016x}")
}

pub fn is_set_aside(key: &str) -> bool {
    key.starts_with(PACKS) && key.contains('.')
}

pub fn packs(term: TermId) -> String {
    format!("packs/{term}/")
}

pub fn pack(PackId { term, writer, number }: PackId) -> String {
    format!("packs/{term}/{writer}-{number}")
}

pub fn overflow(term: TermId) -> String {
    format!("overflow/{term}/")
}

/// One object of a large commit.
pub fn overflow_object(term: TermId, number: u64) -> String {
    format!("overflow/{term}/{number}")
}

/// The term that a segment, a seal, a pack or an overflow object is of.
pub fn term_of_log_object(key: &str) -> Option<TermId> {
    let rest = [LOGS, PACKS, OVERFLOWS].into_iter().find_map(|root| key.strip_prefix(root))?;
    term_id(rest.split_once('/')?.0)
}

fn hash_of(name: &DatabaseName) -> u64 {
    name.spread() >> 48
}

pub fn database(name: &DatabaseName) -> String {
    format!("{DATABASES}{:04x}/{name}", hash_of(name))
}

/// An empty marker, which says that the database has had a record.
pub fn creation_marker(name: &DatabaseName) -> String {
    format!("{CREATION_MARKERS}{:04x}/{name}", hash_of(name))
}

/// The prefix of one part's head and runs.
pub fn catalogue_part(part: Shard) -> String {
    format!("{CATALOGUE}{}/", part.first_digits())
}

pub fn catalogue_head(part: Shard) -> String {
    catalogue_part(part) + "head"
}

/// A run of the [table](crate::table) whose runs are in this `folder`.
pub fn run(folder: &str, RunId { revision, number }: RunId) -> String {
    format!("{folder}{revision}-{number:016x}")
}

pub fn run_of(folder: &str, key: &str) -> Option<RunId> {
    let (revision, number) = key.strip_prefix(folder)?.split_once('-')?;
    let id =
        RunId { revision: revision.parse().ok()?, number: u64::from_str_radix(number, 16).ok()? };
    (key == run(folder, id)).then_some(id)
}

pub fn catalogue_run(part: Shard, id: RunId) -> String {
    run(&catalogue_part(part), id)
}

pub fn catalogue_run_of(key: &str) -> Option<(Shard, RunId)> {
    let part = Shard::of(key)?;
    Some((part, run_of(&catalogue_part(part), key)?))
}

/// A batch of the index. They sort by number.
pub fn batch(number: u64) -> String {
    format!("{BATCHES}{number:020}")
}

pub fn batch_of(key: &str) -> Option<u64> {
    key.strip_prefix(BATCHES)?.parse().ok().filter(|&number| key == batch(number))
}

pub fn jumps(name: &DatabaseName) -> String {
    format!("{JUMPS}{:04x}/{name}/", hash_of(name))
}

/// An empty marker, which says that the database's epoch has jumped to this one.
pub fn jump(name: &DatabaseName, epoch: Epoch) -> String {
    format!("{}{epoch}", jumps(name))
}

/// An empty marker, which says that forks may share the database's layers. It is spelt as a jump to the
/// first epoch, which every release passes over.
pub fn lender_marker(name: &DatabaseName) -> String {
    jump(name, Epoch(0))
}

/// An empty marker, which says that a name with no record may have had any epoch up to this one, in
/// the fleet of which this is a backup.
pub fn fleet_jump(epoch: Epoch) -> String {
    format!("{FLEET_JUMPS}{epoch}")
}

/// Of a record's key, or a creation marker's.
pub fn name_of(key: &str) -> Option<DatabaseName> {
    let name = key.rsplit('/').next()?.to_owned().try_into().ok()?;
    (key == database(&name) || key == creation_marker(&name)).then_some(name)
}

pub fn layers(name: &DatabaseName) -> String {
    format!("layers/{:04x}/{name}/", hash_of(name))
}

pub fn database_of_layer(key: &str) -> Option<DatabaseName> {
    let name = key.split('/').nth(2)?.to_owned().try_into().ok()?;
    key.starts_with(&layers(&name)).then_some(name)
}

/// The key of a layer's first part, which is usually its only one.
pub fn layer(name: &DatabaseName, LayerId { epoch, number }: LayerId) -> String {
    format!("{}{epoch}/{number}", layers(name))
}

pub fn part(name: &DatabaseName, part: PartId) -> String {
    numbered_part(&layer(name, part.layer), part.number)
}

/// The key of any part of an object, given that of its `first`.
pub fn numbered_part(first: &str, number: u16) -> String {
    if number == 0 { first.into() } else { format!("{first}.{number}") }
}

/// The key of the part that holds this byte of a layer.
pub fn layer_at(name: &DatabaseName, layer: &LayerRef, offset: u64) -> String {
    let (home, object) = layer.at_home(name);
    let (found, _) = object.locate(offset..offset + 1).next().expect("the last part has no end");
    part(&home, found)
}

pub fn part_of(name: &DatabaseName, key: &str) -> Option<PartId> {
    let (epoch, rest) = key.strip_prefix(&layers(name))?.split_once('/')?;
    let (number, part) = rest.split_once('.').unwrap_or((rest, "0"));
    let layer = LayerId { epoch: Epoch(epoch.parse().ok()?), number: number.parse().ok()? };
    Some(PartId { layer, number: part.parse().ok()? })
}

/// Of a pack's key, an overflow object's or a jump's.
pub fn number_of(key: &str) -> Option<u64> {
    key.rsplit(['-', '/']).next()?.parse().ok()
}

/// They sort by their ends.
pub fn doubted_times(DoubtedTimes { from, to }: DoubtedTimes) -> String {
    format!("{CLOCKS}{:014}-{:014}", to.since_1970().as_secs(), from.since_1970().as_secs())
}

pub fn doubted_times_of(key: &str) -> Option<DoubtedTimes> {
    let (to, from) = key.strip_prefix(CLOCKS)?.split_once('-')?;
    let time = |text: &str| Some(std::time::Duration::from_secs(text.parse().ok()?).into());
    Some(DoubtedTimes { from: time(from)?, to: time(to)? })
}

/// The prefix of the [notes](fork_note) of a database's recent forks.
pub fn fork_notes(parent: &DatabaseName) -> String {
    format!("{FORKS}{:04x}/{parent}/", hash_of(parent))
}

/// An empty marker, which says that `child` may have been forked from `parent` at about this time.
pub fn fork_note(parent: &DatabaseName, child: &DatabaseName, time: Timestamp) -> String {
    format!("{}{child}/{}", fork_notes(parent), time.since_1970().as_secs())
}

/// The child and the time.
pub fn fork_note_of(key: &str) -> Option<(DatabaseName, Timestamp)> {
    let mut fields = key.strip_prefix(FORKS)?.split('/').skip(2);
    let child = fields.next()?.parse().ok()?;
    Some((child, std::time::Duration::from_secs(fields.next()?.parse::<u32>().ok()?.into()).into()))
}

/// They sort by when they are due.
pub fn search(SearchId { due_s, number }: SearchId) -> String {
    format!("{SEARCHES}{due_s:012}-{number:016x}")
}

pub fn search_of(key: &str) -> Option<SearchId> {
    let (due_s, number) = key.strip_prefix(SEARCHES)?.split_once('-')?;
    let id = SearchId { due_s: due_s.parse().ok()?, number: u64::from_str_radix(number, 16).ok()? };
    (key == search(id)).then_some(id)
}

/// They sort by when they are due.
pub fn archive(ArchiveId { due, until, number }: ArchiveId) -> String {
    format!("{ARCHIVES}{:020}-{:020}-{number:016x}", due.0, until.0)
}

pub fn archive_of(key: &str) -> Option<ArchiveId> {
    let mut fields = key.strip_prefix(ARCHIVES)?.split('-');
    let mut time = || fields.next()?.parse().ok().map(Timestamp);
    let (due, until) = (time()?, time()?);
    let id = ArchiveId { due, until, number: u64::from_str_radix(fields.next()?, 16).ok()? };
    (key == archive(id)).then_some(id)
}
