//! `text REGEXP pattern`.
//!
//! It has the syntax and the lazy DFA of the `regex` crate. That crate's own search cannot be paused,
//! and may take the text's length times the pattern's size, so the DFA is stepped here.

use std::convert::Infallible;

use regex_automata::Input;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_syntax::ast::{self, AssertionKind, Ast, ClassPerl, ClassPerlKind, ClassSetItem, Span};
use roost_hrana::ValueRef;

use super::{Fault, Function, Output, function, hold};
use crate::vfs::{self, Call};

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
pub struct Patterns(Vec<Pattern>);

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
    vfs::with_patterns(|Patterns(kept)| {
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
        let work_per_state = 16 * self.dfa.get_nfa().states().len();
        let start = self.dfa.start_state_forward(&mut self.states, &Input::new(text));
        let mut state = start.map_err(|error| failed(&error))?;
        for piece in text.chunks(BYTES_PER_SPENDING) {
            call.spend(piece.len())?;
            for &byte in piece {
                if state.is_match() || state.is_dead() {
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
        // The DFA tells of a match one byte late.
        if !state.is_match() {
            let end = self.dfa.next_eoi_state(&mut self.states, state);
            state = end.map_err(|error| failed(&error))?;
        }
        Ok(state.is_match())
    }
}

/// Comes before work that cannot be paused.
fn leave_shared_thread() -> Result<(), Fault> {
    vfs::offload();
    if vfs::is_cancelled() { Err(Fault::Stopped) } else { Ok(()) }
}

const TOO_COMPLEX: &str = "the pattern is too complex";
/// More than any of Unicode's classes takes, once it is parsed.
const MAX_CLASS_BYTES: usize = 8 << 10;

/// Counts what is slow to compile, and finds `\d`, `\s`, `\w` and `\b`. Those mean only ASCII in
/// libSQL, and all of Unicode in the `regex` crate.
#[derive(Default)]
struct Survey {
    ignores_case: bool,
    classes: usize,
    /// In the pattern's order.
    replacements: Vec<(Span, String)>,
}

impl Survey {
    fn rewrite(&self, pattern: &str) -> String {
        let (mut rewritten, mut copied) = (String::new(), 0);
        for (span, ascii) in &self.replacements {
            rewritten.extend([&pattern[copied..span.start.offset], ascii]);
            copied = span.end.offset;
        }
        rewritten + &pattern[copied..]
    }

    fn replace_class(&mut self, class: &ClassPerl) {
        let name = match class.kind {
            ClassPerlKind::Digit => "digit",
            ClassPerlKind::Space => "space",
            ClassPerlKind::Word => "word",
        };
        let not = if class.negated { "^" } else { "" };
        self.replacements.push((class.span, format!("[[:{not}{name}:]]")));
    }

    fn replace_boundary(&mut self, assertion: &ast::Assertion) {
        use AssertionKind as Is;
        let spelling = match assertion.kind {
            Is::StartLine | Is::EndLine | Is::StartText | Is::EndText => return,
            Is::WordBoundary => r"\b",
            Is::NotWordBoundary => r"\B",
            Is::WordBoundaryStart | Is::WordBoundaryStartAngle => r"\<",
            Is::WordBoundaryEnd | Is::WordBoundaryEndAngle => r"\>",
            Is::WordBoundaryStartHalf => r"\b{start-half}",
            Is::WordBoundaryEndHalf => r"\b{end-half}",
        };
        self.replacements.push((assertion.span, format!("(?-u:{spelling})")));
    }

    fn note_flags(&mut self, flags: &ast::Flags) {
        self.ignores_case |= flags.flag_state(ast::Flag::CaseInsensitive) == Some(true);
    }
}

impl ast::Visitor for Survey {
    type Output = Self;
    type Err = Infallible;

    fn finish(self) -> Result<Self, Infallible> {
        Ok(self)
    }

    fn visit_pre(&mut self, node: &Ast) -> Result<(), Infallible> {
        match node {
            Ast::ClassPerl(class) => self.replace_class(class),
            Ast::Assertion(assertion) => self.replace_boundary(assertion),
            Ast::ClassUnicode(_) | Ast::ClassBracketed(_) => self.classes += 1,
            Ast::Flags(set) => self.note_flags(&set.flags),
            Ast::Group(group) => group.flags().into_iter().for_each(|it| self.note_flags(it)),
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        match item {
            ClassSetItem::Perl(class) => self.replace_class(class),
            ClassSetItem::Unicode(_) | ClassSetItem::Bracketed(_) => self.classes += 1,
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_binary_op_pre(
        &mut self,
        _: &ast::ClassSetBinaryOp,
    ) -> Result<(), Infallible> {
        self.classes += 2;
        Ok(())
    }
}
