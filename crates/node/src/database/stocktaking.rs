//! Looking at each open database for a round of maintenance.
//!
//! A close look touches some twenty cache lines that nothing else has kept warm. So among many
//! databases, one that is neither busy nor about to sleep gets a close look only every few rounds.
//! In between it can be given a checkpoint, but no sleep and no move.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use roost_engine::Caller;
use roost_format::{IdempotencyRecord, RequestKey};
use roost_protocol::maintenance::{Home, Standing};

use super::open::OpenDatabase;
use super::{Term, foreign_keys};
use crate::tenants::hoarding;
use crate::world::Instant;

/// Well within the shortest time after which a look expires anything.
const CLOSE_LOOK_EVERY: Duration = Duration::from_secs(4);
/// Close looks at fewer cost too little to be worth saving.
const MANY_DATABASES: usize = 256;

#[derive(Default)]
pub(super) struct Stocktaker {
    /// The last round found a database to move, so there may be busier ones that should go first.
    has_moves: bool,
}

impl Stocktaker {
    pub fn take(
        &mut self,
        term: &Term,
        databases: &[Arc<OpenDatabase>],
        now: Instant,
    ) -> Vec<Standing> {
        let (config, view) = (&term.service.config, term.service.cluster.roster.view());
        let may_skim =
            databases.len() >= MANY_DATABASES && !self.has_moves && !term.service.memory.is_short();
        let look = |database: &Arc<OpenDatabase>| {
            let (own, backlog) = (database.standing(now), database.timeline.backlog());
            let must_end = database.must_end(now);
            let skimmed = Standing {
                idle: if must_end { Duration::MAX } else { now - own.last_used },
                request_gap: own.request_gap,
                since_swap: now - backlog.last_swap,
                uncheckpointed_bytes: backlog.uncheckpointed_bytes,
                owed_bytes: backlog.uncheckpointed_bytes + backlog.logged_bytes,
                unarchived_bytes: backlog.unarchived_bytes,
                has_borrowed: backlog.has_borrowed
                    && (!backlog.is_inherited
                        || now - backlog.last_swap >= config.wills.swap_after),
                is_in_maintenance: own.is_in_maintenance,
                ..Standing::default()
            };
            if may_skim
                && now - own.expired_at < CLOSE_LOOK_EVERY
                && skimmed.is_uneventful(config.sleep_after)
            {
                return skimmed;
            }
            foreign_keys::renew(term, database, now);
            database.expire(now, config.retried_for());
            let is_hoarding =
                hoarding::keeps_awake(&database.quota, &database.timeline, || database.exists());
            if is_hoarding {
                hoarding::name_the_hoarder(&database.quota);
                if backlog.uncheckpointed_bytes == 0 {
                    stay_in_log(term, database);
                }
            }
            let home = view.home(&database.name);
            let away = home.filter(|home| home.member.term != term.id && home.is_reachable());
            Standing {
                is_expiry_overdue: database.timeline.is_expiry_overdue(&term.service.backend),
                may_sleep: (!own.is_pinned || database.is_upgrade_overdue(now))
                    && (must_end || !database.engine.has_open_transactions())
                    && (must_end
                        || database.timeline.gate.vouched.is_complete()
                        || term.service.memory.is_short())
                    && !is_hoarding,
                home_elsewhere: away
                    .filter(|_| !own.is_pinned && now >= own.stays_until)
                    .filter(|_| !database.engine.has_temp_objects())
                    .map(|home| Home {
                        term: home.member.term,
                        is_assigned: view.is_assigned(&database.name),
                    }),
                ..skimmed
            }
        };
        let standings = Vec::from_iter(databases.iter().map(look));
        self.has_moves = standings.iter().any(|it| it.home_elsewhere.is_some());
        standings
    }
}

/// For a database that is kept awake. If this term ends, its sweep finds only the databases in its
/// log, so one that has just been checkpointed commits nothing.
fn stay_in_log(term: &Term, database: &OpenDatabase) {
    let key = RequestKey::made_up(term.tasks.random_bytes());
    let record = IdempotencyRecord::new(key, 0, Bytes::from_static(b"null"));
    let holder = term.service.memory.holder(&database.account);
    let deadline = term.tasks.now() + term.service.config.patience;
    // The next round tries again.
    let _ = database.bind_key(term, record, (Caller::ANY_WRITER, &holder), deadline).now_or_never();
}
