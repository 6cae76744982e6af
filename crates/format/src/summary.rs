//! What the length of a record of format 4 says of its database.
//!
//! A store lists a thousand keys with their lengths in one request. A record is padded so that the
//! remainder of its length is a [`Summary`], and a listing need not read it. Both change in one swap, so
//! they cannot disagree. No length says that there is *no* database, so a damaged record hides none.

/// The remainders of a length.
pub(crate) const MODULUS: u64 = 1024;
/// A number of pages is rounded down to this many bits after its first, which loses under 6%.
const FRACTION_BITS: u32 = 4;

/// Of a database that certainly exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    pub is_owned: bool,
    pub page_count: u32,
}

impl Summary {
    /// `None` if the record must be read.
    pub fn of_length(length: u64) -> Option<Self> {
        let code = (length % MODULUS).checked_sub(1)?;
        let (is_owned, size) = (code & 1 == 1, code >> 1);
        let shift = (size >> FRACTION_BITS).saturating_sub(1);
        let page_count = ((size - (shift << FRACTION_BITS)) << shift).try_into().ok()?;
        Some(Self { is_owned, page_count })
    }

    pub(crate) fn remainder(summary: Option<Self>) -> u64 {
        let Some(Self { is_owned, page_count }) = summary else { return 0 };
        let shift = page_count.max(1).ilog2().saturating_sub(FRACTION_BITS);
        let size = (shift << FRACTION_BITS) + (page_count >> shift);
        1 + (u64::from(size) << 1 | u64::from(is_owned))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_length_gives_back_the_owner_and_nearly_the_size() {
        assert_eq!(Summary::of_length(7 * MODULUS + Summary::remainder(None)), None);
        for page_count in (0..70_000).chain([1 << 24, u32::MAX]) {
            let is_owned = page_count % 3 == 0;
            let remainder = Summary::remainder(Some(Summary { is_owned, page_count }));
            let found = Summary::of_length(7 * MODULUS + remainder).unwrap();
            assert!(remainder < MODULUS && found.is_owned == is_owned);
            assert!((page_count - page_count / 17..=page_count).contains(&found.page_count));
        }
    }
}
