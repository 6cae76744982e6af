pub mod access;
pub mod body;
pub mod connections;
pub mod problem;
