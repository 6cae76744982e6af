//! What one serial database would hold after each write, and answer to each read.

use std::collections::VecDeque;

use super::recipe::{ACCOUNTS, Event, Recipe};
use super::sql;
use crate::history::{Op, RequestNo};

pub struct Model<'a> {
    recipe: Recipe<'a>,
    chain: u32,
    balances: [i64; ACCOUNTS],
    first_event_id: i64,
    events: VecDeque<Event>,
    /// Sums over `events`, kept up so that a scan costs no more than another read.
    stamps: i64,
    bytes: i64,
}

/// A hash of the numbers in a reply, in order.
#[derive(Default)]
pub struct Digest(u64);

impl Digest {
    pub fn add(&mut self, number: i64) {
        self.0 = (self.0.rotate_left(23) ^ number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    pub fn add_event(&mut self, id: i64, stamp: u32, bytes: usize) {
        self.add(id);
        self.add(stamp.into());
        self.add(bytes as i64);
    }

    pub fn finish(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

impl<'a> Model<'a> {
    pub fn new(recipe: Recipe<'a>) -> Self {
        let mut model = Self {
            recipe,
            chain: recipe.first_chain(),
            balances: [sql::FIRST_BALANCE; ACCOUNTS],
            first_event_id: 1,
            events: VecDeque::new(),
            stamps: 0,
            bytes: 0,
        };
        recipe.seeded_events().into_iter().for_each(|event| model.append(event));
        model
    }

    pub fn chain(&self) -> u32 {
        self.chain
    }

    pub fn write(&mut self, op: Op, request: RequestNo) {
        let chain = u64::from(self.chain) * sql::CHAIN_FACTOR + u64::from(request) + 1;
        self.chain = (chain % sql::CHAIN_MODULUS) as u32;
        match op {
            Op::Create | Op::Append | Op::Interactive => self.append(self.recipe.event(request)),
            Op::Update => {
                if let Some(index) = self.chosen(request) {
                    let new = self.recipe.event(request);
                    let old = std::mem::replace(&mut self.events[index], new);
                    self.count(old, -1);
                    self.count(new, 1);
                }
            }
            Op::Transfer => {
                let transfer = self.recipe.transfer(request);
                self.balances[transfer.from] -= transfer.amount;
                self.balances[transfer.to] += transfer.amount;
            }
            Op::Trim => {
                for _ in 0..sql::TRIMMED_EVENTS.min(self.events.len().saturating_sub(1)) {
                    let oldest = self.events.pop_front().expect("fewer are trimmed than there are");
                    self.count(oldest, -1);
                    self.first_event_id += 1;
                }
            }
            Op::Recent | Op::Point | Op::Scan | Op::History | Op::Head => {
                unreachable!("{op:?} is not a write")
            }
        }
    }

    /// The digest of the reply to a read.
    pub fn read(&self, op: Op, request: RequestNo) -> u32 {
        let mut digest = Digest::default();
        let weighed = |(account, balance)| sql::id_of(account) * balance;
        digest.add(self.balances.into_iter().enumerate().map(weighed).sum());

        let newest = (0..self.events.len()).rev();
        let mut add = |index: usize| {
            let Event { stamp, bytes } = self.events[index];
            digest.add_event(self.first_event_id + index as i64, stamp, bytes as usize);
        };
        match op {
            Op::Recent => newest.take(sql::RECENT_EVENTS).for_each(add),
            Op::History => newest.take(sql::HISTORY_EVENTS).for_each(add),
            Op::Point => self.chosen(request).into_iter().for_each(&mut add),
            Op::Scan => {
                let sums = [self.events.len() as i64, self.stamps, self.bytes];
                sums.into_iter().for_each(|sum| digest.add(sum));
            }
            Op::Head => {}
            Op::Create | Op::Append | Op::Update | Op::Transfer | Op::Interactive | Op::Trim => {
                unreachable!("{op:?} is not a read")
            }
        }
        digest.finish()
    }

    fn chosen(&self, request: RequestNo) -> Option<usize> {
        (self.recipe.choice(request) as usize).checked_rem(self.events.len())
    }

    fn append(&mut self, event: Event) {
        self.events.push_back(event);
        self.count(event, 1);
    }

    fn count(&mut self, event: Event, times: i64) {
        self.stamps += times * i64::from(event.stamp);
        self.bytes += times * i64::from(event.bytes);
    }
}
