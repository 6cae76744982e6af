//! A database's unused `PRAGMA foreign_keys = OFF`s, and what each request does to them.
//!
//! Many clients can be one caller, and one of them may send `ON` by habit whenever it connects. If that
//! ended another's `OFF`, the other's next DELETE would cascade. So an `ON` ends an `OFF` only if it is
//! evidently its sequel: it comes by the same stream or connection, or it follows a migration by the
//! same sender. Migration tools need the last, since they send each statement through a pool.

use std::collections::BTreeMap;

use bytes::Bytes;
use roost_engine::{Caller, KeysNews};
use roost_format::{EndedBy, Format, UnusedOff};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::request::Failure;

/// Each change commits the whole list, and each checkpoint stores it.
const MAX_OFFS: usize = 400;
/// A caller's further `OFF`s count as one, of no known client.
const MAX_CLIENTS: usize = 8;

/// What format 4 stores for each caller.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Until {
    UseOrOn,
    On,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct UnusedOffs(pub Vec<UnusedOff>);

impl UnusedOffs {
    /// A deletion empties the list's bytes, and so the list.
    pub fn from_format_4(list: &[u8]) -> Self {
        let list: BTreeMap<u128, Until> = serde_json::from_slice(list).unwrap_or_default();
        let off = |(caller, until)| {
            let may_be_used = until == Until::UseOrOn;
            UnusedOff { caller, client: 0, sender: 0, may_be_used, ended_by: EndedBy::Any }
        };
        Self(list.into_iter().map(off).collect())
    }

    pub fn to_format_4(&self) -> Bytes {
        let until = |off: &UnusedOff| {
            (off.caller, if off.may_be_used { Until::UseOrOn } else { Until::On })
        };
        let list = BTreeMap::from_iter(self.0.iter().map(until));
        serde_json::to_vec(&list).expect("JSON takes numbers as keys").into()
    }

    pub fn has(&self, caller: Caller) -> bool {
        !self.0.is_empty() && self.of(caller).next().is_some()
    }

    /// Whether a migration by this caller would change the list.
    pub fn awaits_a_migration(&self, caller: Caller) -> bool {
        self.of(caller)
            .any(|off| off.ended_by == EndedBy::ItsClient && off.sender == sender(caller))
    }

    /// Fails if the list would be too long. To forget another caller instead could lose its rows.
    pub fn after(&self, caller: Caller, news: KeysNews, format: Format) -> Result<Self, Failure> {
        let (own, sender, mut offs) = (hash(caller), sender(caller), self.0.clone());
        let (mut client, ended_by) = match news.left_off && news.migrates {
            _ if format < Format::V5 => (0, EndedBy::Any),
            true => (news.client, EndedBy::ItsSender),
            false => (news.client, EndedBy::ItsClient),
        };
        offs.retain_mut(|off| {
            if off.caller != own {
                return true;
            }
            if news.migrates && off.sender == sender && off.ended_by == EndedBy::ItsClient {
                off.ended_by = EndedBy::ItsSender;
            }
            let is_its_sequel = match off.ended_by {
                _ if off.client == client => true,
                EndedBy::ItsClient => false,
                EndedBy::ItsSender => off.sender == sender,
                EndedBy::Any => true,
            };
            let is_used = news.used_off && off.may_be_used && off.client == client;
            !(news.forgets_all || news.said_on && is_its_sequel || is_used)
        });
        if !news.left_off {
            return Ok(Self(offs));
        }
        let others = offs.iter().filter(|off| off.caller == own && off.client != client);
        if others.count() >= MAX_CLIENTS {
            client = 0;
        }
        match offs.iter_mut().find(|off| off.caller == own && off.client == client) {
            // To count a client's `OFF`s would cost a commit for each.
            Some(off) if ended_by == EndedBy::Any => off.may_be_used = false,
            Some(off) => *off = UnusedOff { sender, may_be_used: false, ended_by, ..*off },
            None => {
                let may_be_used = !news.abandoned_off;
                offs.push(UnusedOff { caller: own, client, sender, may_be_used, ended_by });
            }
        }
        if offs.len() > MAX_OFFS {
            let message = format!(
                "Not executed: {MAX_OFFS} other clients have left foreign keys off in this \
                database. Send PRAGMA foreign_keys = OFF in one script with the writes that need it."
            );
            return Err(Failure::bad_request("PRAGMA_WITHOUT_EFFECT", &message));
        }
        Ok(Self(offs))
    }

    fn of(&self, caller: Caller) -> impl Iterator<Item = &UnusedOff> {
        let own = hash(caller);
        self.0.iter().filter(move |off| off.caller == own)
    }
}

fn hash(caller: Caller) -> u128 {
    xxh3_128(&caller.to_bytes())
}

fn sender(caller: Caller) -> u32 {
    xxh3_64(caller.sender.to_string().as_bytes()) as u32
}
