//! What a node does for its own clients, wherever their databases are: routing, waits and ledgers.

pub(crate) mod admin;
pub(crate) mod changes;
pub(crate) mod door;
pub(crate) mod due;
pub(crate) mod ledger;
mod router;
mod waits;

use std::sync::Arc;

use parking_lot::Mutex;
use roost_engine::{Caller, Course};
use roost_format::v1::FormerKey;
use roost_format::{Format, RequestKey};
use roost_protocol::leases::Leasing;
use roost_protocol::pauses::Pauses;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tuning::cpu::REFUSAL_DELAY;

use self::door::{Arrival, Door};
use crate::cluster::Cluster;
use crate::cluster::admin::Keys;
use crate::cluster::messages::{Outcome, Sql, Work};
use crate::cluster::upgrade::notice_as_of;
use crate::config::Config;
use crate::database::Service;
use crate::policy::Policy;
use crate::request::{Description, Failure, KeyStamp, ReadMode, Request, Response};
use crate::runtime::scheduler::Admission;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;
use crate::world::Instant;

pub(crate) struct Frontend {
    config: Arc<Config>,
    tasks: Tasks,
    store: Arc<Store>,
    cluster: Arc<Cluster>,
    service: Arc<Service>,
    policy: Arc<Policy>,
    audits: ledger::Audits,
    pub door: Arc<Door>,
    /// The requests that are inside.
    clients: Admission,
    pauses: Mutex<Pauses>,
    waits: waits::Waits,
}

impl Frontend {
    pub fn new(service: &Arc<Service>) -> Arc<Self> {
        let frontend = Arc::new(Self {
            config: service.config.clone(),
            tasks: service.tasks.clone(),
            store: service.store.clone(),
            cluster: service.cluster.clone(),
            service: service.clone(),
            policy: service.policy.clone(),
            audits: Mutex::default(),
            door: Door::new(service.clone()),
            clients: Admission::default(),
            pauses: Mutex::default(),
            waits: waits::Waits::default(),
        });
        service.quotas.set_ledgers(Arc::downgrade(&frontend) as _);
        frontend
    }

    /// Runs a request wherever its database is.
    pub fn request(
        self: &Arc<Self>,
        request: Request,
        arrival: Option<Arrival>,
    ) -> impl Future<Output = Result<Response, Failure>> {
        let arrival = arrival.unwrap_or_else(|| Arrival::at(self.tasks.now()));
        let arrived = arrival.at;
        // The task of an `async fn` would have room for the request twice.
        async move {
            let ended = self.reply(self.send(&request, arrival).await, arrived).await;
            self.service.metrics.count_request(ended.as_ref().err(), self.tasks.now() - arrived);
            if ended.as_ref().is_err_and(Failure::is_for_load_or_quota) {
                let account = Account { tenant: request.tenant, database: request.name };
                self.service.metrics.by_account.count(&account, |it| it.refusals += 1);
            }
            ended
        }
    }

    async fn send(
        self: &Arc<Self>,
        request: &Request,
        arrival: Arrival,
    ) -> Result<Outcome, Failure> {
        self.check_not_paused(request.caller)?;
        // It is made twice, or the task would have room for it both here and in the journey.
        let account = || Account { tenant: request.tenant.clone(), database: request.name.clone() };
        // Its body is charged by whoever read it.
        let holder = self.service.memory.holder(&account());
        let (course, body_bytes) = (Course::of(&request.body), request.body.len());
        let _inside = self.clients.admit_sql(&self.tasks, &holder, course, 0, body_bytes).await?;
        if let Some(leasing) = &request.leasing {
            Box::pin(self.check_leasing(leasing, request.caller)).await?;
        }
        let keys = self.request_keys(request.idempotency_key.as_deref());
        let former_key =
            keys.former.map(|key| FormerKey::new(key, request.endpoint as u64, &request.body));
        let read = match request.read.unwrap_or(self.config.reads) {
            ReadMode::Provisional if self.cluster.format() < Format::V5 => ReadMode::Witnessed,
            read => read,
        };
        if read == ReadMode::Provisional && course == Course::Step {
            self.tasks.hurry();
        }
        let sql = Sql {
            caller: request.caller,
            endpoint: request.endpoint,
            body: request.body.clone(),
            key: keys.current,
            key_is_clients: request.idempotency_key.is_some(),
            strict: read != ReadMode::Quick,
            course,
        };
        let work = match &request.leasing {
            None => Work::Sql(sql),
            Some(leasing) => Work::Leased(sql, leasing.clone()),
        };
        router::route(self, account(), (work, read), former_key, arrival).await
    }

    async fn check_leasing(&self, leasing: &Leasing, caller: Caller) -> Result<(), Failure> {
        if caller.read_only && !matches!(leasing, Leasing::Under(_)) {
            let message = "This token is read-only, so it may take no timer, nor take, renew or release a lease.";
            return Err(Failure::bad_request(Failure::FORBIDDEN, message));
        }
        self.need_format_5("A lease or a timer").await
    }

    /// Fails unless the fleet has that format, of which this node may not have heard yet.
    async fn need_format_5(&self, what: &str) -> Result<(), Failure> {
        let noticed = notice_as_of(&self.cluster, self.tasks.now());
        let noticed = self.tasks.within(self.config.patience / 4, noticed).await;
        noticed.ok_or_else(|| Failure::retry("This node cannot reach the bucket"))?;
        if self.cluster.format() < Format::V5 { Err(Failure::needs_format_5(what)) } else { Ok(()) }
    }

    async fn reply(
        &self,
        routed: Result<Outcome, Failure>,
        arrived: Instant,
    ) -> Result<Response, Failure> {
        match routed {
            Ok(Outcome::Reply(body, txid, fence)) => Ok(Response { body, txid, fence }),
            Ok(_) => Err(Failure::unknown("The database's owner gave a senseless answer")),
            Err(refusal @ Failure::Overloaded(_)) => {
                // A fifth either way, so that a crowd does not come back together.
                let delay = REFUSAL_DELAY * (80 + (self.tasks.random() % 41) as u32) / 100;
                self.tasks.sleep(arrived + delay - self.tasks.now()).await;
                Err(refusal)
            }
            Err(failure) => Err(failure),
        }
    }

    /// What a repeat under the key would be told, or else `CANCELLED`, which all later copies are told too.
    pub async fn settle(
        self: &Arc<Self>,
        account: &Account,
        caller: Caller,
        key: &str,
    ) -> Result<Response, Failure> {
        if caller.read_only {
            let message =
                "This token is read-only, so none of its requests can have changed anything.";
            return Err(Failure::bad_request(Failure::FORBIDDEN, message));
        }
        self.check_not_paused(caller)?;
        self.need_format_5("Settling a key").await?;
        let _inside =
            self.clients.admit(&self.tasks, &self.service.memory.holder(account), 0, 0).await?;
        let work = (Work::Settle(caller, self.request_keys(Some(key)).current), ReadMode::Strict);
        match router::route(self, account.clone(), work, None, Arrival::at(self.tasks.now()))
            .await?
        {
            Outcome::Reply(body, txid, fence) => Ok(Response { body, txid, fence }),
            _ => Err(Failure::unknown("The database's owner gave a senseless answer")),
        }
    }

    /// `None` if the database has never been used, or is deleted. One that is asleep stays so.
    pub async fn describe(
        self: &Arc<Self>,
        account: &Account,
        read: Option<ReadMode>,
    ) -> Result<Option<Description>, Failure> {
        Ok(Some(self.measure(account, Work::DESCRIBE, read).await?).filter(|found| found.exists))
    }

    async fn measure(
        self: &Arc<Self>,
        account: &Account,
        describe: Work,
        read: Option<ReadMode>,
    ) -> Result<Description, Failure> {
        let work = (describe, read.unwrap_or(self.config.reads));
        match router::route(self, account.clone(), work, None, Arrival::at(self.tasks.now())).await
        {
            Ok(Outcome::Described(description)) => Ok(description),
            Ok(_) | Err(Failure::OutcomeUnknown(_)) => {
                Err(Failure::retry("The database's owner did not answer"))
            }
            Err(failure) => Err(failure),
        }
    }

    pub fn pauses(&self) -> u16 {
        self.pauses.lock().look(self.tasks.now())
    }

    /// For after a request has been dated. A pause that comes any later runs out its deadline.
    pub fn check_not_paused(&self, caller: Caller) -> Result<(), Failure> {
        if caller.admitted.is_some_and(|admitted| admitted.pauses != self.pauses()) {
            return Err(Failure::retry(
                "This node was paused, and cannot tell how old the request is",
            ));
        }
        Ok(())
    }

    /// See [`Request::idempotency_key`].
    pub fn request_keys(&self, clients: Option<&str>) -> Keys {
        let mut lines = clients.into_iter().flat_map(|text| text.split('\n'));
        Keys { current: self.request_key(lines.next()), former: lines.next().map(FormerKey::hash) }
    }

    /// A request that comes without a key is given one, so that our own retries apply once.
    fn request_key(&self, clients: Option<&str>) -> RequestKey {
        let hash =
            |key: &str| *blake3::hash(key.as_bytes()).as_bytes().first_chunk().expect("32 bytes");
        match clients {
            Some(text) => {
                let key = RequestKey::of_client(hash(text));
                // The text may begin with its caller's name and a slash.
                let stamp = text.split('/').find_map(KeyStamp::of);
                stamp.map_or(key, |KeyStamp(stamp)| key.stamped(stamp))
            }
            None => RequestKey::made_up(self.tasks.random_bytes()),
        }
    }
}
