//! The pages changed since a base, in a copy-on-write trie.
//!
//! A snapshot is a clone, which copies one pointer. A commit copies only those nodes on its paths
//! that a snapshot still shares, which is usually none.

use std::sync::Arc;

use roost_format::{Page, PageNo, TxId};

const BITS: u32 = 4;
const FANOUT: usize = 1 << BITS;

#[derive(Clone)]
pub struct Changed {
    /// The latest transaction to change the page.
    pub txid: TxId,
    pub page: Page,
}

#[derive(Clone, Default)]
pub struct PageMap {
    root: Option<Arc<Node>>,
    /// Levels of branches above the leaves.
    height: u32,
    len: usize,
}

#[derive(Clone)]
enum Node {
    Branch([Option<Arc<Node>>; FANOUT]),
    Leaf([Option<Changed>; FANOUT]),
}

impl PageMap {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, number: PageNo) -> Option<&Changed> {
        let mut node = self.root.as_deref().filter(|_| self.reaches(number))?;
        let mut height = self.height;
        loop {
            match node {
                Node::Branch(children) => node = children[digit(number, height)].as_deref()?,
                Node::Leaf(entries) => return entries[digit(number, 0)].as_ref(),
            }
            height -= 1;
        }
    }

    pub fn insert(&mut self, number: PageNo, changed: Changed) {
        self.edit(number, |slot| *slot = Some(changed));
    }

    /// No snapshot sees what is done to the slot. One may still share the page in it.
    pub fn edit<T>(&mut self, number: PageNo, edit: impl FnOnce(&mut Option<Changed>) -> T) -> T {
        while !self.reaches(number) {
            let mut children: [_; FANOUT] = Default::default();
            children[0] = self.root.take();
            self.root = Some(Arc::new(Node::Branch(children)));
            self.height += 1;
        }
        let slot = self.slot(number);
        let (had_one, output, has_one) = (slot.is_some(), edit(slot), slot.is_some());
        self.len = self.len + usize::from(has_one) - usize::from(had_one);
        output
    }

    pub fn remove(&mut self, number: PageNo) -> Option<Changed> {
        self.get(number)?;
        self.edit(number, Option::take)
    }

    /// In page order.
    pub fn for_each(&self, mut visit: impl FnMut(PageNo, &Changed)) {
        if let Some(root) = &self.root {
            root.for_each(0, &mut visit);
        }
    }

    fn reaches(&self, number: PageNo) -> bool {
        u64::from(number.0) >> (BITS * (self.height + 1)) == 0
    }

    fn slot(&mut self, number: PageNo) -> &mut Option<Changed> {
        let mut link = &mut self.root;
        let mut height = self.height;
        loop {
            let node = link.get_or_insert_with(|| match height {
                0 => Arc::new(Node::Leaf(Default::default())),
                _ => Arc::new(Node::Branch(Default::default())),
            });
            match Arc::make_mut(node) {
                Node::Branch(children) => link = &mut children[digit(number, height)],
                Node::Leaf(entries) => return &mut entries[digit(number, 0)],
            }
            height -= 1;
        }
    }
}

impl Node {
    fn for_each(&self, prefix: u32, visit: &mut impl FnMut(PageNo, &Changed)) {
        for digit in 0..FANOUT {
            let prefix = (prefix << BITS) | digit as u32;
            match self {
                Self::Branch(children) => {
                    children[digit].iter().for_each(|child| child.for_each(prefix, visit));
                }
                Self::Leaf(entries) => {
                    entries[digit].iter().for_each(|changed| visit(PageNo(prefix), changed));
                }
            }
        }
    }
}

fn digit(number: PageNo, height: u32) -> usize {
    (number.0 >> (BITS * height)) as usize % FANOUT
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_clone_keeps_what_it_had(
            edits in vec((prop_oneof![1..40u32, 1..5000u32, any::<u32>()], any::<bool>()), 0..80),
        ) {
            let page = Page::new(&[0; _]);
            let (mut map, mut model) = (PageMap::default(), BTreeMap::new());
            let mut snapshots = Vec::new();
            for (txid, (number, insert)) in (0..).map(TxId).zip(edits) {
                if insert {
                    map.insert(PageNo(number), Changed { txid, page: page.clone() });
                    model.insert(PageNo(number), txid);
                } else {
                    map.remove(PageNo(number));
                    model.remove(&PageNo(number));
                }
                let found = map.get(PageNo(number)).map(|changed| changed.txid);
                prop_assert_eq!(found, insert.then_some(txid));
                snapshots.push((map.clone(), model.clone()));
            }
            for (map, model) in snapshots {
                let mut listed = Vec::new();
                map.for_each(|number, changed| listed.push((number, changed.txid)));
                prop_assert_eq!(map.len(), model.len());
                prop_assert_eq!(listed, Vec::from_iter(model));
            }
        }
    }
}
