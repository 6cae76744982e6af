//! A Roost node: the protocol and the engine, run against a bucket and peers that are all behind traits.

mod admission;
mod backlog;
mod cache;
mod config;
mod database;
mod files;
mod fleet;
mod health;
mod inspector;
mod node;
mod observe;
mod quarantine;
mod request;
mod shares;
mod steps;
mod store;
mod takeover;
mod tasks;
mod term;
pub mod world;

pub use config::Config;
pub use files::Export;
pub use inspector::{
    Holder, Inspector, LayerOutline, Listing, ListingQuery, Names, Outline, StoredState,
    TermVerdict, Verdict,
};
pub use node::Node;
pub use observe::{
    Fleet, FleetNode, Levels, Load, Point, Rates, State, Survey, SurveyedNode, Takeover,
};
pub use quarantine::{CrashExit, ListedCrash};
pub use request::{Damaged, Description, Failure, Request};
pub use roost_engine::{Caller, Subject, baton_holds_connection};
pub use shares::Shares;
