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
        pages: pages(),
        idempotency_records: blocks(),
        ..DatabaseRecord::unused(name())
    }
}

fn log_record() -> LogRecord {
    let mut changes = ChangesBuilder::new(2);
    changes.whole(PageNo(1), &empty_database());
    changes.ranges(PageNo(2), &[0; PAGE_BYTES], &empty_database());
    let changes = changes.finish().as_bytes().clone();
    let commit = Commit::new(AGE, idempotency_record(), changes);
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
        search(Subject::Layers(vec![name()])),
        search(Subject::Term(TERM)),
        search(Subject::Quota(name().into(), name())),
        ("crash".into(), CrashRecord { crashes: crashes() }.encode()),
    ]
}

fn encrypted_layer(number: u64) -> NewLayer {
    let (id, secret) = (LayerId { epoch: Epoch(1), number }, Secret([number as u8; 32]));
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
    let commit = Commit::new(AGE, idempotency_record, changes.finish().as_bytes().clone());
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
    (DatabaseRecord { life, ..record }, objects)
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

fn specimens_of_format_5() -> Vec<(String, Bytes)> {
    let (layout, (mut record, _)) = (keys::Layout::HashFirst, with_a_history());
    let mut additions = roost_format::Additions::new(roost_format::Identity([5; 16]));
    let (asleep, grant) = (Tenure::Asleep { wakes: 6, until: Timestamp(7) }, GrantId([8; 16]));
    let entries = [Tenure::Held, asleep, Tenure::Lapsed, Tenure::Released].map(|tenure| {
        let fence = Fence { name: format!("{tenure:?}")[..4].parse().unwrap(), grant };
        Entry::Lease(Lease { fence, ttl: AGE.0, tenure })
    });
    let off =
        |ended_by| UnusedOff { caller: 10, client: 11, sender: 12, may_be_used: true, ended_by };
    let offs = [EndedBy::ItsClient, EndedBy::ItsSender, EndedBy::Any].map(off);
    let times = [(14, 15), (16, 16), (18, 17)].map(|(stamp, by_node)| {
        let (stamp, by_node) = (Timestamp(stamp), Timestamp(by_node));
        Entry::Times(roost_format::TwoTimes { stamp, by_node })
    });
    let handout = |of| Handout { name: "a".into(), of, grant, attempt: 20, until_ms: 21 };
    let given = [Handed::Row(22), Handed::Lease(grant)].map(handout);
    let timers =
        [Waiting::Unread, Waiting::Brought, Waiting::NoTable, Waiting::Nothing, Waiting::From(23)]
            .map(|waiting| {
                Entry::Timers(TimerChange { waiting, ended: vec![grant], given: given.to_vec() })
            });
    let entries =
        [&entries[..], &[Entry::UnusedOffs(offs.into()), Entry::Due(Some(19))], &times, &timers]
            .concat();
    additions.folded.lost_keys = Some(LostKeys { at: Timestamp(13), age: AGE });
    entries.iter().for_each(|entry| additions.folded.apply(entry.clone()));
    let annexed = idempotency_record().with_annex(Annex {
        grant: Some(grant),
        shown: Shown::Older(TxId(9)),
        has_prefix: Some(true),
    });
    record.idempotency_records = vec![IdempotencyBlock::pack(std::slice::from_ref(&annexed), AGE)];
    assert_eq!(record.idempotency_records[0].unpack(), Ok(vec![annexed.clone()]));
    let commit = Commit { entries, ..Commit::new(AGE, annexed, Bytes::new()) };
    let stamp = Some(Stamp::default());
    assert_eq!(commit.pack(stamp).unpack(), Ok((commit.clone(), stamp)));
    record.life.additions = Some(additions);
    assert_eq!(DatabaseRecord::decode(&record.encode()).as_ref(), Ok(&record));
    let specimens = [
        (keys::FLEET.into(), FleetRecord { secret: [1; 32], format: Format::V5, layout }.encode()),
        (keys::database(&name()), record.encode()),
        ("a commit".into(), postcard::to_stdvec(&commit.pack(stamp)).unwrap().into()),
    ];
    specimens.into_iter().map(|(key, bytes)| (layout.stored(&key).into_owned(), bytes)).collect()
}

fn specimens_of_the_index() -> Vec<(String, Bytes)> {
    use roost_format::index::{Batch, Change, Head, Rescheduling};
    use roost_format::table::{RunId, RunWriter};
    let (mut batch, id) = (Batch::default(), RunId { revision: 1, number: 2 });
    batch.add_change(&name(), Change { txid: TxId(3), is_deleted: true });
    batch
        .add_timers(Rescheduling { txid: TxId(3), from_ms: Some(4), to_ms: Some(5) }.rows(&name()));
    let mut writer = RunWriter::new(id, 2);
    batch.timers.iter().for_each(|(key, &timer)| writer.push(key.clone(), timer));
    let ((run, bytes), mut head) =
        (writer.finish(), Head::beginning(6, 1).after_batch(&batch.timers));
    head.timers.spill(&head.timers.clone(), run);
    head.expire((roost_format::Timestamp(7), roost_format::Timestamp(8)), std::time::Duration::MAX);
    head.lacks_timers = Some(9);
    assert_eq!(Head::decode(&head.encode()).as_ref(), Ok(&head));
    vec![
        (keys::INDEX_HEAD.into(), head.encode()),
        (keys::batch(1), batch.object(id)),
        (keys::run(keys::TIMER_RUNS, id), bytes),
    ]
}

fn specimens_of_the_catalogue() -> Vec<(String, Bytes)> {
    use roost_format::catalogue::{Batch, Entry, Head};
    use roost_format::table::{RunId, RunWriter};
    let (part, entry) = (keys::Shard::of_name(&name()), Entry { epoch: Epoch(1), has_lent: true });
    let batch = Batch { begun: [TERM].into(), ..Batch::of_name(&name(), entry) };
    let earlier = Head::new(part, 2, true).with(&batch).unwrap();
    let mut writer = RunWriter::new(RunId { revision: 3, number: 4 }, 1);
    writer.push(name(), entry);
    let (run, bytes) = writer.finish();
    let key = keys::catalogue_run(part, run.id);
    let mut head = Head { revision: earlier.revision + 1, ..earlier.clone() };
    head.names.spill(&earlier.names, run);
    assert_eq!(Head::decode(&head.encode()).as_ref(), Ok(&head));
    let specimens = [(keys::catalogue_head(part), head.encode()), (key, bytes)];
    specimens.map(|(key, bytes)| (keys::Layout::HashFirst.stored(&key).into_owned(), bytes)).into()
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
fn so_does_a_side_with_a_zone_or_without() {
    use roost_format::{Clients, Side};
    let side = Some(Side { clients: Clients::New, terms: vec![TermId(7)] });
    for (zone, its_bytes) in [(None, &b"\x00"[..]), (Some("b".into()), b"\x01\x01b")] {
        let stated = TermRecord { zone, side: side.clone(), ..term() };
        let (with, without) = (stated.encode(), term().encode());
        let expected = [&without[..without.len() - 4], its_bytes, b"\x01\x02\x01\x07"].concat();
        assert_eq!(with[..with.len() - 4], expected);
        assert_eq!(TermRecord::decode(&with), Ok(stated));
    }
}

#[test]
fn records_and_a_plain_layer_of_formats_2_and_3_are_read() {
    let bytes_of = |line: &str| {
        let (_, hex) = line.split_once(':').unwrap();
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        Bytes::from_iter((0..hex.len()).step_by(2).map(byte))
    };
    let stored = Vec::from_iter(include_str!("earlier_layouts.txt").lines().map(bytes_of));
    let [plain, borrowing, layer] = &stored[..] else { panic!("there are three objects") };
    let loan = Borrowed { term: TermId(8), epoch: Epoch(9), last: TxId(10) };
    for (bytes, borrowed) in [(plain, vec![]), (borrowing, vec![loan])] {
        let mut record = DatabaseRecord::decode(bytes).unwrap();
        assert_eq!(RecordHead::of(bytes).unwrap().owner, Some(TERM));
        let reference = record.layers[0];
        assert_eq!(record, DatabaseRecord { borrowed, layers: vec![reference], ..database() });

        assert_eq!(reference.kept_blocks(layer), Ok(blocks()));
        let (index, page) = (reference.index(layer).unwrap(), reference.head_bytes() as usize);
        assert_eq!(index.verify(0, layer.slice(page..)).as_ref(), Ok(&pages()[0].1));
        assert_eq!(index.verify(0, layer.slice(page + 1..)), Err(Damage::Checksum));

        record.give_life(|| 1);
        assert!(record.has_plain_past() && record.life.unused_offs.is_none());
        assert_eq!(DatabaseRecord::decode(&record.encode()), Ok(record));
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
    for (key, bytes) in [
        specimens(),
        specimens_of_format_4(),
        specimens_of_format_5(),
        specimens_of_the_catalogue(),
        specimens_of_the_index(),
    ]
    .concat()
    {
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
         Give any new field a value in this file, update docs/internals/formats.md, and then run \
         `RENEW_LAYOUTS=1 cargo test --workspace --test layouts`."
    );
}
