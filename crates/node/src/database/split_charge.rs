//! A charge for something that several tenants add to, as when two write to one database.

use roost_protocol::scheduler::memory::{Charge, Holder, Use};

/// Each holder pays for what it added. Nobody records whose bytes go, so all are refunded in proportion.
pub(super) struct SplitCharge {
    purpose: Use,
    parts: Vec<Charge>,
}

impl SplitCharge {
    pub fn new(purpose: Use) -> Self {
        Self { purpose, parts: Vec::new() }
    }

    pub fn parts(&self) -> &[Charge] {
        &self.parts
    }

    pub fn bytes(&self) -> usize {
        self.parts.iter().map(Charge::bytes).sum()
    }

    /// Whether `holder` has less than half of it.
    pub fn is_mostly_others(&self, holder: &Holder) -> bool {
        let own = self.parts.iter().find(|part| part.holder() == holder).map_or(0, Charge::bytes);
        2 * own < self.bytes()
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

    /// Each part takes its share of what is still to be shared, so rounding loses nothing.
    fn shrink(&mut self, mut before: usize, mut after: usize) {
        self.parts.retain_mut(|part| {
            let kept = (part.bytes() as u128 * after as u128 / before as u128) as usize;
            (before, after) = (before - part.bytes(), after - kept);
            part.resize(kept);
            kept > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use roost_protocol::scheduler::Account;
    use roost_protocol::scheduler::memory::Ledger;

    use super::*;

    #[test]
    fn each_holder_pays_for_what_it_added_and_is_refunded_in_proportion() {
        let ledger = Ledger::new(1 << 20);
        let holder = |name: &str| ledger.holder(&Account::own(&name.parse().unwrap()));
        let [guest, owner] = ["guest", "owner"].map(holder);
        let mut charge = SplitCharge::new(Use::Writes);
        let mut resize = |bytes, grower| {
            charge.resize(bytes, grower);
            Vec::from_iter(charge.parts().iter().map(Charge::bytes))
        };
        assert_eq!(resize(900, &guest), [900]);
        assert_eq!(resize(1000, &owner), [900, 100]);
        assert_eq!(resize(501, &owner), [450, 51]);
        assert_eq!(resize(0, &owner), [0; 0]);
    }
}
