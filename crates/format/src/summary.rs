//! What the length of a record of format 4 says of its database.
//!
//! A store lists a thousand keys with their lengths in one request. A record is padded so that the
//! remainder of its length is a [`Summary`], and a listing need not read it. Both change in one swap, so
//! they cannot disagree. No length says that there is *no* database, so a damaged record hides none.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The remainders of a length.
const MODULUS: u64 = 1024;
/// A number of pages is rounded down to this many bits after its first, which loses under 6%.
const FRACTION_BITS: u32 = 4;

const OWNED: u64 = 1;
/// Asleep, with a [`Quiet`] in the length's quotient. That takes 8 KB more on average, which a
/// database that has just been written to is spared.
const LONG_QUIET: u64 = 2;
const STATES: u64 = 3;

const HOUR: u64 = 60;
const DAY: u64 = 24 * HOUR;
/// A sleeper's record is written again when its history expires, so these are the likely retentions.
#[rustfmt::skip]
const QUIET_MINUTES: [u64; 16] = [
    10, HOUR, 3 * HOUR, 6 * HOUR, 12 * HOUR,
    DAY, 2 * DAY, 3 * DAY, 5 * DAY, 7 * DAY, 14 * DAY, 30 * DAY, 60 * DAY, 90 * DAY, 180 * DAY, 365 * DAY,
];
const QUIETS: u64 = QUIET_MINUTES.len() as u64;

/// How long before a record was written its database last was, rounded down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quiet(u8);

impl Quiet {
    pub fn within(time: Duration) -> Self {
        Self(QUIET_MINUTES.partition_point(|&minutes| minutes * 60 <= time.as_secs()) as u8)
    }

    pub fn time(self) -> Duration {
        let minutes = QUIET_MINUTES.get(usize::from(self.0).wrapping_sub(1));
        Duration::from_secs(minutes.map_or(0, |minutes| minutes * 60))
    }
}

/// Of a database that certainly exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    /// `None` while it has an owner.
    pub quiet: Option<Quiet>,
    pub page_count: u32,
}

impl Summary {
    /// `None` if the record must be read.
    pub fn of_length(length: u64) -> Option<Self> {
        let code = (length % MODULUS).checked_sub(1)?;
        let quiet = match code % STATES {
            OWNED => None,
            LONG_QUIET => Some(Quiet(1 + (length / MODULUS % QUIETS) as u8)),
            _ => Some(Quiet(0)),
        };
        let size = code / STATES;
        let shift = (size >> FRACTION_BITS).saturating_sub(1);
        Some(Self { quiet, page_count: ((size - (shift << FRACTION_BITS)) << shift) as u32 })
    }

    /// No write of a sleeper is later than this, if the store gives its record this `date`.
    pub fn written_by(self, date: Duration) -> Option<Duration> {
        Some(date.saturating_sub(self.quiet?.time()))
    }

    /// What a record of this `length` lacks.
    pub(crate) fn padding(summary: Option<Self>, length: usize) -> usize {
        let (remainder, modulus) = summary.and_then(Self::remainder).unwrap_or((0, MODULUS));
        (remainder.wrapping_sub(length as u64) % modulus) as usize
    }

    /// With its modulus. `None` for a database of over 64 GB or so.
    fn remainder(self) -> Option<(u64, u64)> {
        let shift = self.page_count.max(1).ilog2().saturating_sub(FRACTION_BITS);
        let size = u64::from((shift << FRACTION_BITS) + (self.page_count >> shift));
        let code = Some(1 + size * STATES).filter(|code| code + STATES <= MODULUS)?;
        Some(match self.quiet {
            None => (code + OWNED, MODULUS),
            Some(Quiet(0)) => (code, MODULUS),
            Some(Quiet(n)) => (code + LONG_QUIET + u64::from(n - 1) * MODULUS, QUIETS * MODULUS),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn through_a_length(summary: Option<Summary>, length: usize) -> Option<Summary> {
        Summary::of_length((length + Summary::padding(summary, length)) as u64)
    }

    #[test]
    fn a_length_gives_back_the_owner_the_quiet_and_nearly_the_size() {
        for page_count in (0..70_000).chain([1 << 24]) {
            let quiet = Some(Quiet((page_count % 18) as u8)).filter(|it| it.0 <= 16);
            let length = page_count as usize * 7;
            let found = through_a_length(Some(Summary { quiet, page_count }), length).unwrap();
            assert_eq!(found.quiet, quiet);
            assert!((page_count - page_count / 17..=page_count).contains(&found.page_count));
            assert_eq!(through_a_length(None, length), None);
        }
        assert_eq!(through_a_length(Some(Summary { quiet: None, page_count: u32::MAX }), 9), None);
    }

    #[test]
    fn a_quiet_is_never_overstated() {
        for minutes in (0..600_000).step_by(7) {
            let time = Duration::from_secs(minutes * 60);
            let found = Quiet::within(time).time();
            assert!(found <= time && (minutes < 10 || found * 6 > time), "{minutes}");
        }
    }
}
