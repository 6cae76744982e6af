//! `--allow-origin`: which web pages may call a node.

use reqwest::Method;

use crate::harness::{Call, Fleet, Issuer};

const SITE: &str = "https://app.example";
const FLAGS: &[&str] = &["--allow-origin=http://localhost:5173,https://App.example/"];
const ALLOWED: &str = "access-control-allow-origin";

fn preflight(fleet: &Fleet, origin: &str) -> Call {
    Call::new(Method::OPTIONS, fleet.address(0), "/db/a/v3/pipeline")
        .header("Origin", origin)
        .header("Access-Control-Request-Method", "POST")
}

#[tokio::test]
async fn an_allowed_site_reads_answers_and_refusals_and_still_needs_a_token() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys_and_flags(1, &issuer, FLAGS).await;
    let asked = preflight(&fleet, SITE).send().await;
    assert_eq!((asked.status, asked.headers[ALLOWED].to_str().unwrap()), (200, SITE));
    let headers = asked.headers["access-control-allow-headers"].to_str().unwrap();
    assert!(headers.contains("authorization"));

    let select = || fleet.db(0, "a").call(&["SELECT 1"]).header("Origin", SITE);
    let refused = select().send().await;
    assert_eq!(refused.refusal(), (401, "TOKEN_MISSING".into()));
    let answered = select().token(&issuer.token("--db a").await).executed().await;
    assert_eq!(answered.column(), ["1"]);
    for reply in [refused, answered] {
        assert_eq!(reply.headers[ALLOWED], SITE);
        assert!(!reply.headers.contains_key("access-control-allow-credentials"));
    }
}

#[tokio::test]
async fn a_node_without_keys_lets_in_only_the_sites_that_are_named() {
    let fleet = Fleet::start_with_flags(1, FLAGS).await;
    let select = |origin| {
        let call = fleet.db(0, "a").call(&["SELECT 1"]);
        call.header("Origin", origin).header("Sec-Fetch-Site", "cross-site")
    };
    assert_eq!(select(SITE).executed().await.column(), ["1"]);
    for other in ["http://app.example", "https://app.example.net", "https://app.example:1", "null"]
    {
        for call in [preflight(&fleet, other), select(other)] {
            let reply = call.send().await;
            assert_eq!(reply.refusal(), (403, "FORBIDDEN".into()));
            assert!(!reply.headers.contains_key(ALLOWED));
        }
    }
}
