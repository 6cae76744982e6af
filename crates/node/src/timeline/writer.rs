//! A term's right to write databases' records and layers, and the writes that need it.

use std::sync::Arc;

use roost_format::{Damage, DatabaseRecord, NewObject, Stored, TermId, keys};
use roost_protocol::ownership::LostSwap;

use super::backend::Backend;
use super::gc::{GarbageCollector, GcIntent};
use super::inheritance::Inheritance;
use super::sheets::Sheets;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::store::{LATE_WRITES, Written};
use crate::wal::Wal;
use crate::world::{Condition, Version};

/// What a timeline needs of the term that owns it. All of it ends with that term.
pub(crate) struct Writer {
    pub term: TermId,
    /// The term's.
    pub tasks: Tasks,
    pub backend: Arc<Backend>,
    pub wal: Arc<Wal>,
    pub gc: GarbageCollector,
    pub inheritance: Inheritance,
    pub sheets: Arc<Sheets>,
}

/// The bucket contradicts what this term knows, and the term resigns.
pub(crate) struct Contradicted;

impl Writer {
    pub fn new(backend: Arc<Backend>, wal: Arc<Wal>) -> Arc<Self> {
        let gc = GarbageCollector::new(backend.clone(), wal.clone());
        let (tasks, inheritance) = (wal.tasks.clone(), Inheritance::default());
        let sheets = Sheets::new(backend.clone(), tasks.clone());
        Arc::new(Self { term: wal.id, tasks, backend, wal, gc, inheritance, sheets })
    }

    /// Returns once a witness that is sent from now on has succeeded. The term was then unsealed
    /// during all that came before, so no successor can have changed its databases.
    pub async fn confirm_unsealed(&self) {
        self.wal.log.until_leased(self.wal.log.need_read_lease(true)).await;
    }

    /// Writes an object of the database that `gc_intent` is for. False if something else has its key.
    pub(super) async fn write_object(
        &self,
        gc_intent: &GcIntent,
        why: Purpose<'_>,
        object: &NewObject,
    ) -> bool {
        let written = self.backend.store.write_object(why, gc_intent.database(), object).await;
        if written.was_repeated {
            gc_intent.search_at(self.tasks.now() + LATE_WRITES);
        }
        !written.is_taken
    }

    /// Swaps the record of a database that this term owns, and returns the new version. `None` if it
    /// was a release and a later epoch has begun: the swap may or may not have landed before that.
    pub(super) async fn swap(
        &self,
        why: Purpose<'_>,
        record: &DatabaseRecord,
        from: Version,
    ) -> Result<Option<Version>, Contradicted> {
        self.wal.withdraw(&record.name).await;
        let found = match self.swap_over_damage(why, record, from).await {
            Written::Won(version) => {
                self.backend.written.note(record);
                return Ok(Some(version));
            }
            Written::Lost(found) => found.and_then(|it| DatabaseRecord::decode(&it.bytes).ok()),
        };
        if LostSwap::of(record, found.as_ref()) == LostSwap::Overtaken {
            return Ok(None);
        }
        self.wal.give_up("a database's record was changed by another");
        Err(Contradicted)
    }

    /// An owner knows better than a record that someone has removed or set back, and writes over it.
    async fn swap_over_damage(
        &self,
        why: Purpose<'_>,
        record: &DatabaseRecord,
        from: Version,
    ) -> Written {
        let (key, bytes) = (keys::database(&record.name), record.encode());
        let is_older = |bytes: &[u8]| {
            DatabaseRecord::decode(bytes)
                .is_ok_and(|found| LostSwap::of(record, Some(&found)) == LostSwap::SetBack)
        };
        let mut when = Condition::Matches(from);
        loop {
            let damage;
            (damage, when) = match self.backend.store.write(why, &key, bytes.clone(), when).await {
                Written::Lost(None) => (Damage::Missing, Condition::Absent),
                Written::Lost(Some(found)) if is_older(&found.bytes) => {
                    (Damage::Older, Condition::Matches(found.version))
                }
                written => return written,
            };
            // A successor would know better still, but there is none while this term is unsealed.
            self.confirm_unsealed().await;
            self.backend
                .store
                .report_damage(&Damaged::at(&key)(damage), "its owner is writing it again");
        }
    }
}
