//! Reading files that people edit and save: their text, and the PEM blocks in it.

use std::borrow::Cow;

const DASHES: &str = "-----";

/// UTF-8, or whatever a byte order mark says.
pub fn text(file: &[u8]) -> Cow<'_, str> {
    encoding_rs::UTF_8.decode(file).0
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPem {
    #[error("it is not text in UTF-8; save it so")]
    NotText,
    #[error("line {0} is part of a PEM block whose BEGIN or END line is missing or misspelt")]
    Broken(usize),
}

pub struct PemBlock {
    /// Where it begins, from 1.
    pub line: usize,
    /// In the form that a strict parser takes.
    pub text: String,
}

/// Each block of a PEM file, or what is wrong with it. Other text is ignored, and so is any line that begins with `#`.
///
/// PEM parsers take a line that is almost a `BEGIN` for a comment, and so drop its block without a word.
pub fn pem_blocks(file: &[u8]) -> Vec<Result<PemBlock, BadPem>> {
    let text = text(file).replace("\r\n", "\n");
    if text.contains('\0') {
        return vec![Err(BadPem::NotText)];
    }
    let lines = (1..).zip(text.split(['\n', '\r']));
    let lines = lines.flat_map(|(number, line)| unjoin(line).map(|part| (number, part)));
    let (mut blocks, mut open) = (Vec::new(), None::<PemBlock>);
    let unended = |block: PemBlock| Err(BadPem::Broken(block.line));
    for (number, line) in lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')) {
        let is_mark = |start| line.starts_with(start) && line.ends_with(DASHES);
        if is_mark("-----BEGIN ") && !line.contains("-----END ") {
            blocks
                .extend(open.replace(PemBlock { line: number, text: String::new() }).map(unended));
        }
        match &mut open {
            Some(block) => block.text.extend([line, "\n"]),
            None if resembles_a_mark(line) => blocks.push(Err(BadPem::Broken(number))),
            None => {}
        }
        blocks.extend(open.take_if(|_| is_mark("-----END ")).map(Ok));
    }
    blocks.extend(open.map(unended));
    blocks
}

/// All of a file's [blocks](pem_blocks), one after another.
pub fn pem(file: &[u8]) -> Result<String, BadPem> {
    pem_blocks(file).into_iter().map(|block| Ok(block?.text)).collect()
}

/// Parts an `END` line from what `cat` has joined to it, after a file with no last newline. Trims both.
fn unjoin(line: &str) -> [&str; 2] {
    let is_blank = |it: char| it.is_whitespace() || it == '\u{feff}';
    let line = line.trim_matches(is_blank);
    let mark = line.strip_prefix("-----END ").and_then(|rest| rest.split_once(DASHES));
    let joined = mark.map_or("", |(_label, joined)| joined);
    [&line[..line.len() - joined.len()], joined.trim_matches(is_blank)]
}

/// In a mark, `BEGIN` or `END` is the first word of the line, or the first after dashes. In a label such as
/// `BACKEND KEY` it is not.
fn resembles_a_mark(line: &str) -> bool {
    let opens_a_mark = |part: &str| {
        let mut words = part.split(|it: char| !it.is_ascii_alphabetic());
        matches!(words.find(|word| !word.is_empty()), Some("BEGIN" | "END"))
    };
    line.split("--").any(opens_a_mark) && (line.contains(" KEY") || line.contains("CERTIFICATE"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &str = "-----BEGIN PUBLIC KEY-----\nAAAA\n-----END PUBLIC KEY-----\n";

    #[test]
    fn a_file_as_people_save_it_gives_the_same_blocks() {
        let (two, unended) = (KEY.repeat(2), KEY.trim_end());
        let marked = format!("\u{feff}{two}");
        let texts = [
            format!("\u{feff}{KEY}").repeat(2),
            two.replace('\n', "\r\n"),
            two.replace('\n', "\r"),
            two.replace('\n', " \n\n\t"),
            unended.repeat(2),
            format!("BACKEND KEY\n{KEY}--- FRONT-END KEY ---\n{KEY}"),
            format!("{unended}# the next\n{KEY}"),
            format!("Other text\n{two}# {}", KEY.replace('\n', "\n# ")),
        ];
        let utf_16 = [u16::to_le_bytes, u16::to_be_bytes]
            .map(|bytes| Vec::from_iter(marked.encode_utf16().flat_map(bytes)));
        for file in texts.map(String::into_bytes).into_iter().chain(utf_16) {
            assert_eq!(pem(&file).as_ref(), Ok(&two), "{}", text(&file));
        }
    }

    #[test]
    fn a_block_that_has_lost_part_of_a_mark_is_no_comment() {
        for (file, line) in [
            (KEY[1..].to_owned(), 1),
            (KEY.replace("-----BEGIN PUBLIC KEY-----", ""), 3),
            (KEY.replace("-----END", "----END") + KEY, 1),
            (KEY.replace(DASHES, "\u{2014}"), 1),
            (KEY.replace('\n', " "), 1),
        ] {
            assert_eq!(pem(file.as_bytes()), Err(BadPem::Broken(line)), "{file}");
        }
        let unmarked = Vec::from_iter(KEY.encode_utf16().flat_map(u16::to_le_bytes));
        assert_eq!(pem(&unmarked), Err(BadPem::NotText));
    }
}
