//! What a client asks of a stream.
//!
//! Hrana tags its unions with a `type` field. Serde would copy each such object into a tree before
//! reading it, so each is read as a flat `Wire*` struct instead, and then checked.
//!
//! Hrana has unknown fields ignored, and stock clients send some. But a statement must never run without
//! a condition that its sender gave it. So a step takes no unknown field, and a condition is refused
//! wherever it is [`Misplaced`].

use bytes::Bytes;
use serde::Deserialize;

use crate::{Endpoint, Value, json};

/// The body of a request to any endpoint. A cursor's is a pipeline of one batch.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "WirePipeline")]
pub struct Pipeline {
    pub baton: Option<String>,
    pub requests: Vec<StreamRequest>,
    /// Not part of Hrana. The client cannot read `1e999`, so a statement that gives an infinity must fail.
    pub finite_floats: bool,
    /// Not part of Hrana. The client may discard the error of a script.
    pub drops_errors: bool,
}

impl Pipeline {
    /// The most memory that parsing a body can take. Texts and blobs are no longer than their JSON,
    /// but an object of a few bytes becomes a struct, in a vector that may be half empty.
    pub fn bytes_at_most(body: &[u8]) -> usize {
        const SHORTEST_OBJECT: &str = r#"{"type":"ok"}"#;
        let objects = json::count_containers(body).min(body.len() / SHORTEST_OBJECT.len());
        body.len() + objects * 2 * size_of::<StreamRequest>()
    }

    /// Only its baton, however that is spelt. No error is made of a value, since that would quote it.
    pub fn skim(body: &[u8]) -> Self {
        const LONGEST_BATON: usize = 1 << 20;
        #[derive(Deserialize)]
        struct Skimmed<'a> {
            #[serde(borrow)]
            baton: &'a serde_json::value::RawValue,
        }
        let is_object = body.trim_ascii_start().starts_with(b"{");
        let skimmed = is_object.then(|| serde_json::from_slice::<Skimmed<'_>>(body).ok()).flatten();
        let json = skimmed.map(|it| it.baton.get()).filter(|json| json.len() <= LONGEST_BATON);
        Self {
            baton: json.and_then(|it| serde_json::from_str(it).ok()),
            requests: Vec::new(),
            finite_floats: false,
            drops_errors: false,
        }
    }

    pub fn parse(endpoint: Endpoint, body: &[u8]) -> Result<Self, serde_json::Error> {
        // One check of the whole body is faster than one for each string in it.
        let body = str::from_utf8(body).map_err(serde::de::Error::custom)?;
        match endpoint {
            Endpoint::PipelineV2 | Endpoint::PipelineV3 => json::parse(body),
            Endpoint::Cursor => {
                let WireCursor { baton, batch, .. } = json::parse(body)?;
                // The clients that use cursors have strict JSON parsers.
                Ok(Self {
                    baton,
                    requests: vec![StreamRequest::Batch(batch)],
                    finite_floats: true,
                    drops_errors: false,
                })
            }
        }
    }
}

/// Sets a body's [`Pipeline::finite_floats`], so that it reaches the database's owner.
pub fn with_finite_floats(body: Bytes) -> Bytes {
    with_ending(body, br#","finite_floats":true}"#)
}

/// The same for [`Pipeline::drops_errors`].
pub fn with_drops_errors(body: Bytes) -> Bytes {
    with_ending(body, br#","drops_errors":true}"#)
}

fn with_ending(body: Bytes, ending: &[u8]) -> Bytes {
    match body.trim_ascii_end().strip_suffix(b"}") {
        Some(open) => [open, ending].concat().into(),
        None => body,
    }
}

/// A body's baton, for a node that only passes the request on, or has only the `beginning` of it.
/// It takes the first field of that name, at any depth.
pub fn glimpse_baton(beginning: &[u8]) -> Option<&str> {
    const NAME: &[u8] = br#""baton""#;
    let value = memchr::memmem::find_iter(beginning, NAME)
        .find_map(|at| beginning[at + NAME.len()..].trim_ascii_start().strip_prefix(b":"))?;
    Option::deserialize(&mut serde_json::Deserializer::from_slice(value)).ok()?
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "WireRequest")]
pub enum StreamRequest {
    Close,
    Execute(Statement),
    Batch(Batch),
    Sequence(Sql),
    Describe(Sql),
    StoreSql { id: i32, sql: String },
    CloseSql { id: i32 },
    GetAutocommit,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sql {
    Text(String),
    Stored(i32),
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "WireStatement")]
pub struct Statement {
    pub sql: Sql,
    pub args: Vec<Value>,
    pub named_args: Vec<NamedArg>,
    pub want_rows: bool,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct NamedArg {
    pub name: String,
    pub value: Value,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "WireBatch")]
pub struct Batch {
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    pub condition: Option<Condition>,
    #[serde(rename = "stmt")]
    pub statement: Statement,
}

/// Its depth is bounded by the JSON reader's.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "WireCondition")]
pub enum Condition {
    Ok(usize),
    Error(usize),
    Not(Box<Condition>),
    And(Vec<Condition>),
    Or(Vec<Condition>),
    IsAutocommit,
}

impl Condition {
    /// `succeeded` has an entry for each earlier step: `None` if it was skipped.
    pub fn holds(&self, succeeded: &[Option<bool>], autocommit: bool) -> bool {
        let holds = |inner: &Self| inner.holds(succeeded, autocommit);
        match self {
            Self::Ok(step) => succeeded.get(*step) == Some(&Some(true)),
            Self::Error(step) => succeeded.get(*step) == Some(&Some(false)),
            Self::Not(inner) => !holds(inner),
            Self::And(all) => all.iter().all(holds),
            Self::Or(any) => any.iter().any(holds),
            Self::IsAutocommit => autocommit,
        }
    }

    /// Whether every step that it asks about comes before `step`.
    fn looks_back_from(&self, step: usize) -> bool {
        match self {
            Self::Ok(other) | Self::Error(other) => *other < step,
            Self::Not(inner) => inner.looks_back_from(step),
            Self::And(all) | Self::Or(all) => all.iter().all(|inner| inner.looks_back_from(step)),
            Self::IsAutocommit => true,
        }
    }

    /// Whether it keeps `step` from running once a failure has rolled the transaction back, provided
    /// that the conditions of the steps between do so too.
    pub fn fails_after_rollback(&self, step: usize) -> bool {
        match self {
            Self::Ok(earlier) => step.checked_sub(1) == Some(*earlier),
            Self::Not(inner) => **inner == Self::IsAutocommit,
            Self::And(all) => all.iter().any(|inner| inner.fails_after_rollback(step)),
            Self::Error(_) | Self::Or(_) | Self::IsAutocommit => false,
        }
    }
}

/// The type of a field that would not be heeded where it stands. No value parses as one.
pub(crate) enum Misplaced {}

impl<'de> Deserialize<'de> for Misplaced {
    fn deserialize<D: serde::Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        Err(serde::de::Error::custom(
            "only a step of a batch takes a `condition`, and SQL takes no `txid` or `at`",
        ))
    }
}

#[derive(Deserialize)]
struct WirePipeline {
    baton: Option<String>,
    requests: Vec<StreamRequest>,
    #[serde(default)]
    finite_floats: bool,
    #[serde(default)]
    drops_errors: bool,
    #[serde(default, rename = "condition", alias = "txid", alias = "at")]
    _misplaced: Option<Misplaced>,
}

impl From<WirePipeline> for Pipeline {
    fn from(
        WirePipeline { baton, requests, finite_floats, drops_errors, .. }: WirePipeline,
    ) -> Self {
        Self { baton, requests, finite_floats, drops_errors }
    }
}

#[derive(Deserialize)]
struct WireCursor {
    baton: Option<String>,
    batch: Batch,
    #[serde(default, rename = "condition", alias = "txid", alias = "at")]
    _misplaced: Option<Misplaced>,
}

#[derive(Deserialize)]
struct WireBatch {
    steps: Vec<Step>,
    #[serde(default, rename = "condition")]
    _misplaced: Option<Misplaced>,
}

impl TryFrom<WireBatch> for Batch {
    type Error = &'static str;

    fn try_from(WireBatch { steps, .. }: WireBatch) -> Result<Self, Self::Error> {
        let is_sound = |(index, step): (usize, &Step)| {
            step.condition.as_ref().is_none_or(|condition| condition.looks_back_from(index))
        };
        if !steps.iter().enumerate().all(is_sound) {
            return Err("a condition may name only an earlier step of its batch, counting from 0");
        }
        Ok(Self { steps })
    }
}

#[derive(Deserialize)]
struct WireRequest {
    #[serde(rename = "type")]
    kind: RequestKind,
    stmt: Option<Statement>,
    batch: Option<Batch>,
    sql: Option<String>,
    sql_id: Option<i32>,
    #[serde(default, rename = "condition")]
    _misplaced: Option<Misplaced>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum RequestKind {
    Close,
    Execute,
    Batch,
    Sequence,
    Describe,
    StoreSql,
    CloseSql,
    GetAutocommit,
}

impl TryFrom<WireRequest> for StreamRequest {
    type Error = &'static str;

    fn try_from(wire: WireRequest) -> Result<Self, Self::Error> {
        let id = wire.sql_id.ok_or("missing field `sql_id`");
        Ok(match wire.kind {
            RequestKind::Close => Self::Close,
            RequestKind::Execute => Self::Execute(wire.stmt.ok_or("missing field `stmt`")?),
            RequestKind::Batch => Self::Batch(wire.batch.ok_or("missing field `batch`")?),
            RequestKind::Sequence => Self::Sequence(one_sql(wire.sql, wire.sql_id)?),
            RequestKind::Describe => Self::Describe(one_sql(wire.sql, wire.sql_id)?),
            RequestKind::StoreSql => {
                Self::StoreSql { id: id?, sql: wire.sql.ok_or("missing field `sql`")? }
            }
            RequestKind::CloseSql => Self::CloseSql { id: id? },
            RequestKind::GetAutocommit => Self::GetAutocommit,
        })
    }
}

pub(crate) fn one_sql(text: Option<String>, id: Option<i32>) -> Result<Sql, &'static str> {
    match (text, id) {
        (Some(text), None) => Ok(Sql::Text(text)),
        (None, Some(id)) => Ok(Sql::Stored(id)),
        _ => Err("exactly one of `sql` and `sql_id` must be given"),
    }
}

#[derive(Deserialize)]
struct WireStatement {
    sql: Option<String>,
    sql_id: Option<i32>,
    args: Option<Vec<Value>>,
    named_args: Option<Vec<NamedArg>>,
    want_rows: Option<bool>,
    #[serde(default, rename = "condition")]
    _misplaced: Option<Misplaced>,
}

impl TryFrom<WireStatement> for Statement {
    type Error = &'static str;

    fn try_from(wire: WireStatement) -> Result<Self, Self::Error> {
        Ok(Self {
            sql: one_sql(wire.sql, wire.sql_id)?,
            args: wire.args.unwrap_or_default(),
            named_args: wire.named_args.unwrap_or_default(),
            want_rows: wire.want_rows.unwrap_or(true),
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WireCondition {
    #[serde(rename = "type")]
    kind: ConditionKind,
    step: Option<usize>,
    cond: Option<Box<Condition>>,
    conds: Option<Vec<Condition>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ConditionKind {
    Ok,
    Error,
    Not,
    And,
    Or,
    IsAutocommit,
}

impl TryFrom<WireCondition> for Condition {
    type Error = &'static str;

    fn try_from(wire: WireCondition) -> Result<Self, &'static str> {
        let has_several = wire.conds.as_ref().is_some_and(|several| !several.is_empty());
        let operands = [wire.step.is_some(), wire.cond.is_some(), has_several];
        let most = usize::from(!matches!(wire.kind, ConditionKind::IsAutocommit));
        if operands.into_iter().filter(|&is_given| is_given).count() > most {
            return Err("a condition has a `step`, `cond` or `conds` that its type does not take");
        }
        let step = wire.step.ok_or("missing field `step`");
        let several = wire.conds.ok_or("missing field `conds`");
        Ok(match wire.kind {
            ConditionKind::Ok => Self::Ok(step?),
            ConditionKind::Error => Self::Error(step?),
            ConditionKind::Not => Self::Not(wire.cond.ok_or("missing field `cond`")?),
            ConditionKind::And => Self::And(several?),
            ConditionKind::Or => Self::Or(several?),
            ConditionKind::IsAutocommit => Self::IsAutocommit,
        })
    }
}
