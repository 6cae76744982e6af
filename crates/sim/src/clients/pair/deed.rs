//! One request of the pair's client, sent with its key until it has an answer.

use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use roost_format::DatabaseName;
use roost_hrana::Endpoint;
use roost_node::{Account, Caller, Failure, Node, Request};

use crate::record::Logs;
use crate::{Fleet, Unanswered};

#[derive(Clone)]
pub enum Deed {
    Sql(Bytes),
    Describe,
    Delete,
    Export,
    Import(Bytes),
    Fork { to: DatabaseName },
}

#[derive(Clone)]
pub struct Errand {
    pub name: DatabaseName,
    pub deed: Deed,
    pub key: String,
    pub strict: bool,
}

/// A reply's body or a file, or else the code of a refusal.
pub type Answer = Result<Bytes, String>;

impl Errand {
    pub async fn insist(&self, fleet: &Fleet) -> Answer {
        let (sim, dice) = (&fleet.sim, fleet.sim.dice());
        loop {
            let may_hang_up = dice.chance(0.25);
            let timeout =
                if may_hang_up { dice.seconds(0.001..5.0) } else { Duration::from_secs(3600) };
            let (via, errand) = (dice.pick(&fleet.machines()), self.clone());
            let answer = sim.within(timeout, fleet.call(via, |node| errand.attempt(node))).await;
            let (Self { name, key, .. }, why) = (self, answer.as_ref().map(|a| a.as_ref().err()));
            sim.log(Logs::Requests, format_args!("{name} via {via:?}, {key}: {why:?}"));
            match answer {
                Some(Ok(body)) => return Ok(body),
                Some(Err(Unanswered::Failed(Failure::BadRequest { code, .. }))) => {
                    return Err(code);
                }
                Some(Err(Unanswered::Failed(Failure::Damaged(why)))) => return Err(why),
                _ => sim.sleep(dice.seconds(0.02..0.5)).await,
            }
        }
    }

    async fn attempt(self, node: Node) -> Result<Bytes, Failure> {
        let Self { name, deed, key, strict } = self;
        match deed {
            Deed::Sql(body) => {
                let (endpoint, idempotency_key) = (Endpoint::PipelineV3, Some(key));
                return node
                    .request(Request {
                        tenant: name.clone().into(),
                        name,
                        caller: Caller::ANY_WRITER,
                        endpoint,
                        body,
                        idempotency_key,
                        strict,
                    })
                    .await;
            }
            Deed::Export => {
                let export = node.export(&Account::own(&name)).await?;
                let file = export.chunks.try_collect::<Vec<_>>().await?.concat();
                assert_eq!(file.len() as u64, export.len_bytes);
                return Ok(file.into());
            }
            Deed::Describe => drop(
                node.describe(&Account::own(&name)).await?.ok_or(Failure::no_database(&name))?,
            ),
            Deed::Delete => {
                node.delete(&Account::own(&name), Caller::ANY_WRITER, Some(&key)).await?
            }
            Deed::Fork { to } => {
                node.fork(&Account::own(&name), &Account::own(&to), Caller::ANY_WRITER, Some(&key))
                    .await?
            }
            Deed::Import(file) => {
                let pieces: Vec<_> =
                    file.chunks(50_000).map(|piece| file.slice_ref(piece)).collect();
                node.import(
                    &Account::own(&name),
                    Caller::ANY_WRITER,
                    Some(&key),
                    stream::iter(pieces.into_iter().map(Ok::<_, Failure>)),
                )
                .await?;
            }
        }
        Ok(Bytes::new())
    }
}
