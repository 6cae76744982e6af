//! Racing writers and readers.

use std::collections::BTreeSet;

use futures::future::join_all;
use object_store::{Error, ObjectStoreExt, PutMode, UpdateVersion};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn one_of_many_racing_creates_wins() {
    let rig = Rig::new(NOTHING).await;
    for round in 0..200 {
        let racers = (0..16).map(|racer| {
            let (s3, key) = (rig.s3.clone(), format!("log/{round}"));
            tokio::spawn(async move {
                match put_if(&s3, &key, pattern(racer, 5_000), PutMode::Create).await {
                    Ok(_) => Some(racer),
                    Err(Error::AlreadyExists { .. }) => None,
                    Err(error) => panic!("{error}"),
                }
            })
        });
        let winners: Vec<_> = join_all(racers).await.into_iter().flat_map(Result::unwrap).collect();
        assert_eq!(winners.len(), 1, "round {round} was won by {winners:?}");
        assert!(get(&rig.s3, &format!("log/{round}")).await.unwrap() == pattern(winners[0], 5_000));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn racing_swaps_never_win_the_same_value() {
    const RACERS: u64 = 12;
    const WINS_EACH: u64 = 50;
    let rig = Rig::new(NOTHING).await;
    put(&rig.s3, "counter", "0").await.unwrap();
    let racers = (0..RACERS).map(|_| {
        let s3 = rig.s3.clone();
        tokio::spawn(async move {
            let mut won = Vec::new();
            while won.len() < WINS_EACH as usize {
                let found = s3.get(&"counter".into()).await.unwrap();
                let seen = UpdateVersion { e_tag: found.meta.e_tag.clone(), version: None };
                let value: u64 = serde_json::from_slice(&found.bytes().await.unwrap()).unwrap();
                match put_if(&s3, "counter", (value + 1).to_string(), PutMode::Update(seen)).await {
                    Ok(_) => won.push(value),
                    Err(Error::Precondition { .. }) => {}
                    Err(error) => panic!("{error}"),
                }
            }
            won
        })
    });
    let won: BTreeSet<_> = join_all(racers).await.into_iter().flat_map(Result::unwrap).collect();
    assert!(won.into_iter().eq(0..RACERS * WINS_EACH));
    assert_eq!(get(&rig.s3, "counter").await.unwrap(), (RACERS * WINS_EACH).to_string());
}

#[tokio::test]
async fn a_download_keeps_its_version_while_the_key_is_rewritten() {
    // Larger than the socket buffers, so that most of it is read from disk after the rewrites.
    const SIZE: usize = 48 << 20;
    let rig = Rig::new(NOTHING).await;
    put(&rig.s3, "k", pattern(0, SIZE)).await.unwrap();
    let download = rig.s3.get(&"k".into()).await.unwrap();
    for seed in 1..3 {
        put(&rig.s3, "k", pattern(seed, SIZE)).await.unwrap();
    }
    rig.s3.delete(&"k".into()).await.unwrap();
    assert!(download.bytes().await.unwrap() == pattern(0, SIZE));
}
