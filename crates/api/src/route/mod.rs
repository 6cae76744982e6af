pub mod admin;
pub mod files;
pub mod listing;
pub mod rules;
