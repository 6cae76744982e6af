//! The routes to one database's owner: running SQL, and describing the database.

use std::pin::pin;
use std::time::Duration;

use http::{HeaderValue, StatusCode};
use roost_hrana::{Endpoint, with_drops_errors, with_finite_floats};
use roost_node::{Account, Failure, ReadMode, Request, Response, Ruling, shows_a_step};
use serde_json::json;

use super::routes::Routes;
use crate::base::body::{self, RequestBody, drop_rest};
use crate::base::connections::Connection;
use crate::base::job::{Pass, ROOST_ROUTE, SqlHead, Wait};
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
            wants_route,
            finite_floats,
            drops_errors,
            mut attempt,
        } = head;
        let account @ Account { tenant, database: name } = holder.account();
        let read = {
            let read = pin!(self.count_while(account, body::read(&holder, connection, body)));
            attempt.unless_it_waits(read).await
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
        let body = if finite_floats { with_finite_floats(body) } else { body };
        let body = if drops_errors { with_drops_errors(body) } else { body };
        self.confirm(&access, Some(name)).await?;
        let content_type = if endpoint == Endpoint::Cursor { JSON_LINES } else { JSON };
        let (tenant, caller, is_step) = (tenant.clone(), access.caller(), shows_a_step(&body));
        let request = Request {
            name: name.clone(),
            tenant,
            caller,
            endpoint,
            body,
            idempotency_key,
            read: mode,
        };
        let answer = self.node.respond_after(attempt.take_arrival(), request).await;
        attempt.end();
        let Response { body, txid } = answer?;
        let mut reply = reply(content_type, body::hold(&holder, body, is_step)?);
        if let Some(txid) = txid {
            let mut value = http::HeaderValue::from(txid.0);
            // This keeps it out of HTTP/2's table of headers, which each reply would search and then churn.
            value.set_sensitive(true);
            reply.headers_mut().insert(&ROOST_TXID, value);
        }
        if wants_route && let Some(nodes) = self.node.way_to(name) {
            reply.headers_mut().insert(&ROOST_ROUTE, route(nodes));
        }
        Ok(body::in_pieces(holder, reply))
    }

    pub async fn describe(
        &self,
        pass: Pass,
        wait: Option<Wait>,
        read: Option<ReadMode>,
    ) -> Result<Reply, Problem> {
        let Pass { access, holder } = pass;
        let account @ Account { database: name, .. } = holder.account();
        self.node.count_request(account).await?;
        self.confirm(&access, Some(name)).await?;
        let found = match wait {
            None => self.node.describe_by(account, read).await?,
            Some(Wait { after, limit }) => {
                let found = self.node.wait_for_change(account, after, limit, read).await?;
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

/// A node's name may be any text, so each is given as a tag.
fn route(nodes: [String; 2]) -> HeaderValue {
    let [here, home] = nodes.map(|node| blake3::hash(node.as_bytes()).to_hex());
    format!("{here:.16} {home:.16}").try_into().expect("hexadecimal digits and a space")
}
