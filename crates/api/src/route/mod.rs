//! The last stage: it reads an admitted request's body, calls the node, and makes the reply.
//!
//! A body may take a minute to arrive, and its token may be revoked meanwhile. So a token is checked
//! again after the last wait for the client: by `Routes::confirm`, or by the node for a change of rules.
//! A request about a database counts once against its tenant's rate, before the node does any of it.
//!
//! Nothing here knows which node owns a database. The node's `frontend` finds that.

mod admin;
mod changes;
mod dispatch;
mod due;
mod errors;
mod files;
mod history;
mod leases;
mod listing;
pub mod routes;
mod rules;
mod sql;
