//! Giving a purged copy back the length that it had, so that it fits every quota and limit that its database did.
//!
//! A merge writes the new index at the file's end before it frees the old one. So the pages beyond the old end
//! are moved into free ones, and the b-trees are walked to find what points to them. Unlike a `VACUUM`, that
//! needs no second file, touches no other table, and works whatever functions the schema uses.

use std::io;

use roost_format::PAGE_BYTES;

use super::btree::{
    BtreePage, FIRST_TRUNK_AT, LARGEST_ROOT_AT, LOCK_PAGE, Link, PageBytes, u32_at, usable_bytes,
};
use crate::outside::Spool;

const PAGE_COUNT_AT: usize = 28;
const FREE_COUNT_AT: usize = 36;

/// A query for the root page of every b-tree, as text. Those that a merge writes come first, so that the
/// walk can end early.
pub const ROOT_PAGES: &str = r"
    SELECT CAST(rootpage AS TEXT) FROM sqlite_schema WHERE rootpage
    ORDER BY NOT (name LIKE '%\_data' ESCAPE '\' OR name LIKE '%\_idx' ESCAPE '\'
        OR name LIKE '%\_seg%' ESCAPE '\')";

/// After an error the copy is unusable.
#[derive(Debug, thiserror::Error)]
pub enum ShortenError {
    #[error("its b-trees or its list of free pages are damaged")]
    Damaged,
    #[error(transparent)]
    Io(#[from] io::Error),
}

use ShortenError::Damaged;

/// Makes the database in `file` end after `wanted` pages, or as soon after as its free pages allow, and returns
/// its count of pages. `roots` are the rows of [`ROOT_PAGES`].
///
/// A file with `auto_vacuum` is left alone. It has pointer maps, by which `PRAGMA incremental_vacuum` does the same.
pub async fn shorten(
    file: &mut dyn Spool,
    wanted: u32,
    roots: &[String],
) -> Result<u32, ShortenError> {
    // Until SQLite has written to an imported file, its header may have a stale count.
    if file.len_bytes() <= offset(wanted + 1) {
        return Ok((file.len_bytes() / PAGE_BYTES as u64) as u32);
    }
    let mut header = read(file, 1).await?;
    let (page_count, usable_bytes) = (word(&header, PAGE_COUNT_AT), usable_bytes(&header));
    if page_count <= wanted || word(&header, LARGEST_ROOT_AT) != 0 {
        return Ok(page_count);
    }
    let mut free = read_free_list(file, &header).await?;
    let needed = (1..=page_count).filter(|&it| it != LOCK_PAGE).count() - free.len();
    let end = wanted.max(needed as u32 + u32::from(needed as u32 >= LOCK_PAGE));
    let is_used = |page: &u32| *page != LOCK_PAGE && free.binary_search(page).is_err();
    let mut left_to_move = (end + 1..=page_count).filter(is_used).count();
    free.retain(|&page| page <= end);

    let roots = roots.iter().rev().map(|root| root.parse().map(|page| (page, Link::Child)));
    let mut unvisited: Vec<_> = roots.collect::<Result<_, _>>().or(Err(Damaged))?;
    // A sound file has one pointer to each page, so this bounds the walk of any other.
    let mut pointers_left = page_count;
    while left_to_move > 0 {
        let (number, link) =
            unvisited.pop().filter(|it| (2..=end).contains(&it.0)).ok_or(Damaged)?;
        let mut page = read(file, number).await?;
        let pointers = match link {
            Link::Child => BtreePage::parse(number, &page, usable_bytes)
                .and_then(|it| it.pointers())
                .ok_or(Damaged)?,
            Link::Overflow => Vec::from_iter((word(&page, 0) != 0).then_some((0, Link::Overflow))),
        };
        pointers_left = pointers_left.checked_sub(pointers.len() as u32).ok_or(Damaged)?;
        let left_before = left_to_move;
        for &(at, _) in &pointers {
            let old = word(&page, at);
            if old > end {
                left_to_move =
                    left_to_move.checked_sub(1).filter(|_| old <= page_count).ok_or(Damaged)?;
                let (new, moved) = (free.pop().ok_or(Damaged)?, read(file, old).await?);
                write(file, new, &moved).await?;
                set_word(&mut page, at, new);
            }
        }
        if left_to_move < left_before {
            write(file, number, &page).await?;
        }
        unvisited.extend(pointers.iter().rev().map(|&(at, link)| (word(&page, at), link)));
    }

    let first_trunk = write_free_list(file, &free, usable_bytes).await?;
    set_word(&mut header, FIRST_TRUNK_AT, first_trunk);
    set_word(&mut header, FREE_COUNT_AT, free.len() as u32);
    set_word(&mut header, PAGE_COUNT_AT, end);
    write(file, 1, &header).await?;
    Ok(end)
}

/// In order, with the trunks among them.
async fn read_free_list(
    file: &mut dyn Spool,
    header: &PageBytes,
) -> Result<Vec<u32>, ShortenError> {
    let (page_count, stated) = (word(header, PAGE_COUNT_AT), word(header, FREE_COUNT_AT));
    let can_be_free = |page: &u32| (2..=page_count).contains(page) && *page != LOCK_PAGE;
    let (mut free, mut trunk) = (Vec::new(), word(header, FIRST_TRUNK_AT));
    while can_be_free(&trunk) && free.len() < page_count as usize {
        let page = read(file, trunk).await?;
        let leaves = (8..usable_bytes(header)).step_by(4).take(word(&page, 4) as usize);
        free.extend(leaves.map(|at| word(&page, at)).chain([trunk]));
        trunk = word(&page, 0);
    }
    free.sort_unstable();
    let is_sound = trunk == 0
        && free.len() == stated as usize
        && free.iter().all(can_be_free)
        && free.is_sorted_by(|one, next| one < next);
    is_sound.then_some(free).ok_or(Damaged)
}

/// Returns its first trunk, or zero.
async fn write_free_list(
    file: &mut dyn Spool,
    free: &[u32],
    usable_bytes: usize,
) -> io::Result<u32> {
    // SQLite leaves the last six places of a trunk empty, for the sake of its old versions.
    let most_leaves = usable_bytes / 4 - 8;
    let mut next = 0;
    for (&trunk, leaves) in free.chunks(1 + most_leaves).filter_map(<[u32]>::split_first) {
        let mut page = [0; PAGE_BYTES];
        for (index, &value) in [next, leaves.len() as u32].iter().chain(leaves).enumerate() {
            set_word(&mut page, 4 * index, value);
        }
        write(file, trunk, &page).await?;
        next = trunk;
    }
    Ok(next)
}

fn word(page: &PageBytes, at: usize) -> u32 {
    u32_at(page, at).unwrap_or(0)
}

fn set_word(page: &mut PageBytes, at: usize, value: u32) {
    page[at..at + 4].copy_from_slice(&value.to_be_bytes());
}

async fn read(file: &mut dyn Spool, number: u32) -> io::Result<Box<PageBytes>> {
    let mut page = Box::new([0; PAGE_BYTES]);
    file.read(offset(number), &mut *page).await?;
    Ok(page)
}

async fn write(file: &mut dyn Spool, number: u32, page: &PageBytes) -> io::Result<()> {
    file.write(offset(number), page).await
}

fn offset(number: u32) -> u64 {
    u64::from(number - 1) * PAGE_BYTES as u64
}
