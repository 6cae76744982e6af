//! Waiting for a change: the queries of `GET /db/NAME` and `GET /changes`, and the headers of a tail.

use std::ops::RangeInclusive;
use std::time::Duration;

use http::{HeaderMap, HeaderName};
use roost_format::index::Names;
use roost_format::{DatabaseName, LONGEST_TTL, TxId};
use roost_node::{ChangesQuery, DueQuery};

use crate::base::job::Wait;
use crate::base::limits::{MAX_CHANGES, MAX_TIMERS, MAX_WAIT};
use crate::base::problem::Problem;

pub static ROOST_AFTER_TXID: HeaderName = HeaderName::from_static("roost-after-txid");
pub static ROOST_WAIT: HeaderName = HeaderName::from_static("roost-wait");

const DEFAULT_WAIT: Duration = Duration::from_secs(30);

/// Unknown and repeated names [have been refused](super::parts) already.
pub fn wait_in(query: &str) -> Result<Option<Wait>, Problem> {
    let value = |wanted| {
        let mut pairs = url::form_urlencoded::parse(query.as_bytes());
        pairs.find_map(|(name, value)| (name == wanted).then_some(value))
    };
    match (value("after_txid"), value("wait")) {
        (Some(after), limit) => wait(&after, limit.as_deref()).map(Some),
        (None, Some(_)) => Err(Problem::BadWait),
        (None, None) => Ok(None),
    }
}

pub fn is_tail(headers: &HeaderMap) -> bool {
    headers.contains_key(&ROOST_AFTER_TXID)
}

pub fn wait_of_tail(headers: &HeaderMap) -> Result<Wait, Problem> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    wait(text(&ROOST_AFTER_TXID).unwrap_or_default(), text(&ROOST_WAIT)).or(Err(Problem::BadTail))
}

fn wait(after: &str, limit: Option<&str>) -> Result<Wait, Problem> {
    let after = TxId(after.parse().or(Err(Problem::BadTxId))?);
    let limit = limit.map_or(Some(DEFAULT_WAIT), |text| humantime::parse_duration(text).ok());
    Ok(Wait { after, limit: limit.filter(|time| *time <= MAX_WAIT).ok_or(Problem::BadWait)? })
}

/// An empty value is no value.
pub fn changes_in(query: Option<&str>) -> Result<ChangesQuery, Problem> {
    let mut changes =
        ChangesQuery { names: Names::default(), cursor: None, limit: 1000, wait: Duration::ZERO };
    for (name, value) in url::form_urlencoded::parse(query.unwrap_or_default().as_bytes()) {
        match &*name {
            _ if value.is_empty() => {}
            "prefix" => changes.names.prefix = value.parse::<DatabaseName>()?.to_string(),
            "cursor" => changes.cursor = Some(value.parse().or(Err(Problem::BadChanges))?),
            "limit" => {
                let limit = value.parse().ok().filter(|it| (1..=MAX_CHANGES).contains(it));
                changes.limit = limit.ok_or(Problem::BadChanges)?;
            }
            "wait" => {
                let time = humantime::parse_duration(&value).ok().filter(|time| *time <= MAX_WAIT);
                changes.wait = time.ok_or(Problem::BadChanges)?;
            }
            _ => {}
        }
    }
    Ok(changes)
}

/// The same.
pub fn due_in(query: Option<&str>) -> Result<DueQuery, Problem> {
    let (wait, ttl) = (Duration::ZERO, Duration::from_secs(30));
    let mut due = DueQuery { names: Names::default(), limit: 100, wait, ttl };
    for (name, value) in url::form_urlencoded::parse(query.unwrap_or_default().as_bytes()) {
        let time = |allowed: RangeInclusive<Duration>| {
            let time = humantime::parse_duration(&value).ok();
            time.filter(|time| allowed.contains(time)).ok_or(Problem::BadDue)
        };
        match &*name {
            _ if value.is_empty() => {}
            "prefix" => due.names.prefix = value.parse::<DatabaseName>()?.to_string(),
            "limit" => {
                let limit = value.parse().ok().filter(|it| (1..=MAX_TIMERS).contains(it));
                due.limit = limit.ok_or(Problem::BadDue)?;
            }
            "wait" => due.wait = time(Duration::ZERO..=MAX_WAIT)?,
            "ttl" => due.ttl = time(Duration::from_secs(1)..=LONGEST_TTL)?,
            _ => {}
        }
    }
    Ok(due)
}
