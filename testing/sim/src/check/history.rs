//! The promises, as far as the clients' record alone can show them.

use std::collections::{BTreeMap, BTreeSet};

use roost_format::DatabaseName;

use super::{Finding, require};
use crate::Sim;
use crate::clients::sql::{Effect, Model, State, Write};
use crate::world::CLOCK_STOPPED;

/// What a write's client was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    InDoubt,
    NotExecuted,
    /// As the database's nth write.
    Committed(u64),
}

#[derive(Default)]
pub struct History {
    databases: BTreeMap<DatabaseName, Database>,
    writes_begun: u64,
}

#[derive(Default)]
struct Database {
    writes: BTreeMap<u64, (Write, Fate)>,
    /// By their number of writes.
    states_seen: BTreeMap<u64, State>,
    /// The writes whose clients were told to look, in that order. Each has the fewest writes that were
    /// shown by a reply that was asked for afterwards.
    looks: Vec<(u64, u64)>,
}

impl History {
    pub fn begin_write(&mut self, name: &DatabaseName, effect: Effect) -> Write {
        self.writes_begun += 1;
        let write = Write { id: self.writes_begun, effect };
        self.settle(name, write, Fate::InDoubt);
        write
    }

    pub fn settle(&mut self, name: &DatabaseName, write: Write, fate: Fate) {
        self.database(name).writes.insert(write.id, (write, fate));
    }

    pub fn writes_seen(&mut self, name: &DatabaseName) -> u64 {
        self.database(name).states_seen.last_key_value().map_or(0, |(&writes, _)| writes)
    }

    /// Every copy of the write has had an answer, and one of those was a 504.
    pub fn tell_to_look(&mut self, name: &DatabaseName, write: Write) {
        self.database(name).looks.push((write.id, u64::MAX));
    }

    pub fn told_to_look(&mut self, name: &DatabaseName) -> usize {
        self.database(name).looks.len()
    }

    /// A reply has shown `state`, and was asked for when so many writers had been `told` to look.
    pub fn look(&mut self, name: &DatabaseName, told: usize, state: State) {
        for (_, fewest) in &mut self.database(name).looks[..told] {
            *fewest = state.writes.min(*fewest);
        }
    }

    /// A reply has shown `state`, and had to show at least `due` writes.
    pub fn observe(&mut self, sim: &Sim, name: &DatabaseName, due: u64, state: State) {
        let finding = require(state.writes >= due, || format!("{name}: {state:?}, after {due}"));
        sim.uphold("P2: no reply shows older state than was seen before it was asked for", finding);
        let earlier = *self.database(name).states_seen.entry(state.writes).or_insert(state);
        let finding = require(earlier == state, || format!("{name}: {earlier:?} and {state:?}"));
        sim.uphold("P2: a database has one history", finding);
    }

    /// `chain` is the ids of the writes that the database holds in the end, in order.
    pub fn check_against(&mut self, sim: &Sim, name: &DatabaseName, chain: &[u64]) {
        let database = self.database(name);
        let uphold =
            |rule, finding: Finding| sim.uphold(rule, finding.map_err(|e| format!("{name}: {e}")));
        uphold("a write is applied at most once", none_twice(chain));
        uphold("what was not executed never appears", database.only_possible_writes(chain));
        uphold("P1: every acknowledged write is there", database.acknowledged_in_place(chain));
        uphold(
            "P4: all that was seen is whole writes, and stays",
            database.states_explained(chain),
        );
        // A deadline on a clock that has stood still is too late.
        if sim.times_reached(CLOCK_STOPPED) == 0 {
            uphold("a look settles a 504", database.looks_settled(chain));
        }
        for (id, _) in database.writes.iter().filter(|(_, (_, fate))| *fate == Fate::InDoubt) {
            let outcome = if chain.contains(id) { "had" } else { "had not" };
            sim.reach(&format!("client: a write in doubt {outcome} committed"));
        }
    }

    fn database(&mut self, name: &DatabaseName) -> &mut Database {
        self.databases.entry(name.clone()).or_default()
    }
}

fn none_twice(chain: &[u64]) -> Finding {
    let mut seen = BTreeSet::new();
    chain
        .iter()
        .try_for_each(|id| require(seen.insert(id), || format!("write {id} is there twice")))
}

impl Database {
    fn only_possible_writes(&self, chain: &[u64]) -> Finding {
        chain.iter().try_for_each(|id| {
            let fate = self.writes.get(id).map(|(_, fate)| *fate);
            require(fate.is_some_and(|fate| fate != Fate::NotExecuted), || {
                format!("{id}: {fate:?}")
            })
        })
    }

    fn acknowledged_in_place(&self, chain: &[u64]) -> Finding {
        self.writes.iter().try_for_each(|(id, (_, fate))| match *fate {
            Fate::Committed(nth) => {
                require(chain.get(nth as usize - 1) == Some(id), || format!("{id} was {fate:?}"))
            }
            Fate::InDoubt | Fate::NotExecuted => Ok(()),
        })
    }

    fn looks_settled(&self, chain: &[u64]) -> Finding {
        self.looks.iter().try_for_each(|&(id, seen)| {
            let appeared = chain.get(seen as usize..).is_some_and(|later| later.contains(&id));
            require(!appeared, || format!("{id} appeared after a look that found {seen} writes"))
        })
    }

    fn states_explained(&self, chain: &[u64]) -> Finding {
        let mut model = Model::default();
        let mut states = vec![model.state];
        for (write, _) in chain.iter().filter_map(|id| self.writes.get(id)) {
            model.apply(*write);
            states.push(model.state);
        }
        self.states_seen.values().try_for_each(|seen| {
            let expected = states.get(seen.writes as usize);
            require(expected == Some(seen), || format!("{seen:?} was seen, not {expected:?}"))
        })
    }
}
