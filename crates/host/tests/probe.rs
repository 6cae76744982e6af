//! The start-up probe, against stores that are sound, unsound and unreliable.

use std::collections::BTreeMap;
use std::future::{pending, ready};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roost_host::{ProbeError, probe};
use roost_node::world::{
    BoxFuture, Bucket, BucketError, Condition, Listed, Object, Progress, Put, Runtime, Version,
};

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    IgnoresAbsent,
    IgnoresMatches,
    NeverMatches,
    /// A proxy sends each write twice, and answers every second read with "no such key".
    RepeatsAndDenies,
}

struct Store {
    flaw: Flaw,
    /// The share of writes that are throttled, stalled, answered with an error or applied late.
    trouble: f64,
    state: Mutex<State>,
}

struct State {
    objects: BTreeMap<String, Object>,
    late: Vec<(String, Bytes, Condition)>,
    requests: usize,
    reads: usize,
    dice: StdRng,
}

impl Store {
    fn new(flaw: Flaw, trouble: f64, seed: u64) -> Arc<Self> {
        let dice = StdRng::seed_from_u64(seed);
        let state =
            State { objects: BTreeMap::new(), late: Vec::new(), requests: 0, reads: 0, dice };
        Arc::new(Self { flaw, trouble, state: Mutex::new(state) })
    }

    fn apply(&self, state: &mut State, key: &str, bytes: Bytes, when: Condition) -> Put {
        let current = state.objects.get(key).map(|object| &object.version);
        let holds = match (when, self.flaw) {
            (Condition::Absent, flaw) => current.is_none() || flaw == Flaw::IgnoresAbsent,
            (Condition::Matches(_), Flaw::IgnoresMatches) => true,
            (Condition::Matches(_), Flaw::NeverMatches) => false,
            (Condition::Matches(version), _) => current == Some(&version),
        };
        if !holds {
            return Put::Lost;
        }
        let version = Version(format!("{bytes:?}"));
        state.objects.insert(key.to_owned(), Object::undated(bytes, version.clone()));
        Put::Won(version, None)
    }
}

type Answer<T> = BoxFuture<'static, Result<T, BucketError>>;

impl Bucket for Store {
    fn put(&self, _: Runtime, key: &str, bytes: Bytes, when: Condition) -> BoxFuture<'static, Put> {
        let state = &mut *self.state.lock();
        state.requests += 1;
        if !state.dice.random_bool(self.trouble) {
            if let Some((key, bytes, when)) = state.late.pop() {
                self.apply(state, &key, bytes, when);
            }
            if self.flaw == Flaw::RepeatsAndDenies {
                self.apply(state, key, bytes.clone(), when.clone());
            }
            return Box::pin(ready(self.apply(state, key, bytes, when)));
        }
        match state.dice.random_range(0..4) {
            0 => return Box::pin(ready(Put::TryAgain(BucketError::Throttled))),
            1 => return Box::pin(pending()),
            2 => drop(self.apply(state, key, bytes, when)),
            _ => state.late.push((key.to_owned(), bytes, when)),
        }
        Box::pin(ready(Put::Unknown(BucketError::Failed("no reply".into()))))
    }

    fn download(
        &self,
        _: Runtime,
        key: &str,
        _: Option<Range<u64>>,
        _: Progress,
    ) -> Answer<Option<Object>> {
        let mut state = self.state.lock();
        state.requests += 1;
        state.reads += 1;
        let is_denied = self.flaw == Flaw::RepeatsAndDenies && state.reads % 2 == 1;
        Box::pin(ready(Ok(state.objects.get(key).filter(|_| !is_denied).cloned())))
    }

    fn delete(&self, _: Runtime, keys: Vec<String>) -> Answer<()> {
        let mut state = self.state.lock();
        state.requests += 1;
        state.objects.retain(|key, _| !keys.contains(key));
        Box::pin(ready(Ok(())))
    }

    fn list_objects(
        &self,
        _: Runtime,
        _: &str,
        _: Option<&str>,
        _: usize,
        _: Progress,
    ) -> Answer<Vec<Listed>> {
        unreachable!("the probe lists nothing")
    }
}

#[tokio::test(start_paused = true)]
async fn a_sound_store_passes_in_seven_requests_and_is_left_empty() {
    let store = Store::new(Flaw::None, 0.0, 0);
    probe(store.clone()).await.unwrap();
    while !store.state.lock().objects.is_empty() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(store.state.lock().requests, 7);
}

#[tokio::test(start_paused = true)]
async fn trouble_changes_no_verdict() {
    for (seed, trouble) in (0..400).zip([0.0, 0.2, 0.4].into_iter().cycle()) {
        let verdict = |flaw| probe(Store::new(flaw, trouble, seed));
        verdict(Flaw::None).await.unwrap();
        for flaw in [Flaw::IgnoresAbsent, Flaw::IgnoresMatches] {
            assert!(matches!(verdict(flaw).await, Err(ProbeError::SeveralWinners(_))), "{seed}");
        }
        assert!(
            matches!(verdict(Flaw::NeverMatches).await, Err(ProbeError::NoWinner(_))),
            "{seed}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_never_answers_is_given_up() {
    let verdict = probe(Store::new(Flaw::None, 1.0, 0)).await;
    assert!(matches!(verdict, Err(ProbeError::Unusable(_))));
}

#[tokio::test(start_paused = true)]
async fn one_bad_read_does_not_condemn_a_store() {
    probe(Store::new(Flaw::RepeatsAndDenies, 0.0, 0)).await.unwrap();
}
