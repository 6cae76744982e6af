//! Removing deleted data from a file that was read straight from the bucket, as a node does for its exports.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use roost_format::{PAGE_BYTES, Page};
use roost_node::{Eraser, PURGE_SETTINGS, PurgeBy, needs_purge};
use rusqlite::Connection;

/// After SQLite's error the file may be half changed, and must be read again.
pub async fn purge(file: &File, path: &Path, by: PurgeBy) -> io::Result<rusqlite::Result<()>> {
    let read_page = async |number| read(file, number);
    if !needs_purge(&read(file, 1)?, page_count(file)?, read_page).await? {
        return Ok(Ok(()));
    }
    let path = path.to_owned();
    Ok(tokio::task::spawn_blocking(move || run_plan(&path, by)).await?)
}

fn run_plan(path: &Path, by: PurgeBy) -> rusqlite::Result<()> {
    let sqlite = Connection::open(path)?;
    sqlite.execute_batch(&PURGE_SETTINGS.join(";"))?;
    let mut plan = sqlite.prepare(by.plan())?;
    let purges: Vec<String> = plan.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
    purges.iter().try_for_each(|purge| sqlite.execute_batch(purge))
}

pub async fn erase_unused_bytes(file: &File) -> io::Result<()> {
    let page_count = page_count(file)?;
    let mut eraser = Eraser::new(&*read(file, 1)?, page_count);
    eraser.read_free_list(async |number| read(file, number)).await?;
    for number in 2..=page_count {
        eraser.scan(&*read(file, number)?);
    }
    for number in 1..=page_count {
        let mut page = *read(file, number)?;
        eraser.erase(number, &mut page);
        file.write_all_at(&page, offset(number))?;
    }
    Ok(())
}

fn read(file: &File, number: u32) -> io::Result<Page> {
    let mut page = [0; PAGE_BYTES];
    file.read_exact_at(&mut page, offset(number))?;
    Ok(Page::new(&page))
}

fn offset(number: u32) -> u64 {
    u64::from(number - 1) * PAGE_BYTES as u64
}

fn page_count(file: &File) -> io::Result<u32> {
    Ok((file.metadata()?.len() / PAGE_BYTES as u64) as u32)
}
