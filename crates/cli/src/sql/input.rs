//! A script on standard input.
//!
//! It is read to its end before any of it runs, so that one which cannot be decoded changes nothing.
//! But a program may keep the pipe open and wait for answers. So a pipe that has not ended soon after
//! its first bytes is passed on as it arrives.

use std::fs::File;
use std::io::{self, Read, stdin};
use std::os::fd::AsFd;
use std::time::Duration;

use tokio::sync::mpsc;

use super::text::{self, Decoder};
use crate::error::{Error, Result};

const PIPE_ENDS_WITHIN: Duration = Duration::from_secs(2);
const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_AHEAD: usize = 16;

pub struct Input {
    chunks: mpsc::Receiver<io::Result<Vec<u8>>>,
    /// How long the rest may take to arrive, and still be decoded with the start.
    patience: Duration,
    /// Present once the script is being passed on as it arrives.
    decoder: Option<Decoder>,
    /// Of a script that is being passed on, once its start has shown that.
    line_end: Option<&'static str>,
    unfinished_line: String,
    has_ended: bool,
}

impl Input {
    pub fn open() -> Result<Self> {
        let mut file = File::from(stdin().as_fd().try_clone_to_owned().map_err(unreadable)?);
        let is_file = file.metadata().map_err(unreadable)?.is_file();
        let (send, chunks) = mpsc::channel(CHUNKS_AHEAD);
        std::thread::spawn(move || {
            let mut buffer = [0; CHUNK_BYTES];
            loop {
                let chunk = file.read(&mut buffer).map(|count| buffer[..count].to_vec());
                if chunk.as_ref().is_ok_and(Vec::is_empty) || send.blocking_send(chunk).is_err() {
                    return;
                }
            }
        });
        let patience = if is_file { Duration::MAX } else { PIPE_ENDS_WITHIN };
        Ok(Self {
            chunks,
            patience,
            decoder: None,
            line_end: None,
            unfinished_line: String::new(),
            has_ended: false,
        })
    }

    /// Some whole lines, which are usually all of the script.
    pub async fn next(&mut self) -> Result<Option<String>> {
        if self.has_ended {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        self.receive(&mut bytes).await?;
        if self.decoder.is_none() {
            let patience = self.patience;
            let read_to_end = async {
                while !self.has_ended {
                    self.receive(&mut bytes).await?;
                }
                Ok(())
            };
            if let Ok(read) = tokio::time::timeout(patience, read_to_end).await {
                return read.and_then(|()| text::decode(&bytes)).map(Some);
            }
        }
        let mut lines = std::mem::take(&mut self.unfinished_line);
        lines += &self.decoder.get_or_insert_with(Decoder::new).decode(&bytes, self.has_ended)?;
        // A last return may be half of a CRLF.
        let settled = lines.strip_suffix('\r').filter(|_| !self.has_ended).unwrap_or(&lines);
        self.line_end = self.line_end.or_else(|| text::line_end(settled));
        let mut lines = text::with_unix_line_ends(self.line_end, lines);
        if !self.has_ended {
            let last_end = self.line_end.and(lines.rfind('\n'));
            self.unfinished_line = lines.split_off(last_end.map_or(0, |at| at + 1));
        }
        Ok(Some(lines))
    }

    /// Waits for some bytes or the end, and takes all that have arrived.
    async fn receive(&mut self, bytes: &mut Vec<u8>) -> Result<()> {
        let mut chunks = Vec::new();
        self.has_ended = self.chunks.recv_many(&mut chunks, CHUNKS_AHEAD).await == 0;
        for chunk in chunks {
            bytes.extend(chunk.map_err(unreadable)?);
        }
        Ok(())
    }
}

fn unreadable(error: io::Error) -> Error {
    Error::io("cannot read the script")(error)
}
