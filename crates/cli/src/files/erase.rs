//! Removing deleted data from a file that was read straight from the bucket, as a node does for its exports.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use futures::future::{BoxFuture, ready};
use roost_format::{PAGE_BYTES, Page};
use roost_node::{
    Eraser, Limits, PURGE_SETTINGS, PurgeBy, ROOT_PAGES, ShortenError, Spool, needs_purge, shorten,
};
use rusqlite::Connection;

/// The inner error says why the file cannot be purged. It may then be half changed, and must be read again.
pub async fn purge(file: &File, path: &Path, by: PurgeBy) -> io::Result<Result<(), String>> {
    let (read_page, pages_before) = (async |number| read(file, number), page_count(file)?);
    if !needs_purge(&read(file, 1)?, pages_before, read_page).await? {
        return Ok(Ok(()));
    }
    let path = path.to_owned();
    let roots = match tokio::task::spawn_blocking(move || run_plan(&path, by, pages_before)).await?
    {
        Ok(roots) => roots,
        Err(error) => return Ok(Err(error.to_string())),
    };
    match shorten(&mut Pages(file), pages_before, &roots).await {
        Ok(page_count) if offset(page_count + 1) > Limits::default().database_bytes => {
            Ok(Err("the file would be too large to import".into()))
        }
        Ok(page_count) => file.set_len(offset(page_count + 1)).map(Ok),
        Err(ShortenError::Io(error)) => Err(error),
        Err(damaged) => Ok(Err(damaged.to_string())),
    }
}

/// Returns the rows of [`ROOT_PAGES`].
fn run_plan(path: &Path, by: PurgeBy, pages_before: u32) -> rusqlite::Result<Vec<String>> {
    let sqlite = Connection::open(path)?;
    sqlite.execute_batch(&PURGE_SETTINGS.join(";"))?;
    let texts = |query| -> rusqlite::Result<Vec<String>> {
        sqlite.prepare(query)?.query_map([], |row| row.get(0))?.collect()
    };
    texts(by.plan())?.iter().try_for_each(|purge| sqlite.execute_batch(purge))?;
    let page_count: u32 = sqlite.pragma_query_value(None, "page_count", |row| row.get(0))?;
    if let growth @ 1.. = page_count.saturating_sub(pages_before) {
        sqlite.pragma(None, "incremental_vacuum", growth, |_| Ok(()))?;
    }
    texts(ROOT_PAGES)
}

struct Pages<'a>(&'a File);

impl Spool for Pages<'_> {
    fn len_bytes(&self) -> u64 {
        self.0.metadata().map_or(0, |it| it.len())
    }

    fn has_failed(&self) -> bool {
        false
    }

    fn read<'a>(&'a mut self, offset: u64, out: &'a mut [u8]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(ready(self.0.read_exact_at(out, offset)))
    }

    fn write<'a>(&'a mut self, offset: u64, bytes: &'a [u8]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(ready(self.0.write_all_at(bytes, offset)))
    }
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
