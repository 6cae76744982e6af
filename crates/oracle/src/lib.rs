//! Random SQL, and a stock SQLite that says what it should give. The engine's tests hold one
//! database against it, and the simulator a whole fleet.

pub mod loops;
mod script;
mod stock;

pub use script::Script;
pub use stock::{AutoVacuum, Stock, outcome};
