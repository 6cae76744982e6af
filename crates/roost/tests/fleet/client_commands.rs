//! The commands that speak to a running fleet.

use std::collections::BTreeSet;
use std::fs;
use std::process::Stdio;
use std::time::UNIX_EPOCH;

use futures::{StreamExt, stream};
use roost_format::{DatabaseRecord, Life, Stored, keys};
use roost_layout as layout;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Fleet, Issuer, roost, run};
use crate::whole_databases::{file_of_notes, notes_in};

#[tokio::test]
async fn sql_prints_tables_or_json_and_stops_at_the_first_error() {
    let fleet = Fleet::start(1).await;
    let script = "CREATE TABLE notes (body, n); INSERT INTO notes VALUES ('a;b', 10), (NULL, 2); SELECT * FROM notes";
    assert_eq!(
        fleet.roost(&["sql", "a", script]).await.ok(),
        "body  n\n----  --\na;b   10\nNULL   2\n"
    );
    let values = fleet.roost(&[
        "sql",
        "a",
        "SELECT ? AS t, 9007199254740993 AS i, -9e999 AS f, x'00ff' AS b",
        "--arg",
        "it's",
        "--json",
    ]);
    let expected = r#"{"columns":["t","i","f","b"],"rows":[["it's",9007199254740993,-1e999,{"base64":"AP8="}]],"changes":0}"#;
    assert_eq!(values.await.ok().trim(), expected);

    let failing =
        "DELETE FROM notes WHERE n = 2; BEGIN; DELETE FROM notes; SELECT nonsense; COMMIT";
    fleet.roost(&["sql", "a", failing]).await.fails(1, "no such column: nonsense");
    fleet.roost(&["sql", "a", "BEGIN; DELETE FROM notes"]).await.fails(1, "rolled back");
    assert_eq!(fleet.db(0, "a").notes().await, ["a;b"]);
}

#[tokio::test]
async fn nothing_in_a_database_can_send_the_terminal_an_order() {
    let fleet = Fleet::start(1).await;
    let evil = "\x1b]0;x\x07\u{9b}2J\r\u{202e}";
    let script = format!(
        "CREATE TABLE \"{evil}\" (\"{evil}\" DEFAULT '{evil}'); INSERT INTO \"{evil}\" DEFAULT VALUES;\n\
         .tables\n.schema\nSELECT * FROM \"{evil}\"; SELECT * FROM \"no {evil}\";"
    );
    for args in [&["shell", "a"][..], &["shell", "a", "--json"]] {
        let ran = run(&mut fleet.command(args), &script).await.fails(1, "no such table");
        assert!(ran.out.matches("2J").count() >= 6, "{ran:?}");
        assert!((ran.out + &ran.err).chars().all(|c| c == '\n' || matches!(c, ' '..='~')));
        fleet.roost(&["delete", "a"]).await.ok();
    }
}

#[tokio::test]
async fn a_piped_script_keeps_its_transactions_and_stops_at_its_first_error() {
    let fleet = Fleet::start(2).await;
    let script = "CREATE TABLE notes (\n  body\n);\n-- a comment\n\
        CREATE TRIGGER twice AFTER INSERT ON notes WHEN new.body = 'a' BEGIN\n INSERT INTO notes VALUES ('b');\nEND;\n\
        BEGIN;\nINSERT INTO notes VALUES ('a');\nCOMMIT;\n.tables\nBEGIN; DELETE FROM notes; ROLLBACK;\n\
        SELECT count(*) AS n FROM notes";
    assert_eq!(run(&mut fleet.command(&["shell", "a"]), script).await.ok(), "notes\nn\n-\n2\n");
    let failing = "BEGIN;\nDELETE FROM notes;\nnonsense;\nCOMMIT;\n";
    run(&mut fleet.command(&["shell", "a"]), failing).await.fails(1, "line 3");
    run(&mut fleet.command(&["shell", "a"]), "BEGIN; DELETE FROM notes;")
        .await
        .fails(1, "rolled back");
    assert_eq!(fleet.db(1, "a").notes().await, ["a", "b"]);
}

#[tokio::test]
async fn a_shell_carries_on_when_its_node_and_its_databases_owner_is_killed() {
    let mut fleet = Fleet::start(3).await;
    fleet.db(0, "a").create_notes().await;
    let (owner, other) = fleet.owner_and_other("a").await;
    let urls = format!("--url=http://{},http://{}", fleet.address(owner), fleet.address(other));
    let mut shell = fleet.command(&["shell", "a", "--json", &urls]);
    let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, output) = (shell.stdin.take().unwrap(), shell.stdout.take().unwrap());
    let mut results = BufReader::new(output).lines();
    input.write_all(b"INSERT INTO notes VALUES ('before');\n").await.unwrap();
    results.next_line().await.unwrap().unwrap();
    fleet.kill_and_wipe(owner).await;
    input.write_all(b"INSERT INTO notes VALUES ('after');\n").await.unwrap();
    drop(input);
    assert!(shell.wait().await.unwrap().success());
    assert_eq!(fleet.db(other, "a").notes().await, ["before", "after"]);
}

/// The URL of a proxy that passes on only the first `bytes` of a reply, and then hangs up.
async fn cutting_proxy(fleet: &Fleet, bytes: u64) -> String {
    let (listener, node) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), fleet.address(0));
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut node = TcpStream::connect(node).await.unwrap();
            let ((mut request, mut to_client), (reply, mut to_node)) =
                (client.split(), node.split());
            let mut start = reply.take(bytes);
            tokio::select! {
                _ = copy(&mut request, &mut to_node) => {}
                _ = copy(&mut start, &mut to_client) => {}
            }
        }
    });
    url
}

#[tokio::test]
async fn a_request_whose_reply_is_lost_is_sent_again_and_applies_once() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    let proxy = cutting_proxy(&fleet, 1).await;
    let both = format!("--url={proxy},http://{}", fleet.address(0));
    fleet.roost(&["sql", "a", "INSERT INTO notes VALUES ('once')", &both]).await.ok();
    fleet.roost(&["fork", "a", "b", &both]).await.ok();
    fleet.roost(&["delete", "a", &both]).await.ok();
    let in_doubt =
        ["sql", "b", "INSERT INTO notes VALUES ('doubt')", "--url", &proxy, "--patience=300ms"];
    fleet.roost(&in_doubt).await.fails(6, "may or may not");
    assert_eq!(fleet.db(0, "b").notes().await, ["once", "doubt"]);
}

/// Runs a command whose first copy a proxy keeps, without an answer, and returns that copy.
async fn with_first_copy_kept(fleet: &Fleet, words: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls =
        format!("--url=http://{},http://{}", listener.local_addr().unwrap(), fleet.address(0));
    let keep = async {
        let (mut client, mut copy) =
            (BufReader::new(listener.accept().await.unwrap().0), String::new());
        while !copy.ends_with("\r\n\r\n") {
            assert_ne!(client.read_line(&mut copy).await.unwrap(), 0);
        }
        copy
    };
    let command = format!("{words} {urls}");
    let (copy, ran) = tokio::join!(keep, fleet.operate(&command));
    ran.ok();
    copy
}

/// Returns the status of its reply.
async fn deliver(fleet: &Fleet, copy: &str) -> String {
    let mut node = BufReader::new(TcpStream::connect(fleet.address(0)).await.unwrap());
    node.write_all(copy.as_bytes()).await.unwrap();
    let mut line = String::new();
    node.read_line(&mut line).await.unwrap();
    line.split(' ').nth(1).unwrap().to_owned()
}

#[tokio::test]
async fn a_late_copy_of_an_order_to_resume_does_not_undo_a_later_suspension() {
    let mut fleet = Fleet::start(1).await;
    let copy = with_first_copy_kept(&fleet, "tenant resume a").await;
    fleet.operate("tenant suspend a").await.ok();
    fleet.kill_and_wipe(0).await;
    fleet.start_node(0).await;
    assert_eq!(deliver(&fleet, &copy).await, "200");
    assert_eq!(fleet.get(0, "/tenants").await.json()["tenants"][0]["suspended"], true);
}

#[tokio::test]
async fn a_command_dates_each_copy_so_that_none_outlives_its_key() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    let copy = with_first_copy_kept(&fleet, "delete a").await;
    let date = copy.lines().find_map(|line| line.strip_prefix("roost-not-after: ")).unwrap();
    let left_s = date.parse::<u64>().unwrap() - UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!(left_s <= 480);

    // As it would be ten minutes later, when its key is forgotten.
    let past = (date.parse::<u64>().unwrap() - 600).to_string();
    let late = copy.replace(date, &past).replace("idempotency-key: ", "idempotency-key: other");
    fleet.db(0, "a").create_notes().await;
    assert_eq!(deliver(&fleet, &late).await, "412");
    assert_eq!(fleet.get(0, "/db/a").await.status, 200);
}

#[tokio::test]
async fn operators_who_set_different_limits_at_once_undo_none_of_each_others() {
    let fleet = Fleet::start(2).await;
    let set = async |limit| fleet.operate(&format!("tenant quota a {limit}")).await.ok();
    tokio::join!(set("--rate 1"), set("--databases 2"), set("--storage 3MB"));
    let quota = json!({ "requests_per_s": 1, "databases": 2, "bytes": 3_000_000, "prefix": "a." });
    assert_eq!(fleet.get(0, "/tenants").await.json()["tenants"][0]["quota"], quota);
}

/// Answers by itself the requests that have `part` in them, and passes for a node in that.
async fn answering_proxy(fleet: &Fleet, part: &'static str, status: u16, body: &str) -> String {
    let (listener, node) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), fleet.address(0));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let rest = format!("content-length: {}\r\n\r\n{body}", body.len());
    let serve = async move |mut client: TcpStream| {
        let (from, to) = (client.peer_addr()?, client.local_addr()?);
        let answer = format!("HTTP/1.1 {status} \r\nroost-connection: {from} {to}\r\n{rest}");
        let mut node = TcpStream::connect(node).await?;
        let (mut request, mut reply) = ([0; 4096], [0; 4096]);
        loop {
            tokio::select! {
                read = client.read(&mut request) => match &request[..read?] {
                    [] => return std::io::Result::Ok(()),
                    it if String::from_utf8_lossy(it).contains(part) => client.write_all(answer.as_bytes()).await?,
                    it => node.write_all(it).await?,
                },
                read = node.read(&mut reply) => client.write_all(&reply[..read?]).await?,
            }
        }
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let serve = serve.clone();
            tokio::spawn(async move { serve(client).await });
        }
    });
    url
}

#[tokio::test]
async fn a_new_quota_is_measured_though_a_node_has_not_heard_of_it() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a.old").create_notes().await;
    let url = answering_proxy(&fleet, "GET /tenants ", 200, r#"{"tenants":[]}"#).await;
    fleet.operate(&format!("tenant quota a --databases 3 --url {url}")).await.ok();
    assert_eq!(fleet.get(0, "/tenants/a").await.json()["stored"]["databases"], 1);
}

#[tokio::test]
async fn a_quota_that_was_set_is_not_called_unexecuted_if_its_recount_fails() {
    let fleet = Fleet::start(1).await;
    let refusal = r#"{"code":"RETRY","message":"no"}"#;
    let url = answering_proxy(&fleet, "POST /tenants/a/recount", 503, refusal).await;
    let command = format!("tenant quota a --databases 3 --patience 2s --url {url}");
    fleet.operate(&command).await.fails(1, "the quota is set");
}

#[tokio::test]
async fn a_script_that_has_committed_something_is_not_called_unexecuted() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    let refusal = r#"{"code":"RETRY","message":"no"}"#;
    let url = format!("--url={}", answering_proxy(&fleet, "'refused'", 503, refusal).await);
    let shell = || fleet.command(&["shell", "a", "--patience=2s", &url]);
    run(&mut shell(), "SELECT 'refused';").await.fails(5, "not executed");
    let script = "INSERT INTO notes (body) VALUES ('stays');\nSELECT 'refused';";
    run(&mut shell(), script).await.fails(1, "what it had committed stays: line 2");
    assert_eq!(fleet.db(0, "a").notes().await, ["stays"]);
}

#[tokio::test]
async fn a_proxys_refusal_of_a_repeat_leaves_the_first_copy_in_doubt() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (first, second) = (cutting_proxy(&fleet, 1).await, listener.local_addr().unwrap());
    let refuse = async {
        let mut client = listener.accept().await.unwrap().0;
        assert_ne!(client.read(&mut [0; 4096]).await.unwrap(), 0);
        client.write_all(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n").await.unwrap();
        client
    };
    let delete = ["delete", "a", &format!("--url={first},http://{second}")];
    tokio::join!(refuse, fleet.roost(&delete)).1.fails(6, "may or may not");
}

#[tokio::test]
async fn a_refusal_says_that_nothing_applied_only_if_no_proxy_can_have_sent_another_copy() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let token = format!("--token={}", issuer.token("--prefix a --tenant acme").await);
    let proxy = format!("--url={}", cutting_proxy(&fleet, u64::MAX).await);
    fleet.roost(&["sql", "a", "CREATE TABLE t (x)", &token, &proxy]).await.ok();
    // The owner would have found an earlier copy of the first, and no node takes the second.
    fleet.roost(&["fork", "absent", "a2", &token, &proxy]).await.fails(3, "absent");
    fleet.roost(&["sql", "b", "SELECT 1", &token, &proxy]).await.fails(4, "does not cover");

    fleet.operate("tenant suspend acme").await.ok();
    let insert = ["sql", "a", "INSERT INTO t VALUES (1)", &token, &proxy];
    fleet.roost(&insert).await.fails(6, "suspended");
    fleet.roost(&insert[..4]).await.fails(4, "suspended");
    fleet.roost(&["export", "a", "out", &token, &proxy]).await.fails(4, "suspended");
}

#[tokio::test]
async fn a_command_whose_clock_is_behind_dates_its_next_copy_by_the_nodes() {
    const NODE_TIME: u64 = 1 << 34;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("--url=http://{}", listener.local_addr().unwrap());
    let answer = async |status: u16, body: String| {
        let (mut client, mut head) = (listener.accept().await.unwrap().0, [0; 4096]);
        assert_ne!(client.read(&mut head).await.unwrap(), 0);
        client.write_all(format!("HTTP/1.0 {status} \r\n\r\n{body}").as_bytes()).await.unwrap();
        let head = String::from_utf8_lossy(&head).into_owned();
        head.lines().find_map(|line| line.strip_prefix("roost-not-after: ")?.parse::<u64>().ok())
    };
    let node = async {
        answer(412, format!(r#"{{"code":"TOO_LATE","message":"late","now":{NODE_TIME}}}"#)).await;
        answer(200, r#"{"name":"a"}"#.into()).await
    };
    let mut command = roost();
    let (date, ran) = tokio::join!(node, run(command.args(["delete", "a", "--yes", &url]), ""));
    ran.ok();
    assert_eq!(date, Some(NODE_TIME + 480));
}

#[tokio::test]
async fn no_answer_of_a_proxys_own_is_taken_for_a_nodes() {
    let fleet = Fleet::start(1).await;
    let problem = r#"{"code":"Gateway","message":"no"}"#;
    let busy = r#"{"code":"OVERLOADED","message":"this copy was not executed"}"#;
    let cases: [&[_]; _] = [
        &[(429, busy)],
        &[(403, "")],
        &[(504, problem)],
        &[(524, "")],
        &[(200, r#"{"na"#)],
        &[(502, ""), (404, problem)],
    ];
    for answers in cases {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("--url=http://{}", listener.local_addr().unwrap());
        let answer = async {
            for (status, body) in answers.iter().cycle() {
                let mut client = listener.accept().await.unwrap().0;
                assert_ne!(client.read(&mut [0; 4096]).await.unwrap(), 0);
                let reply = format!("HTTP/1.0 {status} Proxy\r\n\r\n{body}");
                client.write_all(reply.as_bytes()).await.unwrap();
            }
        };
        let delete = ["delete", "a", &url, "--patience=1ms"];
        tokio::select! {
            () = answer => unreachable!(),
            ran = fleet.roost(&delete) => ran.fails(6, "may or may not"),
        };
    }
}

#[tokio::test]
async fn files_go_in_and_out_and_an_export_that_breaks_off_leaves_the_old_file() {
    let fleet = Fleet::start(2).await;
    let file = file_of_notes("", 300);
    fs::write(fleet.file("in"), &file).unwrap();
    fs::write(fleet.file("out"), "old").unwrap();
    assert_eq!(
        fleet.roost(&["import", "a", "in", "--json"]).await.json()["size_bytes"],
        file.len()
    );
    fleet.roost(&["import", "a", "out"]).await.fails(1, "nothing changed");
    fs::write(fleet.file("in-wal"), "frames").unwrap();
    fleet.roost(&["import", "a", "in"]).await.fails(1, "VACUUM INTO");
    fleet.roost(&["fork", "a", "b"]).await.ok();
    fleet.roost(&["fork", "a", "b"]).await.fails(1, "There is a database named b");
    fleet.roost(&["delete", "a"]).await.ok();

    let files = || fs::read_dir(fleet.file("")).unwrap().count();
    let (before, proxy) = (files(), cutting_proxy(&fleet, 100_000).await);
    fleet.roost(&["export", "a", "out", "--json"]).await.fails(3, r#""code":"NO_SUCH_DATABASE""#);
    fleet
        .roost(&["export", "b", "out", "--url", &proxy, "--patience=300ms"])
        .await
        .fails(5, "no whole answer");
    assert_eq!((files(), fs::read(fleet.file("out")).unwrap()), (before, b"old".to_vec()));
    fleet
        .roost(&["export", "b", "out", &format!("--url={proxy},http://{}", fleet.address(1))])
        .await
        .ok();
    assert_eq!(notes_in(&fs::read(fleet.file("out")).unwrap()), notes_in(&file));

    let outline = fleet.roost(&["inspect", "b", "--json"]).await.json();
    assert_eq!(outline["size_bytes"], file.len());
    let layer = outline["layers"][0]["key"].as_str().unwrap();
    assert_eq!(
        outline["layers"][0]["stored_bytes"],
        fleet.objects().get(layer).await.unwrap().len()
    );
    assert!(fleet.roost(&["inspect", "b"]).await.ok().contains(layer));
    assert_eq!(fleet.roost(&["inspect", "a", "--json"]).await.json()["deleted"], true);
    fleet.roost(&["inspect", "c"]).await.fails(3, "no database named c");
    assert!(fleet.roost(&["status"]).await.ok().contains("of 2 nodes serving"));
}

#[tokio::test]
async fn a_listing_goes_through_many_pages_and_leaves_out_what_is_deleted() {
    let fleet = Fleet::start(2).await;
    let objects = fleet.objects();
    let mut expected: Vec<_> = (0..1100).map(|number| format!("old-{number}")).collect();
    let store = async |name: &String| {
        let life = Life::drawn(|| 1);
        let record = DatabaseRecord { life, ..DatabaseRecord::unused(name.parse().unwrap()) };
        objects.set(&keys::database(&record.name), Some(record.encode().into())).await;
    };
    stream::iter(&expected).for_each_concurrent(16, &store).await;
    objects.set(layout::STRAY_AMONG_RECORDS, Some(Vec::new())).await;
    for name in ["new-gone", "new-read", "new-back"] {
        fleet.db(0, name).create_notes().await;
        fleet.roost(&["delete", name]).await.ok();
    }
    fleet.db(0, "new-read").run(&["SELECT 1"]).await;
    fleet.db(0, "new-back").create_notes().await;
    expected.push("new-back".into());

    let list = async |args: &[&str]| -> Vec<String> {
        fleet.roost(&[&["list"], args].concat()).await.ok().lines().map(String::from).collect()
    };
    let all = list(&[]).await;
    assert_eq!(BTreeSet::from_iter(&all), BTreeSet::from_iter(&expected));
    assert_eq!(list(&["--after", &all[9], "--limit=3"]).await, all[10..13]);
    let bucket = format!("--bucket={}", fleet.setting("ROOST_BUCKET").unwrap());
    assert_eq!(list(&["--prefix=new", &bucket]).await, ["new-back"]);
    assert_eq!(list(&["--prefix=new", "--deleted"]).await.len(), 3);
    assert_eq!(
        fleet.get(0, "/db?prefix=new").await.json(),
        json!({"databases": ["new-back"], "next": null})
    );
    let long = fleet.get(0, "/db?prefix=old-1099&long=true").await.json();
    let (details, now) = (&long["details"][0], std::time::UNIX_EPOCH.elapsed().unwrap());
    assert_eq!((&details["name"], &details["size_bytes"]), (&json!("old-1099"), &json!(0)));
    assert!(now.as_secs().abs_diff(details["written_ms"].as_u64().unwrap() / 1000) < 900);
    let line = list(&["--prefix=new", "--long"]).await.concat();
    assert!(line.contains("awake") && line.ends_with(" new-back"), "{line}");
    for query in [
        "long=1",
        "after=../x",
        "limit=0",
        "limit=64001",
        "idle=",
        "idle=30",
        "idle=0s",
        "prefix=a/b",
        "what=1",
    ] {
        assert_eq!(fleet.get(0, &format!("/db?{query}")).await.refusal().0, 400);
    }
}

#[tokio::test]
async fn idle_databases_are_shown_and_deleted_only_when_told() {
    let fleet = Fleet::start(1).await;
    for name in ["trial-1", "trial-2", "other"] {
        let life = Life::drawn(|| 1);
        let record = DatabaseRecord { life, ..DatabaseRecord::unused(name.parse().unwrap()) };
        fleet.objects().set(&keys::database(&record.name), Some(record.encode().into())).await;
    }
    fleet.db(0, "trial-busy").create_notes().await;
    let lines = async |args: &[&str]| fleet.roost(args).await.ok().lines().count();
    let aged = async {
        while lines(&["delete", "--prefix=", "--idle=1s"]).await < 3 {
            tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(50), aged).await.unwrap();
    assert_eq!(lines(&["delete", "--prefix=trial-", "--idle=1h", "--yes"]).await, 0);
    fleet.roost(&["delete", "--prefix=trial-", "--yes"]).await.fails(2, "--idle");
    fleet.roost(&["delete", "--idle=1s", "--yes"]).await.fails(2, "--prefix");
    fleet.roost(&["delete", "other", "--idle=1h", "--yes"]).await.fails(2, "cannot be used");
    fleet.roost(&["delete", "--prefix=", "--idle=0s", "--yes"]).await.fails(2, "at least");
    assert_eq!(lines(&["list"]).await, 4);
    assert_eq!(lines(&["delete", "--prefix=trial-", "--idle=1s", "--yes"]).await, 2);
    let left = fleet.roost(&["list"]).await.ok();
    assert_eq!(BTreeSet::from_iter(left.lines()), BTreeSet::from(["other", "trial-busy"]));
}

#[tokio::test]
async fn a_token_that_is_missing_or_too_weak_is_told_from_any_other_failure() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    // Too large to have been sent by the time that it is refused.
    fs::write(fleet.file("in"), file_of_notes("", 5000)).unwrap();
    let token = issuer.token("--db a").await;
    let with_token =
        async |args: &[&str]| run(fleet.command(args).env("ROOST_TOKEN", &token), "").await;
    fleet.roost(&["import", "a", "in"]).await.fails(4, "ROOST_TOKEN");
    with_token(&["sql", "a", "SELECT 1"]).await.ok();
    with_token(&["import", "b", "in"]).await.fails(4, "does not cover");
    for about_fleet in [&["list"][..], &["inspect", "a"], &["status"]] {
        with_token(about_fleet).await.fails(4, "--admin");
    }
    assert_eq!(fleet.roost(&["list", "--token", &issuer.token("--admin").await]).await.ok(), "a\n");
}

#[tokio::test]
async fn a_wrong_address_says_what_to_do_at_once() {
    run(roost().args(["status", "--url=http://127.0.0.1:1"]), "").await.fails(5, "roost dev");
    run(roost().args(["status", "--url=http://127.0.0.1:1/db/a/"]), "").await.fails(2, "leave out");
    run(roost().args(["sql", "a/b", "SELECT 1"]), "").await.fails(2, "a database name is");
}
