//! A history on disk: a header, then length-prefixed postcard values: the runaways, and each database.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::History;

const HEADER: &[u8; 16] = b"roost history 3\n";

impl History {
    pub fn save(&self, path: &Path) -> Result<()> {
        let save = || self.write_to(BufWriter::new(File::create(path)?));
        save().with_context(|| format!("writing the history {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let load = || Self::read_from(BufReader::new(File::open(path)?));
        load().with_context(|| format!("reading the history {}", path.display()))
    }

    fn write_to(&self, mut file: impl Write) -> Result<()> {
        file.write_all(HEADER)?;
        write_value(&mut file, &self.runaways)?;
        file.write_all(&(self.databases.len() as u64).to_le_bytes())?;
        for database in &self.databases {
            write_value(&mut file, database)?;
        }
        Ok(file.flush()?)
    }

    fn read_from(mut file: impl BufRead) -> Result<Self> {
        ensure!(read_array(&mut file)? == *HEADER, "it is not a history of this version");
        let mut history = Self { runaways: read_value(&mut file)?, ..Self::default() };
        for _ in 0..u64::from_le_bytes(read_array(&mut file)?) {
            history.databases.push(read_value(&mut file)?);
        }
        Ok(history)
    }
}

fn write_value(file: &mut impl Write, value: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(value)?;
    file.write_all(&(bytes.len() as u64).to_le_bytes())?;
    Ok(file.write_all(&bytes)?)
}

fn read_value<T: DeserializeOwned>(file: &mut impl Read) -> Result<T> {
    let length = u64::from_le_bytes(read_array(file)?);
    let mut bytes = Vec::new();
    file.take(length).read_to_end(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}

fn read_array<const N: usize>(file: &mut impl Read) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact(&mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::super::*;

    #[test]
    fn a_saved_history_loads_whole_or_not_at_all() {
        let mut database =
            DatabaseHistory::new(DatabaseId { group: 1, number: 7 }, "a-7".parse().unwrap());
        database.requests.push(Request {
            op: Op::Append,
            role: Role::Load,
            due: Time::from_secs(1.0),
            lag_us: 40,
            done: Time::from_secs(61.0),
            outcome: Outcome::Unanswered,
        });
        let runaways = [("cpu".into(), [(Ending::NoReply, 3)].into())].into();
        let history = History { databases: vec![database; 2], runaways };
        let mut bytes = Vec::new();
        history.write_to(&mut bytes).unwrap();

        assert_eq!(History::read_from(&bytes[..]).unwrap(), history);
        for length in 0..bytes.len() {
            assert!(History::read_from(&bytes[..length]).is_err());
        }
    }
}
