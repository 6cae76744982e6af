//! A Hrana stream: what SQLite calls a connection.

use reqwest::Method;
use roost_format::DatabaseName;
use serde::Deserialize;
use serde_json::{Value, json};

use super::foreign_keys;
use super::rows::Rows;
use crate::client::Client;
use crate::error::{Error, Result};

pub struct Stream<'a> {
    client: &'a Client,
    path: String,
    baton: Option<String>,
    is_in_transaction: bool,
}

/// A statement, and the texts for its parameters.
type Step<'s> = (&'s str, &'s [String]);

/// The statements up to the first that failed.
pub struct Ran {
    pub results: Vec<Rows>,
    pub error: Option<Error>,
}

#[derive(Deserialize)]
struct Reply {
    baton: Option<String>,
    results: Vec<Outcome>,
}

#[derive(Deserialize)]
struct Outcome {
    response: Option<Response>,
    error: Option<Error>,
}

#[derive(Deserialize)]
struct Response {
    result: Option<Steps>,
    is_autocommit: Option<bool>,
}

#[derive(Deserialize)]
struct Steps {
    step_results: Vec<Option<Rows>>,
    step_errors: Vec<Option<Error>>,
}

impl<'a> Stream<'a> {
    pub fn new(client: &'a Client, name: &DatabaseName) -> Self {
        Self {
            client,
            path: format!("db/{name}/v3/pipeline"),
            baton: None,
            is_in_transaction: false,
        }
    }

    /// Whether a request has been answered, unless it closed the stream.
    pub fn has_run(&self) -> bool {
        self.baton.is_some()
    }

    pub fn is_in_transaction(&self) -> bool {
        self.is_in_transaction
    }

    pub async fn run(&mut self, statements: &[&str], args: &[String]) -> Result<Ran> {
        let steps = statements.iter().map(|sql| (*sql, args));
        self.send(vec![batch(steps), json!({"type": "get_autocommit"})]).await
    }

    pub async fn run_and_close(&mut self, statements: &[&str], args: &[String]) -> Result<Ran> {
        // The command is a connection of its own, so the caller's other streams may go on cascading.
        let prelude = foreign_keys::confine_off(statements);
        let steps = prelude.iter().chain(statements).map(|sql| (*sql, args));
        let mut ran = self.run_steps_and_close(steps).await?;
        ran.results.drain(..prelude.iter().len().min(ran.results.len()));
        Ok(ran)
    }

    pub async fn run_steps_and_close(
        &mut self,
        steps: impl Iterator<Item = Step<'_>>,
    ) -> Result<Ran> {
        self.send(vec![batch(steps), json!({"type": "close"})]).await
    }

    /// Only an open transaction holds anything on a node.
    pub async fn close(mut self) {
        if self.is_in_transaction {
            self.send(vec![json!({"type": "close"})]).await.ok();
        }
    }

    async fn send(&mut self, requests: Vec<Value>) -> Result<Ran> {
        let body = json!({"baton": self.baton, "requests": requests}).to_string();
        let reply: Reply = self.client.call(Method::POST, &self.path, body).await?;
        self.baton = reply.baton;
        let mut ran = Ran { results: Vec::new(), error: None };
        for Outcome { response, error } in reply.results {
            ran.error = ran.error.or(error);
            let Some(Response { result, is_autocommit }) = response else { continue };
            self.is_in_transaction = is_autocommit.map_or(self.is_in_transaction, |auto| !auto);
            if let Some(Steps { step_results, step_errors }) = result {
                ran.results.extend(step_results.into_iter().flatten());
                ran.error = ran.error.or(step_errors.into_iter().flatten().next());
            }
        }
        Ok(ran)
    }
}

fn batch<'s>(steps: impl Iterator<Item = Step<'s>>) -> Value {
    let step = |(index, (sql, args)): (usize, Step)| {
        let args: Vec<_> = args.iter().map(|text| json!({"type": "text", "value": text})).collect();
        let condition = index.checked_sub(1).map(|before| json!({"type": "ok", "step": before}));
        json!({"condition": condition, "stmt": {"sql": sql, "args": args}})
    };
    json!({"type": "batch", "batch": {"steps": steps.enumerate().map(step).collect::<Vec<_>>()}})
}
