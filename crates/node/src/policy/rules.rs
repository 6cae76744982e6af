//! Changing the operators' rules, and learning of changes. [`roost_protocol::rules`] says what they mean.

use std::sync::Arc;

use futures::future::join;
use roost_engine::Caller;
use roost_format::{Damage, PolicyRecord, Rules, Sender, SettingsRecord, Stored, Tenant, keys};
use roost_protocol::rules::{Edit, InForce, edited_by};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::repeats::Request;
use super::revoking::BEING_REVOKED;
use super::{ANSWER_LIMIT, Policy, copies, read_stored};
use crate::cluster::Cluster;
use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::cluster::roster::Peer;
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::settings;
use crate::storage::store::Written;
use crate::world::{Condition, Instant, Runtime};

/// The answer to [`Message::RulesAfter`].
#[derive(Serialize, Deserialize)]
pub(crate) struct PeersRules {
    newer: Option<Rules>,
    /// A node that is cut off from the bucket has no other way to learn these.
    settings: Option<SettingsRecord>,
}

impl Policy {
    pub fn in_force(&self) -> Arc<InForce> {
        self.known.lock().in_force.clone()
    }

    pub fn rule_changes(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    /// Fails if an operator has stopped the caller since it was admitted. `tenant` is who pays, if anyone.
    ///
    /// A token's expiry is judged on arrival alone, so that it cuts no long transfer short.
    pub fn authorize(&self, caller: Caller, tenant: Option<&Tenant>) -> Result<(), Failure> {
        self.authorize_by(&self.in_force().rules, caller, tenant)
    }

    fn authorize_by(
        &self,
        rules: &Rules,
        caller: Caller,
        tenant: Option<&Tenant>,
    ) -> Result<(), Failure> {
        let Some(admitted) = caller.admitted else { return Ok(()) };
        settings::check_caller(&self.cluster, admitted.signer.is_some())?;
        let stopped = |code, what: &str| Err(Failure::stopped_by_operator(code, what));
        if admitted.signer.zip(self.was_removed.get()).is_some_and(|(key, removed)| removed(key)) {
            return stopped(Failure::TOKEN_INVALID, "removed the key that signed this token");
        }
        if matches!(caller.sender, Sender::Token(id) if rules.revoked.contains_key(&id)) {
            return stopped(Failure::TOKEN_REVOKED, "revoked this token");
        }
        match tenant.filter(|&it| admitted.is_suspendable && rules.suspended.contains(it)) {
            Some(it) => stopped(Failure::TENANT_SUSPENDED, &format!("suspended the tenant {it}")),
            None => Ok(()),
        }
    }

    /// Counts one request against the tenant's quota on its rate, if it has one.
    pub async fn count_request(&self, tenant: &Tenant) -> Result<(), Failure> {
        let quota = self.in_force().rules.quotas.get(tenant).and_then(|it| it.requests_per_s);
        let Some(per_s) = quota else { return Ok(()) };
        // Boxed, or every request's task would have room for it.
        let may_begin = Box::pin(self.permits.take(&self.cluster, tenant, per_s)).await;
        if may_begin { Ok(()) } else { Err(Failure::rate_limited(tenant, per_s)) }
    }

    /// Returns once the bucket has the change, and the peers that can be reached.
    pub async fn edit_rules(
        &self,
        edit: &Edit,
        by: Caller,
        tenant: Option<&Tenant>,
        key: Option<&str>,
    ) -> Result<(), Failure> {
        let Cluster { tasks, config, .. } = &*self.cluster;
        let (deadline, request) = (tasks.now() + config.patience, Request::new(key, edit));
        let _turn = self.turn_to_change(Some(edit), by, tenant).await?;
        let work = async {
            // `policy` may be an older one that someone has put back. An edit of that would be
            // undone by any peer or copy with a later revision.
            join(self.consult_peers(by.sender), self.learn_latest_copy()).await;
            self.spread(self.store_edit(edit, request, by, tenant, deadline).await?).await;
            // An editor of an older build settles no intent.
            _ = self.record(request, Ok(Vec::new()), by, tenant).await;
            Ok(())
        };
        let work = unless(self.announce_if_slow(edit, by.sender), work);
        tasks.within(deadline - tasks.now(), work).await.flatten().ok_or_else(too_late)?
    }

    /// For rules that have won their swap.
    async fn spread(&self, rules: Rules) {
        let Cluster { tasks, network, store, .. } = &*self.cluster;
        self.learn_rules(rules.clone());
        let revision = rules.revision;
        let told = self.tell_peers(Message::Rules(Box::new(rules.clone())), tasks, &**network);
        join(told, copies::write(store, rules)).await;
        let cluster = self.cluster.clone();
        tasks.spawn(Runtime::Background, async move {
            let deleted = copies::delete_before(&cluster.store, revision);
            cluster.tasks.within(cluster.config.patience, deleted).await;
        });
    }

    pub(super) async fn learn_latest_copy(&self) {
        let store = &self.cluster.store;
        let revisions = copies::revisions(store).await;
        match copies::read_later(store, &revisions, self.in_force().rules.revision).await {
            Ok(later) => self.learn_rules(later.unwrap_or_default()),
            // A later edit has deleted it.
            Err(Damaged { damage: Damage::Missing, .. }) => {}
            Err(damaged) => store.report_damage(&damaged, "this node goes by `policy` alone"),
        }
    }

    /// Returns the rules that this or an earlier copy of the request has made, or later ones.
    /// Nobody hears of a revision before the bucket has it, so no two differ that have one number.
    ///
    /// The operator is judged by the very revision that the edit replaces. So no edit follows its
    /// operator's revocation, even through a node that has not heard of that.
    async fn store_edit(
        &self,
        edit: &Edit,
        request: Request,
        by: Caller,
        tenant: Option<&Tenant>,
        deadline: Instant,
    ) -> Result<Rules, Failure> {
        let mut may_have_landed = false;
        let Cluster { tasks, store, .. } = &*self.cluster;
        let mut has_lost = false;
        loop {
            if std::mem::replace(&mut has_lost, true) {
                self.announce(edit, by.sender).await;
            }
            let found = read_stored(store).await;
            let mut records = self.read_records().await;
            // After a pause of this process, the timer may be the last to know.
            if tasks.now() >= deadline {
                return Err(too_late());
            }
            if let Err(Damage::Newer(_)) = self.learn_stored(found.as_ref()) {
                return Err(Failure::retry("A newer node has written the rules, so use that one"));
            }
            let PolicyRecord { crashes, rules } = self.known.lock().record();
            match self.authorize_by(&rules, by, tenant) {
                Err(_) if may_have_landed => {
                    return Err(Failure::unknown("An operator has stopped this token meanwhile"));
                }
                allowed => allowed?,
            }
            records.settle(&rules);
            let refusal = |why| Failure::bad_request("BAD_REQUEST", why);
            if let Some(earlier) = records.outcome(request) {
                return earlier.map(|_| rules).map_err(refusal);
            }
            match self.must_give_way(Some(edit), by.sender) {
                true if may_have_landed => return Err(Failure::unknown(BEING_REVOKED)),
                true => return Err(Failure::retry(BEING_REVOKED)),
                false => {}
            }
            let next = edited_by(by.sender, &rules, edit, records.passed);
            let next = next.map_err(|why| format!("{why}."));
            match &next {
                Ok(next) => records.intend(request, next),
                // Another copy has read later rules, and may yet win.
                Err(_) if records.has_intent(request) => continue,
                Err(why) => records.add(request, Err(why.clone())),
            }
            // Even with nothing to add. Otherwise a thief's keyless edits would win every race
            // against the revocation of its token.
            if !self.swap_records(records).await || self.authorize(by, tenant).is_err() {
                continue;
            }
            if next.is_err() {
                // Or a thief that has filled the list would take each place that is freed.
                self.announce(edit, by.sender).await;
            }
            let rules = next.map_err(refusal)?;
            let (record, when) = (PolicyRecord { crashes, rules }, Condition::of(found));
            let written = store.write(Purpose::Lease, keys::POLICY, record.encode(), when).await;
            if let Written::Won(_) = written {
                return Ok(record.rules);
            }
            may_have_landed = true;
        }
    }

    pub fn learn_rules(&self, rules: Rules) {
        let mut known = self.known.lock();
        if rules <= known.in_force.rules {
            return;
        }
        let Rules { revision, revoked, suspended, quotas } = &rules;
        let (revoked, suspended, quotas) = (revoked.len(), suspended.len(), quotas.len());
        tracing::info!(revision, revoked, suspended, quotas, "new rules are in force");
        known.announced.forget_settled(&rules);
        (known.in_force, known.stored_as) = (Arc::new(InForce::new(rules)), None);
        drop(known);
        self.changed.send_replace(());
    }

    pub fn rules_after(&self, revision: u64) -> PeersRules {
        let rules = &self.in_force().rules;
        let newer = (rules.revision > revision).then(|| rules.clone());
        PeersRules { newer, settings: Some(*self.cluster.settings.borrow()) }
    }

    /// Runs for as long as the bucket does not answer. A node that is cut off from it still forwards
    /// requests, and must not go on doing so for a token that has been revoked.
    pub(super) async fn ask_peers_for_rules(&self) {
        let cluster = &self.cluster;
        for turn in 0.. {
            cluster.tasks.sleep(ANSWER_LIMIT).await;
            let peers = self.peers();
            let Some(peer) = peers.get(turn % peers.len().max(1)) else { continue };
            let asked = cluster.tasks.now();
            if self.ask_for_rules(peer).await {
                self.confirm(asked);
            }
        }
    }

    /// Returns whether the peer answered.
    pub(super) async fn ask_for_rules(&self, peer: &Peer) -> bool {
        let (cluster, route) = (&self.cluster, peer.route());
        let question = Message::RulesAfter(self.in_force().rules.revision);
        let answer = ask::<PeersRules>(cluster, &peer.member, route.relay.as_deref(), &question);
        let Some(Ok(answer)) = cluster.tasks.within(ANSWER_LIMIT, answer).await else {
            return false;
        };
        self.learn_rules(answer.newer.unwrap_or_default());
        if let Some(theirs) = answer.settings {
            settings::learn(cluster, theirs);
        }
        true
    }
}

fn too_late() -> Failure {
    Failure::unknown("The bucket did not answer in time")
}
