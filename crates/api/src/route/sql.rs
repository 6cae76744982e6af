//! The routes to one database's owner: running SQL, settling a key, and describing the database.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, StatusCode};
use roost_hrana::ending::{Ending, without_ending_mark};
use roost_hrana::{Endpoint, glimpse_baton, with_drops_errors, with_finite_floats};
use roost_memory::{Charge, Holder};
use roost_node::{
    Account, Course, Failure, ReadMode, Request, Response, Ruling, baton_holds_connection,
};
use serde_json::json;

use super::routes::Routes;
use crate::base::body::{self, RequestBody, drop_rest};
use crate::base::connections::{Connection, OpenRequest};
use crate::base::job::{Pass, ROOST_ROUTE, SqlHead, Wait};
use crate::base::leasing::ROOST_FENCE;
use crate::base::problem::Problem;
use crate::base::reply::{JSON, ROOST_TXID, Reply, json_reply, reply};

const JSON_LINES: &str = "application/x-ndjson";

impl Routes {
    pub async fn hrana(
        &self,
        pass: Pass,
        head: SqlHead,
        body: &mut RequestBody,
        connection: &Connection,
    ) -> Result<Reply, Problem> {
        let Pass { access, holder } = pass;
        let SqlHead {
            endpoint,
            idempotency_key,
            read: mode,
            leasing,
            wants_route,
            finite_floats,
            drops_errors,
            is_direct,
            mut attempt,
        } = head;
        let account @ Account { tenant, database: name } = holder.account();
        let read = body::read(&holder, connection, body);
        let read = match finite_floats {
            true => Box::pin(self.count_unless_ending(account, read)).await,
            false => self.count_while(account, read).await,
        };
        if let Err(refusal @ Problem::Node(Failure::Overloaded(_))) = read {
            drop_rest(body, StatusCode::TOO_MANY_REQUESTS).await;
            attempt.end();
            return Err(refusal);
        }
        if let Err(Problem::TooLargeForNode) = read {
            drop_rest(body, StatusCode::PAYLOAD_TOO_LARGE).await;
            self.confirm(&access, Some(name)).await?;
            let key = idempotency_key.as_deref();
            return Err(Box::pin(self.node.refuse_body(account, access.caller(), key))
                .await
                .into());
        }
        let (body, _charge) = read?;
        if attempt.judge(account, Some(&body), Duration::ZERO) == Ruling::Surplus {
            return Err(Problem::Surplus);
        }
        if is_direct {
            Box::pin(connection.tie.begin_step(&body)).await;
        }
        let body = if finite_floats { with_finite_floats(body) } else { body };
        let body = if drops_errors { with_drops_errors(body) } else { body };
        self.confirm(&access, Some(name)).await?;
        let content_type = if endpoint == Endpoint::Cursor { JSON_LINES } else { JSON };
        let (tenant, caller, is_step) =
            (tenant.clone(), access.caller(), Course::of(&body) == Course::Step);
        let request = Request {
            name: name.clone(),
            tenant,
            caller,
            endpoint,
            body,
            idempotency_key,
            read: mode,
            leasing,
        };
        let answer = self.node.respond_after(attempt.take_arrival(), request).await;
        attempt.end();
        let answer = answer?;
        if is_direct {
            let baton = glimpse_baton(&answer.body).filter(|baton| baton_holds_connection(baton));
            connection.tie.end_step(account, access.caller(), baton, endpoint);
        }
        let mut reply = answered(content_type, &holder, answer, is_step)?;
        if wants_route && let Some(nodes) = self.node.way_to(name) {
            reply.headers_mut().insert(&ROOST_ROUTE, route(nodes));
        }
        Ok(body::in_pieces(holder, reply))
    }

    /// For libSQL's Rust client, whose programs are left with the most to mend if a lone COMMIT or ROLLBACK
    /// fails. Like a socket's release, that lets go of a transaction, so it is not counted and no rate refuses it.
    async fn count_unless_ending(
        &self,
        account: &Account,
        read: impl Future<Output = Result<(Bytes, Charge), Problem>>,
    ) -> Result<(Bytes, Charge), Problem> {
        let (body, charge) = read.await?;
        match (Course::of(&body) == Course::Step).then(|| Ending::of_body(&body)).flatten() {
            Some(Ending::Commit(_)) => Ok((without_ending_mark(body), charge)),
            Some(Ending::Rollback(_)) => Ok((body, charge)),
            Some(Ending::Script | Ending::Partial(_) | Ending::Begin) | None => {
                self.node.count_request(account).await?;
                Ok((body, charge))
            }
        }
    }

    pub async fn tail(
        &self,
        Pass { access, holder }: Pass,
        (endpoint, Wait { after, limit }, read): (Endpoint, Wait, Option<ReadMode>),
        body: &mut RequestBody,
        open: &mut OpenRequest,
    ) -> Result<Reply, Problem> {
        let account @ Account { tenant, database: name } = holder.account();
        // The node charges the copy as a wait. The original may keep a connection's whole buffer.
        let body =
            Box::pin(self.count_while(account, body::read(&holder, open.connection(), body)));
        let body = Bytes::copy_from_slice(&body.await?.0);
        if Course::of(&body) == Course::Step {
            return Err(Problem::BadTail);
        }
        self.confirm(&access, Some(name)).await?;
        let (name, tenant, caller) = (name.clone(), tenant.clone(), access.caller());
        let (idempotency_key, leasing) = (None, None);
        let request =
            Request { name, tenant, caller, endpoint, body, idempotency_key, read, leasing };
        let response = open.while_idle(pin!(self.node.tail(request, after, limit))).await?;
        let content_type = if endpoint == Endpoint::Cursor { JSON_LINES } else { JSON };
        let reply = answered(content_type, &holder, response, false)?;
        Ok(body::in_pieces(holder, reply))
    }

    pub async fn settle(&self, Pass { access, holder }: Pass, key: &str) -> Result<Reply, Problem> {
        let account = holder.account();
        self.node.count_request(account).await?;
        self.confirm(&access, Some(&account.database)).await?;
        let response = self.node.settle(account, access.caller(), key).await?;
        let reply = answered(JSON, &holder, response, false)?;
        Ok(body::in_pieces(holder, reply))
    }

    pub async fn describe(
        &self,
        pass: Pass,
        wait: Option<Wait>,
        read: Option<ReadMode>,
        open: &mut OpenRequest,
    ) -> Result<Reply, Problem> {
        let Pass { access, holder } = pass;
        let account @ Account { database: name, .. } = holder.account();
        self.node.count_request(account).await?;
        self.confirm(&access, Some(name)).await?;
        let found = match wait {
            // Boxed, or an idle wait would have room for it.
            None => Box::pin(self.node.describe_by(account, read)).await?,
            Some(Wait { after, limit }) => {
                let wait = pin!(self.node.wait_for_change(account, after, limit, read));
                let found = open.while_idle(wait).await?;
                self.confirm(&access, Some(name)).await?;
                found
            }
        };
        let Some(found) = found else { return Err(Failure::no_database(name).into()) };
        Ok(json_reply(&json!({
            "name": name,
            "owner": found.owner,
            "epoch": found.epoch,
            "txid": found.txid,
            "size_bytes": found.size_bytes,
        })))
    }
}

fn answered(
    content_type: &'static str,
    holder: &Holder,
    Response { body, txid, fence }: Response,
    is_step: bool,
) -> Result<Reply, Problem> {
    let mut reply = reply(content_type, body::hold(holder, body, is_step)?);
    if let Some(txid) = txid {
        let mut value = HeaderValue::from(txid.0);
        // This keeps it out of HTTP/2's table of headers, which each reply would search and then churn.
        value.set_sensitive(true);
        reply.headers_mut().insert(&ROOST_TXID, value);
    }
    if let Some(fence) = fence {
        let value = fence.to_string().try_into().expect("a fence is printable");
        reply.headers_mut().insert(&ROOST_FENCE, value);
    }
    Ok(reply)
}

/// A node's name may be any text, so each is given as a tag.
fn route(nodes: [String; 2]) -> HeaderValue {
    let [here, home] = nodes.map(|node| blake3::hash(node.as_bytes()).to_hex());
    format!("{here:.16} {home:.16}").try_into().expect("hexadecimal digits and a space")
}
