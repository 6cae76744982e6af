//! A seeded database's SQLite file.

use rusqlite::types::{Assign, Null};
use rusqlite::{Connection, MAIN_DB, ToSql, params_from_iter};

use super::Recipe;
use super::sql::{self, Value};

/// Builds it in memory.
pub fn database_file(recipe: &Recipe) -> rusqlite::Result<Vec<u8>> {
    Ok(open_seeded(recipe)?.serialize(MAIN_DB)?.to_vec())
}

fn open_seeded(recipe: &Recipe) -> rusqlite::Result<Connection> {
    let connection = Connection::open_in_memory()?;
    connection.execute_batch("PRAGMA page_size = 4096; PRAGMA journal_mode = OFF; BEGIN")?;
    let events = recipe.seeded_events().into_iter().map(|event| sql::append(recipe, event));
    for statement in sql::schema(recipe).chain(events) {
        connection.prepare_cached(statement.sql)?.execute(params_from_iter(&statement.args))?;
    }
    connection.execute_batch("COMMIT")?;
    Ok(connection)
}

impl ToSql for Value {
    fn to_sql(&self, parameter: Assign<'_>) -> rusqlite::Result<()> {
        match self {
            Self::Null => Null.to_sql(parameter),
            Self::Integer(number) => number.to_sql(parameter),
            Self::Text(text) => text.to_sql(parameter),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};
    use rusqlite::functions::FunctionFlags;
    use rusqlite::types::ValueRef;

    use super::*;
    use crate::data::Model;
    use crate::history::{DatabaseId, Op};
    use crate::wire::{self, Rows};
    use crate::workload::{Sizes, Workload};

    fn smoke() -> Workload {
        Workload::parse(include_str!("../../../../workloads/smoke.toml")).unwrap()
    }

    fn run(connection: &Connection, statement: &sql::Statement) -> Rows {
        let mut prepared = connection.prepare(statement.sql).unwrap();
        let columns = prepared.column_count();
        let value = |value: ValueRef| match value {
            ValueRef::Integer(number) => Value::Integer(number),
            other => Value::Text(other.as_str().unwrap().into()),
        };
        let rows = prepared.query_map(params_from_iter(&statement.args), |row| {
            Ok((0..columns).map(|column| value(row.get_ref_unwrap(column))).collect())
        });
        rows.unwrap().map(Result::unwrap).collect()
    }

    #[test]
    fn the_model_answers_every_request_as_sqlite_does() {
        use Op::*;
        let ops =
            [Append, Append, Append, Update, Transfer, Trim, Recent, Point, Scan, History, Head];
        let workload = smoke();
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        for number in 295..305 {
            let recipe = Recipe::new(&workload, DatabaseId { group: 0, number });
            let seeded = recipe.is_seeded();
            let connection =
                if seeded { open_seeded(&recipe) } else { Connection::open_in_memory() }.unwrap();
            let flags = FunctionFlags::empty();
            connection.create_scalar_function("roost_epoch", 0, flags, |_| Ok(7)).unwrap();
            connection.create_scalar_function("roost_owner", 0, flags, |_| Ok("n3")).unwrap();

            let mut model = Model::new(recipe);
            let mut counter = 0;
            for request in 0..300 {
                let random = ops[rng.random_range(0..ops.len())];
                let op = if request == 0 && !seeded { Create } else { random };
                let statements = sql::statements(&recipe, op, request);
                let results: Vec<Rows> = statements.iter().map(|s| run(&connection, s)).collect();
                let seen = wire::seen(op, &results).unwrap();
                assert_eq!(wire::owner(op, &results), Some("n3"));
                if op.is_write() {
                    model.write(op, request);
                    counter += 1;
                } else {
                    assert_eq!(seen.digest, model.read(op, request), "{op:?}");
                }
                assert_eq!((seen.counter, seen.chain, seen.epoch), (counter, model.chain(), 7));
            }
        }
    }

    #[test]
    fn seeded_files_have_the_size_that_was_asked_for() {
        let mut workload = smoke();
        for (asked_kb, sizes_kb) in [(16.0, 20..=20), (48.0, 44..=56), (3_000.0, 2_940..=3_060)] {
            workload.groups[0].size_kb = Sizes { min: asked_kb, median: asked_kb, max: asked_kb };
            for number in 0..10 {
                let recipe = Recipe::new(&workload, DatabaseId { group: 0, number });
                let size_kb = database_file(&recipe).unwrap().len() / 1024;
                assert!(sizes_kb.contains(&size_kb), "asked for {asked_kb} KB, got {size_kb}");
            }
        }
    }
}
