//! Who owned a database when a fault struck.
//!
//! Owners are observed: every reply shows the epoch and names its owner. No reply can name a node
//! that has yet to claim the database, so that one, and no other, is inferred. It is the database's
//! home: the node that is waking it, or is next in line to own it.
//!
//! A home is what the fleet's own placement says, given who was up and what had been assigned by load.
//! Both are observed, since a node may give up its term by itself, and return when it sees fit.
//!
//! That guess may be wrong, above all when databases move by load, and a wrong guess must not make
//! the check blind. So a fault that finds a database *in transit*, with no owner that replies vouch
//! for, is held to P5 whichever node it hit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use roost_format::DatabaseName;
use roost_protocol::placement::Placement;

use super::recovery::{FAILOVER_LIMIT, degraded_until};
use super::subject::Subject;
use crate::history::{Request, Time};
use crate::timeline::{FaultKind, Hit, Rebalancing, Timeline};

/// How long a node that is back may take to become a home again in the eyes of all its peers.
const SETTLING: Duration = Duration::from_secs(10);

/// How long after a node came or went, or a home was assigned, the lab may first have seen it. Dating a change too early is
/// harmless, since [`SETTLING`] allows for the old homes a while longer.
const SEEN_LATE: Duration = Duration::from_secs(2);

/// The homes of all names over the run.
pub struct Homes {
    /// The first begins at the start, and each lasts until the next.
    eras: Vec<Era>,
}

/// A stretch of time in which no node came or went, and no home was assigned.
struct Era {
    from: Time,
    live: Vec<usize>,
    placement: Placement,
}

/// The life of one epoch, as far as replies showed it.
#[derive(Clone, Copy)]
pub struct Tenure {
    pub epoch: u32,
    pub owner: usize,
    /// The first reply that bore it.
    pub first_seen: Time,
}

/// A fault that touched the database.
pub struct Blow<'a> {
    pub hit: &'a Hit,
    pub victim: Victim,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Victim {
    /// The node that owned it, or was waking it.
    Owner,
    /// The node that was next in line to own it.
    Heir,
}

pub struct Ownership<'a> {
    /// By epoch.
    pub tenures: Vec<Tenure>,
    /// By time.
    pub blows: Vec<Blow<'a>>,
    /// The other faults that struck nodes, if they found it in transit or it came to their node.
    pub suspects: Vec<&'a Hit>,
}

impl Ownership<'_> {
    pub fn is_moved(&self) -> bool {
        let owner_was_hit = self.blows.iter().any(|blow| blow.victim == Victim::Owner);
        let mut hits = self.blows.iter().map(|blow| blow.hit).chain(self.suspects.iter().copied());
        owner_was_hit || hits.any(|hit| came_to(hit, &self.tenures))
    }
}

impl Homes {
    pub fn new(nodes: &[String], first_fleet: usize, timeline: &Timeline) -> Self {
        let absences = absences(nodes.len(), first_fleet, timeline);
        let edges = absences.iter().flat_map(|(_, away)| [away.start, away.end]);
        let began = |it: &Rebalancing| Time::from(it.seen).saturating_sub(SEEN_LATE);
        let edges = edges.chain(timeline.rebalancings.iter().map(began));
        let edges: BTreeSet<Time> = edges.chain([Time::START]).collect();
        let era = |from: Time| {
            let is_away =
                |node| absences.iter().any(|(n, away)| *n == node && away.contains(&from));
            let live: Vec<usize> = (0..nodes.len()).filter(|&node| !is_away(node)).collect();
            let names: Vec<&String> = live.iter().map(|&node| &nodes[node]).collect();
            let latest = timeline.rebalancings.iter().rfind(|it| began(it) <= from);
            let placement = latest.map(|it| Placement::of(&names, &it.record));
            Era { from, live, placement: placement.unwrap_or_else(|| Placement::new(&names)) }
        };
        Self { eras: edges.into_iter().filter(|&from| from != Time::NEVER).map(era).collect() }
    }

    pub fn ownership<'a>(&self, subject: &Subject, timeline: &'a Timeline) -> Ownership<'a> {
        let tenures = tenures(subject);
        let (mut blows, mut suspects) = (Vec::new(), Vec::new());
        for hit in timeline.faults.iter().filter(|hit| hit.kind.strikes_nodes()) {
            if let Some(victim) = self.victim(subject, &tenures, hit) {
                blows.push(Blow { hit, victim });
            } else if came_to(hit, &tenures) || was_in_transit(subject, &tenures, hit) {
                suspects.push(hit);
            }
        }
        Ownership { tenures, blows, suspects }
    }

    fn victim(&self, subject: &Subject, tenures: &[Tenure], hit: &Hit) -> Option<Victim> {
        let began = Time::from(hit.began);
        let is_struck = |node: &usize| hit.nodes.contains(node);
        let was_home_at = |at| self.at(&subject.history.name, at).iter().any(is_struck);
        if let Some(latest) = tenures.iter().rfind(|tenure| tenure.first_seen <= began) {
            if is_struck(&latest.owner) {
                return Some(Victim::Owner);
            }
            return was_home_at(began).then_some(Victim::Heir);
        }

        // It was asleep or waking, and its home may have been struck before it could reply.
        let first_due = subject.history.requests.first()?.due;
        let home_was_struck = if first_due <= began + FAILOVER_LIMIT {
            was_home_at(began)
        } else {
            // By then a failover is over, but a degraded node may still be taking in sleepers.
            first_due <= degraded_until(hit) && was_home_at(first_due)
        };
        let ended = hit.ended.map_or(Time::NEVER, Time::from);
        let woke_there = |first: &Tenure| is_struck(&first.owner) && first.first_seen < ended;
        (home_was_struck || tenures.first().is_some_and(woke_there)).then_some(Victim::Owner)
    }

    /// Every node that some peer may have taken for the database's home just before `to`.
    pub fn at(&self, name: &DatabaseName, to: Time) -> BTreeSet<usize> {
        let from = to.saturating_sub(SETTLING);
        let last = self.eras[1..].partition_point(|era| era.from < to);
        let first = self.eras[1..].partition_point(|era| era.from <= from).min(last);
        let home = |era: &Era| Some(era.live[era.placement.home(name)?]);
        self.eras[first..=last].iter().filter_map(home).collect()
    }
}

/// Whether one of the fault's nodes was first seen as the owner while the fault lasted.
fn came_to(hit: &Hit, tenures: &[Tenure]) -> bool {
    let lasts = Time::from(hit.began)..hit.ended.map_or(Time::NEVER, Time::from);
    tenures.iter().any(|new| hit.nodes.contains(&new.owner) && lasts.contains(&new.first_seen))
}

/// Whether the database was wanted during the fault's failover, and no owner from before the fault
/// answered a request that was sent after it. It may then have been on its way to the node that was hit.
fn was_in_transit(subject: &Subject, tenures: &[Tenure], hit: &Hit) -> bool {
    let began = Time::from(hit.began);
    let is_wanted =
        |request: &Request| request.done > began && request.due <= began + FAILOVER_LIMIT;
    let old_epoch = tenures.iter().rfind(|tenure| tenure.first_seen <= began).map(|old| old.epoch);
    let has_stayed = subject
        .sightings()
        .any(|(number, _, epoch, _)| Some(epoch) == old_epoch && subject.earliest(number) > began);
    !has_stayed && subject.history.requests.iter().any(is_wanted)
}

/// When each node was, or may have been, out of the fleet.
fn absences(nodes: usize, first_fleet: usize, timeline: &Timeline) -> Vec<(usize, Range<Time>)> {
    let mut absences = Vec::new();
    for node in 0..nodes {
        if node >= first_fleet {
            let mut joins = timeline.faults.iter().filter(|hit| hit.kind == FaultKind::Join);
            let join = joins.find(|hit| hit.nodes.contains(&node));
            absences.push((node, Time::START..join.map_or(Time::NEVER, |hit| hit.began.into())));
        }
        absences.extend(seen_absences(node, timeline).map(|away| (node, away)));
        // A degraded node may well stay. Only if nobody watched must it be supposed to have left.
        let is_watched = !timeline.memberships.is_empty();
        for hit in timeline.hits_on(node).filter(|hit| !(hit.kind.degrades() && is_watched)) {
            absences.push((node, hit.began.into()..hit.ended.map_or(Time::NEVER, Time::from)));
        }
    }
    absences
}

/// The gaps between a node's terms, as the fleet listed them.
fn seen_absences(node: usize, timeline: &Timeline) -> impl Iterator<Item = Range<Time>> {
    let terms = move || timeline.memberships.iter().filter(move |term| term.node == node);
    let next_joins = terms().skip(1).map(|next| Some(next.joined)).chain([None]);
    terms().zip(next_joins).filter_map(|(term, back)| {
        // A term that was never seen to end was over, at the latest, when the next began.
        let left = term.left.into_iter().chain(back).min()?;
        let back = back.map_or(Time::NEVER, |back| Time::from(back).saturating_sub(SEEN_LATE));
        // However short the term was, the node was a member for a moment.
        let left = left.saturating_sub(2 * SEEN_LATE).max(term.joined + Duration::from_nanos(1));
        Some(left.into()..back)
    })
}

fn tenures(subject: &Subject) -> Vec<Tenure> {
    let mut by_epoch = BTreeMap::new();
    for (_, request, epoch, owner) in subject.sightings() {
        let new = Tenure { epoch, owner, first_seen: request.done };
        let tenure = by_epoch.entry(epoch).or_insert(new);
        tenure.first_seen = tenure.first_seen.min(request.done);
    }
    by_epoch.into_values().collect()
}
