//! How a model is written, and how it is handed to `stateright`.

use std::fmt::Debug;
use std::hash::Hash;
use std::time::Instant;

use stateright::{Checker, Expectation, HasDiscoveries, Model, Property};

pub trait Protocol: Debug + Sized + Send + Sync + 'static {
    type State: Clone + Default + Debug + Eq + Hash + Send + Sync;
    /// Only a label, for traces.
    type Step: Clone + Debug + PartialEq + Send + Sync;

    /// Offers all that can happen next.
    fn steps(&self, now: &Self::State, next: &mut Next<'_, Self>);

    /// `always` for what is promised, and `sometimes` to show that the hard cases are reached.
    fn properties() -> Vec<Property<Checked<Self>>>;
}

/// Gathers a state's successors, so that each step's condition and effect are written side by side.
pub struct Next<'a, P: Protocol> {
    now: &'a P::State,
    moves: &'a mut Vec<(P::Step, P::State)>,
}

impl<P: Protocol> Next<'_, P> {
    pub fn step(&mut self, step: P::Step, effect: impl FnOnce(&mut P::State)) {
        let mut state = self.now.clone();
        effect(&mut state);
        if state != *self.now {
            self.moves.push((step, state));
        }
    }
}

pub struct Checked<P> {
    pub protocol: P,
    /// The one property to check, if not all.
    only: Option<&'static str>,
}

impl<P: Protocol> Model for Checked<P> {
    type State = P::State;
    type Action = (P::Step, P::State);

    fn init_states(&self) -> Vec<P::State> {
        vec![P::State::default()]
    }

    fn actions(&self, now: &P::State, moves: &mut Vec<Self::Action>) {
        self.protocol.steps(now, &mut Next { now, moves });
    }

    fn next_state(&self, _: &P::State, (_, state): Self::Action) -> Option<P::State> {
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = P::properties();
        properties.retain(|property| self.only.is_none_or(|only| property.name == only));
        properties
    }
}

/// Visits every state. Panics unless every `always` holds, and every `sometimes` is reached but for
/// those that this size of the model is too small for.
pub fn assert_holds<P: Protocol>(protocol: P, out_of_reach: &[&str]) {
    let checker = search(protocol, None);
    let (always, sometimes): (Vec<_>, Vec<_>) = P::properties()
        .into_iter()
        .partition(|property| property.expectation == Expectation::Always);
    for Property { name, .. } in always {
        if let Some(trace) = trace(&checker, name) {
            panic!("it is not so that {name}:\n{trace}");
        }
    }
    let mut unreached: Vec<_> = sometimes.iter().map(|property| property.name).collect();
    unreached.retain(|name| checker.discovery(name).is_none());
    assert_eq!(unreached, out_of_reach, "what is never reached");
}

/// Panics unless some run of a flawed protocol breaks `promise`.
pub fn assert_breaks<P: Protocol>(protocol: P, promise: &'static str) {
    let checker = search(protocol, Some(promise));
    let Some(trace) = trace(&checker, promise) else {
        panic!("{:?} was not caught", checker.model().protocol);
    };
    println!("    breaks \"{promise}\": {trace}");
}

/// Breadth first and on one thread, so that a trace is among the shortest and the same every time.
fn search<P: Protocol>(protocol: P, only: Option<&'static str>) -> impl Checker<Checked<P>> {
    let began = Instant::now();
    let builder = Checked { protocol, only }.checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    let (states, depth) = (checker.unique_state_count(), checker.max_depth());
    let protocol = &checker.model().protocol;
    println!("{protocol:?}: {states} states, depth {depth}, {:.1?}", began.elapsed());
    checker
}

fn trace<P: Protocol>(checker: &impl Checker<Checked<P>>, name: &'static str) -> Option<String> {
    let moves = checker.discovery(name)?.into_actions();
    Some(moves.iter().map(|(step, _)| format!("{step:?}")).collect::<Vec<_>>().join(", "))
}
