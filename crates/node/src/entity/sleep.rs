//! Putting entities to sleep: a whole copy of the database, and one swap that releases it.

use std::sync::Arc;
use std::time::Duration;

use roost_format::{EntityRecord, Layer, Slot, Stored, keys};

use super::resident::Resident;
use super::restore::overlay;
use crate::store::Written;
use crate::term::Term;
use crate::world::{Condition, Lane};

const ROUND: Duration = Duration::from_secs(1);
const SLEEPS_PER_ROUND: usize = 50;
/// A longer log is cut short by a sleep, because an heir would have to read all of it.
const MAX_LOG_BYTES: usize = 32 << 20;

pub(crate) async fn keep_house(term: Arc<Term>) {
    loop {
        term.tasks.sleep(ROUND).await;
        let (now, view) = (term.tasks.now(), term.node.roster.view());
        let mut residents = term.entities.residents();
        for resident in &residents {
            resident.database.expire_streams();
            resident.state.lock().receipts.expire(resident.age(now));
        }
        residents.retain(|resident| {
            resident.idle_for(now) >= term.node.config.sleep_after
                || resident.state.lock().logged_bytes > MAX_LOG_BYTES
                || view.home(&resident.name).is_some_and(|home| home.member.term != term.id)
        });
        for resident in residents.into_iter().take(SLEEPS_PER_ROUND) {
            let owner = term.clone();
            term.tasks.spawn(Lane::Background, async move {
                owner.entities.vacate(&resident, release(&owner, &resident)).await;
            });
        }
    }
}

async fn release(term: &Term, resident: &Resident) {
    let (store, name, held) = (&term.node.store, &resident.name, &resident.record);
    let cut = resident.database.cut();
    resident.gate.pass(cut.txid).await;

    let mut record = EntityRecord { owner: None, inherited: Vec::new(), ..held.clone() };
    let mut garbage = Vec::new();
    if cut.txid != held.txid {
        let changed = cut.pages.into_iter().map(|(number, _, page)| (number, page)).collect();
        let pages = overlay(&resident.base.0, cut.page_count, &changed);
        let receipts = {
            let receipts = &mut resident.state.lock().receipts;
            receipts.close_block();
            receipts.blocks_from(0).map(|(_, block)| block.clone()).collect()
        };
        let layer = Layer { age: resident.age(term.tasks.now()), pages, receipts };
        let key = keys::layer(name, held.epoch);
        store.write(Lane::Background, &key, layer.encode(), Condition::Absent).await;
        (record.layer, record.txid) = (Some(held.epoch), cut.txid);
        record.page_count = cut.page_count;
        garbage.extend(held.layer.map(|epoch| keys::layer(name, epoch)));
        garbage
            .extend((0..resident.log.slots_used()).map(|n| keys::slot(name, held.epoch, Slot(n))));
    }
    let (key, when) = (keys::entity(name), Condition::Matches(resident.version.clone()));
    if let Written::Won(_) = store.write(Lane::Background, &key, record.encode(), when).await {
        let store = store.clone();
        term.tasks.spawn(Lane::Background, async move {
            store.delete(Lane::Background, &garbage).await;
        });
    }
}
