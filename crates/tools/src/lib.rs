//! Work on a fleet's bucket that a command runs, and no node does.
//!
//! The tools read a fleet as its nodes would, through [`roost_node::Inspector`] and [`roost_node::toolkit`].
//! The simulator runs them too, so they take time and chance from an inspector's tasks.

pub mod backup;
pub mod conversion;
