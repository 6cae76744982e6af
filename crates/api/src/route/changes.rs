//! `GET /changes`.

use std::pin::pin;

use roost_format::{DatabaseName, TxId};
use roost_memory::Use;
use roost_node::{Changes, ChangesQuery};
use serde::Serialize;

use super::routes::Routes;
use crate::base::connections::OpenRequest;
use crate::base::job::Pass;
use crate::base::problem::Problem;
use crate::base::reply::{JSON, Reply, reply};

#[derive(Serialize)]
struct Page {
    changes: Vec<Entry>,
    cursor: String,
}

#[derive(Serialize)]
struct Entry {
    db: DatabaseName,
    txid: TxId,
    deleted: bool,
}

impl Routes {
    pub async fn changes(
        &self,
        Pass { access, holder }: Pass,
        query: ChangesQuery,
        open: &mut OpenRequest,
    ) -> Result<Reply, Problem> {
        self.node.count_request(holder.account()).await?;
        self.confirm(&access, None).await?;
        let found = open.while_idle(pin!(self.node.changes(holder.account(), query))).await;
        let Changes { changes, cursor } = found?;
        self.confirm(&access, None).await?;
        let entries =
            changes.into_iter().map(|(db, it)| Entry { db, txid: it.txid, deleted: it.is_deleted });
        let page = Page { changes: entries.collect(), cursor: cursor.to_string() };
        let body = serde_json::to_vec(&page).expect("it has only string keys");
        let memory =
            holder.try_charge(Use::Requests, body.len()).map_err(roost_node::Failure::from)?;
        Ok(reply(JSON, memory.attach_to(body.into())))
    }
}
