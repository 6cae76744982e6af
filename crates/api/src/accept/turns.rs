//! Clients take turns at being read, so that none can fill the runtime's own queue.
//!
//! That queue is served in order, and peers' pings and every tenant's requests pass through it at each
//! of their steps. So the work that a client can cause at will has a budget, as SQL has, in a
//! [`CpuQueue`] of its own. That is fair by tenant and then by connection. The work is: a handshake,
//! reading a connection, beginning a request, and whatever a connection wakes a request for, which may
//! be 100,000 of them at once if it closes.
//!
//! A request that the *node* wakes never waits here. It may have been handed a turn at SQL or a lock,
//! and would hold that through its tenant's whole backlog.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::task::AtomicWaker;
use parking_lot::{Mutex, MutexGuard};
use roost_node::long_wait;
use roost_protocol::scheduler::cpu::CpuQueue;
use roost_protocol::scheduler::tuning::cpu::{READING_PER_THREAD, REQUEST_STEP, SLICE};
use roost_protocol::scheduler::{Account, End, Waiter};

use crate::base::connections::Connection;

thread_local! {
    /// Whether a multiplexed connection is running, so that whatever is woken now is its client's doing.
    static IS_READING: Cell<bool> = const { Cell::new(false) };
}

pub struct Turns(Mutex<CpuQueue<Waiting>>);

struct Waiting(oneshot::Sender<Turn>);

impl Waiter for Waiting {
    fn is_gone(&self) -> bool {
        self.0.is_canceled()
    }
}

/// The time that is reserved for one poll, if that had to wait. It is given back unless it is used.
#[derive(Default)]
struct Turn(Option<(Arc<Turns>, Duration)>);

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some((turns, time)) = self.0.take() {
            turns.refund(time);
        }
    }
}

/// One task's place in the queue, while it has one.
type Queued = Option<oneshot::Receiver<Turn>>;

impl Turns {
    pub fn new(threads: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(CpuQueue::with_budget(READING_PER_THREAD * threads as u32))))
    }

    /// Runs a connection's handshake, its HTTP or its WebSocket.
    pub async fn read<T>(
        self: &Arc<Self>,
        connection: &Connection,
        work: Pin<Box<impl Future<Output = T>>>,
    ) -> T {
        let (mut reader, mut queued) = (Reader { connection, work: Some(work) }, None);
        poll_fn(|context| {
            // HTTP/1 runs its one request in the connection's own task.
            if !connection.is_multiplexed() && connection.requests() > 0 {
                queued = None;
                return reader.poll(context);
            }
            let turn = ready!(self.poll_turn(&mut queued, &connection.account(), SLICE, context));
            let began = Instant::now();
            let polled = reader.poll(context);
            // It may only now have shown whose it is.
            self.end_turn(turn, &connection.account(), began.elapsed());
            polled
        })
        .await
    }

    /// Runs the task of one HTTP/2 request.
    async fn answer(self: Arc<Self>, account: Account, work: impl Future<Output = ()> + Unpin) {
        let (mut work, mut queued, cause) = (work, None, Arc::new(Cause::default()));
        let waker = Waker::from(cause.clone());
        poll_fn(|context| {
            cause.task.register(context.waker());
            let mut poll = || work.poll_unpin(&mut Context::from_waker(&waker));
            if cause.is_the_node.swap(false, Ordering::AcqRel) {
                queued = None;
                return poll();
            }
            let turn = ready!(self.poll_turn(&mut queued, &account, REQUEST_STEP, context));
            let began = Instant::now();
            let polled = poll();
            self.end_turn(turn, &account, began.elapsed());
            polled
        })
        .await;
    }

    fn poll_turn(
        self: &Arc<Self>,
        queued: &mut Queued,
        account: &Account,
        expected: Duration,
        context: &mut Context<'_>,
    ) -> Poll<Turn> {
        let place = match queued {
            Some(place) => place,
            None => {
                let mut queue = self.0.lock();
                if queue.is_free() {
                    return Poll::Ready(Turn::default());
                }
                let (sender, place) = oneshot::channel();
                queue.push(account, End::Back, expected, Waiting(sender));
                self.give_turns(queue);
                queued.insert(place)
            }
        };
        let turn = ready!(place.poll_unpin(context)).expect("its waiter is not gone");
        *queued = None;
        Poll::Ready(turn)
    }

    fn end_turn(self: &Arc<Self>, mut turn: Turn, account: &Account, took: Duration) {
        let reserved = turn.0.take().map_or(Duration::ZERO, |(_, time)| time);
        let mut queue = self.0.lock();
        let refund = queue.handle_ran(account, reserved, took);
        self.give_turns(queue);
        if let Some(time) = refund {
            let turns = self.clone();
            tokio::spawn(async move {
                // Behind the tasks that are ready, and a look at the sockets.
                tokio::task::yield_now().await;
                turns.refund(time);
            });
        }
    }

    fn refund(self: &Arc<Self>, time: Duration) {
        let mut queue = self.0.lock();
        queue.handle_refund(time);
        self.give_turns(queue);
    }

    fn give_turns(self: &Arc<Self>, mut queue: MutexGuard<'_, CpuQueue<Waiting>>) {
        let due: Vec<_> = std::iter::from_fn(|| queue.next_turn()).collect();
        drop(queue);
        for (Waiting(sender), time) in due {
            drop(sender.send(Turn(Some((self.clone(), time)))));
        }
    }
}

/// A connection's work. Dropping it wakes its requests just as polling it may.
struct Reader<'a, W> {
    connection: &'a Connection,
    work: Option<Pin<Box<W>>>,
}

impl<W: Future> Reader<'_, W> {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<W::Output> {
        let work = self.work.as_mut().expect("present until dropped");
        as_the_client(self.connection.is_multiplexed(), || work.poll_unpin(context))
    }
}

impl<W> Drop for Reader<'_, W> {
    fn drop(&mut self) {
        as_the_client(self.connection.is_multiplexed(), || self.work = None);
    }
}

/// The requests that `act` wakes, if they have tasks of their own, then wait for turns.
pub fn as_the_client<T>(is_multiplexed: bool, act: impl FnOnce() -> T) -> T {
    IS_READING.set(is_multiplexed);
    let result = act();
    IS_READING.set(false);
    result
}

/// Wakes a request's task, and notes who did.
#[derive(Default)]
struct Cause {
    task: AtomicWaker,
    is_the_node: AtomicBool,
}

impl Wake for Cause {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.is_the_node.fetch_or(!IS_READING.get(), Ordering::AcqRel);
        self.task.wake();
    }
}

/// Gives each of an HTTP/2 connection's requests its task.
#[derive(Clone)]
pub struct Executor(pub Arc<Turns>, pub Arc<Connection>);

impl Executor {
    pub fn execute(&self, work: impl Future<Output = ()> + Send + 'static) {
        // The request has just been admitted, so the connection is its tenant's.
        let Self(turns, connection) = self;
        tokio::spawn(turns.clone().answer(connection.account(), long_wait(work)));
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::atomic::AtomicUsize;

    use roost_memory::Ledger;
    use tokio::task::yield_now;

    use super::*;
    use crate::base::connections::tests::connections;

    /// A poll is charged 10 µs at the least, so on any machine a tenth of these is several budgets.
    const FLOOD: usize = 50_000;

    fn executors() -> [Executor; 2] {
        let (turns, connect) = (Turns::new(1), connections(&Ledger::new(1 << 30), 10));
        ["greedy", "calm"].map(|tenant| {
            let connection = connect();
            connection.belongs_to(&tenant.parse().unwrap());
            connection.note_multiplexing();
            Executor(turns.clone(), connection)
        })
    }

    #[derive(Clone, Default)]
    struct Count(Arc<AtomicUsize>);

    impl Count {
        fn add(&self) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }

        fn get(&self) -> usize {
            self.0.load(Ordering::Relaxed)
        }

        async fn until_all(&self) {
            while self.get() < FLOOD {
                yield_now().await;
            }
        }

        /// What it is when a task that is spawned now has run, as for a ping, and then a request.
        async fn after_a_ping_and_a_request(&self, calm: &Executor) -> usize {
            tokio::spawn(async {}).await.unwrap();
            let (count, (sender, seen)) = (self.clone(), oneshot::channel());
            calm.execute(async move { sender.send(count.get()).unwrap() });
            seen.await.unwrap()
        }
    }

    #[tokio::test]
    async fn neither_a_ping_nor_another_tenant_waits_for_a_flood_to_begin() {
        let ([greedy, calm], begun) = (executors(), Count::default());
        for begun in std::iter::repeat_n(begun.clone(), FLOOD) {
            greedy.execute(async move { begun.add() });
        }
        assert!(begun.after_a_ping_and_a_request(&calm).await < FLOOD / 10);
        begun.until_all().await;
    }

    #[tokio::test]
    async fn nor_for_the_requests_of_a_closed_connection_to_end() {
        let ([greedy, calm], begun, ended) = (executors(), Count::default(), Count::default());
        let streams = Vec::from_iter((0..FLOOD).map(|_| {
            let (begun, ended) = (begun.clone(), ended.clone());
            let (stream, closed) = oneshot::channel::<()>();
            greedy.execute(async move {
                begun.add();
                closed.await.ok();
                ended.add();
            });
            stream
        }));
        begun.until_all().await;
        let http = Box::pin(pending::<()>().map(move |()| drop(streams)));
        assert!(greedy.0.read(&greedy.1, http).now_or_never().is_none());
        assert!(ended.after_a_ping_and_a_request(&calm).await < FLOOD / 10);
        ended.until_all().await;
    }

    #[tokio::test]
    async fn a_request_that_the_node_wakes_does_not_wait_for_its_own_tenants_flood() {
        let ([greedy, _], begun) = (executors(), Count::default());
        let ((grant, granted), (sender, seen)) = (oneshot::channel(), oneshot::channel());
        let count = begun.clone();
        greedy.execute(granted.map(move |_| sender.send(count.get()).unwrap()));
        for begun in std::iter::repeat_n(begun.clone(), FLOOD) {
            greedy.execute(async move { begun.add() });
        }
        tokio::spawn(async { grant.send(()) });
        assert!(seen.await.unwrap() < FLOOD / 10);
    }
}
