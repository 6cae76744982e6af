//! A client with a pair of databases, which it deletes, imports, exports and forks into each other
//! while it reads and writes them. It works in rounds of a few requests side by side, and sees each
//! through to its answer, so that all that it is told can be checked.

mod deed;
mod items;
mod lineage;
mod rewinder;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roost_format::DatabaseName;
use roost_node::Failure;

use self::deed::{Answer, Deed, Errand};
pub use self::lineage::Lineage;
pub use self::rewinder::Rewinder;
use super::REPEATED_WITHIN;
use super::sql::Reply;
use crate::check::orders::{Event, Orders};
use crate::check::require;
use crate::{Fleet, Sim};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Append,
    /// The same in two requests, with a pause between them.
    Transact,
    AppendIfThere,
    Read,
    Describe,
    Export,
    /// Delivers a late copy of an earlier request, which may have failed or been refused.
    Repeat,
    Delete,
    Import,
    ImportDamaged,
    /// Into the other database.
    Fork,
}

use Action::{
    Append, AppendIfThere, Delete, Describe, Export, Fork, Import, ImportDamaged, Read, Repeat,
    Transact,
};

const ORDINARY: [Action; 10] =
    [Append, Append, Append, AppendIfThere, Transact, Read, Describe, Export, Repeat, Repeat];
const WHOLE: [&[Action]; 9] = [
    &[],
    &[Delete],
    &[Delete],
    &[Import],
    &[Delete, Import],
    &[ImportDamaged],
    &[Fork],
    &[Fork],
    &[Delete, Fork],
];

pub struct Pair {
    fleet: Arc<Fleet>,
    largest_bytes: f64,
    all_strict: bool,
    orders: Mutex<Orders>,
    bound: Mutex<Vec<Bound>>,
}

/// A request that could have changed a database, and has had its final answer.
#[derive(Clone)]
struct Bound {
    first_sent: Duration,
    errand: Errand,
    answer: Answer,
    has_failed: bool,
}

impl Pair {
    /// Half of all runs have none.
    pub fn draw(fleet: &Arc<Fleet>, all_strict: bool) -> Option<Arc<Self>> {
        let (dice, fleet, (orders, bound)) = (fleet.sim.dice(), fleet.clone(), Default::default());
        let largest_bytes = dice.pick(&[2e3, 6e4, 2e5]);
        dice.chance(0.5).then(|| Arc::new(Self { fleet, largest_bytes, all_strict, orders, bound }))
    }

    fn name(database: usize) -> DatabaseName {
        format!("pair{database}").parse().expect("a valid name")
    }

    /// Begins no round after `end`.
    pub async fn run(self: Arc<Self>, end: Duration) {
        let dice = self.sim().dice();
        // Until a name has been deleted once, merely reading it makes it exist.
        self.round(&[(Delete, 0), (Delete, 1)]).await;
        while self.sim().now() < end {
            let ordinary = (0..dice.among(1..6)).map(|_| dice.pick(&ORDINARY));
            let actions = ordinary.chain(dice.pick(&WHOLE).iter().copied());
            let busier = dice.among(0..2);
            let at = |action| (action, busier ^ usize::from(dice.chance(0.25)));
            self.round(&actions.map(at).collect::<Vec<_>>()).await;
            let pause = dice.seconds(0.05..8.0).min(end.saturating_sub(self.sim().now()));
            self.sim().sleep(pause).await;
        }
    }

    pub async fn read_back(&self) {
        self.round(&[(Repeat, 0), (Export, 0), (Export, 1), (Read, 0), (Read, 1)]).await;
    }

    /// Each action comes with the number of its database.
    async fn round(&self, actions: &[(Action, usize)]) {
        let sim = self.sim();
        let timed = async |&(action, at): &(Action, usize)| -> Vec<(Range<Duration>, Event)> {
            sim.sleep(sim.dice().seconds(0.001..1.0)).await;
            let began = sim.now();
            let events = self.act(action, at).await;
            events.into_iter().map(|event| (began..sim.now(), event)).collect()
        };
        let events = join_all(actions.iter().map(&timed)).await.concat();
        let finding = self.orders.lock().explain(&events);
        sim.uphold("a whole database changes, and is copied, at one moment", finding);
    }

    async fn act(&self, action: Action, at: usize) -> Vec<Event> {
        let (sim, dice) = (self.sim(), self.sim().dice());
        let (id, bytes) = (sim.new_id(), dice.magnitude(100.0..self.largest_bytes) as usize);
        let ids = [id, sim.new_id()];
        let file =
            || items::file(dice, &ids, self.largest_bytes as usize / dice.pick(&[1, 4, 100]));
        let deed = match action {
            Append => Deed::Sql(items::append(id, bytes)),
            AppendIfThere => Deed::Sql(items::append_if_there(id, bytes)),
            Transact => {
                let opened = self.errand(at, Deed::Sql(items::begin_append(id, bytes)));
                let opened = opened.insist(&self.fleet).await.map(|reply| Reply::parse(&reply));
                let Ok(Reply { error: None, baton: Some(baton), .. }) = opened else {
                    return vec![];
                };
                sim.sleep(dice.seconds(0.01..3.0)).await;
                Deed::Sql(items::finish_append(&baton))
            }
            Read => Deed::Sql(items::read()),
            Describe => Deed::Describe,
            Export => Deed::Export,
            Delete => Deed::Delete,
            Import => Deed::Import(file().expect("stock SQLite works").into()),
            ImportDamaged => {
                let mut file = file().expect("stock SQLite works");
                let half = file.len() / 2;
                file[half..].fill(0xff);
                Deed::Import(file.into())
            }
            Fork => Deed::Fork { to: Self::name(1 - at) },
            Repeat => {
                self.repeat().await;
                return vec![];
            }
        };
        let (began, errand) = (sim.now(), self.errand(at, deed));
        let answer = errand.insist(&self.fleet).await;
        let outcome = answer.as_ref().err().map_or("answered", String::as_str);
        sim.reach(&format!("pair: {action:?}: {outcome}"));
        let events = interpret(action, at, ids, &answer).unwrap_or_else(|unexpected| {
            sim.uphold("good requests succeed", Err(format!("{action:?} {at}: {unexpected}")));
            vec![]
        });
        use Event::{Appended, Deleted, Imported, Pasted};
        let has_failed =
            !matches!(events.last(), Some(Appended(..) | Deleted(..) | Imported(..) | Pasted(_)));
        if !has_failed || matches!(action, AppendIfThere | ImportDamaged | Fork) {
            self.bound.lock().push(Bound { first_sent: began, errand, answer, has_failed });
        }
        events
    }

    /// That it applies nothing shows in the rounds that follow.
    async fn repeat(&self) {
        let (sim, recent) = (self.sim(), |bound: &mut Vec<Bound>| {
            bound.retain(|it| self.sim().now() - it.first_sent < REPEATED_WITHIN);
            let back = self.sim().dice().magnitude(1.0..20.0) as usize;
            bound.get(bound.len().saturating_sub(back)).cloned()
        });
        let Some(Bound { errand, answer: first, has_failed, .. }) = recent(&mut self.bound.lock())
        else {
            return;
        };
        let again = errand.insist(&self.fleet).await;
        let is_erased = matches!((&errand.deed, &again), (Deed::Sql(_), Err(code)) if code == Failure::REPLY_DELETED);
        sim.reach(if is_erased { "pair: a repeat's reply was deleted" } else { "pair: a repeat" });
        if has_failed {
            let what = if first.is_ok() { "failed" } else { "refused" };
            sim.reach(&format!("pair: a late copy of a {what} request"));
        }
        let finding = require(again == first || is_erased, || format!("{first:?}, {again:?}"));
        sim.uphold("a repeated key gets its first reply", finding);
    }

    fn errand(&self, at: usize, deed: Deed) -> Errand {
        let key = format!("key-{}", self.sim().new_id());
        let strict = self.all_strict || self.sim().dice().chance(0.1);
        // A description cannot be strict, so a stopped clock could make it stale.
        let deed =
            if self.all_strict && matches!(deed, Deed::Describe) { Deed::Export } else { deed };
        Errand { name: Self::name(at), deed, key, strict }
    }

    fn sim(&self) -> &Sim {
        &self.fleet.sim
    }
}

/// `ids` are those of the items that the request brought. The error is an answer that is not allowed.
fn interpret(
    action: Action,
    at: usize,
    ids: [u64; 2],
    answer: &Answer,
) -> Result<Vec<Event>, String> {
    Ok(match (action, answer.as_ref().map_err(String::as_str)) {
        (Append | AppendIfThere | Transact | Read, Ok(reply)) => match Reply::parse(reply) {
            Reply { error: None, texts, .. } if action == Read => {
                vec![Event::Seen(at, Some(items::parse(&texts.concat())))]
            }
            Reply { error: None, texts, .. }
                if items::parse(&texts.concat()).ends_with(&ids[..1]) =>
            {
                vec![Event::Appended(at, items::parse(&texts.concat()))]
            }
            Reply { error: Some((_, why)), .. }
                if matches!(action, Read | AppendIfThere) && why.contains("no such table") =>
            {
                vec![Event::Seen(at, None)]
            }
            Reply { error: Some((code, _)), .. }
                if ["TRANSACTION_LOST", "SQLITE_BUSY"].contains(&&*code) =>
            {
                vec![]
            }
            reply => return Err(format!("{reply:?}")),
        },
        (Append | AppendIfThere | Transact, Err(Failure::REPLY_DELETED)) => {
            vec![Event::Erased(at, ids[0])]
        }
        (Describe | Export | Fork, Err(Failure::NO_SUCH_DATABASE)) => vec![Event::Seen(at, None)],
        (Describe, Ok(_)) => vec![Event::Found(at)],
        (Export, Ok(file)) => vec![Event::Seen(at, Some(items::of_file(file)?))],
        (Delete, Ok(_) | Err(Failure::NO_SUCH_DATABASE)) => {
            vec![Event::Deleted(at, answer.is_ok())]
        }
        (Import, Ok(_)) => vec![Event::Imported(at, ids.into())],
        (ImportDamaged, Err("BAD_FILE")) => vec![],
        (Fork, Ok(_)) => vec![Event::Copied(at), Event::Pasted(1 - at)],
        (Fork, Err(Failure::DATABASE_EXISTS)) => vec![Event::Found(1 - at)],
        (_, answer) => return Err(format!("{:?}", answer.map(|body| body.len()))),
    })
}
