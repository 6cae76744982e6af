//! Reading the bucket as `verify` and `export --bucket` do.

use futures::future::{Either, select};
use roost_format::Ring;
use roost_node::{Config, Inspector};
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Machine};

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
        let garbling = stage.bucket.inject(Some(OPERATOR), BucketFault::Garbles("layers/"));
        let check = |inspector: Inspector| async move { inspector.check_database(&name(0)).await };
        let ends = async {
            stage.sim.sleep(seconds(3)).await;
            drop(garbling);
        };
        let (verdict, ()) = futures::join!(stage.inspect(OPERATOR, 1000.0, check), ends);
        assert_eq!(verdict.damaged, []);
    });
}
