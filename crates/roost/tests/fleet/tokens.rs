//! Attacks on a fleet that has keys, with no token, a forged one, or one for something else.

use std::fs;

use aws_lc_rs::hmac;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use reqwest::Method;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::pki_types::pem::PemObject;
use serde_json::{Value, json};

use crate::harness::{Call, Fleet, Issuer, Socket, until};

const FAR_OFF: u64 = 1 << 36;

/// Everything that can be asked about a database.
fn routes_of(fleet: &Fleet, name: &str) -> Vec<Call> {
    let pipeline = r#"{"requests": [{"type": "describe", "sql": "SELECT * FROM notes"}]}"#;
    let cursor = r#"{"batch": {"steps": [{"stmt": {"sql": "SELECT * FROM notes"}}]}}"#;
    let routes = [
        (Method::POST, "/v2/pipeline", pipeline),
        (Method::POST, "/v3/pipeline", pipeline),
        (Method::POST, "/v3/cursor", cursor),
        (Method::GET, "", ""),
        (Method::GET, "/file", ""),
        (Method::POST, "/fork", r#"{"to": "acme.copy"}"#),
        (Method::PUT, "/file", ""),
        (Method::DELETE, "", ""),
    ];
    let call = |(method, path, body): (Method, &str, &'static str)| {
        Call::new(method, fleet.address(0), &format!("/db/{name}{path}")).body(body)
    };
    routes.map(call).into()
}

async fn status_with(fleet: &Fleet, node: usize, token: &str) -> u16 {
    fleet.db(node, "a").call(&["SELECT 1"]).token(token).executed().await.status
}

#[tokio::test]
async fn no_route_serves_a_stranger_or_a_token_for_something_else() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let own = issuer.token("--db victim").await;
    let notes = |sql| fleet.db(0, "victim").call(&[sql]).token(&own);
    notes("CREATE TABLE notes AS SELECT 'private' AS body").executed().await.column();

    let admin_paths =
        ["/fleet", "/fleet?load", "/metrics", "/db?prefix=acme.", "/db/victim/record"];
    let about_fleet = || admin_paths.map(|path| Call::get(fleet.address(0), path));
    for call in routes_of(&fleet, "victim").into_iter().chain(about_fleet()) {
        let reply = call.send().await;
        assert_eq!(reply.refusal(), (401, "TOKEN_MISSING".into()));
        assert_eq!(reply.headers["www-authenticate"], "Bearer");
    }
    for flags in ["--db victi", "--db victim2", "--db Victim", "--prefix acme.", "--prefix ictim"] {
        let token = issuer.token(flags).await;
        // The refusal is the same whether or not the database exists.
        let routes = ["victim", "absent"].into_iter().flat_map(|name| routes_of(&fleet, name));
        for call in routes.chain(about_fleet()) {
            assert_eq!(call.token(&token).send().await.refusal(), (403, "FORBIDDEN".into()));
        }
    }
    for path in ["/health", "/ready", "/"] {
        assert_eq!(Call::get(fleet.address(0), path).send().await.status, 200);
    }
    assert_eq!(notes("SELECT body FROM notes").executed().await.column(), ["private"]);
    assert_eq!(fleet.get(0, "/db/absent").await.status, 404);
}

#[tokio::test]
async fn a_prefix_covers_every_route_of_its_databases_and_a_fork_needs_both_ends() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let token = issuer.token("--prefix acme.").await;
    let create = fleet.db(0, "acme.1").call(&["CREATE TABLE notes (body)"]);
    create.token(&token).executed().await.column();

    let outward = Call::post(fleet.address(0), "/db/acme.1/fork", r#"{"to": "other"}"#);
    assert_eq!(outward.token(&token).send().await.status, 403);
    assert_eq!(fleet.get(0, "/db/other").await.status, 404);
    for call in routes_of(&fleet, "acme.1") {
        let reply = call.token(&token).executed().await;
        assert!(reply.status == 200 || reply.refusal().1 == "BAD_FILE", "{reply:?}");
    }
}

#[tokio::test]
async fn a_token_for_sql_alone_cannot_replace_a_database_or_copy_one() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let token = issuer.token("--prefix acme. --sql-only").await;
    let sql = |sql| fleet.db(0, "acme.1").call(&[sql]).token(&token);
    sql("CREATE TABLE notes AS SELECT 'kept' AS body").executed().await.column();

    let mut statuses = Vec::new();
    for call in routes_of(&fleet, "acme.1") {
        statuses.push(call.token(&token).executed().await.status);
    }
    assert_eq!(statuses, [200, 200, 200, 200, 200, 403, 403, 403]);
    assert_eq!(sql("SELECT body FROM notes").executed().await.column(), ["kept"]);
    assert_eq!(fleet.get(0, "/db/acme.copy").await.status, 404);
}

#[tokio::test]
async fn a_token_for_metrics_gets_nothing_else() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let token = issuer.token("--metrics").await;
    let get = |path| Call::get(fleet.address(0), path);
    assert!(get("/metrics").token(&token).send().await.text.contains("roost_ready 1"));
    let others = ["/fleet", "/db", "/db/a/record", "/quarantine", "/tenants", "/revocations"];
    for call in routes_of(&fleet, "a").into_iter().chain(others.map(get)) {
        assert_eq!(call.token(&token).send().await.refusal(), (403, "FORBIDDEN".into()));
    }
}

#[tokio::test]
async fn a_node_refuses_tokens_that_last_longer_than_it_allows() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys_and_flags(1, &issuer, &["--max-token-life=2h"]).await;
    assert_eq!(status_with(&fleet, 0, &issuer.token("--db a --expires-in 2h").await).await, 200);
    let long = issuer.token("--db a --expires-in 121m").await;
    let reply = fleet.db(0, "a").call(&["SELECT 1"]).token(&long).send().await;
    assert_eq!(reply.refusal(), (401, "TOKEN_INVALID".into()));
    assert!(reply.text.contains("7200 s"), "{reply:?}");
}

/// A JWT made without our own code.
fn jwt(header: &Value, claims: &Value, sign: impl FnOnce(&[u8]) -> Vec<u8>) -> String {
    let signed = [header, claims].map(|part| BASE64.encode(part.to_string())).join(".");
    format!("{signed}.{}", BASE64.encode(sign(signed.as_bytes())))
}

fn ed25519(key: &Ed25519KeyPair) -> impl FnOnce(&[u8]) -> Vec<u8> {
    |signed| key.sign(signed).as_ref().to_vec()
}

#[tokio::test]
async fn forged_tokens_are_refused() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let der = PrivatePkcs8KeyDer::from_pem_file(issuer.directory().join("roost.key")).unwrap();
    let real = Ed25519KeyPair::from_pkcs8(der.secret_pkcs8_der()).unwrap();
    let theirs = Ed25519KeyPair::generate().unwrap();
    let (eddsa, hs256) = (json!({ "alg": "EdDSA" }), json!({ "alg": "HS256" }));
    let admin = json!({ "admin": true, "access": "rw", "exp": FAR_OFF });
    let genuine = jwt(&eddsa, &admin, ed25519(&real));
    assert_eq!(status_with(&fleet, 0, &genuine).await, 200);

    let mac_with = |secret: &[u8]| {
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
        jwt(&hs256, &admin, |signed| hmac::sign(&key, signed).as_ref().to_vec())
    };
    let weak = issuer.token("--db b --read-only").await;
    let parts: Vec<&str> = weak.split('.').collect();
    let real_header: Value = serde_json::from_slice(&BASE64.decode(parts[0]).unwrap()).unwrap();
    let jwk = json!({ "kty": "OKP", "crv": "Ed25519", "x": BASE64.encode(theirs.public_key()) });
    let signed = |claims| jwt(&eddsa, &claims, ed25519(&real));
    for forged in [
        jwt(&json!({ "alg": "none" }), &admin, |_| Vec::new()),
        jwt(&eddsa, &admin, |_| Vec::new()),
        jwt(&eddsa, &admin, |_| vec![0; 64]),
        jwt(&hs256, &admin, ed25519(&real)),
        mac_with(real.public_key().as_ref()),
        mac_with(&fs::read(issuer.keys_file()).unwrap()),
        jwt(&eddsa, &admin, ed25519(&theirs)),
        jwt(&real_header, &admin, ed25519(&theirs)),
        jwt(&json!({ "alg": "EdDSA", "jwk": jwk }), &admin, ed25519(&theirs)),
        jwt(&json!({ "alg": "EdDSA", "crit": ["x"], "x": "y" }), &admin, ed25519(&real)),
        [parts[0], &BASE64.encode(admin.to_string()), parts[2]].join("."),
        signed(json!({ "admin": true, "access": "rw" })),
        signed(json!({ "admin": true, "access": "rw", "nbf": FAR_OFF - 1, "exp": FAR_OFF })),
        signed(json!({ "prefix": "", "access": "rw", "exp": FAR_OFF })),
        genuine[..genuine.len() - 1].to_owned(),
        format!("{genuine}.x"),
        "..".to_owned(),
        "x".repeat(20_000),
    ] {
        let reply = fleet.db(0, "a").call(&["SELECT 1"]).token(&forged).send().await;
        assert_eq!(reply.refusal(), (401, "TOKEN_INVALID".into()), "{forged}");
    }
}

#[tokio::test]
async fn a_token_in_use_expires_and_its_successor_carries_on_its_stream_and_its_keys() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let (db, first) = (fleet.db(0, "a"), issuer.token("--db a --subject ann").await);
    let create = || db.call(&["CREATE TABLE notes (body)"]).key("once");
    let created = create().token(&first).executed().await;

    let brief = issuer.token("--db a --subject ann --expires-in 3s").await;
    let select = db.call(&["SELECT 1"]).token(&brief);
    until("the token to expire", async || select.executed().await.status != 200).await;
    assert_eq!(select.send().await.refusal(), (401, "TOKEN_EXPIRED".into()));

    let renewed = issuer.token("--db a --subject ann --expires-in 2h").await;
    assert_eq!(create().token(&renewed).executed().await.text, created.text);
    let next = db.stream(Some(&created.baton()), &["SELECT 'on'"]).token(&renewed);
    assert_eq!(next.executed().await.column(), ["on"]);
}

#[tokio::test]
async fn keys_are_added_and_removed_without_a_restart() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(2, &issuer).await;
    let becomes = async |token: &str, status| {
        for node in 0..2 {
            until("the keys to change", async || status_with(&fleet, node, token).await == status)
                .await;
        }
    };
    let old = issuer.token("--db a").await;
    let old_keys = fs::read_to_string(issuer.keys_file()).unwrap();

    assert!(issuer.run("keygen --key new.key").await.status.success());
    let new = issuer.token("--db a --key new.key").await;
    becomes(&new, 200).await;
    assert_eq!(status_with(&fleet, 0, &old).await, 200);

    let both = fs::read_to_string(issuer.keys_file()).unwrap();
    fs::write(issuer.keys_file(), both.strip_prefix(&old_keys).unwrap()).unwrap();
    becomes(&old, 401).await;
    assert_eq!(status_with(&fleet, 0, &new).await, 200);

    // An edit that removes one key and breaks another still removes it, and spares a key that is whole.
    fs::write(issuer.keys_file(), &both).unwrap();
    becomes(&old, 200).await;
    let broken =
        both.replace(&old_keys, "-----BEGIN PUBLIC KEY-----\nMCow\n-----END PUBLIC KEY-----\n");
    fs::write(issuer.keys_file(), broken).unwrap();
    becomes(&old, 401).await;
    let is_complaint = |line: &Value| line.to_string().contains("at line 1");
    until("a complaint", async || fleet.log(0).iter().any(is_complaint)).await;
    assert_eq!((status_with(&fleet, 0, &new).await, status_with(&fleet, 0, "").await), (200, 401));
    let refusal = fleet.db(0, "a").call(&["SELECT 1"]).token(&old).send().await;
    assert!(refusal.text.contains("at line 1"), "{refusal:?}");

    fs::remove_file(issuer.keys_file()).unwrap();
    becomes(&new, 401).await;
    assert_eq!(status_with(&fleet, 0, "").await, 401);

    let marked = format!("\u{feff}{both}");
    let utf_16 = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    fs::write(issuer.keys_file(), utf_16).unwrap();
    becomes(&new, 200).await;
    assert!(issuer.run("keygen --key third.key").await.status.success());
    becomes(&issuer.token("--admin --key third.key").await, 200).await;
    assert_eq!(status_with(&fleet, 0, &new).await, 200);

    fs::write(issuer.keys_file(), "").unwrap();
    becomes(&new, 401).await;
    assert_eq!(status_with(&fleet, 0, "").await, 401);
}

#[tokio::test]
async fn a_socket_has_only_what_its_latest_token_allows_and_only_while_that_is_good() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let (writer, reader) = (issuer.token("--db a").await, issuer.token("--db a --read-only").await);
    for token in [None, Some("x"), Some(&*issuer.token("--db b").await)] {
        let mut socket = Socket::connect(fleet.address(0), "a").await;
        assert_eq!(socket.hello(token).await["type"], "hello_error");
        assert!(socket.next().await.is_err());
    }

    let mut socket = Socket::connect(fleet.address(0), "a").await;
    assert_eq!(socket.hello(Some(&writer)).await["type"], "hello_ok");
    for stream in 0..2 {
        socket.ask(json!({ "type": "open_stream", "stream_id": stream })).await.unwrap();
    }
    for sql in ["CREATE TABLE notes (body)", "BEGIN", "INSERT INTO notes VALUES ('draft')"] {
        socket.run(0, sql).await.unwrap();
    }
    assert_eq!(socket.hello(Some(&reader)).await["type"], "hello_ok");
    assert!(socket.run(0, "COMMIT").await.is_err());
    assert_eq!(socket.run(1, "DROP TABLE notes").await.unwrap_err(), "SQLITE_READONLY");
    assert!(socket.run(1, "SELECT body FROM notes").await.unwrap().is_empty());

    fs::write(issuer.keys_file(), "").unwrap();
    until("the key to go", async || socket.run(1, "SELECT '1'").await.is_err()).await;
}

#[tokio::test]
async fn the_command_guards_its_private_key_and_explains_a_token() {
    use std::os::unix::fs::PermissionsExt;

    let (issuer, stranger) = (Issuer::new().await, Issuer::new().await);
    let key = issuer.directory().join("roost.key");
    assert_eq!(fs::metadata(&key).unwrap().permissions().mode() & 0o777, 0o600);
    for refused in ["keygen", "create", "create --db a --admin", "create --prefix="] {
        assert!(!issuer.run(refused).await.status.success(), "{refused}");
    }

    let token = issuer.token("--prefix acme. --read-only").await;
    let decode = format!("decode {token} --keys roost.pub --json");
    let (own, foreign) = (issuer.run(&decode).await, stranger.run(&decode).await);
    assert!(own.status.success() && !foreign.status.success());
    let shown: Value = serde_json::from_slice(&own.stdout).unwrap();
    assert_eq!([&shown["claims"]["prefix"], &shown["claims"]["access"]], ["acme.", "ro"]);
    assert!(shown["signed_by"].is_string());
}
