//! Just enough of SQLite's file format to guess which pages a database's next use will need.

use std::collections::BTreeSet;

use roost_format::{PAGE_BYTES, PageNo};

/// New rows, and their overflow pages, are mostly at the end of the file.
const TAIL_PAGES: usize = 16;
/// A tree grows where it is being written to, so its newest pages are the likeliest to be again.
const NEWEST_OF_TREE: usize = 16;

const INTERIOR: [u8; 2] = [2, 5];
const LEAF: [u8; 2] = [10, 13];

/// Every page's number, the likeliest to be needed first: the schema; the right edge of each tree,
/// where rows are appended; the end of the file; each tree's newest pages; the other interior
/// pages; and then the rest.
pub(crate) fn hottest_first(pages: &[[u8; PAGE_BYTES]]) -> Vec<PageNo> {
    let all = 1..=pages.len();
    let children = |number: usize| children(pages, number);
    let is_tree = |&number: &usize| {
        let kind = header(pages, number)[0];
        INTERIOR.contains(&kind) || LEAF.contains(&kind)
    };
    let has_parent: BTreeSet<usize> = all.clone().flat_map(children).collect();
    let roots = all.clone().filter(is_tree).filter(|number| !has_parent.contains(number));

    let mut order: Vec<usize> = all.clone().take(1).flat_map(children).collect();
    let mut newest = Vec::new();
    let mut unvisited: BTreeSet<usize> = all.clone().collect();
    for root in roots {
        let edge = std::iter::successors(Some(root), |&number| children(number).pop());
        // The depth is limited because a damaged file may have a cycle.
        order.extend(edge.take(20));

        let (mut tree, mut stack) = (Vec::new(), vec![root]);
        while let Some(number) = stack.pop() {
            tree.push(number);
            stack.extend(children(number).into_iter().filter(|child| unvisited.remove(child)));
        }
        tree.sort_unstable();
        newest.extend(tree.into_iter().rev().take(NEWEST_OF_TREE).enumerate());
    }
    order.extend(all.clone().rev().take(TAIL_PAGES));
    newest.sort_unstable();
    order.extend(newest.into_iter().map(|(_, number)| number));
    order.extend(all.clone().filter(|&number| !children(number).is_empty()));
    order.extend(all.rev());

    let mut seen = vec![false; pages.len() + 1];
    order.retain(|&number| !std::mem::replace(&mut seen[number], true));
    order.into_iter().map(|number| PageNo(number as u32)).collect()
}

/// The first page starts with the file's own header.
fn header(pages: &[[u8; PAGE_BYTES]], number: usize) -> &[u8] {
    &pages[number - 1][if number == 1 { 100 } else { 0 }..]
}

/// From left to right; none unless the page is an interior one.
fn children(pages: &[[u8; PAGE_BYTES]], number: usize) -> Vec<usize> {
    let (page, header) = (&pages[number - 1], header(pages, number));
    if !INTERIOR.contains(&header[0]) {
        return Vec::new();
    }
    let cell_count = u16::from_be_bytes([header[3], header[4]]).into();
    let cells = header[12..].as_chunks().0.iter().take(cell_count);
    let cells = cells.filter_map(|&offset| page.get(u16::from_be_bytes(offset).into()..));
    let pointers = cells.chain([&header[8..]]).filter_map(|cell| cell.first_chunk());
    let numbers = pointers.map(|&pointer| u32::from_be_bytes(pointer) as usize);
    numbers.filter(|child| (1..=pages.len()).contains(child)).collect()
}
