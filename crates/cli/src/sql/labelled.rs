//! Printing rows from many databases as they come, each with its database's name.

use std::iter::once;

use roost_format::DatabaseName;
use serde::Serialize;

use super::rows::{Rows, Value};
use crate::error::Result;
use crate::output::{Output, one_line};

pub struct Labelled {
    output: Output,
    is_csv: bool,
    /// Those of the last header that was printed.
    titles: Vec<String>,
}

#[derive(Serialize)]
struct Line<'a> {
    database: &'a DatabaseName,
    columns: Vec<String>,
    rows: &'a [Vec<Value>],
    changes: u64,
}

impl Labelled {
    pub fn new(output: Output, is_csv: bool) -> Self {
        Self { output: Output { json: output.json && !is_csv }, is_csv, titles: Vec::new() }
    }

    pub fn show(&mut self, database: &DatabaseName, result: &Rows) -> Result<()> {
        let Rows { rows, changes, .. } = result;
        if self.output.json {
            let line = Line { database, columns: result.titles(), rows, changes: *changes };
            return self.output.show(&line, String::new);
        }
        let mut records = Vec::new();
        if result.is_query() && result.titles() != self.titles {
            self.titles = result.titles();
            records.push(once("database".into()).chain(result.titles()).collect());
        }
        let null = if self.is_csv { "" } else { "NULL" };
        records.extend(rows.iter().map(|row| {
            let values = row.iter().map(|value| value.text().unwrap_or_else(|| null.into()));
            once(database.to_string()).chain(values).collect::<Vec<_>>()
        }));
        if self.is_csv {
            return self.output.show_data(&as_csv(&records));
        }
        let line = |record: &Vec<String>| {
            record.iter().map(|field| one_line(field)).collect::<Vec<_>>().join("\t")
        };
        self.output.show(&(), || records.iter().map(line).collect::<Vec<_>>().join("\n"))
    }
}

fn as_csv(records: &[Vec<String>]) -> String {
    let mut writer = csv::WriterBuilder::new().flexible(true).from_writer(Vec::new());
    records.iter().try_for_each(|record| writer.write_record(record)).expect("it is in memory");
    String::from_utf8(writer.into_inner().expect("it is in memory")).expect("it was text")
}
