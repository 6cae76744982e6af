//! What `serve` refuses, and how `dev` starts and stops.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;

use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Child;

use crate::harness::{Db, Issuer, roost, run, signal, until};
use crate::stored_buckets::StoredBucket;

/// What `serve` says as it fails. Its settings come from the environment, and `flags` override them.
async fn refusal(flags: &[&str]) -> String {
    let data = tempfile::tempdir().unwrap();
    let mut serve = roost();
    serve.arg("serve").args(flags).env("ROOST_DATA", data.path()).env("ROOST_BUCKET", "s3://roost");
    serve.env("ROOST_LISTEN", "127.0.0.1:0").env("ROOST_PEER_LISTEN", "127.0.0.1:0");
    let output = serve.env("ROOST_ENDPOINT", "http://127.0.0.1:1").output().await.unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn serve_refuses_unsafe_settings_and_says_what_to_do() {
    assert!(refusal(&["--listen=0.0.0.0:0"]).await.contains("--insecure"));
    assert!(refusal(&["--peer-listen=0.0.0.0:0"]).await.contains("--insecure"));
    assert!(refusal(&["--peer-listen=0.0.0.0:0", "--insecure"]).await.contains("--advertise"));
    assert!(refusal(&["--keys=/dev/null"]).await.contains("roost token keygen"));
    assert!(refusal(&["--tls-cert=/dev/null"]).await.contains("--tls-key"));
    assert!(refusal(&["--tls-cert=/dev/null", "--tls-key=/dev/null"]).await.contains("PEM"));
    assert!(refusal(&["--bucket=roost"]).await.contains("s3://NAME"));
    assert!(refusal(&["--zone="]).await.contains("1 to 64 bytes"));
}

#[tokio::test]
async fn a_switch_may_be_set_to_1_in_the_environment() {
    let switches = ["ROOST_INSECURE", "ROOST_SQLITE_VEC"].map(|name| (name, "1"));
    let mut serve = roost();
    serve.args(["serve", "--bucket=s3://roost", "--data=unused", "--listen=127.0.0.1:0"]);
    run(serve.arg("--peer-listen=0.0.0.0:0").envs(switches), "").await.fails(1, "--advertise");
}

#[tokio::test]
async fn serve_and_doctor_refuse_a_store_that_ignores_conditions() {
    let store = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("--endpoint=http://{}", store.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = store.accept().await {
            tokio::spawn(async move {
                let yes = b"HTTP/1.1 200 OK\r\netag: \"1\"\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
                stream.read_u8().await?;
                stream.write_all(yes).await?;
                stream.read_to_end(&mut Vec::new()).await
            });
        }
    });
    assert!(refusal(&[&endpoint]).await.contains("does not enforce conditional writes"));
    let doctor = run(roost().args(["doctor", "--bucket=s3://roost", &endpoint]), "").await;
    assert!(
        doctor.fails(8, "do not run a fleet").out.contains("does not enforce conditional writes")
    );
}

/// Returns the addresses of the two nodes, and then of the bucket.
async fn dev(data: &Path, flags: &[&str]) -> (Child, Vec<SocketAddr>) {
    let mut dev = roost();
    dev.args(["dev", "--nodes=2", "--port=0", "--data"])
        .arg(data)
        .args(flags)
        .stdout(Stdio::piped());
    let mut dev = dev.spawn().unwrap();
    let mut lines = BufReader::new(dev.stdout.as_mut().unwrap()).lines();
    let mut addresses = Vec::new();
    while addresses.len() < 3 {
        let line = lines.next_line().await.unwrap().expect("dev is running");
        let urls = line.split(' ').filter_map(|word| word.strip_prefix("http://"));
        addresses.extend(urls.map(|address| address.parse::<SocketAddr>().unwrap()));
    }
    (dev, addresses)
}

async fn all_close(addresses: &[SocketAddr]) {
    for address in addresses {
        until("a process to exit", async || TcpStream::connect(address).await.is_err()).await;
    }
}

#[tokio::test]
async fn dev_keeps_its_data_and_leaves_no_process_behind_however_it_ends() {
    let data = tempfile::tempdir().unwrap();
    let (mut first, addresses) = dev(data.path(), &[]).await;
    Db::new(addresses[0], "a").run(&["CREATE TABLE notes AS SELECT 'kept' AS body"]).await;
    signal(&first, Signal::INT);
    assert!(first.wait().await.unwrap().success());
    all_close(&addresses).await;

    let (mut second, addresses) = dev(data.path(), &[]).await;
    assert_eq!(Db::new(addresses[1], "a").notes().await, ["kept"]);
    second.kill().await.unwrap();
    all_close(&addresses).await;
}

#[tokio::test]
async fn dev_has_sqlite_vec_only_if_it_is_asked_for() {
    for (flags, found) in [(&[][..], "0"), (&["--sqlite-vec"], "1")] {
        let data = tempfile::tempdir().unwrap();
        let (_dev, addresses) = dev(data.path(), flags).await;
        let query = "SELECT count(*) FROM pragma_function_list WHERE name = 'vec_version'";
        assert_eq!(Db::new(addresses[0], "a").run(&[query]).await, [found]);
    }
}

#[tokio::test]
async fn dev_opens_a_folder_of_format_1() {
    let data = tempfile::tempdir().unwrap();
    let mut store = roost();
    store.args(["bucket", "--listen=127.0.0.1:0", "--latency=none", "--data"]);
    let mut store = store.arg(data.path().join("bucket")).stdout(Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(store.stdout.as_mut().unwrap()).lines().next_line().await;
    let url = said.unwrap().unwrap().replace("listening on ", "http://");
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    for (key, bytes) in StoredBucket::read("format-1-b536d18").objects {
        let put = client.put(format!("{url}/roost/{key}")).body(bytes).send().await;
        put.unwrap().error_for_status().unwrap();
    }
    store.kill().await.unwrap();

    let mut counts = Vec::new();
    for _ in 0..2 {
        let (mut dev, addresses) = dev(data.path(), &[]).await;
        let db = Db::new(addresses[0], "forked");
        let count = db.call(&["SELECT count(*) FROM notes"]).executed().await.column();
        counts.push(count[0].parse::<u32>().unwrap());
        db.run(&["INSERT INTO notes (body) VALUES ('later')"]).await;
        signal(&dev, Signal::INT);
        assert!(dev.wait().await.unwrap().success());
    }
    assert!(counts[0] > 0 && counts[1] == counts[0] + 1, "{counts:?}");
}

#[tokio::test]
async fn dev_takes_keys() {
    let issuer = Issuer::new().await;
    let keys = format!("--keys={}", issuer.keys_file().display());
    let (_dev, addresses) = dev(&issuer.directory().join("data"), &[&keys]).await;
    let call = Db::new(addresses[1], "a").call(&["SELECT 1"]);
    assert_eq!(call.send().await.status, 401);
    assert_eq!(call.token(&issuer.token("--db a").await).executed().await.column(), ["1"]);
}
