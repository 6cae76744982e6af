//! `POST /due`.

use std::pin::pin;

use roost_node::{DueQuery, Timer};
use serde::Serialize;

use super::routes::Routes;
use crate::base::body;
use crate::base::connections::OpenRequest;
use crate::base::job::Pass;
use crate::base::problem::Problem;
use crate::base::reply::{JSON, Reply, reply};

#[derive(Serialize)]
struct Due {
    due: Vec<Timer>,
}

impl Routes {
    pub async fn due(
        &self,
        Pass { access, holder }: Pass,
        query: DueQuery,
        open: &mut OpenRequest,
    ) -> Result<Reply, Problem> {
        self.node.count_request(holder.account()).await?;
        self.confirm(&access, None).await?;
        let by = (access.caller(), access.tenant().cloned());
        let due = open.while_idle(pin!(self.node.due(holder.account(), by, query))).await?;
        let json = serde_json::to_vec(&Due { due }).expect("it has only string keys");
        let reply = reply(JSON, body::hold(&holder, json.into(), false)?);
        Ok(body::in_pieces(holder, reply))
    }
}
