//! A socket's bytes, on their way in and out.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use roost_hrana::socket::{Decoder, Farewell, Frame, write_message};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf, ReadHalf, WriteHalf};
use tokio::time::timeout;

/// They are read onto the stack, so that an idle socket has no buffer.
const READ_BYTES: usize = 16 << 10;
/// A client with this much still to read is not listened to, and none of its work is begun.
const MAX_BACKLOG_BYTES: usize = 1 << 20;
/// How long a client has to read its last answers and hang up.
const PARTING_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Wire<S> {
    reader: ReadHalf<S>,
    input: Bytes,
    decoder: Decoder,
    writer: WriteHalf<S>,
    output: BytesMut,
    /// TLS may have kept back some of what was written.
    needs_flush: bool,
}

impl<S: AsyncRead + AsyncWrite> Wire<S> {
    pub fn new(connection: S) -> Self {
        let (reader, writer) = tokio::io::split(connection);
        let (input, output) = (Bytes::new(), BytesMut::new());
        Self { reader, input, decoder: Decoder::default(), writer, output, needs_flush: false }
    }

    pub fn memory_bytes(&self) -> usize {
        usize::from(self.has_input()) * READ_BYTES + self.unfinished_bytes() + self.output.len()
    }

    /// Of the message that is coming in.
    pub fn unfinished_bytes(&self) -> usize {
        self.decoder.partial_bytes().unwrap_or(0)
    }

    pub fn is_backlogged(&self) -> bool {
        self.output.len() >= MAX_BACKLOG_BYTES
    }

    pub fn is_between_messages(&self) -> bool {
        self.decoder.partial_bytes().is_none()
    }

    pub fn has_input(&self) -> bool {
        !self.input.is_empty()
    }

    /// From what has been read already.
    pub fn next_frame(&mut self, max_message_bytes: usize) -> Result<Option<Frame>, Farewell> {
        let mut rest = &self.input[..];
        let frame = self.decoder.decode(&mut rest, max_message_bytes);
        self.input.advance(self.input.len() - rest.len());
        if self.input.is_empty() {
            self.input = Bytes::new();
        }
        frame
    }

    pub fn send(&mut self, frame: &Frame) {
        frame.write(&mut self.output);
    }

    pub fn send_message(&mut self, json: &[u8]) {
        write_message(&mut self.output, json);
    }

    /// Returns once some bytes have moved, either way. It may be dropped, and loses none.
    pub async fn transfer(&mut self) -> io::Result<()> {
        let Self { reader, input, writer, output, needs_flush, .. } = self;
        let (reads, writes) = (input.is_empty(), *needs_flush || !output.is_empty());
        let read = poll_fn(|context| {
            let mut space = [const { MaybeUninit::uninit() }; READ_BYTES];
            let mut read = ReadBuf::uninit(&mut space);
            ready!(Pin::new(&mut *reader).poll_read(context, &mut read))?;
            *input = Bytes::copy_from_slice(read.filled());
            Poll::Ready(some(input.len()))
        });
        let write = async {
            if !output.is_empty() {
                *needs_flush = true;
                some(writer.write_buf(output).await?)?;
            }
            if output.is_empty() {
                // Or one long answer would keep its room for as long as the socket lasts.
                *output = BytesMut::new();
                writer.flush().await?;
                *needs_flush = false;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            written = write, if writes => written,
            read = read, if reads => read,
            else => std::future::pending().await,
        }
    }

    /// Reads on until the client hangs up. To close with bytes unread would reset the connection,
    /// and that can destroy answers which the client has yet to read.
    pub async fn part(mut self, farewell: Farewell) {
        self.send(&Frame::Close(farewell));
        let Self { mut reader, mut writer, mut output, .. } = self;
        let write = async {
            writer.write_all_buf(&mut output).await?;
            writer.shutdown().await
        };
        let discard = async { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await };
        timeout(PARTING_TIMEOUT, async { tokio::try_join!(write, discard) }).await.ok();
    }
}

fn some(bytes: usize) -> io::Result<()> {
    if bytes == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}
