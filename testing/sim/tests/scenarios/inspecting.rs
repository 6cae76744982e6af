//! Reading the bucket as `verify` and `export --bucket` do.

use futures::future::{Either, join_all, select};
use roost_format::Ring;
use roost_layout as layout;
use roost_node::{Caller, Config, Inspector, ListingQuery, Node};
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Machine, Requests};

use crate::stage::{ROW, config, name, play, seconds, sleepy};

const OPERATOR: Machine = Machine(9);

#[test]
fn a_log_that_outruns_its_reader_is_read_all_the_same() {
    play(1, Config { ring: Ring::of(128), ..config() }, async |stage| {
        stage.keep_writing(4, seconds(10), Manner::DOGGED).await;
        let txid = |inspector: Inspector| async move {
            inspector.state(&name(4)).await.unwrap().unwrap().record.txid
        };
        for _ in 0..3 {
            stage.write(4, ROW).await;
        }
        let acknowledged = stage.inspect(OPERATOR, 1000.0, txid).await;
        let busy = Box::pin(stage.keep_writing(4, seconds(300), Manner::DOGGED));
        let slow = Box::pin(stage.inspect(OPERATOR, 2.0, txid));
        let Either::Left((found, _)) = select(slow, busy).await else { panic!("it never ended") };
        assert_eq!(found, acknowledged);
    });
}

#[test]
fn a_garbled_reply_is_not_reported_as_damage() {
    play(1, sleepy(), async |stage| {
        stage.write(0, Effect::Row { bytes: 3_000_000 }).await;
        stage.until_asleep(0).await;
        let garbling = stage.bucket.inject(Some(OPERATOR), BucketFault::Garbles(layout::LAYERS));
        let check = |inspector: Inspector| async move { inspector.check_database(&name(0)).await };
        let ends = async {
            stage.sim.sleep(seconds(3)).await;
            drop(garbling);
        };
        let (verdict, ()) = futures::join!(stage.inspect(OPERATOR, 1000.0, check), ends);
        assert_eq!(verdict.damaged, []);
    });
}

/// Only its dead owner's log shows that the database has been made again.
#[test]
fn a_listing_from_the_bucket_waits_for_a_log_that_is_slow_to_read() {
    play(1, config(), async |stage| {
        stage.run(0, &["CREATE TABLE t (x)"]).await;
        stage.delete(0).await.unwrap();
        stage.run(0, &["CREATE TABLE t (x)"]).await;
        stage.crash(stage.owner(0));
        let list = async |it: Inspector| it.list(&ListingQuery::default()).await.unwrap().databases;
        assert_eq!(stage.inspect(OPERATOR, 2.0, list).await, [name(0)]);
    });
}

#[test]
fn a_deletion_that_a_listing_does_not_show_after_its_504_never_applies() {
    play(1, config(), async |stage| {
        stage.run(0, &["CREATE TABLE t (x)"]).await;
        let list =
            async |node: Node| node.list(&ListingQuery::default(), Caller::ANY_WRITER, None).await;
        let list = async || stage.call(stage.running()[0], list).await.map(|it| it.databases);
        let late =
            stage.bucket.inject(None, BucketFault::Hang(Requests::WritesUnder(layout::RECORDS)));
        stage.delete(0).await.unwrap_err();
        let first = list().await;
        drop(late);
        stage.sim.sleep(seconds(30)).await;
        let later = list().await.unwrap();
        assert!(!first.is_ok_and(|it| it != later), "the deletion lands after the listing");
    });
}

#[test]
fn a_crowd_of_listings_and_outlines_is_answered_in_time_while_the_bucket_stalls() {
    play(1, crate::upgrade::of_format_4(config()), async |stage| {
        stage.write(0, ROW).await;
        let _stall = stage.bucket.inject(None, BucketFault::Stall);
        let inspect = async |number: u64| {
            stage.sim.sleep(seconds(number)).await;
            let by = Caller::ANY_WRITER;
            let work = async move |node: Node| match number % 2 {
                0 => node.list(&ListingQuery::default(), by, None).await.map(drop),
                _ => node.outline(&name(0), by, None).await.map(drop),
            };
            let (ended, took) = stage.timed(stage.call(Machine(0), work)).await;
            assert!(ended.is_err() && took < seconds(21), "{number}: {took:?}");
        };
        join_all((0..12).map(inspect)).await;
    });
}
