//! Writes a socket's request as a pipeline's, with the socket's stored SQL in its place.

use std::collections::BTreeMap;

use super::{CloseCode, Farewell, MAX_MESSAGE_BYTES};
use crate::text::write_text;
use crate::value::{write_integer, write_json};
use crate::{Batch, Condition, Sql, Statement, StreamRequest, Value, ValueRef};

pub struct Writer<'a> {
    out: Vec<u8>,
    stored: &'a BTreeMap<i32, String>,
}

impl<'a> Writer<'a> {
    pub fn new(stored: &'a BTreeMap<i32, String>) -> Self {
        Self { out: Vec::with_capacity(256), stored }
    }

    pub fn finish(self) -> Result<Vec<u8>, Farewell> {
        if self.is_full() {
            return Err(CloseCode::TooLarge
                .because("a request is too large once its stored SQL is written out"));
        }
        Ok(self.out)
    }

    pub fn request(&mut self, request: &StreamRequest) -> &mut Self {
        match request {
            StreamRequest::Execute(statement) => {
                self.put(r#"{"type":"execute","stmt":"#).statement(statement)
            }
            StreamRequest::Batch(batch) => self.put(r#"{"type":"batch","batch":"#).batch(batch),
            StreamRequest::Sequence(sql) => self.put(r#"{"type":"sequence","#).sql(sql),
            StreamRequest::Describe(sql) => self.put(r#"{"type":"describe","#).sql(sql),
            StreamRequest::GetAutocommit => self.put(r#"{"type":"get_autocommit""#),
            StreamRequest::Close
            | StreamRequest::StoreSql { .. }
            | StreamRequest::CloseSql { .. } => unreachable!("a socket sees to these itself"),
        }
        .put("}")
    }

    pub fn batch(&mut self, batch: &Batch) -> &mut Self {
        let steps = self.put(r#"{"steps":"#).list(&batch.steps, |this, step| {
            this.put(r#"{"stmt":"#).statement(&step.statement);
            if let Some(condition) = &step.condition {
                this.put(r#","condition":"#).condition(condition);
            }
            this.put("}")
        });
        steps.put("}")
    }

    fn statement(&mut self, statement: &Statement) -> &mut Self {
        let Statement { sql, args, named_args, want_rows } = statement;
        self.put("{").sql(sql);
        if !args.is_empty() {
            self.put(r#","args":"#).list(args, Self::value);
        }
        if !named_args.is_empty() {
            self.put(r#","named_args":"#).list(named_args, |this, arg| {
                write_json(&mut this.put(r#"{"name":"#).out, &arg.name);
                this.put(r#","value":"#).value(&arg.value).put("}")
            });
        }
        self.put(if *want_rows { "}" } else { r#","want_rows":false}"# })
    }

    fn sql(&mut self, sql: &Sql) -> &mut Self {
        let text = match sql {
            Sql::Text(text) => text,
            Sql::Stored(id) => match self.stored.get(id) {
                Some(text) => text,
                // The stream stores nothing, so this fails there, at the step that it should.
                None => return self.put(r#""sql_id":"#).integer(*id),
            },
        };
        write_text(&mut self.put(r#""sql":"#).out, text);
        self
    }

    fn condition(&mut self, condition: &Condition) -> &mut Self {
        self.put(r#"{"type":"#);
        match condition {
            Condition::Ok(step) => self.put(r#""ok","step":"#).integer(*step),
            Condition::Error(step) => self.put(r#""error","step":"#).integer(*step),
            Condition::Not(inner) => self.put(r#""not","cond":"#).condition(inner),
            Condition::And(all) => self.put(r#""and","conds":"#).list(all, Self::condition),
            Condition::Or(any) => self.put(r#""or","conds":"#).list(any, Self::condition),
            Condition::IsAutocommit => self.put(r#""is_autocommit""#),
        }
        .put("}")
    }

    fn value(&mut self, value: &Value) -> &mut Self {
        let value = match value {
            Value::Null => ValueRef::Null,
            Value::Integer(integer) => ValueRef::Integer(*integer),
            Value::Float(float) => ValueRef::Float(*float),
            Value::Text(text) => ValueRef::Text(text.as_bytes()),
            Value::Blob(blob) => ValueRef::Blob(blob),
            Value::Invalid(invalid) => return self.put(&invalid.json()),
        };
        value.write(&mut self.out).expect("an argument's text is UTF-8");
        self
    }

    /// Stops early once full, since a short batch can name a long text a million times.
    fn list<T>(
        &mut self,
        items: &[T],
        write: impl for<'w> Fn(&'w mut Self, &T) -> &'w mut Self,
    ) -> &mut Self {
        self.put("[");
        for (index, item) in items.iter().enumerate() {
            if self.is_full() {
                break;
            }
            write(self.put(if index == 0 { "" } else { "," }), item);
        }
        self.put("]")
    }

    fn integer(&mut self, integer: impl itoa::Integer) -> &mut Self {
        write_integer(&mut self.out, integer);
        self
    }

    fn put(&mut self, json: &str) -> &mut Self {
        self.out.extend(json.as_bytes());
        self
    }

    fn is_full(&self) -> bool {
        self.out.len() > MAX_MESSAGE_BYTES
    }
}
