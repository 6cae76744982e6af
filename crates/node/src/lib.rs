//! A Roost node: the protocol and the engine, run against a bucket and peers that are all behind traits.
//!
//! The modules are layers. Each uses only those below it, and `tests/layers.rs` keeps it so.
//!
//! ```text
//! server      wiring, the node's lifecycle, messages from peers, what operators see
//! toolkit     what `roost-tools` may use of all the layers below
//! inspector   reading the bucket with no node
//! transfers   whole databases: export, import, fork, restore
//! frontend    a client's request on its way to the owner
//! failover    detect, seal, sweep
//! database    ownership: wake, serve, sleep, hand over
//! repair      all that answers damage, out of the ordinary path
//! tenants     quotas and charges
//! timeline    one database's storage: claim, replay, checkpoint, merge, collect garbage
//! replies     idempotency records
//! wal         the log's writer, its lease, the output gate, compaction, recovery
//! policy      what every node refuses: quarantine, and operators' rules
//! settings    what operators decide for a whole fleet: its settings, secret, home and format
//! cluster     membership, and messages to peers
//! storage     the bucket client, caches, layers
//! runtime     tasks, the scheduler, metrics
//! request, config, world
//! ```
//!
//! A commit travels `frontend -> database -> timeline -> wal -> storage`, and its reply comes back through the
//! output gate. Each layer has one struct that holds its state, and sees nothing of those above.

#![allow(
    private_interfaces,
    reason = "`toolkit` exports `Store`, and its methods that name private types stay the node's own"
)]

mod cluster;
mod config;
mod database;
mod failover;
mod frontend;
mod inspector;
mod policy;
mod repair;
mod replies;
mod request;
mod runtime;
mod server;
mod settings;
mod storage;
mod tenants;
mod timeline;
pub mod toolkit;
mod transfers;
mod wal;
pub mod world;

pub use cluster::agenda::{Listed as ListedAsDue, Wanted as WantedAsDue};
pub use config::{Address, Config, WillLimits};
pub use frontend::changes::{Changes, ChangesQuery};
pub use frontend::door::{Arrival, Attempt, Ruling};
pub use frontend::due::DueQuery;
pub use frontend::ledger::Stored;
pub use inspector::{
    Details, Holder, Inspector, LayerOutline, Listing, ListingQuery, Names, Outline, StoredState,
    TermVerdict, Verdict,
};
pub use policy::quarantine::{CrashExit, ListedCrash};
pub use request::{Damaged, Description, Extent, Failure, KeyStamp, ReadMode, Request, Response};
pub use roost_engine::{
    Admitted, Caller, Course, Eraser, Limits, PURGE_SETTINGS, Particulars, PurgeBy, ROOT_PAGES,
    ShortenError, Signer, Spool, Subject, Timer, baton_holds_connection, initialize_sqlite,
    needs_purge, shorten,
};
pub use roost_protocol::leases::Leasing;
pub use roost_protocol::retention::Retention;
pub use roost_protocol::rules::{Edit, InForce, QuotaChange};
pub use roost_protocol::scheduler::Account;
pub use runtime::tasks::long_wait;
pub use server::Node;
pub use server::observe::{
    DatabaseUsage, FailingTimers, Fleet, FleetNode, Headroom, Heaviest, Levels, Load, Point, Rates,
    State, Survey, SurveyedNode, Takeover, TenantUsage, Used, ZoneLoss,
};
pub use server::upgrade::upgrade_fleet;
pub use settings::StaysOut;
pub use settings::home::Adoption;
pub use settings::operator::Operator;
pub use settings::secret::NewSecret;
pub use settings::upgrade::Upgrade;
pub use storage::index::feed::Cursor;
pub use timeline::failing::FailingTimer;
pub use transfers::Export;
