//! What all four stages share: a request's connection, rights, job and body, and its reply or problem.
//!
//! Whatever a client makes the node hold is charged to a tenant, or else to the client's connection.
//! Each charge is a value that frees its bytes when dropped, so a client that hangs up leaks nothing.
//! Every error reply is made from a [`problem::Problem`], so HTTP and WebSockets give the same codes.

pub mod access;
pub mod body;
pub mod connections;
pub mod job;
pub mod leasing;
pub mod limits;
pub mod point;
pub mod problem;
pub mod reply;
pub mod tie;
