//! More callers than file descriptors. The limit is the process's, so this test has one to itself.

use std::net::SocketAddr;
use std::time::Duration;

use roost_bucket::{BucketConfig, Server};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

const FILES: u64 = 128;

/// Makes one request, and returns its connection and the head of its reply.
async fn put(bucket: SocketAddr) -> (BufReader<TcpStream>, String) {
    let mut caller = BufReader::new(TcpStream::connect(bucket).await.unwrap());
    caller.write_all(b"PUT /test/k HTTP/1.1\r\ncontent-length: 1\r\n\r\nx").await.unwrap();
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert_ne!(caller.read_line(&mut head).await.unwrap(), 0, "it hung up after {head:?}");
    }
    (caller, head)
}

#[tokio::test]
async fn callers_that_never_hang_up_leave_room_for_others() {
    // The bucket goes by the limit at its start. After that the callers need descriptors too.
    let usual = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(FILES), ..usual }).unwrap();
    let (data, config) = (tempfile::tempdir().unwrap(), BucketConfig::inject_nothing());
    let server = Server::start(([127, 0, 0, 1], 0).into(), data.path(), config).await.unwrap();
    setrlimit(Resource::Nofile, usual).unwrap();

    let mut callers = Vec::new();
    for _ in 0..2 * FILES {
        let answered = timeout(Duration::from_secs(30), put(server.address())).await;
        callers.push(answered.expect("the bucket has no room for another caller"));
    }

    assert!(callers.iter().all(|(_, head)| head.starts_with("HTTP/1.1 200")));
    assert!(!callers[0].1.contains("connection: close"), "there was room for the first to stay");
    assert_eq!(server.control().stats().await.unwrap().own_failures, 0);
}
