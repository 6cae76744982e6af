//! A node's HTTP interface. It checks a request's outside (path, headers, size) and hands the body
//! to the node unread: it knows no SQL, no bucket and no peers. `docs/api.md` is its reference.

mod accept;
mod authorize;
mod base;
mod route;
pub mod token;

pub use accept::server::Server;
pub use accept::tls::{BadCertificate, Tls};
pub use authorize::origins::{BadOrigin, Origin};
pub use base::access::{Access, Denied, Guard};
