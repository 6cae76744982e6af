//! Request bodies, shaped as a stock client shapes them, and written straight into a buffer.

use std::io::Write;

use bytes::Bytes;

use crate::data::sql::{Statement, Value};

/// Whether the stream ends with this request.
#[derive(Clone, Copy, PartialEq)]
pub enum Stream {
    KeepOpen,
    Close,
}

/// A whole transaction as one batch, each step on the condition that the last one worked.
pub fn transaction(writes: bool, statements: &[Statement]) -> Bytes {
    let mut body = Body::begin(None, statements);
    body.push(r#"{"type":"batch","batch":{"steps":[{"stmt":"#);
    body.statement(&Statement::plain(if writes { "BEGIN IMMEDIATE" } else { "BEGIN DEFERRED" }));
    for (previous, statement) in statements.iter().chain([&Statement::plain("COMMIT")]).enumerate()
    {
        body.push(r#"},{"condition":"#);
        body.step_worked(previous);
        body.push(r#","stmt":"#);
        body.statement(statement);
    }
    body.push(r#"},{"condition":{"type":"not","cond":"#);
    body.step_worked(statements.len() + 1);
    body.push(r#"},"stmt":"#);
    body.statement(&Statement::plain("ROLLBACK"));
    body.push("}]}}");
    body.finish(Stream::Close)
}

/// Some statements of an interactive transaction.
pub fn steps(baton: Option<&str>, statements: &[Statement], stream: Stream) -> Bytes {
    let mut body = Body::begin(baton, statements);
    for (index, statement) in statements.iter().enumerate() {
        body.comma_before(index);
        body.push(r#"{"type":"execute","stmt":"#);
        body.statement(statement);
        body.push("}");
    }
    body.finish(stream)
}

struct Body(Vec<u8>);

impl Body {
    fn begin(baton: Option<&str>, statements: &[Statement]) -> Self {
        let args = statements.iter().flat_map(|statement| &statement.args);
        let text: usize = args.map(|arg| if let Value::Text(t) = arg { t.len() } else { 0 }).sum();
        let mut body = Self(Vec::with_capacity(1_536 + text + text / 8));
        body.push(r#"{"baton":"#);
        match baton {
            Some(baton) => body.string(baton),
            None => body.push("null"),
        }
        body.push(r#","requests":["#);
        body
    }

    fn finish(mut self, stream: Stream) -> Bytes {
        self.push(if stream == Stream::Close { r#",{"type":"close"}]}"# } else { "]}" });
        self.0.into()
    }

    fn statement(&mut self, statement: &Statement) {
        self.push(r#"{"sql":""#);
        self.push(statement.sql);
        self.push(r#"","args":["#);
        for (index, arg) in statement.args.iter().enumerate() {
            self.comma_before(index);
            match arg {
                Value::Null => self.push(r#"{"type":"null""#),
                Value::Integer(number) => {
                    self.push(r#"{"type":"integer","value":""#);
                    self.number(*number);
                    self.push("\"");
                }
                Value::Text(text) => {
                    self.push(r#"{"type":"text","value":"#);
                    self.string(text);
                }
            }
            self.push("}");
        }
        self.push(r#"],"want_rows":true}"#);
    }

    fn step_worked(&mut self, step: usize) {
        self.push(r#"{"type":"ok","step":"#);
        self.number(step as i64);
        self.push("}");
    }

    fn comma_before(&mut self, index: usize) {
        self.push(if index == 0 { "" } else { "," });
    }

    fn number(&mut self, number: i64) {
        write!(self.0, "{number}").expect("a vector takes all that is written");
    }

    fn string(&mut self, text: &str) {
        serde_json::to_writer(&mut self.0, text).expect("a vector takes all that is written");
    }

    fn push(&mut self, json: &str) {
        self.0.extend_from_slice(json.as_bytes());
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_transaction_commits_only_if_every_step_worked() {
        let args = vec![Value::Integer(-3), Value::Text("a \"b\"".into())];
        let body = transaction(true, &[Statement { sql: "SELECT ?, ?", args }]);
        let plain = |sql| json!({"sql": sql, "args": [], "want_rows": true});
        let ok = |step| json!({"type": "ok", "step": step});
        let args =
            json!([{"type": "integer", "value": "-3"}, {"type": "text", "value": "a \"b\""}]);
        let steps = json!([
            {"stmt": plain("BEGIN IMMEDIATE")},
            {"condition": ok(0), "stmt": {"sql": "SELECT ?, ?", "args": args, "want_rows": true}},
            {"condition": ok(1), "stmt": plain("COMMIT")},
            {"condition": {"type": "not", "cond": ok(2)}, "stmt": plain("ROLLBACK")},
        ]);
        let requests = json!([{"type": "batch", "batch": {"steps": steps}}, {"type": "close"}]);
        let sent: serde_json::Value = serde_json::from_slice(&body).unwrap();
        assert_eq!(sent, json!({"baton": null, "requests": requests}));
    }
}
