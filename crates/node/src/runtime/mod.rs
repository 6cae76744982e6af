//! The lowest layer: time, tasks, metrics, and deciding what runs next.

pub(crate) mod accounts;
pub(crate) mod metrics;
pub(crate) mod purpose;
pub(crate) mod scheduler;
pub(crate) mod steps;
pub(crate) mod tasks;
