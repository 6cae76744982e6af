//! Compression: zstd at its fastest ordinary level, and LZ4 for small commits and messages.
//!
//! On a few kilobytes zstd takes three times as long as LZ4, much of it to build tables. That pays
//! for pages, which stay in the bucket, but not for a commit, which the next checkpoint replaces.

use std::cell::RefCell;
use std::io::Read;

use lz4_flex::block as lz4;
use zstd::bulk::{Compressor, Decompressor};

use crate::Damage;

const LEVEL: i32 = 1;

/// Up to here a frame's word for its own size is taken, and the memory set aside at once.
const TRUSTED_BYTES: u64 = 1 << 20;
/// A frame names the memory that zstd is to set aside for it. Ours name 512 KiB.
const MAX_WINDOW_LOG: u32 = 23;
/// Less than zstd's magic number, so the first four bytes say which of the two follows.
const MAX_LZ4_BYTES: usize = 64 << 10;
/// A smaller message has too little to gain.
const LEAST_TRANSIT_BYTES: usize = 256;
/// From here on zstd's tables cost little, and it leaves a third less than LZ4 for under twice the CPU.
const ZSTD_TRANSIT_BYTES: usize = 4 << 10;

/// What LZ4 may refer to as if it came before a commit, from format 4 on: the words of every reply, which are
/// otherwise an eighth of a small commit. Stored commits depend on each byte's distance from the end.
pub(crate) const REPLY_WORDS: &[u8] = concat!(
    r#"{"type":"blob","base64":"{"type":"float","value":{"type":"null"},"#,
    r#"{"results":[{"type":"ok","response":{"type":"execute","result":{"cols":[],"rows":[],"#,
    r#""affected_row_count":1,"last_insert_rowid":"1"}}},{"type":"ok","response":{"type":"#,
    r#""get_autocommit","is_autocommit":true}},"#,
    r#"{"results":[{"type":"ok","response":{"type":"batch","result":{"step_results":[{"cols":[],"#,
    r#""rows":[],"affected_row_count":0,"last_insert_rowid":null},{"cols":[{"name":"id","#,
    r#""decltype":"INTEGER"},{"name":"","decltype":"TEXT"},{"name":"","decltype":null}],"rows":[[{"#,
    r#""type":"integer","value":"1"},{"type":"text","value":""}]],"affected_row_count":1,"#,
    r#""last_insert_rowid":null},null],"step_errors":[null,null,null,null,null]}}},{"type":"ok","#,
    r#""response":{"type":"close"}}],"baton":null,"base_url":null}"#,
)
.as_bytes();

thread_local! {
    // Setting up a context costs more than compressing a page.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The buffer is sized for the worst case, so copy out of it what is to be kept.
pub(crate) fn compress(bytes: &[u8]) -> Vec<u8> {
    let packed = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(bytes));
    packed.expect("compressing in memory cannot fail")
}

/// Fills `out` exactly.
pub(crate) fn decompress_into(packed: &[u8], out: &mut [u8]) -> Result<(), Damage> {
    match DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(packed, out)) {
        Ok(len) if len == out.len() => Ok(()),
        _ => Err(Damage::Malformed),
    }
}

/// `max_bytes` is the most that is ever written in this frame's place.
pub(crate) fn decompress(packed: &[u8], max_bytes: usize) -> Result<Vec<u8>, Damage> {
    let stated = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
    let stated = stated.filter(|&len| len <= max_bytes as u64).ok_or(Damage::Malformed)?;
    if stated <= TRUSTED_BYTES {
        let mut out = vec![0; stated as usize];
        return decompress_into(packed, &mut out).map(|()| out);
    }
    let mut out = Vec::new();
    zstd::Decoder::with_buffer(packed)
        .and_then(|mut frame| {
            frame.window_log_max(MAX_WINDOW_LOG)?;
            frame.take(stated).read_to_end(&mut out)
        })
        .map_err(|_| Damage::Malformed)?;
    Ok(out)
}

/// The length of `bytes` and their LZ4 block or, if they are many, what [`compress`] gives.
/// `words` are [`REPLY_WORDS`], or none.
pub(crate) fn compress_quickly(bytes: &[u8], words: &[u8]) -> Vec<u8> {
    if bytes.len() > MAX_LZ4_BYTES {
        return compress(bytes);
    }
    let len = (bytes.len() as u32).to_le_bytes();
    let mut out = vec![0; len.len() + lz4::get_maximum_output_size(bytes.len())];
    let (head, block) = out.split_at_mut(len.len());
    head.copy_from_slice(&len);
    let block_bytes = lz4::compress_into_with_dict(bytes, block, words)
        .expect("room was made for the worst case");
    out.truncate(len.len() + block_bytes);
    out
}

/// How long the bytes were, by the word of what [`compress_quickly`] made of them.
pub(crate) fn stated_len(packed: &[u8]) -> Option<usize> {
    let lz4 = u32::from_le_bytes(*packed.first_chunk()?) as usize;
    let zstd = || zstd::zstd_safe::get_frame_content_size(packed).ok()?.map(|len| len as usize);
    if lz4 > MAX_LZ4_BYTES { zstd() } else { Some(lz4) }
}

/// Undoes [`compress_quickly`].
pub(crate) fn decompress_either(packed: &[u8], max_bytes: usize) -> Result<Vec<u8>, Damage> {
    let (stated, block) = packed.split_first_chunk().ok_or(Damage::Malformed)?;
    let stated = u32::from_le_bytes(*stated) as usize;
    if stated > MAX_LZ4_BYTES {
        return decompress(packed, max_bytes);
    }
    let mut out = vec![0; stated];
    match lz4::decompress_into_with_dict(block, &mut out, REPLY_WORDS) {
        Ok(len) if len == stated => Ok(out),
        _ => Err(Damage::Malformed),
    }
}

/// For bytes on their way to a peer. `None` if they are few, or would not shrink by an eighth.
pub fn compress_for_transit(bytes: &[u8]) -> Option<Vec<u8>> {
    let mut packed = match bytes.len() {
        ..LEAST_TRANSIT_BYTES => return None,
        LEAST_TRANSIT_BYTES..ZSTD_TRANSIT_BYTES => compress_quickly(bytes, REPLY_WORDS),
        _ => compress(bytes),
    };
    (packed.len() <= bytes.len() / 8 * 7).then(|| {
        packed.shrink_to_fit();
        packed
    })
}

/// Undoes [`compress_for_transit`], unless that would give more than `max_bytes`.
pub fn decompress_from_transit(packed: &[u8], max_bytes: usize) -> Result<Vec<u8>, Damage> {
    stated_len(packed).filter(|&len| len <= max_bytes).ok_or(Damage::Malformed)?;
    decompress_either(packed, max_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_takes_few_bytes_by_words_that_never_change() {
        assert_eq!(crc32fast::hash(REPLY_WORDS), 0xbef7_92d2);
        let reply = br#"{"results":[{"type":"ok","response":{"type":"execute","result":{"cols":[],"rows":[],"affected_row_count":3,"last_insert_rowid":"77"}}}],"baton":null,"base_url":null}"#;
        let [with, without] = [REPLY_WORDS, &[]].map(|words| compress_quickly(reply, words));
        assert!(with.len() * 3 < without.len(), "{} and {}", with.len(), without.len());
        for packed in [with, without] {
            assert_eq!(decompress_either(&packed, reply.len()).unwrap(), reply);
        }
    }

    #[test]
    fn a_message_is_compressed_only_if_that_gains_and_comes_back_only_within_its_limit() {
        let mut noise = vec![0; 20_000];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        for left_alone in [&[0; LEAST_TRANSIT_BYTES - 1][..], &noise[..1_000], &noise] {
            assert_eq!(compress_for_transit(left_alone), None);
        }
        for len in [LEAST_TRANSIT_BYTES, ZSTD_TRANSIT_BYTES - 1, ZSTD_TRANSIT_BYTES, 64 << 10] {
            let bytes: Vec<u8> = noise[..50].iter().copied().cycle().take(len).collect();
            let packed = compress_for_transit(&bytes).unwrap();
            assert_eq!(decompress_from_transit(&packed, len), Ok(bytes));
            assert!(decompress_from_transit(&packed, len - 1).is_err());
            assert!(decompress_from_transit(&packed[..packed.len() - 1], len).is_err());
        }
    }

    #[test]
    fn bytes_come_back_on_both_sides_of_the_limit_and_never_from_a_part() {
        for len in [0, 1, MAX_LZ4_BYTES, MAX_LZ4_BYTES + 1] {
            let bytes: Vec<u8> = (0..len).map(|at| (at * at % 251) as u8).collect();
            let packed = compress_quickly(&bytes, REPLY_WORDS);
            assert_eq!(stated_len(&packed), Some(len));
            assert_eq!(decompress_either(&packed, len), Ok(bytes));
            assert!(decompress_either(&packed[..packed.len() - 1], len).is_err());
        }
    }
}
