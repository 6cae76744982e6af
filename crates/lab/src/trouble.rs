//! Things that fail a run but need not stop it, such as a node that exits on its own.

use parking_lot::Mutex;

#[derive(Default)]
pub struct Troubles(Mutex<Vec<String>>);

impl Troubles {
    /// Tells of an error at once, and keeps it for the report.
    pub fn note<T>(&self, result: anyhow::Result<T>) -> Option<T> {
        result
            .inspect_err(|error| {
                eprintln!("TROUBLE: {error:#}");
                self.0.lock().push(format!("{error:#}"));
            })
            .ok()
    }

    pub fn into_list(self) -> Vec<String> {
        self.0.into_inner()
    }
}
