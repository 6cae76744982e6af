//! The SQL that clients send, and a model of what it does.
//!
//! Every write appends to a chain of digests and touches a second table, and every reply shows the
//! database's [`State`]. So one reply says exactly which writes it reflects, and in what order.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde_json::{Value, json};

const MODULUS: u64 = 1_000_000_000_039;
/// A new blob replaces an old one, so that databases stay small and layers go out of date.
const BLOB_PLACES: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write {
    pub id: u64,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Row {
        bytes: usize,
    },
    /// Stored twice, so that a deep read can tell whether each of its pages is the right one.
    Blob {
        bytes: usize,
    },
    /// Drops all blobs, and makes the file shrink.
    Shrink,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct State {
    pub writes: u64,
    digest: u64,
    tally: u64,
    blob_ids: u64,
    blob_bytes: u64,
}

#[derive(Default)]
pub struct Model {
    pub state: State,
    blobs: BTreeMap<u64, (u64, u64)>,
}

impl Model {
    pub fn apply(&mut self, Write { id, effect }: Write) {
        match effect {
            Effect::Row { .. } => {}
            Effect::Blob { bytes } => drop(self.blobs.insert(id % BLOB_PLACES, (id, bytes as u64))),
            Effect::Shrink => self.blobs.clear(),
        }
        self.state = State {
            writes: self.state.writes + 1,
            digest: (self.state.digest * 1021 + id) % MODULUS,
            tally: self.state.tally + id,
            blob_ids: self.blobs.values().map(|(id, _)| id).sum(),
            blob_bytes: self.blobs.values().map(|(_, bytes)| bytes).sum(),
        };
    }
}

impl Write {
    pub fn whole(self) -> Bytes {
        let mut steps = [begin(), self.first_half(), self.second_half()].concat();
        steps.extend((self.effect == Effect::Shrink).then(|| "VACUUM".into()));
        body(None, &steps, true)
    }

    /// Shows the state that it begins from, and leaves its transaction open.
    pub fn opening(self) -> Bytes {
        body(None, &[begin(), vec![select_state(false)], self.first_half()].concat(), false)
    }

    pub fn closing(self, baton: &str) -> Bytes {
        body(Some(baton), &self.second_half(), true)
    }

    fn first_half(self) -> Vec<String> {
        let id = self.id;
        let filler = if let Effect::Row { bytes } = self.effect { bytes } else { 1 };
        let mut steps = vec![format!(
            "INSERT INTO chain(id, digest, filler) \
             VALUES ({id}, ({LAST_DIGEST} * 1021 + {id}) % {MODULUS}, randomblob({filler}))"
        )];
        let place = id % BLOB_PLACES;
        match self.effect {
            Effect::Row { .. } => {}
            Effect::Blob { bytes } => steps.extend([
                format!("REPLACE INTO blobs VALUES ({place}, {id}, randomblob({bytes}), NULL)"),
                format!("UPDATE blobs SET copy = data WHERE place = {place}"),
            ]),
            Effect::Shrink => steps.push("DELETE FROM blobs".into()),
        }
        steps
    }

    fn second_half(self) -> Vec<String> {
        let tally = format!("REPLACE INTO tally VALUES (1, {TALLY} + {})", self.id);
        vec![tally, select_state(false), "COMMIT".into()]
    }
}

const LAST_DIGEST: &str = "coalesce((SELECT digest FROM chain ORDER BY seq DESC LIMIT 1), 0)";
const TALLY: &str = "coalesce((SELECT total FROM tally), 0)";

fn begin() -> Vec<String> {
    let steps = [
        "BEGIN IMMEDIATE",
        "CREATE TABLE IF NOT EXISTS chain(seq INTEGER PRIMARY KEY, id, digest, filler)",
        "CREATE TABLE IF NOT EXISTS tally(one INTEGER PRIMARY KEY, total)",
        "CREATE TABLE IF NOT EXISTS blobs(place INTEGER PRIMARY KEY, id, data, copy)",
    ];
    steps.map(String::from).into()
}

pub(super) fn select_state(deep: bool) -> String {
    let intact = if deep { "data = copy" } else { "true" };
    format!(
        "SELECT coalesce((SELECT max(seq) FROM chain), 0), {LAST_DIGEST}, {TALLY}, \
         coalesce(sum(id), 0), coalesce(sum(length(data)), 0), roost_epoch() FROM blobs WHERE {intact}"
    )
}

/// A deep read goes through every page of every blob.
pub fn read(deep: bool) -> Bytes {
    body(None, &[select_state(deep)], true)
}

/// The same with zero for its epoch, so that it needs no owner.
pub fn glance(deep: bool) -> Bytes {
    body(None, &[select_state(deep).replace("roost_epoch()", "0")], true)
}

/// A deep read whose [`Reply::texts`] are the integrity check's verdict and the chain's ids.
pub fn read_back() -> Bytes {
    let ids = "SELECT group_concat(id, ' ' ORDER BY seq) FROM chain";
    body(None, &["PRAGMA integrity_check".into(), ids.into(), select_state(true)], true)
}

/// Each step runs only if the one before it succeeded.
pub(crate) fn body(baton: Option<&str>, steps: &[String], close: bool) -> Bytes {
    let step = |(index, sql): (usize, &String)| {
        let condition = index.checked_sub(1).map(|step| json!({"type": "ok", "step": step}));
        json!({"stmt": {"sql": sql}, "condition": condition})
    };
    let steps: Vec<_> = steps.iter().enumerate().map(step).collect();
    let mut requests = vec![json!({"type": "batch", "batch": {"steps": steps}})];
    requests.extend(close.then(|| json!({"type": "close"})));
    json!({"baton": baton, "requests": requests}).to_string().into()
}

pub(super) fn close(baton: &str) -> Bytes {
    json!({"baton": baton, "requests": [{"type": "close"}]}).to_string().into()
}

#[derive(Debug, Default)]
pub struct Reply {
    /// With the epoch in which it was read.
    pub state: Option<(State, u64)>,
    pub texts: Vec<String>,
    /// The first error's code and message.
    pub error: Option<(String, String)>,
    pub baton: Option<String>,
    pub is_provisional: bool,
}

impl Reply {
    pub fn parse(body: &[u8]) -> Self {
        let body: Value = serde_json::from_slice(body).expect("a reply is JSON");
        let text = |value: &Value| value.as_str().map(str::to_owned);
        let list = |value: &'_ Value| value.as_array().cloned().unwrap_or_default();
        let (batch, mut reply) = (&body["results"][0], Self::default());
        reply.baton = text(&body["baton"]);
        reply.is_provisional = body["notice"] == "provisional";
        let result = &batch["response"]["result"];
        let mut errors = list(&result["step_errors"]).into_iter().chain([batch["error"].clone()]);
        reply.error = errors.find_map(|error| text(&error["code"]).zip(text(&error["message"])));
        for row in list(&result["step_results"]).iter().flat_map(|step| list(&step["rows"])) {
            let cells: Vec<_> = list(&row).iter().filter_map(|cell| text(&cell["value"])).collect();
            let numbers: Vec<u64> = cells.iter().filter_map(|cell| cell.parse().ok()).collect();
            match numbers[..] {
                [writes, digest, tally, blob_ids, blob_bytes, epoch] => {
                    reply.state =
                        Some((State { writes, digest, tally, blob_ids, blob_bytes }, epoch));
                }
                _ => reply.texts.extend(cells),
            }
        }
        reply
    }
}
