//! Things that fail a run but need not stop it, such as a node that exits on its own.

use parking_lot::Mutex;

#[derive(Default)]
pub struct Troubles(Mutex<Vec<String>>);

impl Troubles {
    /// Tells of an error at once, and keeps it for the report.
    pub fn note(&self, result: anyhow::Result<()>) {
        if let Err(error) = result {
            eprintln!("TROUBLE: {error:#}");
            self.0.lock().push(format!("{error:#}"));
        }
    }

    pub fn into_list(self) -> Vec<String> {
        self.0.into_inner()
    }
}
