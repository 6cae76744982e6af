//! Settling an idempotency key: telling what came of its request, or making sure that nothing ever will.
//!
//! A look cannot do that, because to a look a copy that is still on its way is the same as one that was
//! lost. This takes the key's lock as a copy would. If the key has a record, it tells what a repeat
//! would be told. If not, it binds the key to a refusal, which every later copy gets.

use std::sync::Arc;

use roost_breaks::broken;
use roost_engine::Caller;
use roost_format::RequestKey;

use super::Term;
use super::admit::admit;
use super::gate::pass_gate;
use super::open::OpenDatabase;
use super::repeats::{self, Ungated};
use super::table::{Absent, IfUnused};
use crate::cluster::admin::Answer;
use crate::cluster::messages::{Call, Outcome};
use crate::repair::lost_keys;
use crate::replies::{Identity, replacements};
use crate::request::Failure;

pub(super) async fn serve(
    term: &Arc<Term>,
    call: &Call,
    caller: Caller,
    key: RequestKey,
) -> Result<Outcome, Absent> {
    let account = call.account();
    let holder = term.service.memory.holder(&account);
    let _inside = term.admission.admit(&term.tasks, &holder, 0, 0).await.map_err(Failure::from)?;
    admit(term, call, false).await?;
    let witness = term.wal.log.need_witness();
    if let Some(wreck) = term.databases.wreck(&account.database) {
        // The request may be the replacement of this damaged database, which then has its key.
        wreck.until_settled().await;
    }
    // The request may be one that would create the database.
    let if_unused = IfUnused::Reserve { looks_new: false };
    let database = term.enter(&account, call.addressee, if_unused).await?;
    let told = settle(term, &database, call, caller, key).await;
    if let Ok(_) | Err(Failure::BadRequest { .. }) = told {
        pass_gate(term, &database, Some(database.engine.txid()), witness, false).await;
    }
    let Ungated { reply, txid, grant, .. } = told?;
    let fence = grant.and_then(|grant| database.timeline.leases().fence_of(grant).cloned());
    Ok(Outcome::Reply(reply, txid, fence.map(Box::new)))
}

async fn settle(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
    call: &Call,
    caller: Caller,
    key: RequestKey,
) -> Result<Ungated, Failure> {
    let (holder, timeline) = (term.service.memory.holder(&call.account()), &database.timeline);
    repeats::read_old_records(term, database, &holder).await?;
    let _held = database.keys.hold(&term.tasks, key).await?;
    database.note_request(term.tasks.now());
    let finder = repeats::finder(term, &holder);
    let mut identity = Identity { key, hash: 0, scope: caller.key_scope() };
    if let Some(found) = repeats::find(term, database, &holder, key).await? {
        identity.hash = found.request;
        let record = finder.read_for(identity, timeline.look_up(key), key).await?.unwrap_or(found);
        if !identity.has_left(&record) {
            return Err(Failure::key_reused());
        }
        return match replacements::recall_if_one(&record) {
            Some(Answer::Missing) => Err(Failure::no_database(&call.name)),
            Some(_) => Ok(Ungated::of_read(r#"{"ok":true}"#.into(), None, record.txid)),
            None => repeats::repeat(finder, database, record).await,
        };
    }
    if timeline.was_a_step(key) {
        return Err(Failure::was_a_step());
    }
    // The lack of a record proves nothing once the key may have expired, or have been lost.
    repeats::check_date(term, caller)?;
    if let Some(refusal) =
        lost_keys::refusal(&term.service.backend, finder, timeline, call, key).await?
    {
        return Err(refusal);
    }
    if !broken!(ASettlementBindsNoKey) {
        let record = Failure::cancelled().record(key, 0).expect("it is final");
        database.bind_key(term, record, (caller, &holder), call.deadline).await?;
    }
    Err(Failure::cancelled())
}
