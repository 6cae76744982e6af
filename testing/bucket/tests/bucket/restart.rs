//! What is on disk.

use std::os::unix::fs::MetadataExt;

use object_store::{ObjectStoreExt, PutMode};
use roost_bucket::Server;

use crate::rig::*;

fn disk_bytes(rig: &Rig) -> u64 {
    let files = std::fs::read_dir(&rig.data).unwrap();
    files.map(|file| file.unwrap().metadata().unwrap().blocks() * 512).sum()
}

#[tokio::test]
async fn objects_and_their_etags_survive_a_restart_and_deleted_ones_stay_gone() {
    let rig = Rig::new(NOTHING).await;
    put(&rig.s3, "a/empty", "").await.unwrap();
    put(&rig.s3, "a/rewritten", pattern(1, 90_000)).await.unwrap();
    let version = put(&rig.s3, "a/rewritten", pattern(2, 300)).await.unwrap();
    put_if(&rig.s3, "a/rewritten", "refused", PutMode::Create).await.unwrap_err();
    put(&rig.s3, "b/deleted", pattern(3, 300)).await.unwrap();
    rig.s3.delete(&"b/deleted".into()).await.unwrap();
    let before = rig.stats().await.stored_total();

    let rig = rig.restart().await;
    assert_eq!(rig.stats().await.stored_total(), before);
    assert_eq!(keys(&rig.s3).await, ["a/empty", "a/rewritten"]);
    for n in 0..4 {
        put(&rig.s3, &format!("c/{n}"), pattern(4, 300)).await.unwrap();
    }
    assert_eq!(get(&rig.s3, "a/rewritten").await.unwrap(), pattern(2, 300));
    put_if(&rig.s3, "a/rewritten", "x", PutMode::Update(version.into())).await.unwrap();
}

#[tokio::test]
async fn two_buckets_cannot_share_a_directory() {
    let rig = Rig::new(NOTHING).await;
    assert!(Server::start(([127, 0, 0, 1], 0).into(), rig.data.path(), NOTHING).await.is_err());
}

#[tokio::test]
async fn rewriting_a_key_reuses_its_space() {
    let rig = Rig::new(NOTHING).await;
    for seed in 0..50 {
        put(&rig.s3, "k", pattern(seed, 200_000)).await.unwrap();
    }
    assert!(disk_bytes(&rig) < 500_000);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn deleted_objects_give_their_space_back_and_spare_their_neighbours() {
    let rig = Rig::new(NOTHING).await;
    for n in 0..20 {
        put(&rig.s3, &n.to_string(), pattern(n, 1_000_000)).await.unwrap();
    }
    for n in (0..20).filter(|&n| n != 7) {
        rig.s3.delete(&n.to_string().into()).await.unwrap();
    }
    until(async || disk_bytes(&rig) < 1_500_000).await;
    let rig = rig.restart().await;
    assert_eq!(keys(&rig.s3).await, ["7"]);
    assert!(get(&rig.s3, "7").await.unwrap() == pattern(7, 1_000_000));
}
