//! Reading a key's idempotency record back out of the compressed block that holds it.

use futures::channel::oneshot;
use futures::future::{Either, ready};
use roost_engine::Offload;
use roost_format::v1::FormerKey;
use roost_format::{Damage, IdempotencyBlock, IdempotencyRecord, ReplyPlace, RequestKey, Step};
use roost_memory::{Cause, Charge, Holder, OverShare, Use};
use roost_protocol::idempotency::Kept;

use super::identity::Identity;
use super::kept::Found;
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::scheduler::Scheduler;
use crate::runtime::tasks::Tasks;
use crate::storage::replies::fetch_replies;
use crate::storage::store::Store;

/// A block of this size takes about as long to unpack as its request did to read.
const UNPACKED_IN_PLACE_BYTES: usize = 32 << 10;

/// What a request's key has been used for.
pub(crate) enum KeyUse {
    Nothing,
    ThisRequest(IdempotencyRecord),
    /// With the identity under which this one's refusal is to be kept.
    AnotherRequest(Identity),
}

/// Reads idempotency records for one request.
#[derive(Clone, Copy)]
pub(crate) struct Finder<'a> {
    pub tasks: &'a Tasks,
    pub scheduler: &'a Scheduler,
    pub store: &'a Store,
    /// Who pays for unpacking a large block.
    pub holder: &'a Holder,
    /// What the request is charged already.
    pub held_bytes: usize,
}

impl Finder<'_> {
    /// What the key of `request` has been used for.
    pub async fn key_use(
        self,
        look_up: impl Fn(RequestKey) -> Option<Found>,
        request: Identity,
        former: Option<&FormerKey>,
    ) -> Result<KeyUse, Failure> {
        let former = former.map(|it| Identity { key: it.key, hash: it.request, scope: None });
        let all = [request.as_namesakes_reuse(), Some(request.as_reuse()), Some(request), former];
        for it in all.into_iter().flatten() {
            match self.read_for(it, look_up(it.key), it.key).await? {
                Some(record) if it.has_left(&record) => return Ok(KeyUse::ThisRequest(record)),
                Some(record) => return Ok(KeyUse::AnotherRequest(request.as_reuse_of(&record))),
                None => {}
            }
        }
        Ok(KeyUse::Nothing)
    }

    /// The record of `step`, given all the `places` that have records of its stream, oldest first.
    /// A stream's steps only rise, so few of those places are unpacked.
    pub async fn read_step(
        self,
        request: Identity,
        mut places: Vec<Found>,
        step: Step,
    ) -> Result<Option<IdempotencyRecord>, Failure> {
        while places.len() > 1 {
            let later = places.split_off(places.len() / 2);
            let last =
                self.read(places.last().map(|it| it.kept.clone()), step.stream_key()).await?;
            if last.and_then(|it| it.step).is_none_or(|last| last.sequence < step.sequence) {
                places = later;
            }
        }
        let record = self.read_for(request, places.pop(), step.key()).await?;
        Ok(record.filter(|record| record.step == Some(step)))
    }

    /// The record for `key`. It has its reply if `request` has left it.
    pub fn read_for(
        self,
        request: Identity,
        found: Option<Found>,
        key: RequestKey,
    ) -> impl Future<Output = Result<Option<IdempotencyRecord>, Failure>> {
        match found {
            None => Either::Left(ready(Ok(None))),
            // Boxed, or every request's task would have room for it.
            Some(found) => Either::Right(Box::pin(self.read_found(request, found, key))),
        }
    }

    /// Once the key is known to have been used, no failure lets the request run again.
    async fn read_found(
        self,
        request: Identity,
        Found { kept, layer }: Found,
        key: RequestKey,
    ) -> Result<Option<IdempotencyRecord>, Failure> {
        let (Kept::Packed(block), Some(layer)) = (&kept, layer) else {
            return self.read(Some(kept), key).await;
        };
        let mut blocks = [block.clone()];
        match self.read(Some(kept), key).await? {
            Some(record) if request.has_left(&record) && record.reply.is_empty() => {}
            record => return Ok(record),
        }
        let _memory = self.memory(blocks[0].replies_at.map_or(0, ReplyPlace::bytes)).await?;
        let account = self.holder.account();
        let (why, name) = (Purpose::Client(account), &account.database);
        match fetch_replies(self.store, why, name, &layer.reference, &mut blocks).await {
            Ok(()) => {}
            // A successor may have merged the layer away, and can then answer.
            Err(Damaged { damage: Damage::Missing, .. }) => {
                return Err(Failure::unknown("The reply to an earlier copy could not be read"));
            }
            Err(damaged) => return Err(damaged.into()),
        }
        let [whole] = blocks;
        let record = self.read(Some(Kept::Packed(whole)), key).await?;
        record.map(Some).ok_or_else(|| damaged(Damage::Misplaced))
    }

    /// Room for a block twice: as it is read, and as what is copied out of it.
    ///
    /// A repeat must fit wherever its first copy did. So it too may pass its database's share if it is alone.
    async fn memory(self, bytes: usize) -> Result<Charge, Failure> {
        let mut memory = self.holder.charge(Use::Requests, 0).beside(self.held_bytes);
        let granted = match memory.resize_or_wait(2 * bytes, |time| self.tasks.sleep(time)).await {
            // The block may hold other replies too, or have been made by a larger node.
            Err(OverShare { cause: Cause::TooLarge { .. }, .. }) => {
                self.holder.try_charge_oversized(Use::Requests, 2 * bytes)
            }
            resized => resized.map(|()| memory),
        };
        granted.map_err(|_| no_memory())
    }

    /// The record for `key`, as far as it is in memory.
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
        let memory = self.memory(block.plain_bytes()).await?;
        let (send, sent) = oneshot::channel();
        self.scheduler.offload.of(self.holder.account()).offload(Box::new(move || {
            if !send.is_canceled() {
                let _ = send.send((unpack(&block, key), memory));
            }
        }));
        sent.await.map_err(|_| no_memory())?.0
    }
}

fn unpack(block: &IdempotencyBlock, key: RequestKey) -> Result<Option<IdempotencyRecord>, Failure> {
    block.find(key).map_err(damaged)
}

fn damaged(damage: Damage) -> Failure {
    Failure::Damaged(format!("An idempotency record is damaged: {damage}"))
}

/// No refusal will do, since an earlier copy has probably committed.
fn no_memory() -> Failure {
    Failure::unknown("There is no memory for the reply to an earlier copy")
}
