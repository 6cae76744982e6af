//! What a node tells its operators. Nothing here is read back to decide anything.

mod history;
mod metrics;
mod survey;
mod vitals;

pub use history::Rates;
pub(crate) use history::{History, keep_history};
pub(crate) use metrics::{Answer, Metrics, Trip, Verb};
pub use survey::{Fleet, FleetNode, Load, Point, Survey, SurveyedNode, Takeover};
pub(crate) use survey::{Question, report};
pub use vitals::{Levels, State};
