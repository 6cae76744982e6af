//! Which of its database's schemas a connection has parsed.

use roost_format::PageNo;
use roost_hrana::ValueRef;

use super::statement::with_own;
use crate::pages::{SchemaCookie, View};
use crate::vfs::{Connection, SqliteError, codes};

const HEADER_BYTES: usize = 100;

/// The first row is there so that even an empty schema has one, at which the header can be read from
/// the same snapshot.
const ROWS: &str = "SELECT NULL UNION ALL SELECT sql FROM main.sqlite_schema";

/// Makes SQLite parse the schema, and returns the cookie of that very one.
pub(super) fn load(connection: &Connection) -> Result<SchemaCookie, SqliteError> {
    with_own(connection, ROWS, |mut rows| {
        rows.step()?;
        let header = read_header(&mut connection.context().view)?;
        while rows.step()? {
            if let Some(ValueRef::Text(text)) = rows.row().next() {
                connection.context().trail.add_to_schema(text);
            }
        }
        Ok(SchemaCookie::of(&header))
    })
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
