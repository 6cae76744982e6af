//! How a starting node finds its fleet's record, or creates the fleet.

use futures::future::{OptionFuture, join, join3};
use roost_format::keys::{self, Layout};
use roost_format::{Damage, FleetRecord, Format, PolicyRecord, Stored};

use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;
use crate::storage::{catalogue, index};
use crate::world::Condition;

const WHY: Purpose<'static> = Purpose::Lease;

/// Creates the fleet in `format` if there is none, and refuses one of a format that this node does not serve.
pub(crate) async fn fleet_record(
    store: &Store,
    tasks: &Tasks,
    format: Format,
) -> Result<FleetRecord, Damaged> {
    let too_new = |found: Format| Damaged::at(keys::FLEET)(Damage::Newer(found as u8));
    let mut must_exist = false;
    loop {
        match store.read_fleet().await? {
            Some(found) if found.record.format > format => {
                return Err(too_new(found.record.format));
            }
            Some(found) if found.record.format < Format::EARLIEST_SERVED => {
                let damage = Damage::NeedsUpgrade(found.record.format as u8);
                return Err(Damaged::at(keys::FLEET)(damage));
            }
            Some(found) if found.was_corrected => {
                tracing::warn!("`fleet` names a layout that the keys do not have; correcting it");
                let when = Condition::Matches(found.version);
                store.write(WHY, keys::FLEET, found.record.encode(), when).await;
                continue;
            }
            Some(found) => {
                store.set_layout(found.record.layout);
                return Ok(found.record);
            }
            None if must_exist => return Err(Damaged::at(keys::FLEET)(Damage::Missing)),
            None => {}
        }
        // Databases may be there before any node has run, as in a backup.
        let generations = store.list_objects(WHY, keys::GENERATIONS, None, 1);
        let (stored, has_run, generations) =
            join3(store.layout_of_records(), has_a_node_run(store), generations).await;
        // With a second secret, the members and this node would refuse each other's batons. And a backup
        // that has lost the object must not pass for an empty fleet.
        must_exist = has_run || !generations.is_empty();
        if must_exist {
            continue;
        }
        let stored = stored?;
        if stored.is_none() {
            store.note_unused();
        }
        let layout = stored.unwrap_or(Layout::of_a_new_fleet(format));
        // The policy, the catalogue and the index come first, so that a fleet without one is known to have lost it.
        let no_rules = PolicyRecord::default().encode();
        let found_catalogue = (format >= Format::V5).then(|| {
            store.set_layout(layout);
            join(
                catalogue::found(store, WHY, stored.is_none()),
                index::making::found(store, WHY, index::making::Past::Nothing),
            )
        });
        join(
            store.write(WHY, keys::POLICY, no_rules, Condition::Absent),
            OptionFuture::from(found_catalogue),
        )
        .await;
        let fleet = FleetRecord { secret: tasks.random_bytes(), format, layout };
        store.write(WHY, keys::FLEET, fleet.encode(), Condition::Absent).await;
    }
}

/// A rule that expires old objects takes the members before the terms' records, so both are looked for.
async fn has_a_node_run(store: &Store) -> bool {
    let members = store.list_page(WHY, keys::MEMBERS, None);
    let [old, new] = [Layout::KindFirst, Layout::HashFirst].map(|it| store.has_terms_in(it));
    let (members, has_old_terms, has_new_terms) = join3(members, old, new).await;
    has_old_terms || has_new_terms || members.iter().any(|key| keys::term_of_member(key).is_some())
}
