//! Tests of the `roost` command: real processes, real sockets and the test bucket.

mod any_node;
mod bad_input;
mod batons;
mod blocked_log;
mod client_commands;
mod commands;
mod doctor;
mod door;
mod failover;
mod full_memory;
mod harness;
mod hostile_sql;
mod idempotency;
mod keyless;
mod observing;
mod origins;
mod peers;
mod quarantine;
mod quotas;
mod read_only;
mod revocation;
mod sockets;
mod stored_data;
mod tls;
mod tokens;
mod whole_databases;
