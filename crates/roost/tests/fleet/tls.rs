//! A node that serves its clients over TLS.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;

use futures::{SinkExt, StreamExt};
use reqwest::{Certificate, Client, ClientBuilder, Version};
use roost_bucket::{BucketConfig, Server};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::Role;

use crate::harness::{Issuer, roost, run, until};

/// Returns a maker of clients that trust only the new certificate.
fn install_certificate(directory: &Path) -> impl Fn() -> ClientBuilder + use<> {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(directory.join("tls.key"), made.signing_key.serialize_pem()).unwrap();
    fs::write(directory.join("tls.crt"), made.cert.pem()).unwrap();
    let root = Certificate::from_der(made.cert.der()).unwrap();
    move || Client::builder().no_proxy().tls_certs_only([root.clone()])
}

#[tokio::test]
async fn clients_get_both_protocols_and_the_latest_certificate_and_stallers_get_nothing() {
    let issuer = Issuer::new().await;
    let (directory, token) = (issuer.directory(), issuer.token("--db a").await);
    let (any_port, config) = ("127.0.0.1:0".parse().unwrap(), BucketConfig::inject_nothing());
    let bucket = Server::start(any_port, &directory.join("bucket"), config).await.unwrap();
    let trusting_first = install_certificate(directory);
    let mut node = roost()
        .current_dir(directory)
        .args(["serve", "--bucket=s3://roost", "--endpoint", &bucket.endpoint(), "--data=data"])
        .args(["--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--threads=2"])
        .args(["--keys=roost.pub", "--tls-cert=tls.crt", "--tls-key=tls.key"])
        .envs([("AWS_ACCESS_KEY_ID", "n0"), ("AWS_SECRET_ACCESS_KEY", "unused")])
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let mut line = String::new();
    BufReader::new(node.stdout.as_mut().unwrap()).read_line(&mut line).await.unwrap();
    let address: SocketAddr = line.trim().strip_prefix("listening on ").unwrap().parse().unwrap();
    let mut staller = TcpStream::connect(address).await.unwrap();
    staller.write_all(b"\x16\x03\x01\x02\x00\x01").await.unwrap();

    let ask = async |client: &Client, scheme| {
        let body = r#"{"requests": [{"type": "execute", "stmt": {"sql": "SELECT 1"}}]}"#;
        let request = client.post(format!("{scheme}://{address}/db/a/v3/pipeline"));
        let reply = request.bearer_auth(&token).body(body).send().await.ok()?;
        Some(reply.error_for_status().ok()?.version())
    };
    let first = trusting_first().build().unwrap();
    until("a reply", async || ask(&first, "https").await == Some(Version::HTTP_2)).await;
    let old_fashioned = trusting_first().http1_only().build().unwrap();
    assert_eq!(ask(&old_fashioned, "https").await, Some(Version::HTTP_11));
    assert_eq!(ask(&first, "http").await, None);

    let handshake = (old_fashioned.get(format!("https://{address}/db/a/")))
        .header("Upgrade", "websocket")
        .header("Sec-WebSocket-Key", "AAAAAAAAAAAAAAAAAAAAAA==")
        .header("Sec-WebSocket-Version", "13");
    let upgraded = handshake.send().await.unwrap().upgrade().await.unwrap();
    let mut socket = WebSocketStream::from_raw_socket(upgraded, Role::Client, None).await;
    socket.send(json!({"type": "hello", "jwt": token}).to_string().into()).await.unwrap();
    assert_eq!(socket.next().await.unwrap().unwrap(), r#"{"type":"hello_ok"}"#.into());

    let url = format!("--url=https://{address}");
    let command = async |flags: &[&str]| {
        run(roost().current_dir(directory).args(["sql", "a", "SELECT 1", &url]).args(flags), "")
            .await
    };
    command(&["--ca=tls.crt", "--token", &token]).await.ok();
    let untrusting = command(&["--token", &token]).await;
    assert!(untrusting.exit != 0 && untrusting.err.contains("--ca"), "{untrusting:?}");

    let second = install_certificate(directory)().build().unwrap();
    until("the new certificate", async || ask(&second, "https").await.is_some()).await;
    assert_eq!(ask(&trusting_first().build().unwrap(), "https").await, None);
    assert!(ask(&first, "https").await.is_some(), "a connection that was open carries on");

    // Far sooner than an idle connection is closed.
    let closed = staller.read_u8();
    assert!(
        tokio::time::timeout(std::time::Duration::from_secs(60), closed).await.unwrap().is_err()
    );
}
