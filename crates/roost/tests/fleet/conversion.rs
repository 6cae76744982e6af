//! What `roost upgrade --to` refuses, and how it goes on after an interruption.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::keys;

use crate::harness::{Fleet, Objects, Ran, run, until};
use crate::stored_buckets::StoredBucket;

impl Fleet {
    fn original_url(&self) -> String {
        self.setting("ROOST_BUCKET").unwrap() + "-original"
    }

    /// A prefix beside the fleet's own.
    pub fn original(&self) -> Objects {
        self.objects_at(&self.original_url())
    }

    /// From the original into the fleet's own prefix.
    pub async fn convert(&self, flags: &[&str]) -> Ran {
        let (from, to) = (self.original_url(), self.setting("ROOST_BUCKET").unwrap());
        self.roost(&[&["upgrade", "--bucket", &from, "--to", &to], flags].concat()).await
    }

    async fn assert_unserved(&self) {
        let serve = ["serve", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--data=n0"];
        run(&mut self.command(&serve), "").await.fails(1, "has not finished");
        let url = self.setting("ROOST_BUCKET").unwrap();
        self.roost(&["list", "--bucket", &url]).await.fails(7, "has not finished");
        let export = ["export", "unconverted", "unconverted.db", "--bucket", &url];
        self.roost(&export).await.fails(7, "has not finished");
    }
}

async fn with_original() -> (Fleet, StoredBucket) {
    let (fleet, stored) = (Fleet::start(0).await, StoredBucket::read("format-1-b536d18"));
    stored.upload(&fleet.original()).await;
    (fleet, stored)
}

fn flipped(bytes: &[u8], at: usize) -> Option<Vec<u8>> {
    let mut bytes = bytes.to_vec();
    bytes[at] ^= 1;
    Some(bytes)
}

#[tokio::test]
async fn a_conversion_that_was_killed_is_not_served_and_two_at_once_finish_it() {
    let (mut fleet, stored) = with_original().await;
    let (before, target) = (fleet.original().all().await, fleet.objects());
    fleet.roost(&["list", "--bucket", &fleet.original_url()]).await.fails(7, "format version 1");
    let is_under_way = async || !target.keys(keys::CREATION_MARKERS).await.is_empty();
    for attempt in 1.. {
        tokio::select! {
            ran = fleet.convert(&["--requests-per-s=30"]) => drop(ran.ok()),
            () = until("the first database", is_under_way) => {}
        }
        if target.get(keys::POLICY).await.is_none() {
            break;
        }
        // On a busy machine it may finish before it is killed, and that would test nothing.
        assert!(attempt < 5, "the conversion was never interrupted");
        for key in target.keys("").await {
            target.set(&key, None).await;
        }
    }
    fleet.assert_unserved().await;
    let (first, second) = join(fleet.convert(&[]), fleet.convert(&[])).await;
    assert!((first.ok() + &second.ok()).contains("Start the nodes"));
    assert!(fleet.original().all().await == before, "the original has changed");

    fleet.add_nodes(1).await;
    stored.check_rows(&fleet, "", &[]).await;
    fleet.roost(&["delete", "forked"]).await.ok();
    assert!(fleet.convert(&[]).await.ok().contains("An earlier run has finished"));
    assert_eq!(fleet.get(0, "/db/forked").await.status, 404);
}

#[tokio::test]
async fn damage_is_named_and_holds_up_the_conversion_until_it_is_restored() {
    type Harm = fn(&[u8]) -> Option<Vec<u8>>;
    let cases: [(&str, Harm); 8] = [
        ("layers/", |bytes| flipped(bytes, bytes.len() - 1)),
        ("layers/", |_| None),
        ("overflow/", |_| None),
        ("packs/", |bytes| flipped(bytes, 5)),
        ("log/", |bytes| flipped(bytes, bytes.len() - 1)),
        ("terms/", |bytes| flipped(bytes, 5)),
        ("entities/", |bytes| flipped(bytes, 5)),
        ("entities/", |_| None),
    ];
    let check = async |(prefix, harm): (&str, Harm)| {
        let (mut fleet, stored) = with_original().await;
        for (key, bytes) in stored.objects.iter().filter(|(key, _)| key.starts_with(prefix)) {
            fleet.original().set(key, harm(bytes)).await;
        }
        let ran = fleet.convert(&[]).await.fails(7, "--accept-damage");
        assert!(ran.out.contains(&format!("DAMAGED {prefix}")), "{ran:?}");
        fleet.assert_unserved().await;

        stored.upload(&fleet.original()).await;
        fleet.convert(&[]).await.ok();
        fleet.add_nodes(1).await;
        stored.check_rows(&fleet, "", &[]).await;
    };
    join_all(cases.map(check)).await;
}

#[tokio::test]
async fn accepted_damage_leaves_its_database_damaged_and_not_empty() {
    let (mut fleet, stored) = with_original().await;
    fleet.original().set(&fleet.original().keys(keys::LAYERS).await[0], None).await;
    assert!(fleet.convert(&["--accept-damage"]).await.ok().contains("as damaged: 1 database."));
    fleet.add_nodes(1).await;
    stored.check_rows(&fleet, "", &["acme.layered"]).await;
    let damaged = fleet.db(0, "acme.layered");
    assert_eq!(damaged.call(&["SELECT 1"]).send().await.refusal(), (500, "DAMAGED".into()));
    fleet.roost(&["delete", "acme.layered"]).await.ok();
    damaged.create_notes().await;
}

#[tokio::test]
async fn a_database_that_is_gone_without_a_trace_is_missed_by_its_wakes() {
    let (fleet, _) = with_original().await;
    let name = "forked".parse().unwrap();
    for key in [keys::database(&name), keys::creation_marker(&name)] {
        fleet.original().set(&key, None).await;
    }
    let ran = fleet.convert(&[]).await.fails(7, "has damage");
    assert!(ran.out.contains("missing or older than the logs"), "{ran:?}");
}

#[tokio::test]
async fn a_fleet_that_renews_a_lease_is_not_converted() {
    let (fleet, stored) = with_original().await;
    let (key, record) = stored.objects.iter().find(|it| it.0.starts_with(keys::TERMS)).unwrap();
    let address = record.windows(10).position(|it| it == b"127.0.0.1:").unwrap();
    // Any change will do for a renewal, and the port's digits are easy to find.
    let renew = async {
        for port in 10_000.. {
            let mut renewed = record[..record.len() - 4].to_vec();
            renewed[address + 10..][..5].copy_from_slice(port.to_string().as_bytes());
            renewed.extend(crc32fast::hash(&renewed).to_le_bytes());
            fleet.original().set(key, Some(renewed)).await;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        ran = fleet.convert(&[]) => drop(ran.fails(1, "still running")),
        () = renew => unreachable!(),
    }
    assert_eq!(fleet.objects().keys("").await, [""; 0]);
}

#[tokio::test]
async fn a_target_in_use_or_overlapping_and_an_original_of_another_format_are_refused() {
    let (mut fleet, _) = with_original().await;
    let (original, own) = (fleet.original_url(), fleet.setting("ROOST_BUCKET").unwrap());
    let upgrade = async |fleet: &Fleet, from: &str, to: &str| {
        fleet.roost(&["upgrade", "--bucket", from, "--to", to]).await
    };
    for to in [&original, &format!("{original}/new"), original.rsplit_once('/').unwrap().0] {
        upgrade(&fleet, &original, to).await.fails(2, "overlap");
    }
    upgrade(&fleet, &own, &original).await.fails(1, "no fleet has ever run");
    fleet.roost(&["upgrade", "--bucket", &original]).await.fails(7, "--to NEW");

    fleet.objects().set("holiday.jpg", Some(vec![1])).await;
    fleet.convert(&[]).await.fails(1, "is not empty: it holds `holiday.jpg`");
    assert_eq!(fleet.objects().keys("").await, ["holiday.jpg"]);
    fleet.add_nodes(1).await;
    fleet.convert(&[]).await.fails(1, "is not empty: it holds `fleet`");
    upgrade(&fleet, &own, &format!("{own}-new")).await.fails(1, "Only format 1");
}
