//! Making sure that a database has no owner, when the records that would say so are lost.
//!
//! No claim can succeed meanwhile, as none can read what is lost. So an owner that is shown to be gone
//! stays gone.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use roost_format::bundle::Label;
use roost_format::{Heirs, TermId, TermRecord, TermState, keys};
use roost_protocol::log::READ_LEASE_OUTLASTED;
use roost_protocol::scheduler::Account;

use super::write_off::is_sealed;
use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::cluster::roster::Peer;
use crate::cluster::{membership, unlisted};
use crate::request::Failure;
use crate::runtime::purpose::Purpose;
use crate::storage::store::Store;
use crate::timeline::{Backend, Writer};
use crate::wal::{Uncopied, fence_without_record};

/// For a database whose own record is lost, so that any term may own it. Every open term must deny that.
/// Returns the terms that cannot be asked, because their records are lost too.
pub(super) async fn ask_every_term(
    writer: &Writer,
    account: &Account,
) -> Result<Vec<TermId>, Failure> {
    let (backend, why) = (&*writer.backend, Purpose::Client(account));
    let Backend { cluster, config, .. } = backend;
    let mut members = membership::refresh_fully(cluster).await;
    members.extend(unlisted::find(cluster, why, &members).await);
    let unconfirmed = cluster.roster.unconfirmed_seals();
    join_all(unconfirmed.into_iter().map(|term| cluster.read_term(term))).await;
    let question = Message::Holds(account.database.clone());
    let denies = async |peer: &Arc<Peer>| {
        let relay = peer.route().relay;
        let answer = ask(cluster, &peer.member, relay.as_deref(), &question);
        peer.member.term == writer.term
            || writer.tasks.within(config.lease / 2, answer).await == Some(Ok(false))
    };
    let peers = cluster.roster.open_terms();
    let denials = join_all(peers.iter().map(&denies)).await;
    if denials.contains(&false)
        || may_have_an_heir(backend, &members, &peers).await
        || !cluster.roster.has_seen_every_seal_end()
    {
        return Err(Failure::retry("The database may still have an owner"));
    }
    let mut unrecorded = Vec::new();
    for member in members {
        if cluster.roster.record(member).is_none() && !is_sealed(backend, why, member).await? {
            unrecorded.push(member);
        }
    }
    Ok(unrecorded)
}

/// An heir needs no record. A term that has denied holding the database will not inherit it, so this has all heirs
/// named, and looks for one that is alive and was not `asked`.
async fn may_have_an_heir(backend: &Backend, members: &[TermId], asked: &[Arc<Peer>]) -> bool {
    let is_a_testator = |record: Arc<TermRecord>| {
        record.state == TermState::Sealed && !record.will.bequests.is_empty()
    };
    for &member in members {
        if backend.cluster.roster.record(member).is_some_and(is_a_testator) {
            let Ok(sealed) = backend.name_heirs(member).await else { return true };
            for &heir in BTreeSet::from_iter(sealed.will.heirs.iter().flat_map(Heirs::values)) {
                let was_asked = asked.iter().any(|peer| peer.member.term == heir);
                if !was_asked && backend.cluster.peer(heir).await.is_some() {
                    return true;
                }
            }
        }
    }
    false
}

/// Ends the logs of terms whose records are lost. Their holders may be alive, and a read lease comes
/// from the log alone, so this also waits until any such lease is over.
pub(super) async fn fence(
    writer: &Writer,
    account: &Account,
    unrecorded: &[TermId],
) -> Result<(), Failure> {
    let (cluster, why) = (&writer.backend.cluster, Purpose::Client(account));
    if !unrecorded.is_empty() {
        let fence = async |&lost: &TermId| {
            fence_without_record(cluster, why, lost).await.map_err(|it| unfenced(lost, &it))
        };
        join_all(unrecorded.iter().map(&fence)).await.into_iter().collect::<Result<(), _>>()?;
        writer.tasks.sleep(READ_LEASE_OUTLASTED).await;
        join_all(unrecorded.iter().map(|&lost| delete_sheets(&cluster.store, why, lost))).await;
    }
    Ok(())
}

/// The term's record may be put back, with a will that lists the database. A later heir must then find no copy of it.
async fn delete_sheets(store: &Store, why: Purpose<'_>, term: TermId) {
    let if_a_sheet = async |key: String| {
        let start = store.get(why, &key, Some(0..Label::BYTES)).await?;
        matches!(Label::of(&start.bytes), Ok(Label::Sheet(_))).then_some(key)
    };
    let listed = store.list(why, &keys::packs(term), None).await;
    let sheets = join_all(Vec::from_iter(listed.into_iter().map(&if_a_sheet))).await;
    store.delete(why, &Vec::from_iter(sheets.into_iter().flatten())).await;
}

fn unfenced(term: TermId, Uncopied(cell): &Uncopied) -> Failure {
    let (record, log) = (keys::term(term), keys::log(term));
    Failure::Damaged(format!(
        "The database may still have an owner, which cannot be fenced while neither {record} nor \
        {cell} can be read and the bucket makes no conditional copy of the latter. Try again, put one \
        back, or give up all the damaged objects under {log} by removing them"
    ))
}
