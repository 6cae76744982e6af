//! A compare-and-swap as the node's `Store::write` makes it.

/// A record's version is its value, as on a store whose ETag is a hash of the bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Swap<T> {
    pub from: T,
    pub to: T,
    pub landed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Written {
    Won,
    Lost,
}

impl<T: Copy + Eq> Swap<T> {
    pub fn new(from: T, to: T) -> Self {
        Self { from, to, landed: false }
    }

    pub fn can_land_on(&self, stored: T) -> bool {
        !self.landed && stored == self.from
    }

    pub fn land_on(&mut self, stored: &mut T) {
        (*stored, self.landed) = (self.to, true);
    }

    /// What the writer could conclude now. If the reply is lost it writes again, is refused, and
    /// compares bytes. So a swap that landed and has been replaced can pass for lost.
    pub fn outcomes(&self, stored: T) -> impl Iterator<Item = Written> + use<T> {
        let won = self.landed || stored == self.to;
        let lost = stored != self.from && stored != self.to;
        [won.then_some(Written::Won), lost.then_some(Written::Lost)].into_iter().flatten()
    }
}
