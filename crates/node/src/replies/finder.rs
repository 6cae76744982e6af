//! Reading a key's idempotency record back out of the compressed block that holds it.

use futures::channel::oneshot;
use roost_engine::Offload;
use roost_format::v1::FormerKey;
use roost_format::{IdempotencyBlock, IdempotencyRecord, RequestKey};
use roost_protocol::idempotency::Kept;
use roost_protocol::scheduler::memory::Holder;

use crate::request::Failure;
use crate::runtime::scheduler::Scheduler;
use crate::runtime::tasks::Tasks;

/// A block of this size takes about as long to unpack as its request did to read.
const UNPACKED_IN_PLACE_BYTES: usize = 32 << 10;

/// What a request's key has been used for.
pub(crate) enum KeyUse {
    Nothing,
    ThisRequest(IdempotencyRecord),
    AnotherRequest,
}

impl KeyUse {
    fn of(record: IdempotencyRecord, request: u64) -> Self {
        if record.request == request { Self::ThisRequest(record) } else { Self::AnotherRequest }
    }
}

/// Reads idempotency records for one request.
#[derive(Clone, Copy)]
pub(crate) struct Finder<'a> {
    pub tasks: &'a Tasks,
    pub scheduler: &'a Scheduler,
    /// Who pays for unpacking a large block.
    pub holder: &'a Holder,
}

impl Finder<'_> {
    /// What `key` has been used for, as the request whose hash is `request` sees it.
    pub async fn key_use(
        self,
        look_up: impl Fn(RequestKey) -> Option<Kept>,
        key: RequestKey,
        request: u64,
        former: Option<&FormerKey>,
    ) -> Result<KeyUse, Failure> {
        for key in [key.of_reuse(request), key] {
            if let Some(record) = self.read(look_up(key), key).await? {
                return Ok(KeyUse::of(record, request));
            }
        }
        let Some(former) = former else { return Ok(KeyUse::Nothing) };
        let converted = self.read(look_up(former.key), former.key).await?;
        Ok(converted.map_or(KeyUse::Nothing, |record| KeyUse::of(record, former.request)))
    }

    /// The record for `key`, from where it is kept.
    pub async fn read(
        self,
        kept: Option<Kept>,
        key: RequestKey,
    ) -> Result<Option<IdempotencyRecord>, Failure> {
        match kept {
            None => Ok(None),
            Some(Kept::Open(record)) => Ok(Some(record)),
            Some(Kept::Packed(block)) if block.plain_bytes() <= UNPACKED_IN_PLACE_BYTES => {
                unpack(&block, key)
            }
            Some(Kept::Packed(block)) => Box::pin(self.unpack_offloaded(block, key)).await,
        }
    }

    /// A repeat of a few bytes can ask for a reply of many megabytes, so it is charged for the memory
    /// first, and takes its account's turn on the offload threads.
    async fn unpack_offloaded(
        self,
        block: IdempotencyBlock,
        key: RequestKey,
    ) -> Result<Option<IdempotencyRecord>, Failure> {
        // No refusal will do here, since an earlier copy has probably committed.
        let unknown = || Failure::unknown("There is no memory for the reply to an earlier copy");
        // The block, and the reply that is copied out of it.
        let memory =
            self.holder.charge_or_wait(2 * block.plain_bytes(), |time| self.tasks.sleep(time));
        let memory = memory.await.map_err(|_| unknown())?;
        let (send, sent) = oneshot::channel();
        self.scheduler.offload.of(self.holder.account()).offload(Box::new(move || {
            if !send.is_canceled() {
                let _ = send.send((unpack(&block, key), memory));
            }
        }));
        sent.await.map_err(|_| unknown())?.0
    }
}

fn unpack(block: &IdempotencyBlock, key: RequestKey) -> Result<Option<IdempotencyRecord>, Failure> {
    let damaged = |damage| Failure::Damaged(format!("An idempotency record is damaged: {damage}"));
    block.find(key).map_err(damaged)
}
