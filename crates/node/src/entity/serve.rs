//! A call, from its arrival at the owner to its reply.

use std::sync::Arc;

use roost_format::{EntityName, EntityRecord, PAGE_BYTES, TxId, keys};

use super::resident::Resident;
use super::table::Absent;
use crate::fleet::messages::{Addressee, Call, Outcome, Sql, Work};
use crate::request::{Description, Failure};
use crate::term::Term;
use crate::world::{Instant, Lane};

pub(crate) async fn serve(term: &Arc<Term>, call: Call) -> Outcome {
    let served = match &call.work {
        Work::Sql(sql) => run(term, &call.name, call.addressee, sql).await,
        Work::Describe => describe(term, &call.name, call.addressee).await,
    };
    served.unwrap_or_else(|absent| match absent {
        Absent::OwnedBy(owner) => Outcome::OwnedBy(owner),
        Absent::Unclaimed => Outcome::NotOwner,
        Absent::Failed(failure) => Outcome::Failed(failure),
    })
}

async fn run(
    term: &Arc<Term>,
    name: &EntityName,
    addressee: Addressee,
    sql: &Sql,
) -> Result<Outcome, Absent> {
    let arrived = term.tasks.now();
    // Parsed before the claim, so that bad input creates nothing.
    let request = term.node.engine.parse(name, sql.endpoint, &sql.body).map_err(Failure::from)?;
    term.lease.proven().await;
    let (resident, ungated) = {
        let in_use = term.entities.enter(term, name, addressee).await?;
        (Arc::clone(&in_use), in_use.execute(term, sql, &request).await?)
    };
    pass_gate(term, &resident, ungated.needs, sql.strict.then_some(arrived)).await;
    Ok(Outcome::Reply(ungated.reply))
}

/// The one way out: what a reply was computed from is durable, and the entity is still ours.
async fn pass_gate(term: &Term, resident: &Resident, needs: Option<TxId>, strict: Option<Instant>) {
    if let Some(txid) = needs {
        resident.gate.pass(txid).await;
    }
    if let Some(arrived) = strict {
        term.lease.proven_after(arrived).await;
    }
    term.lease.proven().await;
}

async fn describe(
    term: &Arc<Term>,
    name: &EntityName,
    addressee: Addressee,
) -> Result<Outcome, Absent> {
    let size_bytes = |page_count| u64::from(page_count) * PAGE_BYTES as u64;
    if term.entities.resident(name).is_none() {
        let found =
            term.node.store.read::<EntityRecord>(Lane::Requests, &keys::entity(name)).await?;
        let Some((record, _)) = found else { return Ok(Outcome::Described(None)) };
        if record.owner.is_none() {
            let EntityRecord { epoch, txid, page_count, .. } = record;
            let asleep =
                Description { owner: None, epoch, txid, size_bytes: size_bytes(page_count) };
            return Ok(Outcome::Described(Some(asleep)));
        }
    }
    let resident = Arc::clone(&*term.entities.enter(term, name, addressee).await?);
    // The size is read first, so that the gate covers the commit that it comes from.
    let (page_count, txid) = (resident.database.page_count(), resident.database.txid());
    pass_gate(term, &resident, Some(txid), None).await;
    Ok(Outcome::Described(Some(Description {
        owner: Some(term.node.config.name.clone()),
        epoch: resident.record.epoch,
        txid,
        size_bytes: size_bytes(page_count),
    })))
}
