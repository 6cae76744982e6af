//! A bucket to test, and ways to talk to it.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, PutResult, RetryConfig};
use roost_bucket::{BucketConfig, Control, Server, Stats};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

pub const BUCKET: &str = "test";
pub const NOTHING: BucketConfig = BucketConfig::inject_nothing();
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Rig {
    pub server: Server,
    pub control: Control,
    /// Calls as "alice".
    pub s3: AmazonS3,
    pub data: TempDir,
}

impl Rig {
    pub async fn new(config: BucketConfig) -> Self {
        Self::on(TempDir::new().unwrap(), config).await
    }

    pub async fn restart(self) -> Self {
        self.server.stop().await;
        Self::on(self.data, NOTHING).await
    }

    async fn on(data: TempDir, config: BucketConfig) -> Self {
        let server = Server::start(([127, 0, 0, 1], 0).into(), data.path(), config).await.unwrap();
        let s3 = builder(&server, "alice").build().unwrap();
        Self { control: server.control(), s3, server, data }
    }

    pub fn caller(&self, name: &str) -> AmazonS3 {
        builder(&self.server, name).build().unwrap()
    }

    pub async fn stats(&self) -> Stats {
        self.control.stats().await.unwrap()
    }

    pub async fn until_stats(&self, holds: impl Fn(&Stats) -> bool) {
        until(async || holds(&self.stats().await)).await;
    }

    /// Sends a request by hand, and leaves the connection to the test.
    pub async fn send(&self, line: &str, headers: &[&str], body: &[u8]) -> TcpStream {
        let headers: String = headers.iter().map(|header| format!("{header}\r\n")).collect();
        let length = body.len();
        let head = format!(
            "{line} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\
             content-length: {length}\r\n{headers}\r\n"
        );
        let mut stream = TcpStream::connect(self.server.address()).await.unwrap();
        stream.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
        stream
    }

    /// The status and the whole text of the response to a request made by hand.
    pub async fn exchange(&self, line: &str, headers: &[&str], body: &[u8]) -> (u16, String) {
        let mut response = String::new();
        self.send(line, headers, body).await.read_to_string(&mut response).await.unwrap();
        (response[9..12].parse().unwrap(), response)
    }
}

pub fn builder(server: &Server, caller: &str) -> AmazonS3Builder {
    AmazonS3Builder::new()
        .with_endpoint(server.endpoint())
        .with_allow_http(true)
        .with_bucket_name(BUCKET)
        .with_access_key_id(caller)
        .with_secret_access_key("anything")
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
}

pub async fn until(holds: impl AsyncFn() -> bool) {
    let poll = async {
        while !holds().await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, poll).await.expect("the condition never came to hold");
}

pub async fn put(s3: &AmazonS3, key: &str, body: impl Into<Bytes>) -> Result<PutResult, Error> {
    put_if(s3, key, body, PutMode::Overwrite).await
}

pub async fn put_if(
    s3: &AmazonS3,
    key: &str,
    body: impl Into<Bytes>,
    mode: PutMode,
) -> Result<PutResult, Error> {
    s3.put_opts(&key.into(), body.into().into(), mode.into()).await
}

pub async fn get(s3: &AmazonS3, key: &str) -> Option<Bytes> {
    match s3.get(&key.into()).await {
        Err(Error::NotFound { .. }) => None,
        found => Some(found.unwrap().bytes().await.unwrap()),
    }
}

pub async fn keys(s3: &AmazonS3) -> Vec<String> {
    s3.list(None).map_ok(|meta| meta.location.to_string()).try_collect().await.unwrap()
}

/// Bytes in which any shift or mix-up shows.
pub fn pattern(seed: u8, size: usize) -> Bytes {
    (0..size).map(|at| seed.wrapping_add((at % 251) as u8 ^ (at >> 12) as u8)).collect()
}
