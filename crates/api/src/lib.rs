//! A node's HTTP interface. It checks a request's outside (path, headers, size) and hands the body
//! to the node unread: it knows no SQL, no bucket and no peers. `docs/api.md` is its reference.

mod access;
mod admin;
mod body;
mod browser;
mod connections;
mod console;
mod cork;
mod files;
mod handler;
mod http2;
mod listing;
mod origins;
mod problem;
mod read_buffer;
mod refusals;
mod route;
mod rules;
mod server;
mod shedding;
mod socket;
mod tls;
pub mod token;
mod turns;

pub use access::{Access, Denied, Guard};
pub use origins::{BadOrigin, Origin};
pub use server::Server;
pub use tls::{BadCertificate, Tls};
