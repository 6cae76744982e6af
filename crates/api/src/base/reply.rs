//! The type of every reply, and the two plain ways to make one.

use bytes::Bytes;
use futures::stream::BoxStream;
use http::header::CONTENT_TYPE;
use http::{HeaderName, HeaderValue, Response};
use http_body_util::{Either, Full, StreamBody};
use hyper::body::Frame;
use roost_node::Failure;
use serde::Serialize;

/// Exactly this, with no charset, or the JavaScript client drops an error's code.
pub const JSON: &str = "application/json";

/// The last transaction that a reply rests on, or that a file holds.
pub static ROOST_TXID: HeaderName = HeaderName::from_static("roost-txid");

/// Only a file or a long reply is sent in pieces.
pub type Reply = Response<Either<Full<Bytes>, StreamBody<Frames>>>;
type Frames = BoxStream<'static, Result<Frame<Bytes>, Failure>>;

pub fn json_reply(value: &impl Serialize) -> Reply {
    reply(JSON, serde_json::to_vec(value).expect("our replies have only string keys").into())
}

pub fn reply(content_type: &'static str, body: Bytes) -> Reply {
    let mut reply = Response::new(Either::Left(Full::new(body)));
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    reply
}

/// The same bytes, which keep `held` until the last copy of them is dropped.
pub fn holding(bytes: Bytes, held: impl Send + 'static) -> Bytes {
    struct Holding<T>(Bytes, T);
    impl<T> AsRef<[u8]> for Holding<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Holding(bytes, held))
}
