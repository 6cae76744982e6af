//! A history on disk: a header, then one length-prefixed postcard value for each database.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::History;

const HEADER: &[u8; 16] = b"roost history 2\n";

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
        file.write_all(&(self.databases.len() as u64).to_le_bytes())?;
        for database in &self.databases {
            let bytes = postcard::to_stdvec(database)?;
            file.write_all(&(bytes.len() as u64).to_le_bytes())?;
            file.write_all(&bytes)?;
        }
        Ok(file.flush()?)
    }

    fn read_from(mut file: impl BufRead) -> Result<Self> {
        ensure!(read_array(&mut file)? == *HEADER, "it is not a history of this version");
        let mut history = Self::default();
        let mut bytes = Vec::new();
        for _ in 0..u64::from_le_bytes(read_array(&mut file)?) {
            let length = u64::from_le_bytes(read_array(&mut file)?);
            bytes.clear();
            file.by_ref().take(length).read_to_end(&mut bytes)?;
            history.databases.push(postcard::from_bytes(&bytes)?);
        }
        Ok(history)
    }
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
        let history = History { databases: vec![database; 2] };
        let mut bytes = Vec::new();
        history.write_to(&mut bytes).unwrap();

        assert_eq!(History::read_from(&bytes[..]).unwrap(), history);
        for length in 0..bytes.len() {
            assert!(History::read_from(&bytes[..length]).is_err());
        }
    }
}
