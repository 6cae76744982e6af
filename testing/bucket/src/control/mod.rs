//! Steering a running bucket: a JSON command, POSTed to a path that no bucket name can have.
//!
//! Commands are never delayed, limited or counted. Whichever member gets one, it concerns them all.
//!
//! ```text
//! curl localhost:9000/_control -d '"stats"'
//! curl localhost:9000/_control -d '{"inject": {"callers": {"one": "node-3"}, "fault": "cut"}}'
//! curl localhost:9000/_control -d '"lift_all"'
//! ```

mod client;
mod line;
mod serve;

pub use client::Control;
pub(crate) use line::{Line, receive, respond};
use serde::{Deserialize, Serialize};
pub(crate) use serve::serve;

use crate::{BucketConfig, Callers, Fault, FaultId};

pub(crate) const PATH: &str = "/_control";

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Command {
    Stats,
    SetConfig(BucketConfig),
    Inject {
        callers: Callers,
        fault: Fault,
    },
    Lift(FaultId),
    LiftAll,
    SurveyKeys,
    CutRanges,
    /// Answered with the next `[key, size]` pairs in order, and with none at the end.
    Sizes {
        bucket: String,
        prefix: String,
        after: Option<String>,
    },
}
