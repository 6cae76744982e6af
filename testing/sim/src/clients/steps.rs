//! Interactive transactions that write nothing, begun and ended in each way that a client can.

use std::time::Duration;

use roost_format::DatabaseName;

use super::sql::{self, Reply};
use super::{Answered, Began, Clients, Manner};

impl Clients {
    /// What a provisional step shows is checked when the transaction's end succeeds, and any other's at once.
    pub async fn look_around(
        &self,
        name: &DatabaseName,
        pause: Duration,
        manner: Manner,
    ) -> Option<()> {
        let (sim, dice) = (self.sim(), self.sim().dice());
        let has_lock = manner.provisional || dice.chance(0.5);
        let begin = if has_lock { "BEGIN IMMEDIATE" } else { "BEGIN" };
        let (mut steps, mut baton) = (vec![begin.to_owned()], None);
        let mut began = self.begin(name);
        if dice.chance(0.5) {
            let bare = self.request(name, sql::body(None, &[steps.remove(0)], false), manner);
            let begun = Reply::parse(&self.send(&bare, manner).await.ok()?);
            self.has_succeeded(name, &begun).then_some(())?;
            baton = begun.baton;
            // Only a deferred transaction has yet to take its snapshot.
            began = if has_lock { began } else { self.begin(name) };
        }
        steps.push(sql::select_state(false));
        let read = self.request(name, sql::body(baton.as_deref(), &steps, false), manner);
        let read = Reply::parse(&self.send(&read, manner).await.ok()?);
        if !read.is_provisional {
            self.observe(name, began, &read)?;
        }
        sim.sleep(pause).await;

        let end = dice.pick(&[Some("COMMIT"), Some("ROLLBACK"), None]);
        let body = match end {
            Some(end) => sql::body(read.baton.as_deref(), &[end.to_owned()], true),
            None => sql::close(read.baton.as_deref()?),
        };
        let (request, first_sent) = (self.request(name, body, manner), sim.now());
        let reply = self.send(&request, manner).await.ok()?;
        self.has_succeeded(name, &Reply::parse(&reply)).then_some(())?;
        if read.is_provisional {
            // Only the owner that gave the steps can vouch for them.
            self.observe(name, Began { at: first_sent, ..began }, &read);
            sim.reach("client: a provisional transaction stood");
        }
        if has_lock && end == Some("COMMIT") {
            self.answered.lock().push(Answered { first_sent, request, reply });
        }
        Some(())
    }
}
