//! Many versions of one database: readers keep the one they began with, and one writer at a time
//! makes the next. SQLite believes that it has a plain file with a rollback journal.

mod header;
mod history;
mod map;
mod overlay;
mod past;
mod turn;
mod undo;
mod view;

pub use header::{ChangeCounter, SchemaCookie};
pub use history::{Cut, Footprint, History};
pub use past::{Passable, Past};
pub use turn::{Turn, TurnQueue, Waiter};
pub use view::{Refusal, View};
