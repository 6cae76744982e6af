//! The first stage: it turns connections into requests, through TLS and HTTP/1.1 or HTTP/2.
//!
//! Anyone may connect, so this stage bounds what a client can cost before it has shown a token. What
//! is buffered for a connection is charged to that connection. Reading takes turns in a fair
//! queue, so that no client can fill the runtime's own. A connection from before a long pause of the
//! process is closed, because nothing tells how old its bytes are.

mod client;
mod http2;
mod read_buffer;
pub mod server;
pub mod tls;
mod turns;
