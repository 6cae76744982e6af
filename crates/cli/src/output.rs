//! All that a command prints passes through here. Rows, names and messages may have been written by
//! an agent, so nothing leaves that a terminal would take for an order.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::{self, IsTerminal, Write, stderr, stdin, stdout};
use std::time::Duration;

use clap::builder::BoolishValueParser;
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle};
use serde::Serialize;

use crate::error::{Error, Exit, Result};

#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "Output")]
pub struct Output {
    /// Print JSON, one value a line
    #[arg(long, env = "ROOST_JSON", value_parser = BoolishValueParser::new(), hide_env_values = true)]
    pub json: bool,
}

impl Output {
    /// A result, in whichever form was asked for. Text that is empty prints nothing.
    pub fn show(self, json: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        let text = if self.json { to_json(json) } else { lines(&text()) };
        if text.is_empty() {
            return Ok(());
        }
        print(format_args!("{text}\n"))
    }

    /// Lines whose exact values matter. They are escaped only for a terminal.
    pub fn show_data(self, text: &str) -> Result<()> {
        if stdout().is_terminal() { print(lines(text)) } else { print(text) }
    }

    /// One line on how the work is going, which is kept apart from its results.
    pub fn report(self, json: &impl Serialize, text: impl FnOnce() -> String) {
        let text = if self.json { to_json(json) } else { one_line(&text()).into() };
        writeln!(stderr(), "{text}").ok();
    }

    /// A remark for a person, which is no part of the result.
    pub fn note(self, text: impl Display) {
        if !self.json {
            writeln!(stderr(), "{}", lines(&text.to_string())).ok();
        }
    }

    pub fn error(self, error: &Error) {
        let text = match error.exit {
            Exit::ClosedPipe => return,
            _ if self.json => to_json(error),
            _ => format!("error: {}", one_line(&error.message)),
        };
        writeln!(stderr(), "{text}").ok();
    }

    /// Whether there is a person to ask.
    pub fn is_attended() -> bool {
        stdin().is_terminal() && stderr().is_terminal()
    }

    pub fn confirm(self, question: impl Display) -> Result<()> {
        write!(stderr(), "{} [y/N] ", one_line(&question.to_string())).ok();
        let mut answer = String::new();
        stdin().read_line(&mut answer).map_err(Error::io("cannot read your answer"))?;
        match answer.trim().to_lowercase().as_str() {
            "y" | "yes" => Ok(()),
            _ => Err(Error::failed("nothing was changed")),
        }
    }

    /// It is drawn only on a terminal, and goes when it is dropped.
    pub fn progress(self, template: &str) -> ProgressBar {
        let target =
            if self.json { ProgressDrawTarget::hidden() } else { ProgressDrawTarget::stderr() };
        let style = ProgressStyle::with_template(template).expect("our templates are valid");
        let bar =
            ProgressBar::with_draw_target(None, target).with_style(style.progress_chars("=> "));
        bar.enable_steady_tick(Duration::from_millis(200));
        bar.with_finish(ProgressFinish::AndClear)
    }
}

fn print(text: impl Display) -> Result<()> {
    write!(stdout(), "{text}").map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => Error::new(Exit::ClosedPipe, error),
        _ => Error::io("cannot print")(error),
    })
}

/// Control characters, which begin escape sequences, and those that reorder or break a line.
fn is_unsafe(c: char) -> bool {
    c.is_control()
        || matches!(c, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn escape(text: &str, escaped: impl Fn(char) -> String) -> Cow<'_, str> {
    if !text.contains(is_unsafe) {
        return text.into();
    }
    let mut safe = String::new();
    text.chars().for_each(|c| if is_unsafe(c) { safe += &escaped(c) } else { safe.push(c) });
    safe.into()
}

/// For text that must not pass for a line of ours either.
pub fn one_line(text: &str) -> Cow<'_, str> {
    escape(text, |c| c.escape_default().to_string())
}

fn lines(text: &str) -> String {
    let escaped =
        |c| if matches!(c, '\n' | '\t') { String::from(c) } else { c.escape_default().to_string() };
    escape(text, escaped).into()
}

/// Serde leaves some of them as they are. They can only be inside strings.
fn to_json(value: &impl Serialize) -> String {
    let json = serde_json::to_string(value).expect("our results have only string keys");
    escape(&json, |c| format!("\\u{:04x}", c as u32)).into()
}

pub fn count(number: impl TryInto<u64>, noun: &str) -> String {
    match number.try_into().unwrap_or(u64::MAX) {
        1 => format!("1 {noun}"),
        number => format!("{} {noun}s", indicatif::HumanCount(number)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "\x1b]0;title\x07\u{9b}2J\r\x7f\u{202e}é\n";

    #[test]
    fn text_shows_what_a_terminal_would_obey() {
        assert_eq!(one_line(HOSTILE), r"\u{1b}]0;title\u{7}\u{9b}2J\r\u{7f}\u{202e}é\n");
        assert_eq!(lines("a\n\tb\x08"), "a\n\tb\\u{8}");
    }

    #[test]
    fn json_is_as_harmless_and_means_the_same() {
        let json = to_json(&HOSTILE);
        assert!(!json.contains(is_unsafe));
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), HOSTILE);
    }
}
