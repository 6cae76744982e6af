//! Takes a client's request to the entity's owner, and holds on to it through a failover.

use std::sync::Arc;
use std::time::Duration;

use super::messages::{Addressee, Call, Message, Outcome, Work, decode, encode};
use super::roster::Peer;
use crate::node::Shared;
use crate::request::Failure;
use crate::tasks::unless;
use crate::world::CallError;
use roost_format::EntityName;

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// One request's way through the fleet.
struct Journey<'a> {
    node: &'a Arc<Shared>,
    call: Call,
    /// Where the home sent us, if it did.
    owner: Option<Arc<Peer>>,
    /// Once an attempt has ended in doubt, no refusal may be passed on as "not executed".
    in_doubt: bool,
    attempt_under_way: bool,
    last_refusal: Option<Failure>,
}

/// Ends with a reply or a description. Every attempt bears the same key, so at most one applies.
pub(crate) async fn route(
    node: &Arc<Shared>,
    name: EntityName,
    work: Work,
) -> Result<Outcome, Failure> {
    let mut journey = Journey {
        node,
        call: Call { name, work, addressee: Addressee::Home { not: None } },
        owner: None,
        in_doubt: false,
        attempt_under_way: false,
        last_refusal: None,
    };
    match node.tasks.within(node.config.patience, journey.travel()).await {
        Some(Ok(outcome)) => Ok(outcome),
        Some(Err(failure)) if !journey.in_doubt => Err(failure),
        None if !journey.in_doubt && !journey.attempt_under_way => Err(journey
            .last_refusal
            .unwrap_or_else(|| Failure::retry("The database's owner could not be reached"))),
        _ => Err(Failure::unknown("The database's owner did not answer in time")),
    }
}

impl Journey<'_> {
    async fn travel(&mut self) -> Result<Outcome, Failure> {
        let mut pause = FIRST_PAUSE;
        loop {
            let roster_changed = self.node.roster.changed.notified();
            let home = || self.node.roster.view().home(&self.call.name).cloned();
            if let Some(peer) = self.owner.take().or_else(home) {
                match self.attempt(&peer).await {
                    Outcome::OwnedBy(term) if self.call.addressee != Addressee::Owner => {
                        self.owner = self.node.peer(term).await;
                        self.call.addressee = match self.owner {
                            Some(_) => Addressee::Owner,
                            None => Addressee::Home { not: Some(term) },
                        };
                        if self.owner.is_some() {
                            continue;
                        }
                    }
                    Outcome::Failed(Failure::OutcomeUnknown(_)) => self.in_doubt = true,
                    Outcome::Failed(refusal @ Failure::Retry(_)) => {
                        self.last_refusal = Some(refusal);
                    }
                    Outcome::Failed(Failure::Overloaded(_)) if self.in_doubt => {}
                    Outcome::Failed(failure) => return Err(failure),
                    Outcome::OwnedBy(_) | Outcome::NotOwner | Outcome::TermOver => {}
                    done @ (Outcome::Reply(_) | Outcome::Described(_)) => return Ok(done),
                }
                if self.call.addressee == Addressee::Owner {
                    self.call.addressee = Addressee::Home { not: Some(peer.member.term) };
                }
            }
            unless(roster_changed, self.node.tasks.sleep_about(pause)).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    async fn attempt(&mut self, peer: &Peer) -> Outcome {
        let (to, call) = (peer.member.term, self.call.clone());
        self.attempt_under_way = true;
        let outcome = if peer.member.address == self.node.config.address {
            self.node.serve(to, call).await
        } else {
            let sent =
                self.node.network.call(&peer.member.address, encode(&Message::Call { to, call }));
            let doubt = || Outcome::Failed(Failure::unknown("The database's owner was lost"));
            match unless(peer.over.cancelled(), sent).await {
                Some(Ok(answer)) => decode(&answer).unwrap_or_else(doubt),
                Some(Err(CallError::Refused | CallError::NotSent)) => Outcome::TermOver,
                Some(Err(CallError::Broken)) | None => doubt(),
            }
        };
        self.attempt_under_way = false;
        outcome
    }
}
