//! A set of small numbers that is cheap to copy and to hash.

use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Set(u16);

impl Set {
    pub const EMPTY: Self = Self(0);

    pub fn of(member: usize) -> Self {
        Self(1 << member)
    }

    pub fn below(end: usize) -> Self {
        (0..end).collect()
    }

    pub fn contains(self, member: usize) -> bool {
        self.includes(Self::of(member))
    }

    pub fn includes(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn last(self) -> Option<usize> {
        self.0.checked_ilog2().map(|member| member as usize)
    }

    /// The members from zero up to the first that is missing.
    pub fn before_gap(self) -> Self {
        Self::below(self.0.trailing_ones() as usize)
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..self.last().map_or(0, |last| last + 1)).filter(move |&member| self.contains(member))
    }

    pub fn subsets(self) -> impl Iterator<Item = Self> {
        (0..=self.0).map(Self).filter(move |&subset| self.includes(subset))
    }

    /// The last none, the last one, the last two, and so on up to all.
    pub fn suffixes(self) -> impl Iterator<Item = Self> {
        std::iter::once(Self::EMPTY).chain(self.iter().map(move |first| self - Self::below(first)))
    }
}

impl FromIterator<usize> for Set {
    fn from_iter<I: IntoIterator<Item = usize>>(members: I) -> Self {
        members.into_iter().map(Self::of).fold(Self::EMPTY, Self::bitor)
    }
}

impl BitOr for Set {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Set {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for Set {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Set {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
