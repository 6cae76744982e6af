//! Text as a JSON string, exactly as `serde_json` writes it.
//!
//! Most of what a read returns is text, and most of that needs no escaping, so it is judged a block
//! at a time. The other blocks are spelt from a table, with no branch to mispredict at each quote.

const BLOCK_BYTES: usize = 16;

/// For each byte, what stands for it, with the length of that in the last place.
static SPELLINGS: [[u8; 8]; 256] = {
    let mut spellings = [[0; 8]; 256];
    let mut byte = 0;
    while byte < spellings.len() {
        spellings[byte] = spell(byte as u8);
        byte += 1;
    }
    spellings
};

const fn spell(byte: u8) -> [u8; 8] {
    const HEX: &[u8; 16] = b"0123456789abcdef";
    let letter = match byte {
        b'"' | b'\\' => byte,
        0x08 => b'b',
        b'\t' => b't',
        b'\n' => b'n',
        0x0c => b'f',
        b'\r' => b'r',
        ..0x20 => {
            let (high, low) = (HEX[byte as usize / 16], HEX[byte as usize % 16]);
            return [b'\\', b'u', b'0', b'0', high, low, 0, 6];
        }
        _ => return [byte, 0, 0, 0, 0, 0, 0, 1],
    };
    [b'\\', letter, 0, 0, 0, 0, 0, 2]
}

/// How many bytes [`write_text`] adds, if the text is UTF-8.
pub(crate) fn written_len(text: &[u8]) -> usize {
    text.iter().map(|&byte| usize::from(SPELLINGS[usize::from(byte)][7])).sum::<usize>() + 2
}

pub(crate) fn write_text(out: &mut Vec<u8>, text: &str) {
    out.push(b'"');
    let (blocks, rest) = text.as_bytes().as_chunks::<BLOCK_BYTES>();
    for block in blocks {
        // With no early exit, this compiles to a few vector instructions.
        let is_plain = |byte: u8| (byte >= 0x20) & (byte != b'"') & (byte != b'\\');
        if block.iter().fold(true, |all, &byte| all & is_plain(byte)) {
            out.extend_from_slice(block);
        } else {
            write_spellings(out, block);
        }
    }
    write_spellings(out, rest);
    out.push(b'"');
}

/// Takes a block or less.
fn write_spellings(out: &mut Vec<u8>, bytes: &[u8]) {
    let (mut spelt, mut len) = ([0; BLOCK_BYTES * 8], 0);
    for &byte in bytes {
        let spelling = &SPELLINGS[usize::from(byte)];
        spelt[len..len + 8].copy_from_slice(spelling);
        len += usize::from(spelling[7]);
    }
    out.extend_from_slice(&spelt[..len]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_is_written_as_serde_writes_it_alone_and_in_long_runs() {
        let runs = ('\0'..='\u{ff}')
            .flat_map(|it| [0, 1, 3 * BLOCK_BYTES + 1].map(|n| it.to_string().repeat(n)));
        for text in runs.chain([('\0'..='\u{ff}').collect(), "é\"語\n🐦".repeat(50)]) {
            let mut written = Vec::new();
            write_text(&mut written, &text);
            assert_eq!(written.len(), written_len(text.as_bytes()));
            assert_eq!(written, serde_json::to_vec(&text).unwrap());
        }
    }
}
