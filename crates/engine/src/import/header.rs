//! The first hundred bytes of a SQLite file.

use super::ImportError;
use crate::outside::Spool;

const HEADER_BYTES: usize = 100;
const MAGIC: &[u8] = b"SQLite format 3\0";

const PAGE_SIZE: usize = 16;
/// One byte for writers and one for readers: 1 with a rollback journal, 2 with a write-ahead log.
const VERSIONS: usize = 18;
const CHANGE_COUNTER: usize = 24;
const PAGE_COUNT: usize = 28;
const SCHEMA_FORMAT: usize = 44;
const SUGGESTED_CACHE_SIZE: usize = 48;
/// 1 for UTF-8, 2 or 3 for UTF-16, and 0 until the first table is made.
const TEXT_ENCODING: usize = 56;
/// The page count holds only if this equals the change counter. Very old writers kept neither.
const PAGE_COUNT_VALID_FOR: usize = 92;

pub(crate) struct Header {
    pub page_bytes: u32,
    pub page_count: u32,
    /// The file was in WAL mode, so it may lack commits that are in a `-wal` file.
    pub had_log: bool,
}

impl Header {
    /// Holds the header against the file's length, and takes out what a file may not decide here.
    pub async fn settle(file: &mut dyn Spool) -> Result<Self, ImportError> {
        let mut bytes = [0; HEADER_BYTES];
        if file.len_bytes() >= HEADER_BYTES as u64 {
            file.read(0, &mut bytes).await.or(Err(ImportError::Unavailable))?;
        }
        let header = Self::parse(&bytes, file.len_bytes()).map_err(ImportError::BadFile)?;
        bytes[VERSIONS..][..2].fill(1);
        bytes[SUGGESTED_CACHE_SIZE..][..4].fill(0);
        file.write(0, &bytes).await.or(Err(ImportError::Unavailable))?;
        Ok(header)
    }

    pub fn database_bytes(&self) -> u64 {
        u64::from(self.page_count) * u64::from(self.page_bytes)
    }

    fn parse(bytes: &[u8; HEADER_BYTES], file_bytes: u64) -> Result<Self, String> {
        let word = |at: usize| u32::from_be_bytes(*bytes[at..].first_chunk().expect("within it"));
        if !bytes.starts_with(MAGIC) {
            return Err("it is not a SQLite database, or it is encrypted".into());
        }
        if !matches!(bytes[VERSIONS..], [1 | 2, 1 | 2, ..]) {
            return Err("its file format is unknown".into());
        }
        // SQLite looks at only some bits of these two in one place, and at all of them in another.
        if word(TEXT_ENCODING) > 3 {
            return Err(format!("its text encoding, {}, is unknown", word(TEXT_ENCODING)));
        }
        if word(SCHEMA_FORMAT) > 4 {
            return Err(format!("its schema format, {}, is unknown", word(SCHEMA_FORMAT)));
        }
        let page_bytes = match word(PAGE_SIZE) >> 16 {
            1 => 1 << 16,
            size if size >= 512 && size.is_power_of_two() => size,
            size => return Err(format!("its page size, {size}, is impossible")),
        };
        if !file_bytes.is_multiple_of(page_bytes.into()) {
            return Err("it ends in the middle of a page".into());
        }
        let present = u32::try_from(file_bytes / u64::from(page_bytes)).unwrap_or(u32::MAX);
        let is_stated = word(PAGE_COUNT) > 0 && word(CHANGE_COUNTER) == word(PAGE_COUNT_VALID_FOR);
        let page_count = if is_stated { word(PAGE_COUNT) } else { present };
        if page_count > present {
            return Err(format!("it has {present} of the {page_count} pages that it claims"));
        }
        Ok(Self { page_bytes, page_count, had_log: bytes[VERSIONS + 1] == 2 })
    }
}
