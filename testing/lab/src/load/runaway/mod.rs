//! The clients that have run away: a closed loop that never pauses and takes no refusal to heart.
//!
//! Each group has a thread and connections of its own, so that whatever it does to the timed
//! clients it does by way of the fleet. Its requests are only counted, by how they ended.

mod requests;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use http::{HeaderValue, StatusCode};
use serde::Deserialize;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use self::requests::Requests;
use super::Shared;
use super::arrivals::RAMP;
use crate::history::{Ending, Endings};
use crate::wire::{Link, Message};
use crate::workload::RunawayGroup;

/// Long enough for the node to give up first.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
/// The only pause, after no reply at all. Without it a dead node would make the thread spin.
const PAUSE_AFTER_SILENCE: Duration = Duration::from_millis(10);
/// A reply longer than this holds rows, and is not worth searching for an error.
const LONGEST_SEARCHED_BYTES: usize = 64 << 10;

struct Clients<'a> {
    shared: &'a Shared<'a>,
    group: &'a RunawayGroup,
    links: Vec<Link>,
    requests: Requests,
    endings: RefCell<Endings>,
}

/// Runs this machine's part of the group's clients until the load ends.
pub async fn run(shared: &Shared<'_>, group: &RunawayGroup) -> Endings {
    let clients = Clients {
        shared,
        group,
        links: shared.options.nodes.iter().map(|node| Link::new(node.address)).collect(),
        requests: Requests::new(group.runaway),
        endings: RefCell::new(BTreeMap::new()),
    };
    let ours = shared.options.part.of(group.active.into());
    let end = shared.options.start + shared.workload.length();
    _ = timeout_at(end.into(), join_all(ours.map(|client| clients.run_one(client)))).await;
    clients.endings.take()
}

impl Clients<'_> {
    async fn run_one(&self, client: u64) {
        let Shared { workload, options, progress, nonce, .. } = self.shared;
        let place = client as f64 / f64::from(self.group.active);
        sleep_until((options.start + workload.warmup().mul_f64(RAMP * place)).into()).await;

        for turn in 0u64.. {
            let database = self.requests.database(&self.group.name, client, turn);
            let key = HeaderValue::try_from(format!("{nonce:08x}-{turn}")).expect("it is ASCII");
            // Clients start at different points of the cycle, so that all its kinds run at once.
            let body = self.requests.body(client + turn);
            loop {
                if progress.is_stopped() {
                    return;
                }
                let (token, key) = (options.tokens.of_group(&self.group.name), Some(&key));
                let message = Message {
                    database: &database,
                    token,
                    key,
                    wants_route: false,
                    reads: None,
                    body: body.clone(),
                };
                if !self.attempt(message).await.calls_for_retry() {
                    break;
                }
            }
        }
    }

    async fn attempt(&self, message: Message<'_>) -> Ending {
        let node = self.shared.balancer.pick(&mut rand::rng(), None);
        let reply =
            self.links[usize::from(node)].exchange(message, Instant::now() + ATTEMPT_TIMEOUT).await;
        let ending = match reply {
            Ok(reply) => ending(reply.status(), reply.body()),
            Err(_) => {
                sleep(PAUSE_AFTER_SILENCE).await;
                Ending::NoReply
            }
        };
        if self.shared.options.start.elapsed() >= self.shared.workload.warmup() {
            *self.endings.borrow_mut().entry(ending.clone()).or_default() += 1;
        }
        ending
    }
}

fn ending(status: StatusCode, body: &[u8]) -> Ending {
    /// The body of a refusal has a code. That of a 200 has results, which may have errors.
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Reply {
        code: Option<String>,
        results: Vec<Reply>,
        error: Option<Box<Reply>>,
    }

    let searched = Some(body).filter(|body| body.len() <= LONGEST_SEARCHED_BYTES);
    let reply: Reply =
        searched.and_then(|body| serde_json::from_slice(body).ok()).unwrap_or_default();
    let sql_code = reply.results.into_iter().find_map(|result| result.error?.code);
    Ending::Reply { status: status.as_u16(), code: reply.code.or(sql_code) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ending_is_named_by_its_status_and_its_first_error() {
        let name = |status, body: &str| ending(status, body.as_bytes()).to_string();
        let (ok, failed) = (r#"{"type":"ok"}"#, r#"{"error":{"code":"SQLITE_NOMEM"}}"#);
        assert_eq!(name(StatusCode::OK, &format!(r#"{{"results":[{ok}]}}"#)), "200");
        let results = format!(r#"{{"results":[{ok},{failed}]}}"#);
        assert_eq!(name(StatusCode::OK, &results), "200 SQLITE_NOMEM");
        let refusal = r#"{"message":"m","code":"OVERLOADED"}"#;
        assert_eq!(name(StatusCode::TOO_MANY_REQUESTS, refusal), "429 OVERLOADED");
    }
}
