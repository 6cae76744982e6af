//! Requests with which libSQL's Rust client tries to end a transaction, and what it is told if one fails.
//!
//! That client, which Python's and npm's `libsql` wrap, keeps its baton after any reply but a 200. Its program
//! takes the transaction to be over, so its next statements would join one that nobody means to commit. The
//! node therefore tells of the failure inside a 200, with a [`Mark`]ed baton or with none. That needs neither the
//! owner nor a valid token, so it works for every kind of refusal.

use bytes::Bytes;
use serde_json::{Value as Json, json};

use crate::socket::Refusal;
use crate::{Batch, Endpoint, Pipeline, Sql, Step, StreamRequest, glimpse_baton};

/// A longer body is not parsed. It is no lone COMMIT or ROLLBACK.
pub const MAX_PARSED_BYTES: usize = 4 << 10;
/// How that client's bodies end if they close their stream.
pub const CLOSING: &[u8] = br#"{"type":"get_autocommit"},{"type":"close"}]}"#;

/// A character before a baton. It is not signed, since it can only cost its bearer a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// The transaction is lost if this is its latest baton. A node takes the mark off a lone COMMIT.
    Ending,
    /// The transaction is lost, whatever steps it has taken since.
    Abandoned,
}

impl Mark {
    pub fn split(baton: &str) -> (Option<Self>, &str) {
        let found = [Self::Ending, Self::Abandoned]
            .into_iter()
            .find_map(|mark| Some((Some(mark), baton.strip_prefix(mark.sign())?)));
        found.unwrap_or((None, baton))
    }

    /// A weaker mark never replaces a stronger.
    pub fn put_on(self, baton: &str) -> String {
        let (before, bare) = Self::split(baton);
        format!("{}{bare}", before.filter(|&it| it == Self::Abandoned).unwrap_or(self).sign())
    }

    /// Neither is in a baton's alphabet.
    fn sign(self) -> char {
        match self {
            Self::Ending => '~',
            Self::Abandoned => '!',
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Commit(Form),
    Rollback(Form),
    /// Other SQL with a close behind it, such as a script that ends in COMMIT.
    Script,
    /// It ends a savepoint, or ends the transaction and begins another. If it fails, the program takes
    /// writes to be undone that the transaction still has.
    Partial(Form),
    /// A program that begins a transaction has left the last one, even if its ROLLBACK was lost.
    Begin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// The client describes a statement before it runs it, and does not run it if that fails.
    Describe,
    Batch,
    Execute,
}

impl Ending {
    /// The owner's SQLite cannot be asked about a request that does not reach it, so this reads the text.
    /// `None` unless the body is whole, short, and has the baton that it seems to.
    pub fn of_body(body: &[u8]) -> Option<Self> {
        let glimpsed = (body.len() <= MAX_PARSED_BYTES).then(|| glimpse_baton(body))??;
        let Pipeline { baton, requests, .. } = Pipeline::parse(Endpoint::PipelineV3, body).ok()?;
        Self::of(&requests).filter(|_| baton.as_deref() == Some(glimpsed))
    }

    pub fn of(requests: &[StreamRequest]) -> Option<Self> {
        use StreamRequest::{Close, Describe, Execute, GetAutocommit};
        let alone = match requests {
            [Describe(sql)] => return Self::of_text(sql, Form::Describe),
            [Execute(statement), GetAutocommit, Close] => {
                Self::of_text(&statement.sql, Form::Execute)
            }
            [StreamRequest::Batch(Batch { steps }), GetAutocommit, Close] => match &steps[..] {
                [step] => Self::of_text(&step.statement.sql, Form::Batch),
                _ => None,
            },
            [StreamRequest::Batch(Batch { steps }), GetAutocommit] => {
                let Sql::Text(text) = &steps.first()?.statement.sql else { return None };
                if words(text).next()?.eq_ignore_ascii_case("BEGIN") {
                    return Some(Self::Begin);
                }
                let ends = |step: &Step| Self::of_text(&step.statement.sql, Form::Batch).is_some();
                return steps.iter().any(ends).then_some(Self::Partial(Form::Batch));
            }
            _ => return None,
        };
        alone.filter(|it| !matches!(it, Self::Partial(_))).or(Some(Self::Script))
    }

    fn of_text(sql: &Sql, form: Form) -> Option<Self> {
        let Sql::Text(text) = sql else { return None };
        let mut words = words(text);
        let first = words.next()?;
        let is = |word| first.eq_ignore_ascii_case(word);
        if is("COMMIT") || is("END") {
            return Some(Self::Commit(form));
        }
        let is_whole = is("ROLLBACK") && !words.any(|it| it.eq_ignore_ascii_case("TO"));
        if is_whole {
            return Some(Self::Rollback(form));
        }
        (is("ROLLBACK") || is("RELEASE")).then_some(Self::Partial(form))
    }

    /// The body of the 200 that tells of `refusal`.
    ///
    /// A client that has dropped its baton has rolled back, since nobody else can commit. So a ROLLBACK
    /// succeeds if it `may_succeed`. A COMMIT leaves the client in its transaction: otherwise Python's
    /// next `commit()` would send nothing, and succeed.
    pub fn reply(self, baton: &str, refusal: &Refusal, may_succeed: bool) -> Bytes {
        let ok = |response| json!({ "type": "ok", "response": response });
        let failed = json!({ "type": "error", "error": refusal });
        let nothing =
            json!({ "cols": [], "rows": [], "affected_row_count": 0, "last_insert_rowid": null });
        let batch = |result: Option<&Json>, error: Option<&Refusal>| {
            let result = json!({ "step_results": [result], "step_errors": [error] });
            ok(json!({ "type": "batch", "result": result }))
        };
        let autocommit = || ok(json!({ "type": "get_autocommit", "is_autocommit": true }));
        let closed = |first| (None, vec![first, autocommit(), ok(json!({ "type": "close" }))]);
        let (mark, results) = match self {
            Self::Commit(Form::Describe) => (Some(Mark::Ending), vec![failed]),
            Self::Commit(_) => (Some(Mark::Ending), vec![failed; 3]),
            Self::Partial(Form::Describe) => (Some(Mark::Abandoned), vec![failed]),
            Self::Partial(_) => (Some(Mark::Abandoned), vec![failed; 2]),
            Self::Script => (Some(Mark::Abandoned), vec![failed; 3]),
            Self::Rollback(Form::Describe) => {
                let result =
                    json!({ "params": [], "cols": [], "is_explain": false, "is_readonly": true });
                let described = ok(json!({ "type": "describe", "result": result }));
                (Some(Mark::Abandoned), vec![if may_succeed { described } else { failed }])
            }
            Self::Rollback(Form::Execute) if may_succeed => {
                closed(ok(json!({ "type": "execute", "result": nothing })))
            }
            Self::Rollback(Form::Execute) => closed(failed),
            Self::Rollback(Form::Batch) if may_succeed => closed(batch(Some(&nothing), None)),
            Self::Rollback(Form::Batch) => closed(batch(None, Some(refusal))),
            Self::Begin => (None, vec![batch(None, Some(refusal)), autocommit()]),
        };
        let baton = mark.map(|mark| mark.put_on(baton));
        json!({ "baton": baton, "base_url": null, "results": results }).to_string().into()
    }
}

/// Those of the first statement, without its comments.
fn words(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        loop {
            text = text.trim_start();
            let end = match text.get(..2) {
                Some("--") => "\n",
                Some("/*") => "*/",
                _ => break,
            };
            text = text[2..].split_once(end)?.1;
        }
        let is_in_word = |it: char| it.is_alphanumeric() || it == '_';
        let word;
        (word, text) = text.split_at(text.find(|it| !is_in_word(it)).unwrap_or(text.len()));
        Some(word).filter(|word| !word.is_empty())
    })
}

/// For a lone COMMIT that is sent again. It then has its first copy's bytes, and is known for a repeat.
pub fn without_ending_mark(body: Bytes) -> Bytes {
    let marked = glimpse_baton(&body).filter(|it| Mark::split(it).0 == Some(Mark::Ending));
    match marked.and_then(|baton| memchr::memmem::find(&body, baton.as_bytes())) {
        Some(at) => [&body[..at], &body[at + 1..]].concat().into(),
        None => body,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ending_is_known_however_it_is_spelt() {
        let of = |text: &str| Ending::of(&[StreamRequest::Describe(Sql::Text(text.into()))]);
        for text in ["COMMIT", " end transaction;", "-- done\n/* now */Commit"] {
            assert_eq!(of(text), Some(Ending::Commit(Form::Describe)), "{text}");
        }
        for text in ["ROLLBACK;", "rollback\ttransaction -- to be safe", "ROLLBACK; SELECT 'to'"] {
            assert_eq!(of(text), Some(Ending::Rollback(Form::Describe)), "{text}");
        }
        for text in ["ROLLBACK/**/TO a", "release savepoint a"] {
            assert_eq!(of(text), Some(Ending::Partial(Form::Describe)), "{text}");
        }
        for text in ["", "é", "/* COMMIT", "SAVEPOINT a", "COMMITS", "SELECT 'COMMIT'"] {
            assert_eq!(of(text), None, "{text}");
        }
    }

    #[test]
    fn a_commit_sheds_only_the_mark_of_a_failed_commit() {
        let body = |baton: &str| Bytes::from(format!(r#"{{"baton":"{baton}"}}"#));
        let ending = Mark::Ending.put_on("Ab");
        assert_eq!(without_ending_mark(body(&Mark::Ending.put_on(&ending))), body("Ab"));
        let abandoned = body(&Mark::Ending.put_on(&Mark::Abandoned.put_on(&ending)));
        assert_eq!(without_ending_mark(abandoned), body("!Ab"));
    }
}
