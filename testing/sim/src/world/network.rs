//! The links between machines. Each message travels alone, so any may pass any other.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, select};
use parking_lot::Mutex;
use roost_node::Node;
use roost_node::world::{self, BoxFuture, CallError, HangUp, Line, Runtime};

use super::{Faults, InForce, Machine};
use crate::sim::{Process, Sim};

/// What becomes of a message on a link that is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// It is held, and arrives when the link is back or never.
    Silent,
    /// A firewall makes it seem that nothing listens.
    Refused,
    Unroutable,
    /// Half of all connections break.
    Flaky,
}

/// What the far side makes of a call that its caller has dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    Unnoticed,
    /// The node is told, as it is over a connection that works.
    Reported,
    /// The node's work is dropped at whatever it was awaiting.
    Aborted,
}

#[derive(Clone)]
pub struct Network(Arc<Shared>);

struct Shared {
    sim: Sim,
    listeners: Mutex<BTreeMap<Machine, (Process, Node)>>,
    /// Each is one way: from, to.
    cuts: Faults<(Machine, Machine, Cut)>,
    /// The same, but they let answers pass, as a firewall that tracks connections does.
    blocked_dials: Faults<(Machine, Machine, Cut)>,
    /// Machines whose messages, in and out, are held if they are over so many bytes.
    black_holes: Faults<(Machine, usize)>,
    /// Machines whose links carry so many bytes a second each way.
    narrow_links: Faults<(Machine, f64)>,
    /// When such a link will have carried what is queued, for each machine and direction.
    busy_until: Mutex<BTreeMap<(Machine, bool), Duration>>,
    messages: Mutex<u64>,
    short_messages: Mutex<u64>,
    pings: Mutex<u64>,
    /// The chance that a message is slow, and the same that its connection breaks.
    trouble: Mutex<f64>,
    /// With `None`, it is drawn for each call.
    dropped: Mutex<Option<Dropped>>,
}

impl Network {
    pub(crate) fn new(sim: &Sim) -> Self {
        let (listeners, cuts, blocked_dials, black_holes, trouble, dropped) = Default::default();
        Self(Arc::new(Shared {
            sim: sim.clone(),
            listeners,
            cuts,
            blocked_dials,
            black_holes,
            narrow_links: Faults::default(),
            busy_until: Mutex::default(),
            messages: Mutex::default(),
            short_messages: Mutex::default(),
            pings: Mutex::default(),
            trouble,
            dropped,
        }))
    }

    /// Cuts one direction only.
    pub fn cut(&self, from: Machine, to: Machine, how: Cut) -> InForce {
        self.0.cuts.add(&self.0.sim, (from, to, how))
    }

    /// `from` cannot call `to`, but can answer it.
    pub fn block_dials(&self, from: Machine, to: Machine, how: Cut) -> InForce {
        self.0.blocked_dials.add(&self.0.sim, (from, to, how))
    }

    /// Cuts every link between the two sides, both ways.
    pub fn split(&self, left: &[Machine], right: &[Machine], how: Cut) -> Vec<InForce> {
        let links = left.iter().flat_map(|&a| right.iter().map(move |&b| (a, b)));
        let links = links.filter(|(a, b)| a != b);
        links.flat_map(|(a, b)| [self.cut(a, b, how), self.cut(b, a, how)]).collect()
    }

    /// As on a path that drops large packets and does not say so.
    pub fn hold_messages_over(&self, bytes: usize, machine: Machine) -> InForce {
        self.0.black_holes.add(&self.0.sim, (machine, bytes))
    }

    /// Its messages queue, in the order in which they were sent.
    pub fn narrow(&self, bytes_per_s: f64, machine: Machine) -> InForce {
        self.0.narrow_links.add(&self.0.sim, (machine, bytes_per_s))
    }

    /// How many have been sent. Answers do not count.
    pub fn messages(&self) -> u64 {
        *self.0.messages.lock()
    }

    /// How many have been sent that are too short to be a client's request. Nearly all are pings,
    /// or questions that confirm reads.
    pub fn short_messages(&self) -> u64 {
        *self.0.short_messages.lock()
    }

    pub fn pings(&self) -> u64 {
        *self.0.pings.lock()
    }

    pub fn set_trouble(&self, probability: f64) {
        *self.0.trouble.lock() = probability;
    }

    pub fn set_dropped_calls(&self, fate: Dropped) {
        *self.0.dropped.lock() = Some(fate);
    }

    pub(crate) fn listen(&self, machine: Machine, process: Process, node: Node) {
        self.0.listeners.lock().insert(machine, (process, node));
    }

    pub(crate) fn stop_listening(&self, machine: Machine) {
        let listener = self.0.listeners.lock().remove(&machine);
        drop(listener);
    }

    pub(crate) fn listener(&self, machine: Machine) -> Option<(Process, Node)> {
        self.0.listeners.lock().get(&machine).cloned()
    }

    pub(crate) fn port(&self, machine: Machine) -> Arc<dyn world::Network> {
        Arc::new(Port { network: self.clone(), machine })
    }

    async fn exchange(
        &self,
        from: Machine,
        to: Machine,
        message: Bytes,
        hang_up: HangUp,
    ) -> Result<Bytes, CallError> {
        *self.0.messages.lock() += 1;
        *self.0.short_messages.lock() += u64::from(message.len() < 64);
        *self.0.pings.lock() += u64::from(is_ping(&message));
        self.until_carried([from, to], message.len()).await;
        self.travel(from, to, &[&self.0.cuts, &self.0.blocked_dials]).await?;
        let answer = match self.listener(to) {
            None => Err(CallError::Refused),
            Some((process, node)) => {
                let any = [Dropped::Unnoticed, Dropped::Reported, Dropped::Aborted];
                let fate = self.0.dropped.lock().unwrap_or_else(|| self.0.sim.dice().pick(&any));
                let work = answer(node, message, hang_up, fate);
                let answer = self.0.sim.call(process, Some(Runtime::Requests), work).await;
                answer.flatten().ok_or(CallError::Broken)
            }
        };
        self.travel(to, from, &[&self.0.cuts]).await.or(Err(CallError::Broken))?;
        self.until_carried([to, from], answer.as_ref().map_or(0, Bytes::len)).await;
        answer
    }

    async fn until_carried(&self, ends: [Machine; 2], bytes: usize) {
        let holds = |&(machine, most): &_| (ends.contains(&machine) && bytes > most).then_some(());
        while self.0.black_holes.find(holds).is_some() {
            self.0.sim.sleep(self.0.sim.dice().seconds(0.2..3.0)).await;
        }
        let on_the_way = |&link: &(Machine, f64)| ends.contains(&link.0).then_some(link);
        if let Some((machine, bytes_per_s)) = self.0.narrow_links.find(on_the_way) {
            let (now, way) = (self.0.sim.now(), (machine, machine == ends[0]));
            let free = self.0.busy_until.lock().get(&way).map_or(now, |&until| until.max(now));
            let carried = free + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
            self.0.busy_until.lock().insert(way, carried);
            self.0.sim.sleep(carried - now).await;
        }
    }

    async fn travel(
        &self,
        from: Machine,
        to: Machine,
        obstacles: &[&Faults<(Machine, Machine, Cut)>],
    ) -> Result<(), CallError> {
        let (sim, dice, trouble) = (&self.0.sim, self.0.sim.dice(), *self.0.trouble.lock());
        let longest_s = if dice.chance(trouble) { 5.0 } else { 0.002 };
        sim.sleep(dice.seconds(0.000_1..longest_s)).await;
        let on_this_link = |&(a, b, how): &_| (a == from && b == to).then_some(how);
        let cut = || obstacles.iter().find_map(|cuts| cuts.find(on_this_link));
        let mut breaks = trouble;
        while let Some(how) = cut() {
            breaks = 0.5;
            match how {
                Cut::Silent => sim.sleep(dice.seconds(0.2..3.0)).await,
                Cut::Refused => return Err(CallError::Refused),
                Cut::Unroutable => return Err(CallError::NotSent),
                Cut::Flaky => break,
            }
        }
        if dice.chance(breaks) { Err(CallError::Broken) } else { Ok(()) }
    }
}

async fn answer(node: Node, message: Bytes, hang_up: HangUp, fate: Dropped) -> Option<Bytes> {
    let (_line, never) = Line::open();
    match fate {
        Dropped::Unnoticed => Some(node.answer_peer(message, never).await),
        Dropped::Reported => Some(node.answer_peer(message, hang_up).await),
        Dropped::Aborted => match select(pin!(node.answer_peer(message, never)), hang_up).await {
            Either::Left((answer, _)) => Some(answer),
            Either::Right(_) => None,
        },
    }
}

struct Port {
    network: Network,
    machine: Machine,
}

impl world::Network for Port {
    fn call(&self, address: &str, message: Bytes) -> BoxFuture<'static, Result<Bytes, CallError>> {
        let (network, from, to) = (self.network.clone(), self.machine, Machine::at(address));
        let sim = &self.network.0.sim;
        let (line, hang_up) = Line::open();
        let exchange = async move { network.exchange(from, to, message, hang_up).await };
        let answer = sim.call(Process::WORLD, None, exchange);
        async move {
            let _line = line;
            answer.await.unwrap_or(Err(CallError::Broken))
        }
        .boxed()
    }
}

/// An envelope is two terms, each a varint, and then its kind of message, whose number no release changes.
fn is_ping(envelope: &[u8]) -> bool {
    const PING: u8 = 8;
    envelope.iter().filter(|&&byte| byte < 0x80).nth(2) == Some(&PING)
}
