//! Telling when one connection can serve two databases.
//!
//! With its page cache empty, all that a connection knows of its database is what SQLite parsed from
//! the header and from `sqlite_schema`. If two databases agree in those, byte for byte, a connection
//! to one is just what a connection to the other would have been. There are two exceptions: a virtual
//! table keeps some of its contents in the connection, and so does the planner with ANALYZE's figures.

use std::ops::Range;

use roost_format::PageNo;
use roost_hrana::ValueRef;

use super::Hazard;
use super::statement::with_own;
use crate::pages::{SchemaCookie, View};
use crate::vfs::{Connection, SqliteError, codes};

/// The page size, file versions and reserved bytes; the schema's cookie and format, the suggested
/// cache size, the largest root page and the text encoding; and the mode of auto-vacuum.
const HEADER_FIELDS: [Range<usize>; 3] = [16..24, 40..60, 64..68];
const HEADER_BYTES: usize = 100;

/// The first column says whether the row is one of the exceptions. The first row is there so that
/// even an empty schema has one, at which the header can be read from the same snapshot.
const ROWS: &str = "SELECT 0, '' UNION ALL \
    SELECT (type = 'table' AND NOT coalesce(rootpage, 0)) OR name LIKE 'sqlite_stat%', \
    printf('%Q %Q %Q %d %Q', type, name, tbl_name, rootpage, sql) FROM main.sqlite_schema";

/// Equal only for databases whose connections are interchangeable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Schema {
    pub cookie: SchemaCookie,
    /// Its connections remember some of the data too, which any commit may have changed.
    pub is_exception: bool,
    digest: [u8; 32],
}

impl Schema {
    /// Running it also makes SQLite parse that very schema.
    pub(super) fn read(connection: &Connection) -> Result<Self, SqliteError> {
        with_own(connection, ROWS, |mut rows| {
            rows.step()?;
            let header = read_header(&mut connection.context().view)?;
            let mut digest = blake3::Hasher::new();
            for field in HEADER_FIELDS {
                digest.update(&header[field]);
            }
            let mut is_exception = false;
            while rows.step()? {
                let mut row = rows.row();
                let (is_special, text) = (row.next(), row.next());
                if let Some(ValueRef::Text(text)) = text {
                    connection.context().note(Hazard::of(text));
                }
                match (is_special, text) {
                    (Some(ValueRef::Integer(0)), Some(ValueRef::Text(text))) => {
                        digest.update(&(text.len() as u64).to_le_bytes()).update(text);
                    }
                    _ => is_exception = true,
                }
            }
            if is_exception {
                let context = connection.context();
                let shared = context.view.shared();
                digest.update(&u64::MAX.to_le_bytes()).update(&shared.epoch.0.to_le_bytes());
                digest.update(shared.name.as_str().as_bytes());
            }
            Ok(Self {
                cookie: SchemaCookie::of(&header),
                is_exception,
                digest: digest.finalize().into(),
            })
        })
    }
}

/// A database with no pages has a header of zeros.
pub(super) fn read_header(view: &mut View) -> Result<[u8; HEADER_BYTES], SqliteError> {
    let mut header = [0; HEADER_BYTES];
    if view.page_count() > 0 {
        let copy = |page: &[u8]| header.copy_from_slice(&page[..HEADER_BYTES]);
        view.read(PageNo(1), copy).map_err(|_| SqliteError {
            extended_code: codes::SQLITE_IOERR,
            message: "the header could not be read".to_owned(),
        })?;
    }
    Ok(header)
}
