//! Histories to doctor.

use std::time::Duration;

use crate::check::owners::Homes;
use crate::check::{Rule, Verdict, check};
use crate::data::{Model, Names, Recipe};
use crate::history::*;
use crate::timeline::{FaultKind, Hit, Timeline};
use crate::workload::Workload;

/// Writes the history of one database whose home is node 0, as a correct fleet would have made it.
pub struct Story {
    workload: &'static Workload,
    model: Model<'static>,
    pub database: DatabaseHistory,
    pub ledger: Vec<LedgerEntry>,
    pub timeline: Timeline,
    pub epoch: u32,
    /// Who owns the first epoch, the second and the third.
    pub owners: [usize; 3],
    pub now: f64,
}

/// How long each request of a story takes.
const STEP_S: f64 = 0.1;

pub fn nodes() -> Vec<String> {
    (0..12).map(|node| format!("n{node}")).collect()
}

impl Story {
    pub fn new() -> Self {
        let workload =
            Workload::parse(include_str!("../../../../../workloads/freeze.toml")).unwrap();
        let workload = Box::leak(Box::new(workload));
        let id = DatabaseId { group: 0, number: 0 };
        let mut story = Self {
            workload,
            model: Model::new(Recipe::new(workload, id)),
            database: DatabaseHistory::new(id, Names::new(workload, &nodes()).unwrap().of(id)),
            ledger: Vec::new(),
            timeline: Timeline::default(),
            epoch: 1,
            owners: [0, 10, 11],
            now: 0.0,
        };
        story.answer(Op::Append);
        story
    }

    /// A request that is due now and has no attempts yet.
    pub fn begin(&mut self, op: Op) -> RequestNo {
        let (due, outcome) = (Time::from_secs(self.now), Outcome::Unanswered);
        let done = due + Duration::from_secs(60);
        self.database.requests.push(Request {
            op,
            role: Role::Load,
            due,
            lag_us: 0,
            done,
            outcome,
        });
        self.database.requests.len() as RequestNo - 1
    }

    pub fn fail(&mut self, request: RequestNo, failure: Failure) {
        let (sent, ended) = self.step();
        let commits = self.request(request).op.is_write();
        let attempt = FailedAttempt { request, node: 5, commits, failure, sent, ended };
        self.database.failed_attempts.push(attempt);
    }

    pub fn apply(&mut self, request: RequestNo) {
        let op = self.request(request).op;
        self.model.write(op, request);
        self.ledger.push(LedgerEntry { request, epoch: self.epoch });
    }

    pub fn finish(&mut self, number: RequestNo) -> RequestNo {
        let op = self.request(number).op;
        if op.is_write() {
            self.apply(number);
        }
        let (seen, (sent, done)) = (self.state(op, number), self.step());
        let owner = self.owners[self.epoch as usize - 1] as NodeNo;
        let request = self.request(number);
        (request.done, request.outcome) = (done, Outcome::Answered { node: 3, sent, seen, owner });
        number
    }

    pub fn answer(&mut self, op: Op) -> RequestNo {
        let number = self.begin(op);
        self.finish(number)
    }

    pub fn fault(&mut self, kind: FaultKind, nodes: &[usize], for_s: Option<f64>) {
        let began = Duration::from_secs_f64(self.now);
        let ended = for_s.map(|seconds| began + Duration::from_secs_f64(seconds));
        let (nodes, requests, status) = (nodes.into(), None, None);
        let hit = Hit { kind, nodes, began, in_force: began, ended, requests, status };
        self.timeline.faults.push(hit);
        self.step();
    }

    fn step(&mut self) -> (Time, Time) {
        self.now += STEP_S;
        (Time::from_secs(self.now - STEP_S * 0.9), Time::from_secs(self.now))
    }

    pub fn state(&self, op: Op, request: RequestNo) -> Seen {
        let counter = self.ledger.len() as u32;
        let digest = if op.is_write() { counter - 1 } else { self.model.read(op, request) };
        Seen { counter, chain: self.model.chain(), epoch: self.epoch, digest }
    }

    pub fn request(&mut self, number: RequestNo) -> &mut Request {
        &mut self.database.requests[number as usize]
    }

    pub fn seen(&mut self, number: RequestNo) -> &mut Seen {
        let Outcome::Answered { seen, .. } = &mut self.request(number).outcome else { panic!() };
        seen
    }

    /// Makes the database forget all but its first writes.
    pub fn roll_back(&mut self, kept: usize) {
        self.model = Model::new(Recipe::new(self.workload, self.database.id));
        for entry in std::mem::take(&mut self.ledger).into_iter().take(kept) {
            self.apply(entry.request);
        }
    }

    pub fn end(&self) -> FinalState {
        let (recent, scan) = (self.state(Op::Recent, 0), self.state(Op::Scan, 0));
        FinalState {
            ledger: self.ledger.clone(),
            recent,
            scan,
            integrity: "ok".into(),
            size_bytes: 0,
        }
    }

    pub fn verdict(&self, read_back: ReadBack) -> Verdict {
        let history = History {
            databases: vec![DatabaseHistory { read_back, ..self.database.clone() }],
            ..History::default()
        };
        check(self.workload, &nodes(), &history, &self.timeline)
    }

    pub fn broken_with(&self, read_back: ReadBack) -> Vec<Rule> {
        self.verdict(read_back).by_rule.into_keys().collect()
    }

    pub fn broken(&self) -> Vec<Rule> {
        self.broken_with(ReadBack::Found(self.end()))
    }

    /// The nodes that the check would suppose to be waking the database, or next in line for it.
    pub fn homes_at(&self, at_s: f64) -> Vec<usize> {
        let homes = Homes::new(&nodes(), self.workload.fleet.nodes, &self.timeline);
        homes.at(&self.database.name, Time::from_secs(at_s)).into_iter().collect()
    }

    pub fn is_moved(&self) -> bool {
        self.verdict(ReadBack::Found(self.end())).moved[0]
    }
}
