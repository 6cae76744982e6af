//! What a node tells its operators. Nothing here is read back to decide anything.

mod history;
mod survey;
mod vitals;

pub use history::Rates;
pub(super) use history::{History, keep_history};
pub(super) use survey::report;
pub use survey::{Fleet, FleetNode, Load, Point, Survey, SurveyedNode, Takeover};
pub use vitals::{Levels, State};
