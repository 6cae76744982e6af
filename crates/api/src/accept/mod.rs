pub mod cork;
pub mod http2;
pub mod read_buffer;
pub mod refusals;
pub mod server;
pub mod tls;
pub mod turns;
