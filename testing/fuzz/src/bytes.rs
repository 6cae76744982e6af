//! Changes to bytes, aimed at the numbers in them: postcard's varints and little-endian fields.

use rand::RngExt;

use crate::Dice;

/// Makes one to three changes, which together are never none.
pub fn mutate(dice: &mut Dice, original: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    while bytes == original {
        for _ in 0..[1, 1, 2, 3][dice.random_range(0..4)] {
            change(dice, &mut bytes);
        }
    }
    bytes
}

/// A number at which arithmetic or a length tends to go wrong, or a neighbour of `was`.
pub fn awkward_number(dice: &mut Dice, was: u64) -> u64 {
    match dice.random_range(0..6) {
        0 => dice.random_range(0..4),
        1 => was.wrapping_add_signed(dice.random_range(-2..=2)),
        2 => (1u64 << dice.random_range(0..64)) - dice.random_range(0..2),
        3 => u64::from(u32::MAX) - dice.random_range(0..2),
        _ => u64::MAX - dice.random_range(0..2),
    }
}

fn change(dice: &mut Dice, bytes: &mut Vec<u8>) {
    if bytes.is_empty() {
        return bytes.push(dice.random());
    }
    let at = place(dice, bytes.len());
    let end = bytes.len().min(at + dice.random_range(1..=16));
    match dice.random_range(0..10) {
        0 | 1 => bytes[at] ^= 1 << dice.random_range(0..8),
        2 => dice.fill(&mut bytes[at..end]),
        3 => bytes.truncate(at),
        4 => drop(bytes.drain(at..end)),
        5 => {
            let (copy, to) = (bytes[at..end].to_vec(), place(dice, bytes.len()));
            bytes.splice(to..to, copy);
        }
        6 => {
            let number = awkward_number(dice, bytes[at].into()).to_le_bytes();
            let width = 1 << dice.random_range(0..4);
            bytes[at..].iter_mut().zip(&number[..width]).for_each(|(old, new)| *old = *new);
        }
        _ => {
            let len =
                bytes[at..].iter().position(|byte| byte & 0x80 == 0).map_or(1, |last| last + 1);
            let number = awkward_number(dice, bytes[at].into());
            bytes.splice(at..at + len, varint(number));
        }
    }
}

/// Lengths and counts are mostly near the start, and sometimes at the end.
fn place(dice: &mut Dice, len: usize) -> usize {
    let near = dice.random_range(0..len.min(48));
    match dice.random_range(0..5) {
        0 | 1 => near,
        2 => len - 1 - near,
        _ => dice.random_range(0..len),
    }
}

fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
    bytes
}
