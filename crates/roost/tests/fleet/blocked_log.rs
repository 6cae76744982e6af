//! A node whose standard error is a pipe that nobody reads.

use std::io::Write;
use std::process::Stdio;

use roost_bucket::{BucketConfig, Server};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

use crate::harness::{Db, PATIENCE, roost, signal};

#[tokio::test]
async fn a_node_whose_log_is_blocked_serves_and_stops() {
    let (_unread, mut log) = std::io::pipe().unwrap();
    fcntl_setfl(&log, OFlags::NONBLOCK).unwrap();
    while log.write(b"\n").is_ok() {}
    fcntl_setfl(&log, OFlags::empty()).unwrap();

    let directory = tempfile::tempdir().unwrap();
    let (any_port, data) = ("127.0.0.1:0".parse().unwrap(), directory.path().join("bucket"));
    let bucket = Server::start(any_port, &data, BucketConfig::inject_nothing()).await.unwrap();
    let mut node = roost()
        .args(["serve", "--bucket=s3://roost/test", "--endpoint", &bucket.endpoint()])
        .args(["--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--threads=1", "--data"])
        .arg(directory.path().join("node"))
        .envs([("AWS_ACCESS_KEY_ID", "n0"), ("AWS_SECRET_ACCESS_KEY", "unused")])
        .stdout(Stdio::piped())
        .stderr(log)
        .spawn()
        .unwrap();

    let life = async {
        let mut line = String::new();
        BufReader::new(node.stdout.as_mut().unwrap()).read_line(&mut line).await.unwrap();
        let address = line.trim().strip_prefix("listening on ").unwrap().parse().unwrap();
        Db::new(address, "a").create_notes().await;
        signal(&node, Signal::TERM);
        node.wait().await.unwrap()
    };
    assert!(timeout(PATIENCE, life).await.unwrap().success());
}
