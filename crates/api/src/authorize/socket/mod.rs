//! Hrana over WebSocket: the opening handshake. [`roost_hrana::socket`] has the protocol.

mod conversation;
mod echo;
mod wire;
mod work;

use std::sync::Arc;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD;
use http::header::{
    CONNECTION, SEC_WEBSOCKET_ACCEPT, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_PROTOCOL,
    SEC_WEBSOCKET_VERSION, UPGRADE,
};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Response, StatusCode};
use http_body_util::{Either, Full};
use hyper_util::rt::TokioIo;
use roost_format::DatabaseName;
use roost_hrana::socket::SUBPROTOCOLS;
use roost_node::ReadMode;
use sha1::{Digest, Sha1};
use tokio_util::sync::CancellationToken;

use self::conversation::Conversation;
use self::wire::Wire;
use self::work::Work;
use super::authorizer::Authorizer;
use super::headers::IDEMPOTENCY_KEY;
use crate::base::connections::{Connection, Upgrade};
use crate::base::leasing;
use crate::base::problem::Problem;
use crate::base::reply::Reply;

/// Fixed by RFC 6455.
const KEY_SUFFIX: &str = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

pub async fn serve(
    upgrade: Upgrade,
    authorizer: &Authorizer,
    connection: &Arc<Connection>,
    draining: &CancellationToken,
) {
    let Ok(stream) = upgrade.stream.await else { return };
    let wire = Wire::new(TokioIo::new(stream));
    let work =
        Work::new(authorizer, upgrade.name, upgrade.read, upgrade.leasing, connection.clone());
    Conversation::new(wire, work, connection).run(draining).await;
}

pub fn is_asked_for(head: &Parts) -> bool {
    head.method == Method::GET
        && words(&head.headers, &UPGRADE).any(|word| word.eq_ignore_ascii_case("websocket"))
}

/// It needs no token, since a browser can send none here. Nothing is served before a hello that has one.
pub fn accept(
    name: DatabaseName,
    mut head: Parts,
    read: Option<ReadMode>,
    connection: &Connection,
) -> Result<Reply, Problem> {
    let (headers, bad) = (&head.headers, Problem::BadHandshake);
    let key = headers.get(SEC_WEBSOCKET_KEY).ok_or(bad("it lacks a Sec-WebSocket-Key"))?;
    if !words(headers, &SEC_WEBSOCKET_VERSION).eq(["13"]) {
        return Err(bad("Sec-WebSocket-Version must be 13"));
    }
    if headers.contains_key(&IDEMPOTENCY_KEY) {
        return Err(bad("an Idempotency-Key works only over HTTP"));
    }
    let offered: Vec<&str> = words(headers, &SEC_WEBSOCKET_PROTOCOL).collect();
    let chosen = SUBPROTOCOLS.into_iter().find(|ours| offered.contains(ours));
    // The first clients named none.
    if chosen.is_none() && !offered.is_empty() {
        return Err(bad("offer the subprotocol hrana3, hrana2 or hrana1"));
    }
    let leasing = leasing::in_headers(headers)?;
    let stream = head.extensions.remove().ok_or(bad("use HTTP/1.1"))?;
    *connection.upgrade.lock() = Some(Upgrade { stream, name, read, leasing });

    let proof = STANDARD.encode(Sha1::new_with_prefix(key).chain_update(KEY_SUFFIX).finalize());
    let mut reply = Response::new(Either::Left(Full::default()));
    *reply.status_mut() = StatusCode::SWITCHING_PROTOCOLS;
    reply.headers_mut().extend([
        (CONNECTION, HeaderValue::from_static("Upgrade")),
        (UPGRADE, HeaderValue::from_static("websocket")),
        (SEC_WEBSOCKET_ACCEPT, proof.try_into().expect("base64 is printable")),
    ]);
    let chosen = chosen.map(|name| (SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(name)));
    reply.headers_mut().extend(chosen);
    Ok(reply)
}

fn words<'a>(headers: &'a HeaderMap, name: &HeaderName) -> impl Iterator<Item = &'a str> {
    let values = headers.get_all(name).iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).map(str::trim)
}
