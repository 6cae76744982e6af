//! `roost backup`, and a restore from what it wrote.

use crate::harness::{Fleet, Ran};

async fn back_up(fleet: &Fleet, from: &Fleet, to: &str) -> Ran {
    let endpoint = fleet.setting("ROOST_ENDPOINT").unwrap();
    from.roost(&["backup", "--to", to, "--to-endpoint", &endpoint]).await
}

#[tokio::test]
async fn a_backup_in_another_store_is_served_beside_the_fleet_with_its_keys() {
    let (live, mut vault) = (Fleet::start(2).await, Fleet::start(0).await);
    let to = vault.setting("ROOST_BUCKET").unwrap();
    let insert = async |fleet: &Fleet, key: &str| {
        let sql = format!("INSERT INTO notes VALUES ('{key}')");
        assert_eq!(fleet.db(0, "a").call(&[&sql]).key(key).executed().await.status, 200);
    };
    live.db(0, "a").create_notes().await;
    for key in ["first", "second"] {
        insert(&live, key).await;
        assert!(back_up(&vault, &live, &to).await.ok().contains(": 1 copied"));
    }
    insert(&live, "too late").await;
    vault.roost(&["verify"]).await.ok();

    vault.add_nodes(1).await;
    insert(&vault, "second").await;
    insert(&vault, "third").await;
    back_up(&vault, &live, &to).await.fails(1, "a fleet of its own");
    assert_eq!(vault.db(0, "a").notes().await, ["first", "second", "third"]);
    assert_eq!(live.db(0, "a").notes().await, ["first", "second", "too late"]);
    let epoch = async |fleet: &Fleet| fleet.get(0, "/db/a").await.json()["epoch"].as_u64();
    assert!(epoch(&vault).await > epoch(&live).await);

    let own = live.setting("ROOST_BUCKET").unwrap();
    back_up(&live, &vault, &own).await.fails(1, "is no backup of");
    back_up(&live, &live, &format!("{own}/inside")).await.fails(2, "overlap");
}

#[tokio::test]
async fn fleets_that_are_restored_from_one_original_cannot_write_each_others_backups() {
    let (first, vault) = (Fleet::start(1).await, Fleet::start(0).await);
    first.db(0, "a").create_notes().await;
    let restore = async |note: &str| {
        let mut fleet = Fleet::start(0).await;
        first.back_up_into(&fleet).await.ok();
        fleet.add_nodes(1).await;
        fleet.db(0, "a").run(&[&format!("INSERT INTO notes VALUES ('{note}')")]).await;
        fleet
    };
    let (production, staging) = tokio::join!(restore("paid"), restore("test"));
    production.back_up_into(&vault).await.ok();
    staging.back_up_into(&vault).await.fails(1, "is no backup of");
    assert!(production.back_up_into(&vault).await.ok().contains("1 database"));
}

#[tokio::test]
async fn a_copy_of_a_fleet_cannot_write_its_backup_and_another_address_of_its_store_can() {
    let (mut live, vault) = (Fleet::start(1).await, Fleet::start(0).await);
    live.db(0, "a").create_notes().await;
    live.kill_and_wipe(0).await;
    live.back_up_into(&vault).await.ok();

    // Stores date their objects to the second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let copy = Fleet::start(0).await;
    for (key, bytes) in live.objects().all().await {
        copy.objects().set(&key, bytes).await;
    }
    copy.back_up_into(&vault).await.fails(1, "in another store");

    let [to, to_endpoint] = ["ROOST_BUCKET", "ROOST_ENDPOINT"].map(|it| vault.setting(it).unwrap());
    let alias = live.setting("ROOST_ENDPOINT").unwrap().replace("127.0.0.1", "localhost");
    let command = ["backup", "--endpoint", &alias, "--to", &to, "--to-endpoint", &to_endpoint];
    assert!(live.roost(&command).await.ok().contains("1 unchanged"));
}

#[tokio::test]
async fn generations_are_listed_and_a_database_or_the_fleet_is_restored_from_any() {
    let mut live = Fleet::start(1).await;
    let (vault, restored) =
        ["-vault", "-restored"].map(|it| live.setting("ROOST_BUCKET").unwrap() + it).into();
    live.db(0, "a").create_notes().await;
    for (note, keep) in [("first", "--keep 2"), ("second", ""), ("third", "")] {
        live.db(0, "a").run(&[&format!("INSERT INTO notes VALUES ('{note}')")]).await;
        live.operate(format!("backup --to {vault} {keep}").trim()).await.ok();
    }
    let listed = live.operate(&format!("backup list --bucket {vault} --json")).await.ok();
    let listed: serde_json::Value = serde_json::from_str(&listed).unwrap();
    let rows = listed["generations"].as_array().unwrap().iter();
    assert_eq!(
        Vec::from_iter(rows.map(|it| (&it["generation"], &it["databases"]))),
        [(&2.into(), &1.into()), (&3.into(), &1.into())]
    );
    live.operate(&format!("export a a.sqlite --bucket {vault} --generation 1"))
        .await
        .fails(1, "no generation 1");
    live.operate("verify --generation 2").await.fails(1, "no generation 2");
    live.operate(&format!("backup get settings file --bucket {vault}"))
        .await
        .fails(2, "cannot stand in");
    live.operate("backup").await.fails(2, "--to");

    live.operate(&format!("export a a.sqlite --bucket {vault} --generation 2")).await.ok();
    live.operate("import b a.sqlite").await.ok();
    assert_eq!(live.db(0, "b").notes().await, ["first", "second"]);

    let restore = format!("backup restore --bucket {vault} --generation 2 --to {restored}");
    assert!(live.operate(&restore).await.ok().contains("1 database of generation 2"));
    live.operate(&restore).await.fails(1, "a fleet of its own");
    live.operate(&format!("backup --to {restored}")).await.fails(1, "is not written to");
    assert!(live.operate(&format!("backup --to {vault}")).await.ok().contains("generation 4"));
    live.kill_and_wipe(0).await;
    live.suffix = "-restored";
    live.start_node(0).await;
    assert_eq!(live.db(0, "a").notes().await, ["first", "second"]);
}

#[tokio::test]
async fn a_copy_in_another_store_starts_once_it_is_adopted_and_another_address_of_a_store_at_once()
{
    let mut live = Fleet::start(1).await;
    live.db(0, "a").create_notes().await;
    live.operate("fleet adopt").await.fails(1, "running: n0");
    live.drain(0).await;

    // Stores date their objects to the second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let mut copy = Fleet::start(0).await;
    for (key, bytes) in live.objects().all().await {
        copy.objects().set(&key, bytes).await;
    }
    copy.refused_start(&[]).await.fails(1, "roost fleet adopt");
    copy.operate("fleet adopt --keep-tokens").await.ok();
    assert!(!copy.operate("fleet show").await.ok().contains("refused"));
    copy.start_another().await;
    assert!(copy.db(0, "a").notes().await.is_empty());
    copy.db(0, "a").run(&["INSERT INTO notes VALUES ('own')"]).await;
    assert!(copy.get(0, "/db/a").await.json()["txid"].as_u64() > Some(1 << 36));

    let alias = live.setting("ROOST_ENDPOINT").unwrap().replace("127.0.0.1", "localhost");
    live.flags = vec![&*format!("--endpoint={alias}").leak()].leak();
    live.start_node(0).await;
    assert!(live.db(0, "a").notes().await.is_empty());
}
