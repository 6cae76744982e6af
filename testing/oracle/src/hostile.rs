//! SQL that tries everything: to leave something behind for others, and to crash whoever runs it.
//!
//! It is drawn from a grammar in which `<rule>` stands for any one of the rule's alternatives. There
//! are few names, so that statements meet, and objects come to refer to each other in circles.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

/// A rule's name begins a line, and each of its alternatives is on an indented line or after ` | `.
const GRAMMAR: &str = include_str!("hostile.grammar");
/// Below this depth a rule gives its first alternative, which must not lead back to the rule.
const MAX_DEPTH: usize = 7;
/// SQLite takes all of these for nothing.
const SPACES: [&str; 8] = ["", "", " \x0b", "\u{feff}", "\x0c", "/**/", "--\n", " ;"];

pub struct Hostile {
    rng: Xoshiro256PlusPlus,
    rules: Vec<(&'static str, Vec<&'static str>)>,
}

impl Hostile {
    pub fn new(seed: u64) -> Self {
        let mut rules: Vec<(_, Vec<_>)> = Vec::new();
        for line in GRAMMAR.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            match (line.strip_prefix("  "), rules.last_mut()) {
                (Some(more), Some((_, alternatives))) => alternatives.extend(more.split(" | ")),
                _ => rules.push((line, Vec::new())),
            }
        }
        Self { rng: Xoshiro256PlusPlus::seed_from_u64(seed), rules }
    }

    /// The statements of one expansion of a rule, which `;;` separates.
    pub fn statements(&mut self, rule: &str) -> Vec<String> {
        let mut text = String::new();
        self.expand(rule, 0, &mut text);
        text.split(";; ").map(str::to_owned).collect()
    }

    /// The same as Hrana's requests, in odd spellings, and some only described or damaged.
    pub fn requests(&mut self, rule: &str) -> Vec<Value> {
        let statements = self.statements(rule);
        let space = SPACES.choose(&mut self.rng).unwrap_or(&"");
        // A pragma works when it is compiled, even if it is never run.
        let describes_pragmas = self.rng.random();
        let request = |sql: &String| {
            if describes_pragmas && sql.starts_with("PRAGMA") {
                return json!({"type": "describe", "sql": format!("{space}{sql}")});
            }
            // Others send the same statements, and spell them plainly.
            let is_odd = self.rng.random_ratio(1, 3);
            self.request(if is_odd { space } else { "" }, sql)
        };
        statements.iter().map(request).collect()
    }

    fn request(&mut self, space: &str, sql: &str) -> Value {
        let mut words = Vec::from_iter(sql.split(' '));
        if self.rng.random_ratio(1, 30) {
            let [from, to] = [(); 2].map(|()| self.rng.random_range(0..words.len()));
            words[to] = words[from];
        }
        let sql = format!("{space}{}", words.join(" "));
        match self.rng.random_range(0..40) {
            0..=2 => json!({"type": "describe", "sql": sql}),
            3 => json!({"type": "sequence", "sql": sql}),
            4 => json!({"type": "execute", "stmt": {"sql": format!("EXPLAIN {sql}")}}),
            _ => json!({"type": "execute", "stmt": {"sql": sql}}),
        }
    }

    fn expand(&mut self, name: &str, depth: usize, out: &mut String) {
        let found = self.rules.iter().find(|(rule, _)| *rule == name);
        let (_, alternatives) = found.unwrap_or_else(|| panic!("there is no rule {name:?}"));
        let choices = if depth < MAX_DEPTH { alternatives.len() } else { 1 };
        let mut rest = alternatives[self.rng.random_range(0..choices)];
        while let Some((before, after)) = rest.split_once('<') {
            let rule;
            (rule, rest) = after.split_once('>').expect("a rule's name is closed");
            out.push_str(before);
            self.expand(rule, depth + 1, out);
        }
        out.push_str(rest);
    }
}
