//! Running SQLite on a whole file that is not a database of the fleet's: an upload, or an export's copy.

use std::sync::Arc;
use std::time::Duration;

use roost_format::{Epoch, Evidence, Page, PageNo, TxId};
use roost_memory::Holder;
use roost_memory::tuning::SQL_PIECE_BYTES;

use super::ImportError;
use crate::context::Context;
use crate::database::Database;
use crate::engine::Engine;
use crate::fiber;
use crate::limits::Limits;
use crate::outside::{Offload, PageReader, PageSource, Spool};
use crate::pages::View;
use crate::state::Shared;
use crate::vfs::{Connection, spools};

/// A statement may walk the whole file, and has the usual time for each so many bytes.
const BYTES_PER_STATEMENT_TIME: u64 = 16 << 20;

impl Engine {
    /// Runs `work` as slow SQL of `holder`'s. It is given an engine whose limits suit a file of
    /// `database_bytes`, and the usual limits.
    pub(crate) async fn work_on_files<S: Spool + 'static, T: Send + 'static, const N: usize>(
        &self,
        holder: &Holder,
        mut files: [S; N],
        database_bytes: u64,
        evidence: Option<Evidence>,
        offload: &dyn Offload,
        work: impl FnOnce(&Self, &Limits, &mut [S; N]) -> Result<T, ImportError> + Send + 'static,
    ) -> Result<([S; N], T), ImportError> {
        let turns = 1 + (database_bytes / BYTES_PER_STATEMENT_TIME) as u32;
        let usual = self.0.limits.clone();
        let limits = Limits {
            // The half is for a step that SQL did only just in time, perhaps on a faster machine.
            statement_time: usual.statement_time * turns + usual.statement_time / 2,
            // A transfer has no deadline to keep.
            queued_statement_time: Duration::MAX,
            // A rewrite holds a second copy of the schema, and the check one of its names.
            memory_bytes: usual.memory_bytes + usual.schema_bytes(),
            // SQLite makes an object by a statement that quotes the object's text and its names, and ALTER
            // TABLE may have made those as long as can be parsed. The file itself has the usual limit.
            statement_bytes: usual.statement_bytes * 8,
            ..usual.clone()
        };
        // An engine of its own, for those limits.
        let engine = Self::new(self.0.env.clone(), &self.0.node, [0; 32], 0, limits);

        let common = engine.0.clone();
        let allowance = self.0.allowances.of_nobody(&self.0.limits);
        let work = move || {
            let _noted = fiber::note(evidence);
            fiber::offload();
            let outcome = work(&engine, &usual, &mut files);
            (fiber::refusal().map_or(outcome, |refusal| Err(refusal.into())), files)
        };
        let memory = holder.charge_or_wait(SQL_PIECE_BYTES, |time| common.env.sleep(time)).await?;
        let (outcome, files) = fiber::run(&common, || allowance.clone(), offload, memory, work)
            .await
            .or(Err(ImportError::Unavailable))?;
        // SQLite reports some failures to read as damage.
        if files.iter().any(S::has_failed) {
            return Err(ImportError::Unavailable);
        }
        Ok((files, outcome?))
    }

    /// Lends `visit` a connection to `file`, and an empty database. `VACUUM INTO` can write to `output`.
    pub(crate) fn with_file<T>(
        &self,
        limits: &Limits,
        file: &mut dyn Spool,
        output: Option<&mut dyn Spool>,
        visit: impl FnOnce(&Connection, &Arc<Shared>) -> Result<T, ImportError>,
    ) -> Result<T, ImportError> {
        let name = "import".parse().expect("a valid name");
        let Database(empty) = &self.open(name, Epoch(0), TxId(0), TxId(0), 0, Arc::new(NoPages));
        let context = Context::new(View::new(empty.clone(), TxId(0)));
        spools::with_connection(context, limits, file, output, |file| visit(file, empty))?
    }
}

struct NoPages;

impl PageSource for NoPages {
    fn cached(&self, _: PageNo) -> Option<Page> {
        None
    }

    fn reader(self: Arc<Self>) -> Box<dyn PageReader> {
        unreachable!("a source is asked only for pages that exist")
    }
}
