//! A node's HTTP interface. It checks a request's outside (path, headers, size) and hands the body
//! to the node unread: it knows no SQL, no bucket and no peers. `docs/api.md` is its reference.

mod access;
mod admin;
mod body;
mod console;
mod files;
mod handler;
mod listing;
mod problem;
mod route;
mod server;
mod socket;

pub use access::{Access, Denied, Guard, Scope};
pub use server::Server;
