//! One request of the pair's client, sent with its key until it has an answer.

use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use roost_format::{DatabaseName, Point};
use roost_hrana::Endpoint;
pub use roost_node::Response as Told;
use roost_node::{Account, Caller, Failure, Node, ReadMode, Request};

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
    History,
    ExportAt(Point),
    ForkAt(Point, DatabaseName),
    Restore(Point),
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
        self.hear(fleet).await.map(|told| told.body)
    }

    /// The same, with the transaction that the answer names.
    pub async fn hear(&self, fleet: &Fleet) -> Result<Told, String> {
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

    async fn attempt(self, node: Node) -> Result<Told, Failure> {
        let Self { name, deed, key, strict } = self;
        let (account, caller) = (Account::own(&name), Caller::ANY_WRITER);
        let export = async |point| {
            let export = node.export_at(&account, point).await?;
            let file = export.chunks.try_collect::<Vec<_>>().await?.concat();
            assert_eq!(file.len() as u64, export.len_bytes);
            Ok(Told { body: file.into(), txid: Some(export.txid), fence: None })
        };
        let mut told = Told { body: Bytes::new(), txid: None, fence: None };
        match deed {
            Deed::Sql(body) => {
                let (endpoint, idempotency_key) = (Endpoint::PipelineV3, Some(key));
                let tenant = name.clone().into();
                return node
                    .respond(Request {
                        tenant,
                        name,
                        caller,
                        endpoint,
                        body,
                        idempotency_key,
                        read: strict.then_some(ReadMode::Strict),
                        leasing: None,
                    })
                    .await;
            }
            Deed::Export => return export(None).await,
            Deed::ExportAt(point) => return export(Some(point)).await,
            Deed::Describe => {
                drop(node.describe(&account).await?.ok_or(Failure::no_database(&name))?)
            }
            Deed::History => told.body = node.history(&account).await?.to_json().to_string().into(),
            Deed::Delete => node.delete(&account, caller, Some(&key)).await?,
            Deed::Fork { to } => {
                node.fork(&account, &Account::own(&to), caller, Some(&key)).await?
            }
            Deed::ForkAt(point, to) => {
                node.fork_at((&account, Some(point)), &Account::own(&to), caller, Some(&key))
                    .await?;
            }
            Deed::Restore(point) => {
                told.txid = Some(node.restore(&account, point, caller, Some(&key)).await?)
            }
            Deed::Import(file) => {
                let pieces = Vec::from_iter(file.chunks(50_000).map(|piece| file.slice_ref(piece)));
                let pieces = stream::iter(pieces.into_iter().map(Ok::<_, Failure>));
                node.import(&account, caller, Some(&key), pieces).await?;
            }
        }
        Ok(told)
    }
}
