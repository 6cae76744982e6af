//! Random SQL, and a stock SQLite that says what it should give. The engine's tests hold one
//! database against it, and the simulator a whole fleet.

mod hostile;
pub mod loops;
mod script;
mod stock;
mod stream_script;

pub use hostile::Hostile;
pub use script::Script;
pub use stock::{AutoVacuum, Stock, outcome};
pub use stream_script::StreamScript;
