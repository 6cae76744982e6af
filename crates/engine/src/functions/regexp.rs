//! `text REGEXP pattern`.
//!
//! It has the syntax and the lazy DFA of the `regex` crate. That crate's own search cannot be paused,
//! and may take the text's length times the pattern's size, so the DFA is stepped here.

use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::{Input, MatchKind};
use regex_syntax::ast;
use roost_hrana::ValueRef;

use super::survey::Survey;
use super::{Fault, Function, Output, function, hold};
use crate::fiber;
use crate::vfs::Call;

pub static FUNCTION: Function = function(c"regexp", 2, regexp);

const MAX_PATTERN_BYTES: usize = 4096;
/// Compiling cannot be paused. This much takes a few milliseconds, and is done on a thread of its own.
const MAX_PROGRAM_BYTES: usize = 1 << 20;
/// This much is compiled on the shared thread.
const QUICK_PROGRAM_BYTES: usize = 32 << 10;
/// Folding the case of one wide class can take milliseconds, and cannot be paused either.
const MAX_FOLDED_CLASSES: usize = 64;
/// The states that one pattern's DFA remembers.
const DFA_BYTES: usize = 1 << 20;
const MAX_KEPT_PATTERNS: usize = 16;
const BYTES_PER_SPENDING: usize = 4096;

/// The patterns that a request has compiled.
#[derive(Default)]
struct Patterns(Vec<Pattern>);

struct Pattern {
    text: Box<[u8]>,
    dfa: DFA,
    states: Cache,
}

fn regexp(call: &Call<'_>) -> Result<Output, Fault> {
    use ValueRef::{Blob, Text};
    let (Text(pattern) | Blob(pattern), Text(text) | Blob(text)) = (call.arg(0)?, call.arg(1)?)
    else {
        return Ok(Output::Null);
    };
    fiber::with_kept(|Patterns(kept)| {
        let place = match kept.iter().position(|it| *it.text == *pattern) {
            Some(place) => place,
            None => {
                // The newest gives way, so that a cycle of too many still finds most of them.
                kept.truncate(MAX_KEPT_PATTERNS - 1);
                kept.push(Pattern::compile(pattern)?);
                hold(kept.iter().map(Pattern::memory_bytes).sum())?;
                call.spend(MAX_PROGRAM_BYTES)?;
                kept.len() - 1
            }
        };
        let all_bytes: usize = kept.iter().map(Pattern::memory_bytes).sum();
        let others_bytes = all_bytes - kept[place].memory_bytes();
        Ok(Output::Integer(kept[place].is_in(text, call, others_bytes)?.into()))
    })
}

impl Pattern {
    fn compile(text: &[u8]) -> Result<Self, Fault> {
        if text.len() > MAX_PATTERN_BYTES {
            return Err(format!("a pattern may have {MAX_PATTERN_BYTES} bytes").into());
        }
        let pattern = str::from_utf8(text).or(Err("the pattern is not valid UTF-8"))?;
        let tree = ast::parse::Parser::new().parse(pattern).map_err(|it| it.kind().to_string())?;
        let Ok(survey) = ast::visit(&tree, Survey::default());
        if survey.ignores_case && survey.classes > MAX_FOLDED_CLASSES {
            return Err(format!(
                "a pattern that ignores case may have {MAX_FOLDED_CLASSES} classes"
            )
            .into());
        }
        if survey.classes > if survey.ignores_case { 0 } else { MAX_FOLDED_CLASSES } {
            leave_shared_thread()?;
        }
        let meaning =
            regex_syntax::parse(&survey.rewrite(pattern)).map_err(|error| match error {
                regex_syntax::Error::Translate(error) => error.kind().to_string(),
                _ => TOO_COMPLEX.to_owned(),
            })?;
        let within = |bytes| {
            let config = thompson::Config::new().which_captures(WhichCaptures::None);
            let config = config.utf8(false).nfa_size_limit(Some(bytes));
            thompson::Compiler::new().configure(config).build_from_hir(&meaning).ok()
        };
        let mut program = within(QUICK_PROGRAM_BYTES);
        if program.is_none() {
            hold(survey.classes * MAX_CLASS_BYTES)?;
            leave_shared_thread()?;
            program = within(MAX_PROGRAM_BYTES);
        }
        let config = DFA::config().cache_capacity(DFA_BYTES).skip_cache_capacity_check(true);
        // Otherwise it would not go on after a match that `is_in` rejects.
        let config = config.match_kind(MatchKind::All);
        let dfa = DFA::builder().configure(config).build_from_nfa(program.ok_or(TOO_COMPLEX)?);
        let dfa = dfa.map_err(|error| error.to_string())?;
        Ok(Self { text: text.into(), states: dfa.create_cache(), dfa })
    }

    fn memory_bytes(&self) -> usize {
        // The states are in vectors that may be half empty.
        self.text.len() + self.dfa.get_nfa().memory_usage() + 2 * self.states.memory_usage()
    }

    /// `others_bytes` is what the request's other patterns hold.
    fn is_in(&mut self, text: &[u8], call: &Call<'_>, others_bytes: usize) -> Result<bool, Fault> {
        // The DFA is not configured to give up or to quit, so none of these errors can happen.
        let failed = |error: &dyn std::error::Error| Fault::Invalid(error.to_string());
        // The DFA tells of a match one byte late. An empty one, as of `\B`, may lie inside a character.
        let has_matched = |state: LazyStateID, bytes_read: usize| {
            state.is_match() && !splits_character(text, bytes_read - 1)
        };
        let work_per_state = 16 * self.dfa.get_nfa().states().len();
        let start = self.dfa.start_state_forward(&mut self.states, &Input::new(text));
        let mut state = start.map_err(|error| failed(&error))?;
        for (number, piece) in text.chunks(BYTES_PER_SPENDING).enumerate() {
            call.spend(piece.len())?;
            for (at, &byte) in (number * BYTES_PER_SPENDING..).zip(piece) {
                if has_matched(state, at) || state.is_dead() {
                    return Ok(state.is_match());
                }
                let known = (!state.is_tagged())
                    .then(|| self.dfa.next_state_untagged(&self.states, state, byte));
                if let Some(next) = known.filter(|next| !next.is_unknown()) {
                    state = next;
                    continue;
                }
                let next = self.dfa.next_state(&mut self.states, state, byte);
                state = next.map_err(|error| failed(&error))?;
                hold(others_bytes + self.memory_bytes())?;
                call.spend(work_per_state)?;
            }
        }
        if !has_matched(state, text.len()) {
            let end = self.dfa.next_eoi_state(&mut self.states, state);
            state = end.map_err(|error| failed(&error))?;
        }
        Ok(state.is_match())
    }
}

/// Comes before work that cannot be paused.
fn leave_shared_thread() -> Result<(), Fault> {
    fiber::offload();
    if fiber::is_cancelled() { Err(Fault::Stopped) } else { Ok(()) }
}

const TOO_COMPLEX: &str = "the pattern is too complex";
/// More than any of Unicode's classes takes, once it is parsed.
const MAX_CLASS_BYTES: usize = 8 << 10;

/// Whether `at` is between two bytes of one character. A blob need not be valid UTF-8.
fn splits_character(text: &[u8], at: usize) -> bool {
    let is_one_character = |bytes| str::from_utf8(bytes).is_ok_and(|it| it.chars().count() == 1);
    (at.saturating_sub(3)..at).any(|start| {
        (at + 1..=start + 4).any(|end| text.get(start..end).is_some_and(is_one_character))
    })
}
