//! What a web page can make a browser send to a node that has no keys.

use crate::harness::{Call, Fleet};

#[tokio::test]
async fn a_web_page_cannot_use_a_node_on_loopback() {
    let fleet = Fleet::start(1).await;
    let (db, own) = (fleet.db(0, "a"), format!("http://{}", fleet.address(0)));
    let with = |call: Call, headers: &[(&str, &str)]| {
        headers.iter().fold(call, |call, (name, value)| call.header(name, value))
    };
    let hostile: [&[_]; _] = [
        &[("Origin", "https://evil.example"), ("Content-Type", "text/plain")],
        &[("Origin", "null")],
        &[("Origin", "http://127.0.0.1:1")],
        &[("Origin", "https://evil.example"), ("Upgrade", "websocket"), ("Connection", "Upgrade")],
        &[("Sec-Fetch-Site", "cross-site")],
        &[("Sec-Fetch-Site", "same-site")],
        // After DNS rebinding, the page is of the same origin as its requests.
        &[("Host", "evil.example"), ("Origin", "http://evil.example")],
        &[("Host", "127.0.0.1.evil.example"), ("Sec-Fetch-Site", "same-origin")],
        &[("Host", "localhost.evil.example:8080")],
    ];
    for headers in hostile {
        let get = |path| Call::get(fleet.address(0), path);
        for call in [db.call(&["CREATE TABLE t (x)"]), get("/db/a/file"), get("/db/a/")] {
            let refusal = with(call, headers).send().await.refusal();
            assert_eq!(refusal, (403, "FORBIDDEN".into()), "{headers:?}");
        }
    }
    assert_eq!(fleet.get(0, "/db/a").await.status, 404);

    let harmless: [&[_]; _] = [
        &[("Host", "localhost:8080")],
        &[("Host", "[::1]:8080")],
        &[("Origin", own.as_str())],
        &[("Origin", own.as_str()), ("Sec-Fetch-Site", "same-origin")],
    ];
    for headers in harmless {
        assert_eq!(with(db.call(&["SELECT 1"]), headers).executed().await.column(), ["1"]);
    }
}
