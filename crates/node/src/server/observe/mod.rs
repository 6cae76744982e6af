//! What a node tells its operators. Nothing here is read back to decide anything.

mod headroom;
mod history;
mod survey;
mod usage;
mod vitals;

pub use headroom::{Headroom, ZoneLoss};
pub use history::Rates;
pub(super) use history::{History, keep_history};
pub(super) use survey::report;
pub use survey::{FailingTimers, Fleet, FleetNode, Load, Point, Survey, SurveyedNode, Takeover};
pub use usage::{DatabaseUsage, Heaviest, TenantUsage, Used};
pub(super) use usage::{LatestRanking, keep_ranking, report_usage};
pub use vitals::{Levels, State};
