//! Running out of file descriptors. The limit is the process's, so this test has one to itself.

use std::fs::File;
use std::time::Duration;

use roost_bucket::{BucketConfig, Server};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

#[tokio::test]
async fn a_caller_that_finds_no_descriptor_free_is_served_once_there_is_one() {
    let data = tempfile::tempdir().unwrap();
    let config = BucketConfig::inject_nothing();
    let server = Server::start(([127, 0, 0, 1], 0).into(), data.path(), config).await.unwrap();
    let control = server.control();
    control.stats().await.unwrap();

    let limit = Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    let hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    let mut caller: TcpStream = socket.connect(server.address()).await.unwrap();
    caller.write_all(b"PUT /test/k HTTP/1.0\r\ncontent-length: 1\r\n\r\nx").await.unwrap();
    let noticed = async {
        while control.stats().await.unwrap().own_failures == 0 {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(60), noticed).await.unwrap();

    drop(hoard);
    let mut response = String::new();
    caller.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.0 200"), "{response}");
}
