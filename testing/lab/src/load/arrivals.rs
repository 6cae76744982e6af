//! When one lane's share of a group is due to do what. No I/O and no clock.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use rand_distr::weighted::WeightedAliasIndex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::roster::{Roster, Seat, Share};
use crate::history::{DatabaseId, Op, Time};
use crate::workload::{Group, ReadMix, Workload, WriteMix};

/// The part of warm-up over which databases are brought in. The rest lets their wakes finish.
pub const RAMP: f64 = 0.8;

/// The work that one arrival starts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Job {
    Read(Op),
    /// Writes that each wait for the last.
    Burst {
        first: Op,
        more: u16,
    },
    Wake(Seat),
    Create(Seat),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Arrival {
    pub due: Time,
    pub database: DatabaseId,
    pub job: Job,
}

#[derive(Clone, Copy)]
enum Kind {
    Burst,
    Read,
    Wake,
    Create,
}

struct Spike {
    seconds: Range<f64>,
    factor: f64,
}

pub struct Arrivals {
    group: Group,
    group_index: u8,
    roster: Roster,
    popularity: WeightedAliasIndex<f64>,
    rates: [(Kind, f64); 4],
    spikes: Vec<Spike>,
    highest_factor: f64,
    ramp_s: f64,
    end_s: f64,
    /// The next point of a Poisson process at the highest rate, which is thinned to the present one.
    next_s: f64,
    /// Never used for anything that depends on the fleet, so one seed gives one schedule.
    schedule: Xoshiro256PlusPlus,
}

impl Arrivals {
    /// `None` if the lane has none of the group.
    pub fn new(workload: &Workload, group_index: u8, share: Share) -> Option<Self> {
        let group = &workload.groups[usize::from(group_index)];
        let place = [group_index.into(), share.part.index, share.lane].map(usize::to_le_bytes);
        let seed = xxh3_64_with_seed(place.as_flattened(), workload.seed);
        let mut schedule = Xoshiro256PlusPlus::seed_from_u64(seed);
        let roster = Roster::new(group, group_index.into(), share, &mut schedule);

        let weight = |rank: u32| f64::from(rank + 1).powf(-group.zipf);
        let weights: Vec<f64> = roster.ranks().iter().copied().map(weight).collect();
        let of_load = weights.iter().sum::<f64>() / (0..group.active).map(weight).sum::<f64>();
        let of_seats = weights.len() as f64 / f64::from(group.active);
        let spikes = spikes(workload, group);
        let mut arrivals = Self {
            group: group.clone(),
            group_index,
            roster,
            popularity: WeightedAliasIndex::new(weights).ok()?,
            rates: [
                (Kind::Burst, of_load * group.writes_per_s / f64::from(group.burst)),
                (Kind::Read, of_load * group.reads_per_s),
                (Kind::Wake, of_seats * group.wakes_per_s),
                (Kind::Create, of_seats * group.creates_per_s),
            ],
            highest_factor: highest_factor(&spikes),
            spikes,
            ramp_s: workload.warmup_s * RAMP,
            end_s: workload.warmup_s + workload.duration_s,
            next_s: 0.0,
            schedule,
        };
        arrivals.advance();
        Some(arrivals)
    }

    /// [`Time::NEVER`] once there is no more to come.
    pub fn next_due(&self) -> Time {
        let next_s = self.next_s.min(self.next_opening_s());
        if next_s < self.end_s { Time::from_secs(next_s) } else { Time::NEVER }
    }

    /// Takes the arrival at [`next_due`](Self::next_due), which may come to nothing.
    pub fn pop(&mut self) -> Option<Arrival> {
        let due = self.next_due();
        let (number, job) = if self.next_opening_s() <= self.next_s {
            let (seat, number) = self.roster.open_seat();
            (number, Job::Wake(seat))
        } else {
            let drawn = self.draw();
            self.advance();
            drawn?
        };
        Some(Arrival { due, database: self.id(number), job })
    }

    /// Gives a database whose wake is done its seat.
    pub fn sit(&mut self, seat: Seat, database: DatabaseId) {
        self.roster.sit(seat, database.number);
    }

    /// An active database, the busy ones more often.
    pub fn any_active(&self, rng: &mut Xoshiro256PlusPlus) -> Option<DatabaseId> {
        self.roster.occupant(rng.sample(&self.popularity)).map(|number| self.id(number))
    }

    fn draw(&mut self) -> Option<(u32, Job)> {
        let factor = factor_at(&self.spikes, self.next_s);
        let rng = &mut self.schedule;
        if rng.random::<f64>() * self.highest_factor >= factor {
            return None;
        }
        match choose(rng, self.rates) {
            Kind::Burst => {
                let first = write_op(rng, self.group.write_mix);
                let number = self.roster.occupant(rng.sample(&self.popularity))?;
                Some((number, Job::Burst { first, more: self.group.burst - 1 }))
            }
            Kind::Read => {
                let op = read_op(rng, self.group.read_mix);
                Some((self.roster.occupant(rng.sample(&self.popularity))?, Job::Read(op)))
            }
            // Turnover ramps up with the seats.
            _ if rng.random_range(0..self.roster.ranks().len()) >= self.roster.opened() => None,
            Kind::Wake => self.roster.wake().map(|(seat, number)| (number, Job::Wake(seat))),
            Kind::Create => {
                let (seat, number) = self.roster.create();
                Some((number, Job::Create(seat)))
            }
        }
    }

    fn advance(&mut self) {
        let rate: f64 = self.rates.iter().map(|(_, rate)| rate).sum();
        self.next_s += self.schedule.sample::<f64, _>(Exp1) / (rate * self.highest_factor);
    }

    fn next_opening_s(&self) -> f64 {
        let (opened, seats) = (self.roster.opened(), self.roster.ranks().len());
        if opened == seats {
            return f64::INFINITY;
        }
        self.ramp_s * (opened as f64 + 0.5) / seats as f64
    }

    fn id(&self, number: u32) -> DatabaseId {
        DatabaseId { group: self.group_index, number }
    }
}

/// The most requests a second that the group is ever due to send, near enough.
pub fn peak_rate(workload: &Workload, group: &Group) -> f64 {
    (group.writes_per_s + group.reads_per_s) * highest_factor(&spikes(workload, group))
}

pub fn write_op(rng: &mut Xoshiro256PlusPlus, mix: WriteMix) -> Op {
    let weights = [
        (Op::Append, mix.append),
        (Op::Update, mix.update),
        (Op::Transfer, mix.transfer),
        (Op::Interactive, mix.interactive),
        (Op::Trim, mix.trim),
    ];
    choose(rng, weights)
}

fn read_op(rng: &mut Xoshiro256PlusPlus, mix: ReadMix) -> Op {
    let ReadMix { recent, point, scan, history } = mix;
    choose(
        rng,
        [(Op::Recent, recent), (Op::Point, point), (Op::Scan, scan), (Op::History, history)],
    )
}

fn choose<T: Copy, const N: usize>(rng: &mut Xoshiro256PlusPlus, weighted: [(T, f64); N]) -> T {
    weighted.choose_weighted(rng, |(_, weight)| *weight).expect("a rate implies some weight").0
}

fn spikes(workload: &Workload, group: &Group) -> Vec<Spike> {
    let planned = workload.faults.iter().filter(|fault| fault.spikes(group));
    planned
        .filter_map(|fault| {
            let from = workload.warmup_s + fault.at_s;
            Some(Spike { seconds: from..from + fault.for_s?, factor: fault.factor? })
        })
        .collect()
}

/// Spikes that overlap multiply.
fn factor_at(spikes: &[Spike], at_s: f64) -> f64 {
    spikes.iter().filter(|spike| spike.seconds.contains(&at_s)).map(|spike| spike.factor).product()
}

/// The factor changes only where a spike begins or ends.
fn highest_factor(spikes: &[Spike]) -> f64 {
    let edges = spikes.iter().flat_map(|spike| [spike.seconds.start, spike.seconds.end]);
    edges.map(|at_s| factor_at(spikes, at_s)).fold(1.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMOKE: &str = include_str!("../../../../workloads/smoke.toml");

    /// The arrivals of the first group over three lanes, against a fleet that answers at once.
    fn all_arrivals(workload: &Workload) -> Vec<Arrival> {
        let mut all = Vec::new();
        for lane in 0..3 {
            let share = Share { part: super::super::Part::WHOLE, lane, lanes: 3 };
            let mut arrivals = Arrivals::new(workload, 0, share).unwrap();
            while arrivals.next_due() != Time::NEVER {
                let Some(arrival) = arrivals.pop() else { continue };
                if let Job::Wake(seat) | Job::Create(seat) = arrival.job {
                    arrivals.sit(seat, arrival.database);
                }
                all.push(arrival);
            }
        }
        all
    }

    fn assert_rate(all: &[Arrival], seconds: Range<f64>, wanted: f64, is: fn(Job) -> bool) {
        let counted = all.iter().filter(|one| seconds.contains(&one.due.as_secs()) && is(one.job));
        let rate = counted.count() as f64 / (seconds.end - seconds.start);
        assert!((rate / wanted - 1.0).abs() < 0.1, "{rate}/s, not {wanted}, in {seconds:?}");
    }

    #[test]
    fn lanes_together_make_the_rates_of_the_group_and_of_its_spike() {
        let spike = "[[fault]]\nat_s = 997\nkind = 'load_spike'\nfactor = 3\nfor_s = 500\n[expect]";
        let text = SMOKE.replace("duration_s = 45", "duration_s = 2000").replace("[expect]", spike);
        let all = all_arrivals(&Workload::parse(&text).unwrap());
        for (seconds, factor) in [(3.0..1000.0, 1.0), (1000.0..1500.0, 3.0)] {
            let rate = |wanted: f64, is| assert_rate(&all, seconds.clone(), wanted * factor, is);
            rate(50.0, |job| matches!(job, Job::Burst { more: 2, .. }));
            rate(150.0, |job| matches!(job, Job::Read(_)));
            rate(2.0, |job| matches!(job, Job::Wake(_)));
            rate(1.0, |job| matches!(job, Job::Create(_)));
        }
    }

    #[test]
    fn one_seed_gives_one_schedule() {
        let mut workload = Workload::parse(SMOKE).unwrap();
        let first = all_arrivals(&workload);
        assert_eq!(all_arrivals(&workload), first);
        workload.seed += 1;
        assert_ne!(all_arrivals(&workload), first);
    }

    #[test]
    fn only_spikes_that_overlap_multiply_the_rate_at_which_arrivals_are_drawn() {
        let in_a_row = (0..8).map(f64::from).map(|n| Spike { seconds: n..n + 1.0, factor: 6.0 });
        assert_eq!(highest_factor(&Vec::from_iter(in_a_row)), 6.0);
        // The peak begins when a lull ends.
        let overlapping = [(0.0..9.0, 2.0), (1.0..5.0, 0.1), (2.0..7.0, 3.0)];
        assert_eq!(
            highest_factor(&overlapping.map(|(seconds, factor)| Spike { seconds, factor })),
            6.0
        );
    }
}
