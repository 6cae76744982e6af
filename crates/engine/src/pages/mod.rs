//! Many versions of one database: readers keep the one they began with, and one writer at a time
//! makes the next. SQLite believes that it has a plain file with a rollback journal.

mod habits;
mod header;
mod history;
mod map;
mod overlay;
mod past;
mod queue;
mod shared;
mod turn;
mod undo;
mod view;

pub use habits::Habits;
pub use header::{ChangeCounter, SchemaCookie};
pub use history::{Cut, Footprint, History};
pub use past::{Passable, Past};
pub use queue::{TurnQueue, Waiter};
pub use shared::{Shared, State, Writers};
pub use turn::Turn;
pub use view::{Refusal, View};
