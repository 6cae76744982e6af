//! Asking one of `dev`'s own processes a question.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The pause before a process is asked again.
pub const POLL: Duration = Duration::from_millis(25);

/// Returns the status and the body. In HTTP/1.0 that is all that follows the head.
pub async fn get(address: SocketAddr, path: &str) -> Result<(u16, Vec<u8>)> {
    const END_OF_HEAD: &[u8] = b"\r\n\r\n";
    let mut stream = TcpStream::connect(address).await?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
    let mut head = Vec::new();
    stream.read_to_end(&mut head).await?;
    let end = head.windows(END_OF_HEAD.len()).position(|it| it == END_OF_HEAD);
    let body = head.split_off(end.context("the reply is cut short")? + END_OF_HEAD.len());
    let status = str::from_utf8(&head)?.split(' ').nth(1).context("the reply has no status")?;
    Ok((status.parse()?, body))
}
