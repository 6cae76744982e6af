//! Finding where statements end. As in SQLite, that is at a semicolon outside quotes, comments and
//! the body of a trigger.

/// The whole statements in `text`, and what follows them, which is empty unless another has begun.
pub fn whole(text: &str) -> (Vec<&str>, &str) {
    let (mut statements, mut rest) = (Vec::new(), text);
    let (mut start, mut first_words, mut last_two) = (None, Vec::new(), ["", ""]);
    while !rest.is_empty() {
        let at = text.len() - rest.len();
        let Some((token, after)) = token_bytes(rest).map(|bytes| rest.split_at(bytes)) else {
            return (statements, &text[start.unwrap_or(at)..]);
        };
        rest = after;
        if is_blank(token) {
            continue;
        }
        let ends_body = last_two[0] == ";" && last_two[1].eq_ignore_ascii_case("end");
        if token == ";" && (ends_body || !is_trigger(&first_words)) {
            statements.extend(start.take().map(|start| &text[start..at]));
            first_words.clear();
        } else if first_words.len() < FIRST_WORDS {
            start.get_or_insert(at);
            first_words.push(token);
        }
        last_two = [last_two[1], token];
    }
    (statements, start.map_or("", |start| &text[start..]))
}

/// The last needs no semicolon.
pub fn all(text: &str) -> Vec<&str> {
    let (mut statements, rest) = whole(text);
    statements.extend(Some(rest).filter(|rest| !rest.is_empty()));
    statements
}

/// Every word, quoted text, comment and other character, up to a quote or a comment that is not closed.
pub fn tokens(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let token;
        (token, text) = text.split_at(token_bytes(text)?);
        Some(token)
    })
}

/// The same without spaces and comments.
pub fn words(text: &str) -> impl Iterator<Item = &str> {
    tokens(text).filter(|token| !is_blank(token))
}

fn is_blank(token: &str) -> bool {
    token.starts_with("--")
        || token.starts_with("/*")
        || token.trim_start_matches(is_space).is_empty()
}

/// Of a statement that this module has found, in lower case.
pub fn first_word(statement: &str) -> String {
    tokens(statement).next().unwrap_or_default().to_ascii_lowercase()
}

/// Enough for `EXPLAIN QUERY PLAN CREATE TEMP TRIGGER`.
const FIRST_WORDS: usize = 6;

fn is_trigger(first_words: &[&str]) -> bool {
    let is_filler =
        |word: &String| ["explain", "query", "plan", "temp", "temporary"].contains(&word.as_str());
    let words =
        first_words.iter().map(|word| word.to_ascii_lowercase()).filter(|word| !is_filler(word));
    words.take(2).eq(["create", "trigger"])
}

fn is_space(c: char) -> bool {
    c.is_ascii_whitespace() || c == '\u{feff}'
}

/// `None` if a quote or a comment is not closed. A doubled quote simply makes two tokens.
fn token_bytes(text: &str) -> Option<usize> {
    let through = |skip: usize, end: &str| Some(skip + text[skip..].find(end)? + end.len());
    let in_word =
        |c: char| c.is_ascii_alphanumeric() || "_$".contains(c) || !c.is_ascii() && !is_space(c);
    match text.chars().next()? {
        '\'' | '"' | '`' => through(1, &text[..1]),
        '[' => through(1, "]"),
        '-' if text.starts_with("--") => through(2, "\n").or(Some(text.len())),
        '/' if text.starts_with("/*") => through(2, "*/"),
        first if in_word(first) => text.find(|c| !in_word(c)).or(Some(text.len())),
        first => Some(first.len_utf8()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn semicolons_in_quotes_and_comments_end_nothing() {
        let first = "SELECT 'a;''b', \"c;\", `d;`, [e;] /* ; */ -- ;\n";
        assert_eq!(whole(&format!("\u{feff};; {first}; é; -- done")), (vec![first, "é"], ""));
    }

    #[test]
    fn a_trigger_ends_only_after_its_body() {
        let trigger =
            "create temp trigger t after insert on a begin select case 1 when 1 then 2 end; end";
        assert_eq!(all(&format!("{trigger}; BEGIN; END; CREATE TABLE trigger_ (a)")).len(), 4);
        assert_eq!(whole(&format!("{trigger};")).0, [trigger]);
    }

    #[test]
    fn what_is_unfinished_is_left_over() {
        for rest in ["SELECT 1", "SELECT ';", "/* ;", "CREATE TRIGGER t BEGIN SELECT 1;"] {
            assert_eq!(whole(&format!("BEGIN; {rest}")), (vec!["BEGIN"], rest));
        }
    }
}
