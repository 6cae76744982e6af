//! An answer that decides nothing is taken for neither a success, an absence nor a lost race.

use futures::future::join;
use roost_sim::world::{BucketFault, Refuser, Requests};

use crate::stage::{ROW, play, seconds, sleepy};

/// A database that sleeps, and then one that is awake, is written while such `requests` get this answer.
fn write_through(requests: Requests, refuser: Refuser) {
    play(1, sleepy(), move |stage| async move {
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        stage.sim.sleep(seconds(5)).await;
        for _ in 0..2 {
            let fault = stage.bucket.inject(None, BucketFault::Errors(requests, refuser));
            let heal = async {
                stage.sim.sleep(seconds(2)).await;
                drop(fault);
            };
            join(stage.write(0, ROW), heal).await;
        }
        stage.read_back(1).await;
    });
}

#[test]
fn a_proxys_200_is_no_write() {
    write_through(Requests::Writes, Refuser::Proxy(200));
}

#[test]
fn a_proxys_404_is_no_missing_object() {
    write_through(Requests::All, Refuser::Proxy(404));
}

#[test]
fn a_write_that_is_denied_has_lost_no_race() {
    write_through(Requests::Writes, Refuser::Policy);
}
