//! A node's client connections, and which of them is cut when they run short of places or memory.
//!
//! A request that is admitted to a database is charged to its tenant. All else that a client makes
//! the node hold is charged to its connection: heads that have not ended, requests that were refused
//! and their unread replies, and its buffers. The connections together have a bound.
//!
//! Some memory is only *suspected*, and counts once the process is near its limit. That is what a client
//! could be making TLS hold, and the bodies that wait to be read, which their tenants have mostly paid for.
//!
//! Whoever filled it pays. A connection belongs to the tenant that was admitted on it, and those that
//! have shown no token all belong to one stranger. One that several have used, as a proxy's, belongs to
//! whichever of them holds least in all the connections that it has used. So nobody can make it part of
//! a larger holding by using it too. It is also counted apart from that tenant's own. The largest holder
//! loses its largest connection. It is cut, because a refusal would be one more reply for it to leave unread.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use futures::StreamExt;
use http_body_util::{Either, Full, StreamBody};
use hyper::upgrade::OnUpgrade;
use parking_lot::Mutex;
use roost_format::{DatabaseName, Tenant};
use roost_memory::tuning::{REQUEST_BYTES, UNPAID_REQUEST_BYTES, connections_bytes};
use roost_memory::{Cause, Charge, Holder, OverShare, Use};
use roost_node::ReadMode;
use roost_protocol::scheduler::Account;
use tokio_util::sync::CancellationToken;

use super::reply::{Reply, holding};
use super::tie::{Notices, Tie};

/// What strangers hold counts this many times. It leaves them some, since every client begins as one.
const STRANGER_WEIGHT: usize = 8;
/// Choosing whom to cut visits every connection, so it frees one part in this many at a time.
const FREED_AT_ONCE: usize = 64;
/// Connections are told apart by size only in such steps, and within one by age. Or a client that
/// is still shaking hands would be cut before a crowd that holds a little less each.
const SIZE_STEP_BYTES: usize = 256 << 10;
/// Of a connection's tenants so many are remembered, and no client can choose which.
const USERS_KEPT: usize = 32;

pub struct Connections {
    /// Those that have not been cut, oldest first.
    open: Mutex<BTreeMap<u64, Arc<Place>>>,
    next_id: AtomicU64,
    max_connections: usize,
    /// By those that are open.
    held_bytes: AtomicUsize,
    suspected_bytes: AtomicUsize,
    max_bytes: usize,
    memory: Holder,
    hasher: RandomState,
    notices: Arc<Notices>,
}

/// What [`Connections`] knows of each.
struct Place {
    cut: CancellationToken,
    requests: AtomicUsize,
    standing: Mutex<Standing>,
}

struct Standing {
    /// The first that was admitted on it.
    tenant: Option<Tenant>,
    /// The smallest hashes of all that have been, in order.
    users: Vec<u64>,
    memory: Charge,
    suspected_bytes: usize,
    is_open: bool,
}

impl Connections {
    pub fn new(max_connections: usize, memory: Holder) -> Arc<Self> {
        let (open, next_id, held_bytes, suspected_bytes) = Default::default();
        let max_bytes = connections_bytes(memory.ledger_bytes());
        Arc::new(Self {
            open,
            next_id,
            max_connections,
            held_bytes,
            suspected_bytes,
            max_bytes,
            memory,
            hasher: RandomState::new(),
            notices: Arc::default(),
        })
    }

    /// Leaves a place free for the next. `pauses` is as [`Connection::pauses`] returns it.
    pub fn add(self: &Arc<Self>, client: IpAddr, pauses: u16) -> Arc<Connection> {
        let memory = self.memory.charge(Use::Requests, 0);
        let standing = Mutex::new(Standing {
            tenant: None,
            users: Vec::new(),
            memory,
            suspected_bytes: 0,
            is_open: true,
        });
        let (cut, requests, was_used, transfers, unread_bodies, upgrade) = Default::default();
        let place = Arc::new(Place { cut, requests, standing });
        let (id, mut open) = (self.next_id.fetch_add(1, Relaxed), self.open.lock());
        if open.len() + 1 >= self.max_connections {
            self.shed(&mut open, 1 + self.max_connections / FREED_AT_ONCE, |_| 1);
        }
        open.insert(id, place.clone());
        let all = self.clone();
        Arc::new(Connection {
            all,
            id,
            name: DatabaseName::internal(&id.to_string()),
            is_multiplexed: AtomicBool::new(false),
            place,
            client,
            pauses,
            was_used,
            transfers,
            unread_bodies,
            upgrade,
            lookout: tokio::sync::Mutex::default(),
            tie: Tie::new(self.notices.clone()),
        })
    }

    fn make_room(&self) {
        let suspicion = usize::from(self.memory.is_process_overgrown());
        let bytes =
            || self.held_bytes.load(Relaxed) + suspicion * self.suspected_bytes.load(Relaxed);
        let is_full = || bytes() > self.max_bytes;
        if is_full()
            && let mut open = self.open.lock()
            && is_full()
        {
            let kept = self.max_bytes - self.max_bytes / FREED_AT_ONCE;
            let size_of = |it: &Standing| it.memory.bytes() + suspicion * it.suspected_bytes;
            self.shed(&mut open, bytes().saturating_sub(kept), size_of);
        }
    }

    /// Cuts connections until their sizes add up to `wanted`.
    fn shed(
        &self,
        open: &mut BTreeMap<u64, Arc<Place>>,
        mut wanted: usize,
        size_of: impl Fn(&Standing) -> usize,
    ) {
        let mut used = HashMap::<u64, usize>::new();
        for place in open.values() {
            let standing = place.standing.lock();
            standing
                .users
                .iter()
                .for_each(|&it| *used.entry(it).or_default() += size_of(&standing));
        }
        let mut holders = HashMap::<_, BinaryHeap<_>>::new();
        for (&id, place) in &*open {
            let standing = place.standing.lock();
            let size @ 1.. = size_of(&standing) else { continue };
            // Cutting it leaves no write in doubt. An idle stranger may be a client that has just come.
            let is_idle = standing.tenant.is_some() && place.requests.load(Relaxed) == 0;
            let payer = standing.users.iter().copied().min_by_key(|user| used.get(user));
            let connections = holders.entry((payer, standing.users.len() > 1));
            connections.or_default().push(((size / SIZE_STEP_BYTES, is_idle), Reverse(id), size));
        }
        let (mut largest, mut holdings) = (BinaryHeap::new(), Vec::new());
        for ((payer, _), connections) in holders {
            let weight = if payer.is_none() { STRANGER_WEIGHT } else { 1 };
            let held: usize = connections.iter().map(|&(.., size)| size).sum();
            largest.push((held * weight, holdings.len()));
            holdings.push((weight, connections));
        }
        while wanted > 0
            && let Some((held @ 1.., holder)) = largest.pop()
        {
            let (weight, connections) = &mut holdings[holder];
            let (_, Reverse(id), size) = connections.pop().expect("it holds something");
            self.remove(open, id);
            wanted = wanted.saturating_sub(size);
            largest.push((held - size * *weight, holder));
        }
    }

    fn remove(&self, open: &mut BTreeMap<u64, Arc<Place>>, id: u64) {
        let Some(place) = open.remove(&id) else { return };
        let mut standing = place.standing.lock();
        standing.is_open = false;
        self.held_bytes.fetch_sub(standing.memory.bytes(), Relaxed);
        self.suspected_bytes.fetch_sub(standing.suspected_bytes, Relaxed);
        drop(standing);
        place.cut.cancel();
    }
}

pub struct Connection {
    all: Arc<Connections>,
    id: u64,
    /// It stands where a database would in a fair queue.
    name: DatabaseName,
    is_multiplexed: AtomicBool,
    place: Arc<Place>,
    client: IpAddr,
    pauses: u16,
    was_used: AtomicBool,
    /// Shared with each transfer that is under way.
    transfers: Arc<()>,
    /// And with each body that is not being read.
    unread_bodies: Arc<()>,
    /// What it is to become, once HTTP has finished with it.
    pub upgrade: Mutex<Option<Upgrade>>,
    /// Of the requests that wait for their bodies, the one that holds this watches the node's memory.
    pub lookout: tokio::sync::Mutex<()>,
    pub tie: Tie,
}

/// A WebSocket handshake that has been accepted.
pub struct Upgrade {
    pub stream: OnUpgrade,
    pub name: DatabaseName,
    pub read: Option<ReadMode>,
    /// The fence that all its calls bear.
    pub leasing: Option<Box<roost_node::Leasing>>,
}

impl Connection {
    /// Tells it from the other connections of the whole fleet, but for a rare collision.
    pub fn tag(&self) -> NonZeroU32 {
        static SEED: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        NonZeroU32::MIN | SEED.hash_one(self.id) as u32
    }

    pub fn client(&self) -> IpAddr {
        self.client
    }

    /// How many of the node's long pauses had ended before its client connected. Whatever is read
    /// from it may have lain there through any later one.
    pub fn pauses(&self) -> u16 {
        self.pauses
    }

    /// Cancelled when it must be closed at once.
    pub fn cut(&self) -> &CancellationToken {
        &self.place.cut
    }

    /// For memory that is in use already. It may get this or another connection cut.
    pub fn hold(self: &Arc<Self>, bytes: usize) -> Held {
        let mut held = Held { connection: self.clone(), bytes: 0, is_suspected: false };
        held.resize(bytes);
        held
    }

    /// It may be holding this much besides what it is charged for.
    pub fn suspect(self: &Arc<Self>, bytes: usize) -> Held {
        let mut held = Held { connection: self.clone(), bytes: 0, is_suspected: true };
        held.resize(bytes);
        held
    }

    /// Whether it may keep memory while it is idle. That leaves half of all there is to those that are in use.
    pub fn may_keep_memory(&self) -> bool {
        self.all.held_bytes.load(Relaxed) <= self.all.max_bytes / 2
    }

    /// Whether it may take on memory that it could do without, and still be far from being cut.
    pub fn may_take_more(&self) -> bool {
        self.all.held_bytes.load(Relaxed) <= self.all.max_bytes / 4 * 3
    }

    pub fn is_strangers(&self) -> bool {
        self.place.standing.lock().tenant.is_none()
    }

    /// Whose turns it takes.
    pub fn account(&self) -> Account {
        let tenant = self.place.standing.lock().tenant.clone();
        let strangers = || self.all.memory.account().tenant.clone();
        Account { tenant: tenant.unwrap_or_else(strangers), database: self.name.clone() }
    }

    /// It speaks HTTP/2 or is a WebSocket, so its requests have tasks of their own.
    pub fn note_multiplexing(&self) {
        self.is_multiplexed.store(true, Relaxed);
    }

    pub fn is_multiplexed(&self) -> bool {
        self.is_multiplexed.load(Relaxed)
    }

    /// A token has been admitted on it.
    pub fn belongs_to(&self, tenant: &Tenant) {
        let mut standing = self.place.standing.lock();
        standing.tenant.get_or_insert_with(|| tenant.clone());
        let user = self.all.hasher.hash_one(tenant);
        if let Err(at @ ..USERS_KEPT) = standing.users.binary_search(&user) {
            standing.users.truncate(USERS_KEPT - 1);
            standing.users.insert(at, user);
        }
    }

    pub fn begin_request(self: &Arc<Self>) -> OpenRequest {
        self.note_use();
        self.place.requests.fetch_add(1, Relaxed);
        OpenRequest { unpaid: self.hold(0), paid: None }
    }

    /// Those whose replies have not been sent.
    pub fn requests(&self) -> usize {
        self.place.requests.load(Relaxed)
    }

    pub fn note_use(&self) {
        self.was_used.store(true, Relaxed);
    }

    /// For work that may take many minutes, and has time limits of its own.
    pub fn begin_transfer(&self) -> impl Send + use<> {
        self.transfers.clone()
    }

    /// For a body that has to wait before it is read.
    pub fn leave_body_unread(&self) -> impl Send + Sync + use<> {
        self.unread_bodies.clone()
    }

    pub fn unread_bodies(&self) -> usize {
        Arc::strong_count(&self.unread_bodies) - 1
    }

    /// Whether there has been any since the last call.
    pub fn take_use(&self) -> bool {
        self.was_used.swap(false, Relaxed) || Arc::strong_count(&self.transfers) > 1
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.all.remove(&mut self.all.open.lock(), self.id);
    }
}

/// Bytes that are charged to a connection until this is dropped.
pub struct Held {
    connection: Arc<Connection>,
    bytes: usize,
    is_suspected: bool,
}

impl Held {
    pub fn connection(&self) -> &Arc<Connection> {
        &self.connection
    }

    pub fn resize(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if bytes == before {
            return;
        }
        let Connection { all, place, .. } = &*self.connection;
        let mut standing = place.standing.lock();
        let of_all = if self.is_suspected {
            standing.suspected_bytes = standing.suspected_bytes + bytes - before;
            &all.suspected_bytes
        } else {
            let total = standing.memory.bytes() + bytes - before;
            standing.memory.resize(total);
            &all.held_bytes
        };
        if standing.is_open {
            of_all.fetch_add(bytes.wrapping_sub(before), Relaxed);
        }
        drop(standing);
        if bytes > before {
            all.make_room();
        }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// One request, from its head until its reply has been sent.
pub struct OpenRequest {
    unpaid: Held,
    paid: Option<Charge>,
}

impl OpenRequest {
    pub fn connection(&self) -> &Arc<Connection> {
        self.unpaid.connection()
    }

    pub fn charge_to(&mut self, holder: &Holder) -> Result<(), OverShare> {
        self.connection().belongs_to(&holder.account().tenant);
        match holder.try_charge_head() {
            Ok(paid) => self.paid = Some(paid),
            // Its connection pays for its head, and it waits for all else that its tenant is owed.
            Err(OverShare { cause: Cause::Owed(_), .. }) => {}
            Err(refusal) => return Err(refusal),
        }
        Ok(())
    }

    /// Charges its connection for it and for `more_bytes`, unless a tenant pays.
    pub fn hold(&mut self, more_bytes: usize) {
        if self.paid.is_none() {
            self.unpaid.resize(UNPAID_REQUEST_BYTES + more_bytes);
        }
    }

    /// Its head is not charged during a `wait` for a change, which has a charge of its own.
    pub async fn while_idle<T>(&mut self, wait: impl Future<Output = T>) -> T {
        self.paid.iter_mut().for_each(|paid| paid.resize(0));
        let ended = wait.await;
        self.paid.iter_mut().for_each(|paid| paid.resize(REQUEST_BYTES));
        ended
    }

    pub fn until_sent(mut self, reply: Reply) -> Reply {
        self.paid.iter_mut().for_each(|paid| paid.resize(REQUEST_BYTES));
        reply.map(|body| match body {
            Either::Left(whole) => {
                let whole = whole.into_inner().unwrap_or_default();
                self.hold(whole.len());
                Either::Left(Full::new(holding(whole, self)))
            }
            Either::Right(pieces) => {
                let pieces = pieces.inspect(move |_| _ = &self);
                Either::Right(StreamBody::new(pieces.boxed()))
            }
        })
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.connection().place.requests.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
pub mod tests {
    use std::net::Ipv4Addr;

    use roost_memory::Ledger;

    use super::*;
    use crate::base::reply::reply;

    fn holder(ledger: &Arc<Ledger>, name: &str) -> Holder {
        ledger.holder(&Account::own(&name.parse().unwrap()))
    }

    pub fn connections(ledger: &Arc<Ledger>, most: usize) -> impl Fn() -> Arc<Connection> + use<> {
        let all = Connections::new(most, holder(ledger, "connections"));
        move || all.add(Ipv4Addr::LOCALHOST.into(), 0)
    }

    fn count_cut(connections: &[Arc<Connection>]) -> usize {
        connections.iter().filter(|connection| connection.cut().is_cancelled()).count()
    }

    pub fn suspected_bytes(connection: &Connection) -> usize {
        connection.place.standing.lock().suspected_bytes
    }

    #[test]
    fn a_stranger_who_leaves_replies_unread_is_cut_and_a_busier_proxy_is_not() {
        let ledger = Ledger::new(256 << 20);
        let connect = connections(&ledger, 1000);
        let refuse = |connection: &Arc<Connection>| {
            connection.begin_request().until_sent(reply("text/plain", "no".into()))
        };
        let (proxy, strangers) = (connect(), Vec::from_iter((0..500).map(|_| connect())));
        let mut write = proxy.begin_request();
        write.charge_to(&holder(&ledger, "tenant")).unwrap();
        let mut unsent = Vec::from_iter(strangers.iter().cycle().take(500 * 32).map(refuse));
        assert_eq!(count_cut(&strangers), 0);
        unsent.extend((0..5000).map(|_| refuse(&proxy)));
        assert!(count_cut(&strangers) > 100 && !proxy.cut().is_cancelled());
        drop((unsent, write));
        assert_eq!(ledger.held_bytes(Use::Requests), 0);
    }

    #[test]
    fn what_is_only_suspected_gets_a_connection_cut_once_the_process_is_near_its_limit() {
        let ledger = Ledger::new(256 << 20);
        let connect = connections(&ledger, 1000);
        let [calm, greedy] = [(), ()].map(|()| connect());
        let _greedy = greedy.suspect(1 << 30);
        assert!(!greedy.cut().is_cancelled());
        ledger.handle_resident(500 << 20, 512 << 20);
        let _calm = calm.suspect(2 << 20);
        assert!(greedy.cut().is_cancelled() && !calm.cut().is_cancelled());
    }

    #[test]
    fn places_are_taken_from_the_oldest_stranger_and_then_from_the_largest_tenants_idle() {
        let connect = connections(&Ledger::new(1 << 30), 50);
        let of = |tenant: &str, count| {
            let admitted =
                |connection: &Arc<Connection>| connection.belongs_to(&tenant.parse().unwrap());
            Vec::from_iter((0..count).map(|_| connect()).inspect(admitted))
        };
        let (calm, busy) = (of("calm", 10), of("greedy", 5));
        let _under_way = Vec::from_iter(busy.iter().map(Connection::begin_request));
        let strangers = Vec::from_iter((0..100).map(|_| connect()));
        assert_eq!((count_cut(&strangers[..60]), count_cut(&strangers[70..])), (60, 0));
        let idle = of("greedy", 100);
        assert_eq!((count_cut(&calm), count_cut(&busy)), (0, 0));
        assert!(count_cut(&idle) > 60 && count_cut(&strangers) > 90);
    }

    #[test]
    fn a_tenant_that_fills_the_node_does_not_get_a_proxy_cut_by_using_it() {
        let connect = connections(&Ledger::new(1 << 30), 50);
        let busy = |tenants: &[&str]| {
            let connection = connect();
            tenants.iter().for_each(|tenant| connection.belongs_to(&tenant.parse().unwrap()));
            connection.begin_request()
        };
        let proxies = [busy(&["calm", "greedy"]), busy(&["greedy", "calm", "greedy"])];
        let _own = Vec::from_iter((0..100).map(|_| busy(&["greedy"])));
        assert!(proxies.iter().all(|proxy| !proxy.connection().cut().is_cancelled()));
    }

    #[test]
    fn nor_does_one_that_used_the_proxy_first_and_has_a_second_tenants_token() {
        let connect = connections(&Ledger::new(1 << 30), 50);
        let busy = |tenants: [&str; 2]| {
            let connection = connect();
            tenants.iter().for_each(|tenant| connection.belongs_to(&tenant.parse().unwrap()));
            connection.begin_request()
        };
        let proxy = busy(["greedy", "calm"]);
        let _own = Vec::from_iter((0..100).map(|_| busy(["greedy", "accomplice"])));
        assert!(!proxy.connection().cut().is_cancelled(), "the proxy was cut");
    }

    #[test]
    fn what_a_proxy_holds_does_not_get_its_first_tenants_own_connections_cut() {
        let connect = connections(&Ledger::new(64 << 20), 100);
        let (own, proxy) = (connect(), connect());
        for (connection, tenant) in [(&own, "calm"), (&proxy, "calm"), (&proxy, "greedy")] {
            connection.belongs_to(&tenant.parse().unwrap());
        }
        let _held = (own.hold(32 << 10), proxy.hold(64 << 20));
        assert!(proxy.cut().is_cancelled() && !own.cut().is_cancelled());
    }

    #[test]
    fn a_newcomers_handshake_outlasts_older_strangers_that_each_hold_less() {
        let connect = connections(&Ledger::new(64 << 20), 10_000);
        let mut idle = Vec::new();
        for _ in 0..1000 {
            idle.push(connect().hold(32 << 10));
            assert!(!connect().hold(64 << 10).connection().cut().is_cancelled());
        }
        assert!(idle[0].connection().cut().is_cancelled());
    }
}
