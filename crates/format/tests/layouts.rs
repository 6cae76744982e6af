//! The bytes of a specimen of everything that is stored.
//!
//! Bodies have no field names, so a build that meets another layout under its own version may find
//! sense in it, and write over it. A change here is therefore a change of the format's version.

use std::fmt::Write;
use std::time::Duration;

use bytes::Bytes;
use roost_format::bundle::{self, Label, Segment};
use roost_format::*;

const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/layouts.txt");
const TERM: TermId = TermId(101);
const AGE: Age = Age(Duration::new(102, 103));

fn name() -> DatabaseName {
    "notes".parse().unwrap()
}

fn idempotency_record() -> IdempotencyRecord {
    let step = Some(Step { stream: 1, sequence: 2 });
    IdempotencyRecord { step, ..IdempotencyRecord::new(RequestKey([3; 16]), 4, "reply".into()) }
}

fn pages() -> Vec<(PageNo, PackedPage)> {
    vec![(PageNo(1), PackedPage::pack(&empty_database()))]
}

fn blocks() -> Vec<IdempotencyBlock> {
    vec![IdempotencyBlock::pack(&[idempotency_record()], AGE)]
}

fn layer() -> NewLayer {
    NewLayer::new(LayerId { epoch: Epoch(1), number: 2 }, None, pages(), blocks())
}

fn database() -> DatabaseRecord {
    DatabaseRecord {
        epoch: Epoch(1),
        owner: Some(TERM),
        revision: 2,
        has_marker: true,
        txid: TxId(3),
        replaced: TxId(4),
        age: AGE,
        page_count: 5,
        serial: 6,
        wakes: 7,
        layers: vec![layer().reference],
        pages: pages(),
        idempotency_records: blocks(),
        ..DatabaseRecord::unused(name())
    }
}

fn borrowing_database() -> DatabaseRecord {
    let borrowed = vec![Borrowed { term: TermId(8), epoch: Epoch(9), last: TxId(10) }];
    DatabaseRecord { borrowed, ..database() }
}

fn log_record() -> LogRecord {
    let mut changes = ChangesBuilder::new(2);
    changes.whole(PageNo(1), &empty_database());
    changes.ranges(PageNo(2), &[0; PAGE_BYTES], &empty_database());
    let changes = changes.finish().as_bytes().clone();
    let commit = Commit { age: AGE, idempotency_record: idempotency_record(), changes };
    LogRecord::new(name(), Epoch(1), TxId(2), &commit)
}

fn pack_id() -> PackId {
    PackId { term: TERM, writer: TermId(1), number: 2 }
}

fn term() -> TermRecord {
    let member = Member { term: TERM, name: "node".into(), address: "host".into(), started_ms: 3 };
    let mut superseded = Superseded::all_but([4, 9], 10);
    superseded.add_swept(TERM, [(&name(), Epoch(1))].into_iter());
    let note =
        SealNote { reason: Reason::Unwell, by: "peer".into(), began_ms: 11, finished_ms: Some(12) };
    TermRecord {
        revision: 13,
        state: TermState::Sealed,
        packs: vec![PackRef { id: pack_id(), head_bytes: 14 }],
        watermark: Slot(15),
        gc_intents: vec![name()],
        seals: vec![Slot(16)],
        losses: vec![Loss { slot: Slot(17), database: Some(name()), version: Some("tag".into()) }],
        superseded,
        wakes: 18,
        unwritten: vec![Cell(8)],
        seal_note: Some(note),
        needless: vec![(Slot(20), "old".into())],
        ..TermRecord::open(member, Ring::of(19))
    }
}

fn crashes() -> Vec<Crash> {
    let sql = SqlPrint { text: Fingerprint(1), history: Fingerprint(2) };
    let senders = [Sender::Token(TokenId([3; 8])), Sender::LOCALHOST].into_iter().cycle();
    let states = [CrashState::Standing, CrashState::DatabaseGone, CrashState::Lifted];
    let activities = [
        Activity::Statement(sql),
        Activity::Request(sql),
        Activity::Import(Fingerprint(4)),
        Activity::Opening,
        Activity::Closing(SenderSet::of(Sender::LOCALHOST), Some(sql)),
        Activity::Indirect(sql),
        Activity::OnTables(sql),
    ];
    let crash = |((activity, sender), state)| {
        let tenant = (sender != Sender::LOCALHOST).then(|| name().into());
        let evidence = Evidence { sender, tenant, read_only: true, database: name(), activity };
        Crash { id: CrashId(5), node: "node".into(), at_ms: 6, evidence, state }
    };
    activities.into_iter().zip(senders).zip(states.into_iter().cycle()).map(crash).collect()
}

fn policy() -> PolicyRecord {
    let quota =
        Quota { requests_per_s: Some(1), databases: Some(2), bytes: Some(3), prefix: name() };
    let rules = Rules {
        revision: 4,
        revoked: [(TokenId([5; 8]), Some(6))].into(),
        suspended: [name().into()].into(),
        quotas: [(name().into(), quota)].into(),
    };
    PolicyRecord { crashes: crashes(), rules }
}

fn operator_replies() -> OperatorReplies {
    let outcomes = [Ok(vec!["lifted".into()]), Err("refused".into())];
    let replies = outcomes.map(|outcome| OperatorReply { request: [1; 16], at_s: 2, outcome });
    let intents = vec![EditIntent { request: [3; 16], revision: 4, rules: [5; 16] }];
    OperatorReplies { replies: replies.into(), intents }
}

fn placement() -> PlacementRecord {
    let units = [Unit::Database(name()), Unit::Shard { of: "peer".into(), number: 1 }];
    let assignments = units.map(|unit| Assignment { unit, node: "node".into(), revision: 2 });
    PlacementRecord { revision: 3, assignments: assignments.into(), seats: Vec::new() }
}

fn search(subject: Subject) -> (String, Bytes) {
    let key = keys::search(SearchId { due_s: 1, number: 2 });
    (key, DeferredSearch { subject, age: AGE.0 }.encode())
}

fn specimens() -> Vec<(String, Bytes)> {
    let (witnessed, records) = (vec![Slot(2)], vec![log_record()]);
    let segment = Segment { slot: Slot(3), witnessed, read_lease_ms: 4, records };
    let cell = |slot| keys::cell(TERM, Ring::of(19).cell(Slot(slot)));
    let (pointer, mut overflow) = log_record().split(5);
    let (part, layer) = layer().parts().next().unwrap();
    vec![
        (
            keys::FLEET.into(),
            FleetRecord { secret: [1; 32], format: Format::V2, layout: Default::default() }
                .encode(),
        ),
        (
            keys::FLEET.into(),
            FleetRecord { secret: [1; 32], format: Format::V3, layout: Default::default() }
                .encode(),
        ),
        (keys::POLICY.into(), policy().encode()),
        (keys::OPERATOR_REPLIES.into(), operator_replies().encode()),
        (keys::PLACEMENT.into(), placement().encode()),
        (keys::term(TERM), term().encode()),
        (keys::member(TERM), Bytes::new()),
        (keys::member(TERM), vec![Format::V3 as u8].into()),
        (cell(3), segment.encode(TERM)),
        (cell(4), bundle::seal()),
        (cell(5), bundle::Displaced::Nothing.seal()),
        (cell(6), bundle::Displaced::Object { number: 7, version: "tag".into() }.seal()),
        (keys::set_aside(TERM, Cell(6), 7), bundle::seal()),
        (keys::pack(pack_id()), bundle::encode(Label::Pack(pack_id()), [pointer].iter())),
        (keys::overflow_object(TERM, 5), overflow.remove(0)),
        (keys::database(&name()), database().encode()),
        (keys::database(&name()), borrowing_database().encode()),
        (keys::creation_marker(&name()), Bytes::new()),
        (
            keys::creation_marker(&name()),
            CreationMarker {
                jumped_to: Epoch(7),
                replacements: vec![(RequestKey([3; 16]), 8)],
                verdicts: Verdicts::default(),
            }
            .encode(),
        ),
        (keys::part(&name(), part), layer),
        search(Subject::Layers(vec![name()])),
        search(Subject::Term(TERM)),
        search(Subject::Quota(name().into(), name())),
        ("crash".into(), CrashRecord { crashes: crashes() }.encode()),
    ]
}

fn encrypted_layer(number: u64) -> NewLayer {
    let (id, secret) = (LayerId { epoch: Epoch(1), number }, Some(Secret([number as u8; 32])));
    NewLayer::with_key_table(id, secret, pages(), blocks(), Some(blocks()))
}

fn fork() -> ForkId {
    ForkId { parent: name(), child: "child".parse().unwrap(), epoch: Epoch(3) }
}

/// It moves bytes within a page, and its reply is of the dictionary's words.
fn stamped_commit(at: u64) -> (Stamp, PackedCommit) {
    let page = |first_cell: u16| {
        let mut page = [0; PAGE_BYTES];
        (page[0], page[4]) = (10, 40 - first_cell as u8);
        let cells = Vec::from_iter((first_cell..40).flat_map(u16::to_be_bytes));
        page[8..][..cells.len()].copy_from_slice(&cells);
        page
    };
    let mut changes = ChangesBuilder::new(2).with_moves(true);
    changes.ranges(PageNo(2), &page(1), &page(0));
    let reply = r#"{"type":"close"}}],"baton":null,"base_url":null}"#.into();
    let idempotency_record = IdempotencyRecord { reply, ..idempotency_record() };
    let commit =
        Commit { age: AGE, idempotency_record, changes: changes.finish().as_bytes().clone() };
    let stamp = Stamp { at: Timestamp(at), is_kept: true };
    (stamp, commit.pack(Some(stamp)))
}

const ARCHIVE: ArchiveId = ArchiveId { due: Timestamp(201), until: Timestamp(200), number: 202 };

/// A record with spans and runs in every kind of place, and the last objects that it names.
fn with_a_history() -> (DatabaseRecord, Vec<(String, Bytes)>) {
    let layer = encrypted_layer(2);
    let lent = layer.reference.lent(&"parent".parse().unwrap(), Epoch(1), 1).unwrap();
    let mut record = DatabaseRecord { layers: vec![layer.reference, lent], ..database() };
    record.idempotency_records =
        vec![IdempotencyBlock::pack(&[idempotency_record().of_commit(TxId(3))], AGE)];
    let (mut life, mut objects) = (Life::drawn(|| 4), Vec::new());
    life.keep_maps([(layer.reference.id, &layer.index)]);
    life.forks.pin(&fork(), &record.layers);
    life.forks.add_loan("parent".parse().unwrap(), Epoch(1));
    life.forks.lost_up_to = Some(Epoch(5));
    (life.has_plain_past, life.unused_offs) = (true, Some("offs".into()));

    let (history, mut archive) = (&mut life.history, NewArchive::new(ARCHIVE, 0));
    // The eighteenth flush is the first that makes a group.
    for span in 1..=20 {
        history.begin(Span::new(&record, Timestamp(span)));
        history.extend(&record, vec![stamped_commit(span + 1)]);
        record.txid = record.txid.next();
        if span <= 18 {
            let behind =
                |sections| NewObject::behind(&mut encrypted_layer(span), sections, PART_BYTES);
            let parts = history.flush(|| Secret([6; 32]), behind).parts();
            objects = parts.map(|(part, bytes)| (keys::part(&name(), part), bytes)).collect();
        } else if span == 19 {
            history.archive(&mut archive, Timestamp(0), || Secret([7; 32]));
        }
    }
    (history.visit_due, history.quiet_until) = (Timestamp(8), Timestamp(1 << 40));
    history.unchanged = Some((Moment { txid: TxId(9), at: Timestamp(10) }, TxId(11)));
    objects.push((keys::archive(ARCHIVE), archive.finish()));
    (DatabaseRecord { life: Some(life), ..record }, objects)
}

/// What format 4 adds, under the keys of a fleet that began in it.
fn specimens_of_format_4() -> Vec<(String, Bytes)> {
    let (layout, (record, mut specimens)) = (keys::Layout::HashFirst, with_a_history());
    let borrowed = vec![Borrowed { term: TermId(8), epoch: Epoch(9), last: TxId(99) }];
    let mut announcing = DatabaseRecord { borrowed, ..record.clone() };
    announcing.announce_deletion();
    let sleeper = DatabaseRecord { owner: None, ..record.clone() };
    let cipher = CommitCipher::new(&Secret([1; 32]), Epoch(1), 2);
    let commit = LogRecord::under(Some(&cipher), name(), Epoch(1), TxId(3), &stamped_commit(4).1);
    let verdicts = Verdicts { is_abandoned: false, has_lent: true };
    let seats = vec![Seat { node: "node".into(), zone: Some("zone".into()), handicap: 5 }];
    specimens.extend([
        (keys::FLEET.into(), FleetRecord { secret: [1; 32], format: Format::V4, layout }.encode()),
        (keys::PLACEMENT.into(), PlacementRecord { seats, ..placement() }.encode()),
        (keys::pack(pack_id()), bundle::encode(Label::Pack(pack_id()), [commit].iter())),
        (
            keys::creation_marker(&name()),
            CreationMarker { verdicts, ..Default::default() }.encode(),
        ),
        (keys::ARCHIVE_CUTOFF.into(), ArchiveCutoff(ARCHIVE).encode()),
        search(Subject::Visits(vec![name()])),
        search(Subject::NewFork { parent: name(), child: fork().child }),
        search(Subject::ReturnedLoan(fork())),
    ]);
    specimens
        .extend([record, announcing, sleeper].map(|it| (keys::database(&name()), it.encode())));
    specimens.into_iter().map(|(key, bytes)| (layout.stored(&key).into_owned(), bytes)).collect()
}

#[test]
fn a_terms_record_that_ends_before_its_needless_versions_has_none() {
    let record = TermRecord { needless: Vec::new(), ..term() };
    let whole = record.encode();
    // Without the empty list's length, and the checksum.
    let mut short = whole[..whole.len() - 5].to_vec();
    short.extend(crc32fast::hash(&short).to_le_bytes());
    assert_eq!(TermRecord::decode(&short), Ok(record));
}

#[test]
fn a_zone_follows_all_that_earlier_builds_read_of_a_terms_record() {
    let zoned = TermRecord { zone: Some("b".into()), ..term() };
    let (with, without) = (zoned.encode(), term().encode());
    assert_eq!(with[..with.len() - 4], [&without[..without.len() - 4], b"\x01\x01b"].concat());
    assert_eq!(TermRecord::decode(&with), Ok(zoned));
}

#[test]
fn only_a_record_that_borrows_is_of_a_version_that_earlier_builds_leave_alone() {
    for (record, version) in [(database(), 2), (borrowing_database(), 3)] {
        let bytes = record.encode();
        assert_eq!(RecordHead::of(&bytes).unwrap().owner, record.owner);
        assert_eq!((bytes[4], DatabaseRecord::decode(&bytes)), (version, Ok(record)));
    }
}

#[test]
fn a_fences_seal_is_newer_to_whoever_does_not_look_behind_it() {
    let seal = bundle::Displaced::Nothing.seal();
    assert_eq!(bundle::Index::decode(&seal).unwrap_err(), roost_format::Damage::Newer(3));
    assert!(seal.len() as u64 <= Label::BYTES, "a survey reads no more");
}

#[test]
fn no_layout_changes_unnoticed() {
    let mut found = String::new();
    for (key, bytes) in specimens().into_iter().chain(specimens_of_format_4()) {
        writeln!(found, "{key}:{bytes:x}").unwrap();
    }
    // Saves writing the stored layouts by hand; there is no figure to measure. Off because the test
    // then passes whatever has changed. Turn it on once, after adding a specimen or raising the
    // version. See journal/bugs/older_build_overwrites.md.
    if std::env::var_os("RENEW_LAYOUTS").is_some() {
        std::fs::write(STORED, &found).unwrap();
    }
    let stored = std::fs::read_to_string(STORED).unwrap();
    let changed = found.lines().filter(|line| !stored.lines().any(|it| it == *line));
    let changed: Vec<_> = changed.filter_map(|line| line.split(':').next()).collect();
    assert!(
        changed.is_empty(),
        "the bytes of {changed:?} have changed. Add a Format in src/envelope.rs, unless no build \
         has been handed out since the last was added, or only a compressor's output differs. \
         Give any new field a value in this file, update docs/formats.md, and then run \
         `RENEW_LAYOUTS=1 cargo test --workspace --test layouts`."
    );
}
