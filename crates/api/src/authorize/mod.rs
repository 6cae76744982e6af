//! The second stage: it finds who is asking, what for, and whether they may.
//!
//! An HTTP request is judged by its head alone, with no wait. No tenant is charged until a token has
//! shown that it covers the database, so a stranger cannot use up a tenant's share by naming it.
//! What needs no token is answered here: health checks, preflights and the console's files.
//!
//! A WebSocket shows its token in a message, and may outlive it. So its conversation is held here,
//! and each of its calls is authorized afresh.

pub mod authorizer;
mod browser;
mod console;
pub mod guard;
mod headers;
pub mod origins;
mod parts;
mod paths;
pub mod request;
pub mod socket;
pub mod verifier;
mod waiting;
