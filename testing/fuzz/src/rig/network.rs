//! A network that hands messages to `Node::answer_peer`, and can garble them and their answers.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rand::RngExt;
use roost_node::Node;
use roost_node::world::{self, BoxFuture, CallError};
use roost_sim::Sim;

use crate::Dice;
use crate::bytes::mutate;

const LATENCY: Duration = Duration::from_millis(1);
const GARBLED_FRACTION: f64 = 0.3;

#[derive(Clone)]
pub struct Network {
    sim: Sim,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    nodes: BTreeMap<String, Node>,
    garbler: Option<Dice>,
    cut: Option<(String, String)>,
}

impl Network {
    pub(super) fn new(sim: &Sim) -> Self {
        Self { sim: sim.clone(), state: Arc::default() }
    }

    /// Garbles messages by these dice from now on, and loses all from `from` to `to`, so that
    /// some go through a relay.
    pub fn go_wrong(&self, dice: Dice, from: &str, to: &str) {
        let mut state = self.state.lock();
        (state.garbler, state.cut) = (Some(dice), Some((from.to_owned(), to.to_owned())));
    }

    pub fn heal(&self) {
        let mut state = self.state.lock();
        (state.garbler, state.cut) = (None, None);
    }

    pub(super) fn listen(&self, address: &str, node: Node) {
        self.state.lock().nodes.insert(address.to_owned(), node);
    }

    pub(super) fn stop_listening(&self) {
        let nodes = std::mem::take(&mut self.state.lock().nodes);
        drop(nodes);
    }

    pub(super) fn port(&self, address: &str) -> Arc<dyn world::Network> {
        Arc::new(Port { network: self.clone(), address: address.to_owned() })
    }

    async fn carry(&self, message: Bytes) -> Bytes {
        self.sim.sleep(LATENCY).await;
        let garbler = &mut self.state.lock().garbler;
        let Some(dice) = garbler else { return message };
        if dice.random_bool(GARBLED_FRACTION) { mutate(dice, &message).into() } else { message }
    }
}

struct Port {
    network: Network,
    address: String,
}

impl world::Network for Port {
    fn call(&self, address: &str, message: Bytes) -> BoxFuture<'static, Result<Bytes, CallError>> {
        let (network, state) = (self.network.clone(), self.network.state.lock());
        if state.cut.as_ref().is_some_and(|(from, to)| *from == self.address && to == address) {
            return pending().boxed();
        }
        let node = state.nodes.get(address).cloned();
        async move {
            let message = network.carry(message).await;
            let (_line, hang_up) = world::Line::open();
            let answer = node.ok_or(CallError::Refused)?.answer_peer(message, hang_up).await;
            Ok(network.carry(answer).await)
        }
        .boxed()
    }
}
