//! Several members that must behave as one bucket.

use std::net::SocketAddr;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::{ObjectStore, PutMode};
use roost_bucket::{BucketConfig, Callers, Fault, Members, Server};
use tempfile::TempDir;

use crate::rig::{NOTHING, builder, get, keys, pattern, put, put_if, until};

struct Member {
    server: Server,
    s3: AmazonS3,
    data: TempDir,
}

async fn three_members(config: BucketConfig) -> Vec<Member> {
    let sockets = [(); 3].map(|()| Server::bind("127.0.0.1:0".parse().unwrap()).unwrap());
    let addresses: Vec<SocketAddr> =
        sockets.iter().map(|socket| socket.local_addr().unwrap()).collect();
    let mut members = Vec::new();
    for (own, socket) in sockets.into_iter().enumerate() {
        let (all, data) = (Members::new(addresses.clone(), own).unwrap(), TempDir::new().unwrap());
        let server = Server::start_member(socket, data.path(), config, all).await.unwrap();
        members.push(Member { s3: builder(&server, "alice").build().unwrap(), server, data });
    }
    members
}

#[tokio::test]
async fn what_one_member_takes_every_member_shows_and_each_holds_a_share() {
    let members = three_members(NOTHING).await;
    let names: Vec<String> = (0..1_100).map(|n| format!("d{}/é {n:04}", n / 550)).collect();
    for (n, name) in names.iter().enumerate() {
        put(&members[n % 3].s3, name, name.clone()).await.unwrap();
    }
    put(&members[0].s3, "large", pattern(1, 3 << 20)).await.unwrap();

    for member in &members {
        assert_eq!(get(&member.s3, &names[7]).await.unwrap(), names[7]);
        assert_eq!(get(&member.s3, "large").await.unwrap(), pattern(1, 3 << 20));
        let listed = keys(&member.s3).await;
        assert!(listed.len() == names.len() + 1 && listed.is_sorted());
        assert_eq!(member.s3.list_with_delimiter(None).await.unwrap().common_prefixes.len(), 2);
        assert!(member.data.path().join("256.slab").exists());
        assert_eq!(member.server.control().stats().await.unwrap().total.puts, 1_101);
    }

    let paths = stream::iter(names).map(|name| Ok(name.into())).boxed();
    members[1].s3.delete_stream(paths).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(keys(&members[2].s3).await, ["large"]);
    assert_eq!(members[2].server.control().stats().await.unwrap().own_failures, 0);
}

#[tokio::test]
async fn one_of_the_callers_that_race_through_different_members_creates_the_object() {
    let members = three_members(NOTHING).await;
    for round in 0..50 {
        let key = round.to_string();
        let racers = members.iter().map(|member| put_if(&member.s3, &key, "x", PutMode::Create));
        assert_eq!(join_all(racers).await.iter().flatten().count(), 1);
    }
}

#[tokio::test]
async fn the_members_share_one_limit() {
    let members = three_members(NOTHING).await;
    let one_an_hour = BucketConfig { writes_per_s: Some(1.0 / 3600.0), ..NOTHING };
    members[2].server.control().set_config(&one_an_hour).await.unwrap();
    let names: Vec<String> = (0..30).map(|n| n.to_string()).collect();
    let puts = names.iter().zip(members.iter().cycle()).map(|(key, to)| put(&to.s3, key, "x"));
    assert_eq!(join_all(puts).await.iter().flatten().count(), 1);
    assert_eq!(members[1].server.control().stats().await.unwrap().total.throttled, 29);
}

#[tokio::test]
async fn a_fault_given_to_one_member_is_in_force_on_all() {
    let members = three_members(NOTHING).await;
    let control = members[1].server.control();
    let stall = control.inject(Callers::one("alice"), Fault::Stall).await.unwrap();
    let names: Vec<String> = (0..30).map(|n| n.to_string()).collect();
    let puts = join_all(names.iter().map(|key| put(&members[2].s3, key, "x")));
    let lift = async {
        until(async || control.stats().await.unwrap().in_flight == 30).await;
        assert_eq!(control.stats().await.unwrap().stored_total().objects, 0);
        members[0].server.control().lift(stall).await.unwrap();
    };
    assert!(tokio::join!(puts, lift).0.iter().all(Result::is_ok));
}

#[tokio::test]
async fn the_members_share_the_ranges_and_the_survey_that_cuts_them() {
    let config = BucketConfig { writes_per_s: Some(1.0 / 3600.0), ranges: 3, ..NOTHING };
    let members = three_members(config).await;
    let names: Vec<String> = (10..40).map(|n| n.to_string()).collect();
    members[1].server.control().survey_keys().await.unwrap();
    join_all(names.iter().map(|key| get(&members[2].s3, key))).await;
    members[2].server.control().cut_ranges().await.unwrap();

    for (key, to) in names.iter().zip(members.iter().cycle()) {
        let is_first_of_its_range = key.ends_with('0');
        assert_eq!(put(&to.s3, key, "x").await.is_ok(), is_first_of_its_range, "{key}");
    }
}
