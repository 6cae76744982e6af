pub mod browser;
pub mod console;
pub mod handler;
pub mod origins;
pub mod paths;
pub mod socket;
