//! Requests about a database's earlier states: how far back they reach, and restoring one.

use std::sync::Arc;

use roost_node::ReadMode;
use serde::Deserialize;
use serde_json::json;

use super::routes::Routes;
use crate::base::body::{self, RequestBody};
use crate::base::connections::Connection;
use crate::base::job::Pass;
use crate::base::point::point;
use crate::base::problem::Problem;
use crate::base::reply::{Reply, json_reply};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Restore {
    txid: Option<u64>,
    at: Option<String>,
}

impl Routes {
    pub async fn history(
        &self,
        Pass { access, holder }: Pass,
        read: Option<ReadMode>,
    ) -> Result<Reply, Problem> {
        let account = holder.account();
        self.node.count_request(account).await?;
        self.confirm(&access, Some(&account.database)).await?;
        Ok(json_reply(&self.node.history_by(account, read).await?.to_json()))
    }

    pub async fn restore(
        &self,
        Pass { access, holder }: Pass,
        key: Option<&str>,
        body: &mut RequestBody,
        connection: &Arc<Connection>,
    ) -> Result<Reply, Problem> {
        let account = holder.account();
        let read = self.count_while(account, body::read_json(&holder, connection, body)).await?;
        let Restore { txid, at } = read.or(Err(Problem::BadPoint))?;
        let point = point(txid, at.as_deref())?.ok_or(Problem::BadPoint)?;
        self.confirm(&access, Some(&account.database)).await?;
        let txid = self.node.restore(account, point, access.caller(), key).await?;
        Ok(json_reply(&json!({ "name": account.database, "txid": txid })))
    }
}
