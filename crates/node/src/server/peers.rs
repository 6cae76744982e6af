//! Hands each message from a peer to the layer that it is for.

use std::time::Duration;

use bytes::Bytes;
use roost_format::index::Batch;
use roost_format::{Slot, Stored};
use roost_protocol::scheduler::cpu::Feedback;

use super::{Node, observe};
use crate::cluster::envelope::{Envelope, Reply};
use crate::cluster::messages::{Ending, Message, Pong};
use crate::cluster::{agenda, indexing, witness};
use crate::cluster::{dialling, envelope, membership, news, placement, probe, vouching};
use crate::database::{self, Origin, handover, succession};
use crate::failover::health;
use crate::runtime::tasks::unless;
use crate::world::{CallError, HangUp, Line, Runtime};

impl Node {
    pub async fn answer_peer(&self, envelope: Bytes, hang_up: HangUp) -> Bytes {
        let server = &self.0;
        let Envelope { from, to, message } = match envelope::open(&server.cluster, &envelope).await
        {
            Ok(opened) => opened,
            Err(refusal) => return refusal.into(),
        };
        let reply = match message {
            Message::Call(call) => {
                let (call, mut feedback) = (call.completed(), Feedback::default());
                let outcome = server
                    .service
                    .serve(to, &call, Origin::Peer(hang_up, from), &mut feedback)
                    .await;
                Reply::of(&Ending { clock: server.tasks.now(), feedback, outcome })
            }
            Message::News(news) => {
                // The rare cases are boxed, or every request's task would have room for them.
                let heard = Box::pin(membership::handle_news(&server.cluster, *news));
                server.tasks.within(server.config.patience, heard).await;
                Reply::of(&())
            }
            Message::LastPack(pack, head) => {
                server.service.backend.recovery_logs.expect(pack, &head, server.tasks.now());
                Reply::of(&())
            }
            Message::Abandoned(fork) => {
                database::forks::end_epoch_of(&server.service, &fork);
                Reply::of(&())
            }
            Message::Unanswered(_) => Reply::of(&()),
            Message::Tickets(news) => {
                Reply::of(&Box::pin(server.service.exchange(to, from, news)).await)
            }
            Message::Vouch(_, batch, _, digest) if batch.digest() != digest => Reply::of(&false),
            Message::Vouch(part, batch, is_hurried, _) => {
                let entered = vouching::handle_batch(&server.cluster, part, &batch, is_hurried);
                Reply::of(&Box::pin(entered).await)
            }
            Message::Index(batch) => {
                Reply::of(&Box::pin(indexing::handle_batch(&server.cluster, batch)).await)
            }
            Message::Remind(batch) => {
                let timers = Batch::decode(&batch).unwrap_or_default().timers;
                Reply::of(&server.cluster.agenda.remind(&server.cluster, timers))
            }
            Message::Due(wanted) => {
                let due = agenda::take_here(&server.cluster, &server.service.memory, &wanted);
                Reply::of(&unless(hang_up, Box::pin(due)).await.unwrap_or(Ok(None)))
            }
            Message::Unpin(forks) => {
                Reply::of(&Box::pin(database::forks::unpin_as_owner(&server.service, forks)).await)
            }
            Message::Strays { name, parts } => {
                let removed =
                    Box::pin(database::orphans::remove_as_owner(&server.service, &name, parts));
                Reply::of(
                    &server.tasks.within(server.config.patience, removed).await.unwrap_or(false),
                )
            }
            Message::Race(comparison) => {
                Reply::of(&Box::pin(health::run_for_a_peer(&server.failover, comparison)).await)
            }
            Message::StillSealing(term) => {
                Reply::of(&server.cluster.roster.note_sealer(term, server.tasks.now()))
            }
            Message::Reread(excerpt) => {
                Reply::of(&Box::pin(witness::answer(&server.cluster, excerpt)).await)
            }
            Message::TakeOver(term) => Reply::of(&health::take_over(&server.failover, term)),
            Message::Overdue { term, bytes } => {
                if let Some(peer) = server.cluster.roster.peer(term) {
                    probe::note_lost(&server.cluster, &peer, bytes);
                }
                Reply::of(&())
            }
            Message::Ping { padding } => {
                dialling::note_ping(&server.cluster, from);
                let term = server.service.term();
                let placement_revision = server.cluster.roster.placement().revision;
                Reply::of(&Pong {
                    placement_revision,
                    offer: (term.as_ref()).and_then(|term| term.offer(placement_revision)),
                    gate_wait: term.as_ref().and_then(|term| term.gate_wait()),
                    term: term.as_ref().map(|term| term.id),
                    landed_to: term.as_ref().map_or(Slot(0), |term| term.wal.log.landed_to()),
                    waits_for_room: server.failover.health.is_trouble_shared(server.tasks.now())
                        && term.as_ref().is_some_and(|term| term.wal.log.room() == 0),
                    has_read_lease: term.is_some_and(|term| term.wal.log.has_read_lease()),
                    is_strained: server.failover.health.is_strained(server.tasks.now()),
                    gave_up: server.failover.health.gave_up(),
                    padding,
                    stance: server.cluster.stance(),
                })
            }
            Message::Report(question) => Reply::of(&observe::report(server, question)),
            Message::Usage(only) => Reply::of(&observe::report_usage(server, only.as_ref())),
            Message::Rules(rules) => {
                server.policy.learn_rules(*rules);
                Reply::of(&())
            }
            Message::Revoking(revocation) => {
                server.policy.handle_announcement(revocation);
                Reply::of(&())
            }
            Message::RulesAfter(revision) => Reply::of(&server.policy.rules_after(revision)),
            Message::Permits { tenant, per_s } => {
                Reply::of(&server.policy.permits.grant(&tenant, per_s, server.tasks.now()))
            }
            Message::Crashes(news) => {
                server.policy.learn_crashes(news);
                Reply::of(&())
            }
            Message::Placement(theirs) => {
                Reply::of(&placement::handle_copy(&server.cluster, theirs))
            }
            Message::Warm(wanted) => {
                Reply::of(&Box::pin(handover::handle_warm(&server.service, to, &wanted)).await)
            }
            Message::Claim(tenant, released) => {
                Reply::of(&handover::handle_claim(&server.service, to, tenant, *released))
            }
            Message::Ending { term, packs } => {
                let ready = succession::handle_ending(&server.service, term, packs, term == from);
                Reply::of(&Box::pin(ready).await)
            }
            Message::WallClock => {
                Reply::of(&roost_format::Timestamp::from(server.tasks.wall_clock()))
            }
            Message::Holds(name) => Reply::of(&server.service.holds(&name)),
            Message::LastEpoch(name) => Reply::of(&server.service.tell_last_epoch(to, from, name)),
            Message::Carry(parcel) => {
                let carried = unless(hang_up, Box::pin(server.store.carry(*parcel)));
                let won = server.tasks.within(server.config.patience, carried).await;
                Reply::of(&won.flatten().flatten())
            }
            // A node that is not serving may have missed a seal, so it confirms no read.
            Message::Silent(term) if term == from && !server.service.is_serving() => {
                Reply::of(&None::<Duration>)
            }
            Message::Silent(term) => {
                Reply::of(&server.cluster.roster.silence_of(term, server.tasks.now()))
            }
            // A node without a term is told of no seal.
            Message::Summarize(terms) => {
                let terms = if server.service.term().is_some_and(|it| !it.tasks.has_ended()) {
                    &terms[..]
                } else {
                    &[]
                };
                Reply::of(&membership::summarize(&server.cluster, terms))
            }
            Message::Spread { news, to } => {
                Reply::of(&Box::pin(news::spread(&server.cluster, news, to)).await)
            }
            Message::Bulletin(items) => {
                let messages = items.iter().filter_map(news::read_item);
                messages.for_each(|message| self.hear(Envelope { from, to, message }));
                Reply::of(&())
            }
            Message::Relay { address, envelope } => {
                let answer =
                    unless(hang_up, envelope::relay(&server.cluster, &address, envelope)).await;
                Reply::of(&answer.unwrap_or(Err(CallError::Broken)))
            }
        };
        reply.into()
    }

    /// For the network, which alone knows how many bytes a message took on its way.
    pub fn peer_bytes_counter(&self) -> impl Fn(usize) + Send + Sync + use<> {
        let counter = self.0.metrics.peer_bytes.clone();
        move |bytes| counter.inc_by(bytes as u64)
    }

    /// Acts on a message as if it had come by itself, and drops the answer.
    fn hear(&self, envelope: Envelope) {
        let (node, (line, hang_up)) = (self.clone(), Line::open());
        self.0.tasks.spawn(Runtime::Requests, async move {
            node.answer_peer(envelope.into(), hang_up).await;
            drop(line);
        });
    }
}
