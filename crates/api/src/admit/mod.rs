//! The third stage: it decides whether the node takes an authorized request now.
//!
//! A request is charged before its first wait: to its tenant, or else to its connection. In a flood
//! the node calls some requests [surplus](roost_protocol::scheduler::tickets), once their bodies
//! have come, and HTTP/2 then only resets their streams. A WebSocket's calls are not shed.
//!
//! A refusal for load is delayed, since a client that retried at once would multiply that load.
//! The request's body is dropped first, so a refusal that waits holds next to no memory.

pub mod admission;
mod endings;
pub mod socket_call;
