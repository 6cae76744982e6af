//! SQL that needs more care than most, told by its words alone. A word inside a literal counts too,
//! since a false alarm costs only a change of thread.

/// Functions and operators that can take time in the product of their arguments' sizes. FTS5's `rank`
/// can be set to call `snippet`.
const QUADRATIC: [&str; 13] = [
    "glob",
    "instr",
    "json_patch",
    "jsonb_patch",
    "like",
    "ltrim",
    "match",
    "rank",
    "replace",
    "rtrim",
    "snippet",
    "trim",
    "unhex",
];

/// Each needs the care of those before it too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hazard {
    #[default]
    None,
    /// One step may take too long for a shared thread.
    Slow,
    /// `sqlite-vec` follows wild pointers when an allocation fails during a search.
    Vectors,
}

impl Hazard {
    pub fn of(sql: &[u8]) -> Self {
        let (mut worst, mut end) = (Self::None, 0);
        for word in sql.split(|&byte| !byte.is_ascii_alphanumeric() && byte != b'_') {
            let rest = &sql[end + word.len()..];
            end += word.len() + 1;
            let is = |wanted: &str| word.eq_ignore_ascii_case(wanted.as_bytes());
            let is_before_into =
                rest.get(..5).is_some_and(|next| next.eq_ignore_ascii_case(b" into"));
            if is("vec0") {
                return Self::Vectors;
            }
            if QUADRATIC.into_iter().any(is) && !(is("replace") && is_before_into) {
                worst = Self::Slow;
            }
        }
        worst
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_words_count_however_they_are_quoted() {
        for (sql, hazard) in [
            ("INSERT OR REPLACE INTO likes(instructions) VALUES (?)", Hazard::None),
            ("SELECT \"Replace\"/**/(a, b, c)", Hazard::Slow),
            ("SELECT 1 WHERE a NOT LIKE b", Hazard::Slow),
            ("SELECT rank FROM texts('a')", Hazard::Slow),
            ("CREATE VIRTUAL TABLE v USING [VEC0](a float[2])", Hazard::Vectors),
        ] {
            assert_eq!(Hazard::of(sql.as_bytes()), hazard, "{sql}");
        }
    }
}
