//! Exports and imports that are too large, or too slow, to be over before something else happens,
//! and what transfers leave for their neighbours.

use bytes::Bytes;
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use roost_format::{Point, TxId, keys};
use roost_memory::Use;
use roost_node::{Account, Caller, Config, Export, Failure, Node};
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::clients::Effect;
use roost_sim::world::{BucketFault, DiskFault, Machine, Refuser, Requests};

use crate::stage::{ROUND_TRIP, ROW, Stage, config, name, play, seconds, with_and_without_history};
use crate::upgrade::of_format_4;

/// The database holds five, twice each.
const BLOBS: usize = 5;

/// Slices of 256 KB, and a checkpoint after every blob.
fn small() -> Config {
    Config { cache_bytes: 8 << 20, slice_bytes: 256 << 10, sleep_after: seconds(5), ..config() }
}

async fn write_blobs(stage: &Stage, bytes: usize) {
    for _ in 0..BLOBS {
        stage.write(0, Effect::Blob { bytes }).await;
        stage.sim.sleep(seconds(2)).await;
    }
}

async fn begin_export(stage: &Stage, via: Machine, database: usize) -> Export {
    stage
        .call(via, async move |node: Node| node.export(&Account::own(&name(database))).await)
        .await
        .unwrap()
}

async fn finish(export: Export) -> Result<Vec<u8>, Failure> {
    let chunks: Result<Vec<_>, _> = export.chunks.collect::<Vec<_>>().await.into_iter().collect();
    chunks.map(|chunks| chunks.concat())
}

async fn import(stage: &Stage, via: Machine, file: &[u8]) -> bool {
    let file = stream::iter([Ok::<_, Failure>(file.to_vec().into())]);
    stage
        .call(via, async |node: Node| {
            node.import(&Account::own(&name(1)), Caller::ANY_WRITER, None, file).await
        })
        .await
        .is_ok()
}

/// Exports the first database, imports the file as the second, and forks that. Returns the fork's file.
async fn copy_around(stage: &Stage, via: Machine) -> Vec<u8> {
    let file = finish(begin_export(stage, via, 0).await).await.unwrap();
    assert!(import(stage, via, &file).await);
    let [from, to] = [1, 2].map(|database| Account::own(&name(database)));
    stage
        .call(via, async move |node: Node| node.fork(&from, &to, Caller::ANY_WRITER, None).await)
        .await
        .unwrap();
    finish(begin_export(stage, via, 2).await).await.unwrap()
}

fn greedy(database: usize) -> Account {
    Account { tenant: "greedy".parse().unwrap(), database: name(database) }
}

fn unnamed_layers(stage: &Stage, database: usize) -> usize {
    let layers = stage.audit.record(&name(database)).unwrap().layers;
    let named = layers.iter().flat_map(|layer| layer.parts()).count();
    stage.bucket.keys(&keys::layers(&name(database))).len() - named
}

#[test]
fn a_slow_export_keeps_its_layers_through_merges_and_breaks_off_at_a_deletion() {
    for config in with_and_without_history(small()) {
        play(2, config, async |stage| {
            // More than an export reads ahead.
            write_blobs(&stage, 1_300_000).await;
            let via = stage.all_but(stage.owner(0))[0];
            let expected = finish(begin_export(&stage, via, 0).await).await.unwrap();
            let mut slow = begin_export(&stage, via, 0).await;
            let mut file = Vec::new();
            let dawdle = async {
                for _ in 0..4 {
                    file.extend(slow.chunks.next().await.unwrap().unwrap());
                    stage.sim.sleep(seconds(30)).await;
                }
            };
            join(dawdle, write_blobs(&stage, 1_300_000)).await;
            assert!(unnamed_layers(&stage, 0) > 0);
            file.extend(finish(slow).await.unwrap());
            assert!(file == expected);
            stage.outlast_history().await;
            stage.until(|| unnamed_layers(&stage, 0) == 0).await;

            let doomed = begin_export(&stage, via, 0).await;
            stage
                .call(via, async |node: Node| {
                    node.delete(&Account::own(&name(0)), Caller::ANY_WRITER, None).await
                })
                .await
                .unwrap();
            stage.until(|| unnamed_layers(&stage, 0) == 0).await;
            assert!(matches!(finish(doomed).await, Err(Failure::Retry(_))));
        });
    }
}

#[test]
fn an_import_outlives_its_owner_and_leaves_nothing_when_its_own_node_dies() {
    play(3, small(), async |stage| {
        write_blobs(&stage, 200_000).await;
        let file = finish(begin_export(&stage, Machine(0), 0).await).await.unwrap();
        stage.write(1, Effect::Row { bytes: 10 }).await;
        let [via, last] = stage.all_but(stage.owner(1))[..] else { unreachable!() };

        let kill_the_owner = async {
            while stage.audit.next(Moment::LayerWritten).await != via {}
            stage.crash(stage.owner(1));
        };
        assert!(join(import(&stage, via, &file), kill_the_owner).await.0);
        let imported = stage.audit.record(&name(1)).unwrap();
        assert!(imported.layers.len() > 4);
        assert!(finish(begin_export(&stage, last, 1).await).await.unwrap() == file);

        let kill_the_importer = async {
            while stage.audit.next(Moment::LayerWritten).await != via {}
            stage.crash(via);
        };
        assert!(!join(import(&stage, via, &file), kill_the_importer).await.0);
        assert!(unnamed_layers(&stage, 1) > 0);
        stage.sim.sleep(seconds(420)).await;
        assert_eq!(unnamed_layers(&stage, 1), 0);
        assert_eq!(stage.audit.record(&name(1)).unwrap().layers, imported.layers);
    });
}

#[test]
fn a_tenants_stalled_uploads_get_only_its_own_transfers_refused() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let stall = async |database| {
            let start = stream::iter([Ok::<_, Failure>(Bytes::from("SQLite format 3\0"))]);
            let file = start.chain(stream::pending());
            let upload = stage.call(Machine(0), async move |node: Node| {
                node.import(&greedy(database), Caller::ANY_WRITER, None, file).await
            });
            stage.sim.within(seconds(30), upload).await
        };
        let calm = async {
            stage.sim.sleep(seconds(1)).await;
            stage.timed(copy_around(&stage, Machine(0))).await.1
        };
        let (uploads, took) = join(join_all((100..200).map(&stall)), calm).await;
        assert!(took < seconds(5), "{took:?}");
        let is_refused = |it| matches!(it, Err(Unanswered::Failed(Failure::Overloaded(_))));
        let ended = Vec::from_iter(uploads.into_iter().flatten());
        assert!(ended.len() > 50 && ended.into_iter().all(is_refused));
    });
}

#[test]
fn a_tenants_stalled_uploads_leave_room_on_the_disk_for_anothers_import() {
    play(1, small(), async |stage| {
        write_blobs(&stage, 200_000).await;
        let file = stage.export(0).await.unwrap();
        let import_beside = async |uploads: usize| {
            stage.disk(Machine(0)).set_free_bytes(file.len() * 8);
            let stall = async |database| {
                let file = stream::iter([Ok::<_, Failure>(file.clone())]).chain(stream::pending());
                let upload = stage.call(Machine(0), async move |node: Node| {
                    node.import(&greedy(database), Caller::ANY_WRITER, None, file).await
                });
                stage.sim.within(seconds(30), upload).await
            };
            let calm = async {
                stage.sim.sleep(seconds(1)).await;
                import(&stage, Machine(0), &file).await
            };
            join(join_all((100..100 + uploads).map(&stall)), calm).await.1
        };
        assert!(import_beside(1).await);
        stage.sim.sleep(seconds(10)).await;
        assert!(import_beside(8).await, "the calm tenant found the disk full");
    });
}

#[test]
fn a_small_database_can_be_moved_on_a_node_whose_memory_another_tenant_has_filled() {
    play(1, Config { memory_bytes: 512 << 20, cache_bytes: 64 << 20, ..config() }, async |stage| {
        stage.write(0, ROW).await;
        let ledger = stage.node(Machine(0)).unwrap().memory().clone();
        let take = |database| ledger.holder(&greedy(database)).try_charge(Use::Requests, 1 << 20);
        let _hoard = Vec::from_iter((100..).map_while(|database| take(database).ok()));
        copy_around(&stage, Machine(0)).await;
    });
}

#[test]
fn a_database_that_is_large_for_its_nodes_memory_is_moved_through_smaller_buffers() {
    play(1, Config { memory_bytes: 176 << 20, cache_bytes: 8 << 20, ..config() }, async |stage| {
        write_blobs(&stage, 1_000_000).await;
        let file = finish(begin_export(&stage, Machine(0), 0).await).await.unwrap();
        assert!(copy_around(&stage, Machine(0)).await == file);
        assert!(stage.audit.record(&name(2)).unwrap().layers.len() > 1);
    });
}

#[test]
fn small_transfers_through_a_node_that_is_cut_off_from_the_bucket_end_in_time() {
    play(3, of_format_4(small()), async |stage| {
        write_blobs(&stage, 100_000).await;
        let (via, point) = (stage.all_but(stage.owner(0))[0], Point::TxId(TxId(3)));
        let _cut = stage.bucket.inject(Some(via), BucketFault::Hang(Requests::All));
        // The later ones first wait for a turn.
        let transfer = async |number: u64| {
            stage.sim.sleep(seconds(number * 3)).await;
            let [from, to] = [0, 1].map(|database| Account::own(&name(database)));
            let by = Caller::ANY_WRITER;
            let work = async move |node: Node| match number % 4 {
                0 => node.export_at(&from, Some(point)).await.map(drop),
                1 => node.restore(&from, point, by, None).await.map(drop),
                2 => node.fork_at((&from, Some(point)), &to, by, None).await,
                _ => node.fork(&from, &to, by, None).await,
            };
            let ended = stage.sim.within(seconds(22), stage.call(via, work)).await;
            let is_refused = matches!(
                ended,
                Some(Err(Unanswered::Failed(Failure::Retry(_) | Failure::Overloaded(_))))
            );
            assert!(is_refused, "{number}: {ended:?}");
        };
        join_all((0..8).map(transfer)).await;
    });
}

#[test]
fn an_import_whose_uploads_are_refused_is_not_taken_for_one_on_a_narrow_link() {
    play(1, config(), async |stage| {
        stage.run(0, &["CREATE TABLE t AS SELECT randomblob(3000000)"]).await;
        let file = finish(begin_export(&stage, Machine(0), 0).await).await.unwrap();
        let fault = BucketFault::Errors(Requests::LargeWrites, Refuser::Proxy(502));
        let _fault = stage.bucket.inject(None, fault);
        let imported = stage.sim.within(seconds(30), import(&stage, Machine(0), &file)).await;
        assert_eq!(imported, Some(false));
    });
}

#[test]
fn a_search_table_is_exported_without_its_deleted_words_whatever_the_disk_does() {
    play(1, small(), async |stage| {
        let statements = [
            "CREATE VIRTUAL TABLE s USING fts5(x)",
            "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 3000) \
                INSERT INTO s SELECT hex(randomblob(30)) FROM c",
            "INSERT INTO s VALUES ('forgotten')",
            "DELETE FROM s WHERE x = 'forgotten'",
            "CREATE TABLE t AS SELECT randomblob(3000000)",
            "CREATE TABLE u AS SELECT randomblob(3000000)",
        ];
        stage.run(0, &statements).await;
        let file = finish(begin_export(&stage, Machine(0), 0).await).await.unwrap();
        assert!(!file.windows(7).any(|it| it == b"rgotten"));
        for fault in [DiskFault::Full, DiskFault::Hung, DiskFault::Unreadable] {
            let _bad = stage.disk(Machine(0)).inject(fault);
            let again = finish(begin_export(&stage, Machine(0), 0).await).await.unwrap();
            assert!(again == file, "{fault:?}");
        }
    });
}

#[test]
fn a_small_fork_whose_steps_are_each_slow_ends_in_time() {
    play(2, small(), async |stage| {
        stage.write(0, Effect::Blob { bytes: 100_000 }).await;
        stage.until_asleep(0).await;
        let stall_record = async |database, time| {
            let record = keys::database(&name(database)).leak();
            let _stall = stage.bucket.inject(None, BucketFault::StallWritesUnder(record));
            stage.sim.sleep(time).await;
        };
        let stalls = join(stall_record(1, seconds(15)), stall_record(0, seconds(30)));
        let [from, to] = [0, 1].map(|database| Account::own(&name(database)));
        let fork = async move |node: Node| node.fork(&from, &to, Caller::ANY_WRITER, None).await;
        let (_, (ended, took)) = join(stalls, stage.timed(stage.call(Machine(0), fork))).await;
        assert!(took < seconds(22), "it outlasts its 20 s: {ended:?} after {took:?}");
    });
}

/// Holds up the claim of the second database for 15 s, and stalls the writes `under` a prefix once it `is_time`.
async fn claim_slowly_and_then_stall(
    stage: &Stage,
    under: &'static str,
    is_time: impl Fn() -> bool,
) {
    let record = keys::database(&name(1)).leak();
    let stall = stage.bucket.inject(None, BucketFault::StallWritesUnder(record));
    stage.sim.sleep(seconds(15)).await;
    drop(stall);
    while !is_time() {
        stage.sim.sleep(ROUND_TRIP / 10).await;
    }
    let _stall = stage.bucket.inject(None, BucketFault::StallWritesUnder(under));
    stage.sim.sleep(seconds(30)).await;
}

#[test]
fn so_does_a_small_import_that_writes_a_layer() {
    play(2, small(), async |stage| {
        stage.write(0, Effect::Blob { bytes: 300_000 }).await;
        let file = finish(begin_export(&stage, Machine(0), 0).await).await.unwrap();
        stage.write(1, ROW).await;
        stage.until_asleep(1).await;
        let layers = || stage.bucket.keys(roost_layout::LAYERS).len();
        let (before, record) = (layers(), keys::database(&name(1)).leak());
        let stalls = claim_slowly_and_then_stall(&stage, record, || layers() > before);
        let ((), (_, took)) = join(stalls, stage.timed(import(&stage, Machine(0), &file))).await;
        assert!(took < seconds(22), "it outlasts its 20 s: {took:?}");
    });
}

#[test]
fn so_does_a_fork_whose_refusal_must_be_bound_to_its_key() {
    play(2, small(), async |stage| {
        join(stage.write(0, ROW), stage.write(1, ROW)).await;
        stage.until_asleep(1).await;
        let stalls = claim_slowly_and_then_stall(&stage, roost_layout::LOG, || {
            stage.audit.owner(&name(1)).is_some()
        });
        let [from, to] = [0, 1].map(|database| Account::own(&name(database)));
        let fork =
            async move |node: Node| node.fork(&from, &to, Caller::ANY_WRITER, Some("k")).await;
        let ((), (ended, took)) = join(stalls, stage.timed(stage.call(Machine(0), fork))).await;
        assert!(took < seconds(22), "it outlasts its 20 s: {ended:?} after {took:?}");
    });
}
