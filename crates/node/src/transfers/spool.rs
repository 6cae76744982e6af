//! A file on its way in, or a copy on its way out. It is kept in blocks, a few in memory and the rest on the disk.
//!
//! The disk may return anything, and here there is no other copy. So memory holds a hash of each
//! block, and an import fails rather than bring in a wrong byte.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use roost_breaks::broken;
use roost_memory::{Charge, Holder};
use xxhash_rust::xxh3::xxh3_64;

use super::Transfers;
use super::space::{File, Space};
use crate::request::Failure;
use crate::runtime::tasks::Tasks;
use crate::world::BoxFuture;

const BLOCK_BYTES: usize = 64 << 10;
const BATCHES_IN_MEMORY: usize = 4;
/// Far longer than the cache would wait, because the alternative is to fail the import.
const DISK_LIMIT: Duration = Duration::from_secs(5);

pub(super) struct Spool {
    /// A small file needs the disk only when memory is short.
    file: Option<Arc<File>>,
    space: Arc<Space>,
    tasks: Tasks,
    len_bytes: u64,
    /// Of each block that is on the disk.
    hashes: Vec<Option<u64>>,
    /// The most recently used is last.
    in_memory: Vec<Block>,
    /// For as many blocks as that may have. It begins with one, and grows with the file.
    memory: Charge,
    most_memory_bytes: usize,
    has_failed: bool,
}

struct Block {
    number: usize,
    bytes: Vec<u8>,
    is_changed: bool,
}

impl Spool {
    pub async fn new(transfers: &Transfers, holder: &Holder) -> Result<Self, Failure> {
        Ok(Self {
            file: None,
            space: transfers.space.clone(),
            tasks: transfers.tasks.clone(),
            len_bytes: 0,
            hashes: Vec::new(),
            in_memory: Vec::new(),
            memory: holder.charge_or_wait(BLOCK_BYTES, |time| transfers.tasks.sleep(time)).await?,
            most_memory_bytes: transfers.config.spool_bytes(),
            has_failed: false,
        })
    }

    /// The bytes from `offset` to the end of its block.
    async fn at(&mut self, offset: u64, will_change: bool) -> io::Result<&mut [u8]> {
        let number = offset as usize / BLOCK_BYTES;
        let mut block = match self.in_memory.iter().rposition(|block| block.number == number) {
            Some(place) => self.in_memory.remove(place),
            None if self.has_failed => return Err(io::ErrorKind::Other.into()),
            None => {
                // It stays set unless we get to the end, since a block may be lost on the way.
                self.has_failed = true;
                let tasks = self.tasks.clone();
                let swap = async {
                    let room = self.make_room().await?;
                    self.load_with_next(number, room).await
                };
                let block =
                    tasks.within(DISK_LIMIT, swap).await.ok_or(io::ErrorKind::TimedOut)??;
                self.has_failed = false;
                block
            }
        };
        block.is_changed |= will_change;
        Ok(&mut self.in_memory.push_mut(block).bytes[offset as usize % BLOCK_BYTES..])
    }

    /// Returns how many blocks there is room for. It evicts a batch, so as to wait for the disk once for all of those.
    async fn make_room(&mut self) -> io::Result<usize> {
        let wanted = (self.in_memory.len() + 1) * BLOCK_BYTES;
        if wanted <= self.memory.bytes() {
            return Ok(self.memory.bytes() / BLOCK_BYTES - self.in_memory.len());
        }
        if wanted <= self.most_memory_bytes && self.memory.holder().can_spare(wanted) {
            self.memory.resize(wanted);
            return Ok(1);
        }
        let count = self.in_memory.len().div_ceil(BATCHES_IN_MEMORY);
        let changed = Vec::from_iter(self.in_memory.drain(..count).filter(|it| it.is_changed));
        if changed.is_empty() {
            return Ok(count);
        }
        let file = &*match &mut self.file {
            Some(file) => file,
            none => none.insert(self.space.create(&self.memory.holder().account().tenant).await?),
        };
        let mut writes = Vec::new();
        for Block { number, bytes, .. } in changed {
            self.hashes.resize(self.hashes.len().max(number + 1), None);
            self.hashes[number] = Some(xxh3_64(&bytes));
            writes.push(file.write((number * BLOCK_BYTES) as u64, Bytes::from(bytes)));
        }
        try_join_all(writes).await?;
        Ok(count)
    }

    /// If the reader is going through the file in either direction, this also fills the `room` with what comes next.
    async fn load_with_next(&mut self, number: usize, room: usize) -> io::Result<Block> {
        let mut recent = self.in_memory.iter().rev().take(2);
        let from =
            recent.find(|block| block.number.abs_diff(number) == 1).map(|block| block.number);
        let next =
            |step| if from? < number { Some(number + step) } else { number.checked_sub(step) };
        let is_only_on_disk = |&number: &usize| {
            matches!(self.hashes.get(number), Some(Some(_)))
                && self.in_memory.iter().all(|it| it.number != number)
        };
        let numbers = (1..room).filter_map(next).filter(is_only_on_disk).chain([number]);
        let mut blocks =
            try_join_all(Vec::from_iter(numbers.map(|number| self.load(number)))).await?;
        let block = blocks.pop().expect("it comes last");
        self.in_memory.append(&mut blocks);
        Ok(block)
    }

    async fn load(&self, number: usize) -> io::Result<Block> {
        let (Some(&Some(hash)), Some(file)) = (self.hashes.get(number), &self.file) else {
            return Ok(Block { number, bytes: vec![0; BLOCK_BYTES], is_changed: false });
        };
        let bytes = file.read((number * BLOCK_BYTES) as u64, BLOCK_BYTES).await?;
        if xxh3_64(&bytes) != hash && !(broken!(TheSpoolIsTrusted) && bytes.len() == BLOCK_BYTES) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Block { number, bytes: bytes.into(), is_changed: false })
    }
}

pub(super) fn disk_failed() -> Failure {
    Failure::retry("The node's disk is full or failing, so use another node")
}

impl roost_engine::Spool for Spool {
    fn len_bytes(&self) -> u64 {
        self.len_bytes
    }

    fn has_failed(&self) -> bool {
        self.has_failed
    }

    fn read<'a>(
        &'a mut self,
        mut offset: u64,
        mut out: &'a mut [u8],
    ) -> BoxFuture<'a, io::Result<()>> {
        async move {
            while !out.is_empty() {
                let count = io::Read::read(&mut &*self.at(offset, false).await?, out)?;
                (offset, out) = (offset + count as u64, &mut out[count..]);
            }
            Ok(())
        }
        .boxed()
    }

    fn write<'a>(
        &'a mut self,
        mut offset: u64,
        mut bytes: &'a [u8],
    ) -> BoxFuture<'a, io::Result<()>> {
        async move {
            while !bytes.is_empty() {
                offset += io::Read::read(&mut bytes, self.at(offset, true).await?)? as u64;
                self.len_bytes = self.len_bytes.max(offset);
            }
            Ok(())
        }
        .boxed()
    }
}
