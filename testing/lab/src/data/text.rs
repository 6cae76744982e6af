//! JSON-like text, as an agent's messages and tool calls might be, that compresses about 3 to 1.

use std::sync::LazyLock;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

const VOCABULARY: &str = "the a of to and in is for that with on it as this from by be are was \
    not or at an we you will can has have if then which should would when after before because \
    agent session message request response function result error value search document customer \
    order invoice account summary question answer context memory plan step task tool call file \
    report table column record status pending complete failed retry update create delete check \
    found missing returns contains requires suggests confirms compare previous following current \
    latest several another between without against database schedule meeting project release \
    payment shipping address policy refund priority estimate analysis evidence source section \
    version timeout network service language example changes reason detail number total first \
    second final next user system review draft email ticket quarter budget";

const OPENINGS: [&str; 4] = [
    r#"{"role":"user","id":""#,
    r#"{"role":"assistant","id":""#,
    r#"{"role":"tool","status":"ok","call":""#,
    r#"{"role":"assistant","stop":"tool_use","id":""#,
];

/// Every word is copied as this many bytes and then cut to length, which needs no call to memcpy.
const WORD_ROOM: usize = 16;

/// One word and its space for each value of a random byte.
static WORDS: LazyLock<[([u8; WORD_ROOM], usize); 256]> = LazyLock::new(|| {
    let mut words = VOCABULARY.split(' ').cycle();
    std::array::from_fn(|_| {
        let word = words.next().expect("a cycle never ends");
        let mut padded = [b' '; WORD_ROOM];
        padded[..word.len()].copy_from_slice(word.as_bytes());
        (padded, word.len() + 1)
    })
});

/// Exactly `bytes` of ASCII, the same for the same `seed`.
pub fn generate(seed: u64, bytes: usize) -> String {
    let words = &*WORDS;
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut text = Vec::with_capacity(bytes + 1024);
    while text.len() < bytes {
        let [opening, phrases, id @ ..] = rng.next_u64().to_le_bytes();
        text.extend_from_slice(OPENINGS[usize::from(opening) % OPENINGS.len()].as_bytes());
        text.extend(id.map(hex_digit));
        text.extend_from_slice(br#"","content":""#);
        for _ in 0..=phrases % 6 {
            for choice in rng.next_u64().to_le_bytes() {
                let (padded, length) = &words[usize::from(choice)];
                let end = text.len() + length;
                text.extend_from_slice(padded);
                text.truncate(end);
            }
            text.extend_from_slice(&rng.next_u64().to_le_bytes().map(hex_digit));
            text.push(b' ');
        }
        text.extend_from_slice(br#""},"#);
    }
    text.truncate(bytes);
    String::from_utf8(text).expect("all its parts are ASCII")
}

fn hex_digit(random: u8) -> u8 {
    b"0123456789abcdef"[usize::from(random % 16)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_text_of_many_databases_compresses_about_three_to_one() {
        for bodies in [16, 1_000] {
            let text: String = (0..bodies).map(|seed| generate(seed, 1_000)).collect();
            let packed = zstd::bulk::compress(text.as_bytes(), 3).unwrap();
            let ratio = text.len() as f64 / packed.len() as f64;
            assert!((2.6..3.6).contains(&ratio), "{bodies} bodies: {ratio}");
        }
    }
}
