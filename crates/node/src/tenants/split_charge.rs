//! A charge for something that several tenants add to, as when two write to one database.

use roost_memory::tuning::ADDED_BESIDE_INHERITED_BYTES;
use roost_memory::{Charge, Holder, Use};

/// Each holder pays for what it added. Nobody records whose bytes go, so all are refunded in proportion.
pub(super) struct SplitCharge {
    purpose: Use,
    parts: Vec<Charge>,
    /// What a holder pays for only because it found it there. It may be anyone's.
    inherited: Option<Charge>,
}

impl SplitCharge {
    pub fn new(purpose: Use) -> Self {
        Self { purpose, parts: Vec::new(), inherited: None }
    }

    pub fn parts(&self) -> impl Iterator<Item = &Charge> {
        self.parts.iter().chain(&self.inherited)
    }

    pub fn bytes(&self) -> usize {
        self.parts().map(Charge::bytes).sum()
    }

    /// Whether `holder`, which is adding `more_bytes`, has less than half of it. What is inherited is
    /// taken to be another's only until it has added much itself.
    pub fn is_mostly_others(&self, holder: &Holder, more_bytes: usize) -> bool {
        let own = self.parts.iter().find(|part| part.holder() == holder).map_or(0, Charge::bytes);
        let is_heir = |_: &&Charge| own + more_bytes > ADDED_BESIDE_INHERITED_BYTES;
        2 * (own + self.inherited.as_ref().filter(is_heir).map_or(0, Charge::bytes)) < self.bytes()
    }

    /// Grows to `bytes` by what was read from the bucket, where nothing says whose it is.
    pub fn inherit(&mut self, bytes: usize, payer: &Holder) {
        let more_bytes = bytes.saturating_sub(self.bytes());
        let inherited = self.inherited.get_or_insert_with(|| payer.charge(self.purpose, 0));
        inherited.resize(inherited.bytes() + more_bytes);
    }

    /// Any growth is put down to `grower`.
    pub fn resize(&mut self, bytes: usize, grower: &Holder) {
        let before = self.bytes();
        if bytes < before {
            self.shrink(before, bytes);
        } else if let Some(part) = self.parts.iter_mut().find(|part| part.holder() == grower) {
            part.resize(part.bytes() + bytes - before);
        } else if bytes > before {
            self.parts.push(grower.charge(self.purpose, bytes - before));
        }
    }

    /// Says how much of it all is for keys. Each part is taken to have its share of those.
    pub fn set_key_bytes(&mut self, bytes: usize) {
        let share = bytes as f64 / self.bytes().max(1) as f64;
        for part in self.parts.iter_mut().chain(&mut self.inherited) {
            part.set_key_bytes((part.bytes() as f64 * share) as usize);
        }
    }

    /// Each part takes its share of what is still to be shared, so rounding loses nothing.
    fn shrink(&mut self, mut before: usize, mut after: usize) {
        let mut shrink = |part: &mut Charge| {
            let kept = (part.bytes() as u128 * after as u128 / before.max(1) as u128) as usize;
            (before, after) = (before - part.bytes(), after - kept);
            part.resize(kept);
            kept > 0
        };
        self.parts.retain_mut(&mut shrink);
        self.inherited.take_if(|inherited| !shrink(inherited));
    }
}

#[cfg(test)]
mod tests {
    use roost_memory::Ledger;
    use roost_protocol::scheduler::Account;

    use super::*;

    #[test]
    fn each_holder_pays_for_what_it_added_and_is_refunded_in_proportion() {
        let ledger = Ledger::new(1 << 20);
        let holder = |name: &str| ledger.holder(&Account::own(&name.parse().unwrap()));
        let [guest, owner] = ["guest", "owner"].map(holder);
        let mut charge = SplitCharge::new(Use::Writes);
        let mut resize = |bytes, grower| {
            charge.resize(bytes, grower);
            Vec::from_iter(charge.parts().map(Charge::bytes))
        };
        assert_eq!(resize(900, &guest), [900]);
        assert_eq!(resize(1000, &owner), [900, 100]);
        assert_eq!(resize(501, &owner), [450, 51]);
        assert_eq!(resize(0, &owner), [0; 0]);
    }
}
