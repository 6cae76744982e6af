//! A Roost node: the protocol and the engine, run against a bucket and peers that are all behind traits.
//!
//! The modules are layers. Each uses only those below it, and `tests/layers.rs` keeps it so.
//!
//! ```text
//! server      wiring, the node's lifecycle, messages from peers, what operators see
//! conversion  a fleet of format 1 into a new prefix, for `roost upgrade --to`
//! inspector   reading the bucket with no node
//! frontend    a client's request on its way to the owner; transfers
//! failover    detect, seal, sweep
//! database    ownership: wake, serve, sleep, hand over
//! repair      all that answers damage, out of the ordinary path
//! tenants     quotas and charges
//! timeline    one database's storage: claim, replay, checkpoint, merge, collect garbage
//! replies     idempotency records
//! wal         the log's writer, its lease, the output gate, compaction, recovery
//! cluster     membership, peers, quarantine, operators' rules
//! storage     the bucket client, caches, layers
//! runtime     tasks, the scheduler, metrics
//! request, config, world
//! ```
//!
//! A commit travels `frontend -> database -> timeline -> wal -> storage`, and its reply comes back through the
//! output gate. Each layer has one struct that holds its state, and sees nothing of those above.

pub mod backup;
mod cluster;
mod config;
pub mod conversion;
mod database;
mod failover;
mod frontend;
mod inspector;
mod repair;
mod replies;
mod request;
mod runtime;
mod server;
mod storage;
mod tenants;
mod timeline;
mod wal;
pub mod world;

pub use cluster::operator::Operator;
pub use cluster::policy::quarantine::{CrashExit, ListedCrash};
pub use cluster::secret::NewSecret;
pub use cluster::settings::StaysOut;
pub use cluster::upgrade::{Upgrade, upgrade_fleet};
pub use config::Config;
pub use frontend::door::{Arrival, Attempt, Ruling};
pub use frontend::files::Export;
pub use frontend::ledger::Stored;
pub use inspector::{
    Details, Holder, Inspector, LayerOutline, Listing, ListingQuery, Names, Outline, StoredState,
    TermVerdict, Verdict,
};
pub use request::{Damaged, Description, Extent, Failure, KeyStamp, ReadMode, Request, Response};
pub use roost_engine::{
    Admitted, Caller, Eraser, PURGE_SETTINGS, PurgeBy, Signer, Subject, baton_holds_connection,
    continues_a_stream, initialize_sqlite, needs_purge, shows_a_step,
};
pub use roost_protocol::retention::Retention;
pub use roost_protocol::rules::{Edit, InForce, QuotaChange};
pub use roost_protocol::scheduler::Account;
pub use server::Node;
pub use server::observe::{
    DatabaseUsage, Fleet, FleetNode, Headroom, Heaviest, Levels, Load, Point, Rates, State, Survey,
    SurveyedNode, Takeover, TenantUsage, Used, ZoneLoss,
};
