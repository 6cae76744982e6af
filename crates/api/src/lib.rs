//! A node's HTTP interface. It checks a request's outside (path, headers, size) and hands the body
//! to the node unread: it knows no SQL, no bucket and no peers. `docs/api.md` is its reference.
//!
//! A request passes four stages. Each uses only the next, and the two modules at the bottom.
//! `crates/node/tests/layers.rs` keeps it so.
//!
//! ```text
//! accept      connections, TLS and HTTP
//! authorize   who is asking, what for, and whether they may
//! admit       who pays, and whether the node takes the request now
//! route       read the body, call the node, make the reply
//! base, token
//! ```

// Proving that a connection's task is `Send` goes about as deep as the default limit allows.
#![recursion_limit = "256"]

mod accept;
mod admit;
mod authorize;
mod base;
mod route;
pub mod token;

pub use accept::server::Server;
pub use accept::tls::{BadCertificate, Tls};
pub use authorize::guard::Guard;
pub use authorize::origins::{BadOrigin, Origin};
pub use authorize::verifier::Verifier;
pub use base::access::{Access, Denied};
