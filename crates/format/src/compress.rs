//! The one compression that Roost uses: zstd at its fastest ordinary level.

use std::cell::RefCell;
use std::io::Read;

use zstd::bulk::{Compressor, Decompressor};

use crate::Damage;

const LEVEL: i32 = 1;

/// Up to here a frame's word for its own size is taken, and the memory set aside at once.
const TRUSTED_BYTES: u64 = 1 << 20;
/// A frame names the memory that zstd is to set aside for it. Ours name 512 KiB.
const MAX_WINDOW_LOG: u32 = 23;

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
