//! A second check on quick reads, which uses no clock: a peer confirms that it knows of no seal of this term.
//!
//! A read lease is measured on this node's clock. If a hypervisor pauses the machine and hides the
//! pause, the node wakes with a lease that looks fresh, although its term may be sealed and its
//! databases changed by their next owners. But a seal is announced to every peer as it begins, well
//! before a successor can write. So a peer that knows of no seal, at a moment after a read arrived,
//! shows that the read is fresh, unless that peer was cut off from the announcement.
//!
//! A peer that forwards a read has made this check by sending it. For any other read the owner asks
//! its watcher, and the reads that are waiting share one question.
//!
//! A confirmation never replaces the lease, so the check can only delay a read, and never allow one.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roost_breaks::broken;
use tokio::sync::Notify;

use super::Wal;
use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::cluster::roster::Peer;
use crate::runtime::tasks::{unless, until};
use crate::world::{CallError, Instant};

/// A question that is not answered in this time is put to the next peer in line as well.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(25);
/// Questions go round so many peers. Any other would need a new connection, whose answer would be late in its turn.
const PEERS_IN_LINE: usize = 6;
/// A read that no peer has confirmed in this time calls for a witness, which settles it too.
/// That covers a pause during which every peer that this node knew was restarted.
const ASK_BUCKET_AFTER: Duration = Duration::from_millis(75);
/// After this long the lease alone decides, if the peers have only been silent.
const LONGEST_WAIT: Duration = Duration::from_millis(300);
/// How long peers that did not answer are passed over. The watcher is preferred because it is
/// usually the sealer, and so needs no announcement.
const PASSED_OVER_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Confirmations {
    questions: Mutex<Questions>,
    wanted: Notify,
    answered: Notify,
}

/// Questions are numbered from one. Only the highest number of each kind is kept.
#[derive(Default)]
struct Questions {
    wanted: u64,
    /// When the last read that wants an answer will stop waiting for it.
    wanted_until: Instant,
    sent: u64,
    answered: u64,
    /// Answered by a peer that does not know this term to be open.
    doubted: u64,
    /// Put to a peer that has stopped or been restarted, perhaps after it sealed this term.
    refused: u64,
}

impl Wal {
    /// Returns once there is evidence that this term was unsealed at some moment after the call, or
    /// once nobody has answered for [`LONGEST_WAIT`]. It never returns if a peer knows of a seal that
    /// has fenced the log: the term ends instead.
    pub async fn confirm_unsealed(&self) {
        if is_the_lease_under_test() || !self.has_peers() {
            return;
        }
        let Confirmations { questions, wanted, answered } = &self.confirmations;
        // A question that is already in flight may have been answered before the read arrived.
        let number = {
            let mut questions = questions.lock();
            questions.wanted = questions.sent + 1;
            questions.wanted_until = self.tasks.now() + LONGEST_WAIT;
            questions.wanted
        };
        wanted.notify_waiters();
        let answer = || until(answered, || (questions.lock().answered >= number).then_some(()));
        let witness = || self.log.until_leased(self.log.need_read_lease(true));
        if self.tasks.within(ASK_BUCKET_AFTER, answer()).await.is_none() {
            let either = unless(witness(), answer());
            if self.tasks.within(LONGEST_WAIT - ASK_BUCKET_AFTER, either).await.is_none() {
                if questions.lock().refused >= number {
                    return witness().await;
                }
                self.cluster.metrics.unconfirmed_reads.inc();
            }
        }
        // The peer may only be behind the news, so the bucket decides.
        if questions.lock().doubted >= number {
            witness().await;
        }
    }

    fn has_peers(&self) -> bool {
        self.cluster.roster.view().peers.iter().any(|peer| self.is_another_node(peer))
    }

    fn is_another_node(&self, peer: &Peer) -> bool {
        peer.member.address != self.cluster.config.address
    }

    /// The peer at `rank` in the line of those who would seal this term, going round if need be.
    fn peer_in_line(&self, rank: usize) -> Option<Arc<Peer>> {
        let view = self.cluster.roster.view();
        let mut line =
            view.following(self.id).filter(|peer| self.is_another_node(peer)).take(PEERS_IN_LINE);
        line.nth(rank.checked_rem(line.clone().count())?).cloned()
    }

    async fn ask_peer(&self, peer: Arc<Peer>, number: u64) {
        self.cluster.metrics.read_questions.inc();
        let (relay, question) = (peer.route().relay, Message::Silent(self.id));
        let asked =
            ask::<Option<Duration>>(&self.cluster, &peer.member, relay.as_deref(), &question);
        let answer = self.tasks.within(LONGEST_WAIT, asked).await;
        let mut questions = self.confirmations.questions.lock();
        if let Some(Err(CallError::Refused | CallError::Replaced)) = answer {
            questions.refused = questions.refused.max(number);
        }
        let Some(Ok(heard)) = answer else { return };
        questions.answered = questions.answered.max(number);
        if heard.is_none() {
            questions.doubted = questions.doubted.max(number);
        }
        drop(questions);
        self.confirmations.answered.notify_waiters();
    }
}

/// Asks the questions that reads wait for. Only one is in flight, unless its answer is late.
pub(super) async fn keep_asking(wal: Arc<Wal>) {
    let Confirmations { questions, wanted, answered } = &wal.confirmations;
    let mut in_flight = FuturesUnordered::new();
    let (mut rank, mut passed_over_at) = (0, wal.tasks.now());
    loop {
        let next_number = until(wanted, || {
            let mut questions = questions.lock();
            let is_wanted =
                questions.wanted > questions.answered && wal.tasks.now() < questions.wanted_until;
            is_wanted.then(|| {
                questions.sent += 1;
                questions.sent
            })
        });
        let number = beside(&mut in_flight, next_number).await;
        let began = wal.tasks.now();
        if began - passed_over_at >= PASSED_OVER_FOR {
            rank = 0;
        }
        in_flight.extend(wal.peer_in_line(rank).map(|peer| wal.ask_peer(peer, number)));
        let answer = until(answered, || (questions.lock().answered >= number).then_some(()));
        let late_after = (wal.cluster.usual_answer() * 2).clamp(ASK_NEXT_AFTER, LONGEST_WAIT / 3);
        if beside(&mut in_flight, wal.tasks.within(late_after, answer)).await.is_none() {
            (rank, passed_over_at) = (rank + 1, began);
        }
    }
}

/// Runs `work`, and meanwhile lets the questions in flight make progress.
async fn beside<T>(
    in_flight: &mut FuturesUnordered<impl Future>,
    work: impl Future<Output = T>,
) -> T {
    let progress = async {
        in_flight.count().await;
        std::future::pending::<()>().await;
    };
    unless(progress, work).await.expect("making progress never ends")
}

/// A confirmation would hide most of what these deliberate bugs do to the lease.
fn is_the_lease_under_test() -> bool {
    broken!(NoReadLease)
        || broken!(NoWaitForReadLeases)
        || broken!(ShortWait)
        || broken!(TheLeaseIsNotStretched)
        || broken!(AnUnwellNodeKeepsItsGateOpen)
        || broken!(StrictReadsTrustTheClock)
}
