//! Hands a job to the route that does it.

use hyper::body::Body as _;
use roost_node::Failure;

use super::routes::Routes;
use crate::base::body::{self, RequestBody};
use crate::base::connections::OpenRequest;
use crate::base::job::Job;
use crate::base::problem::Problem;
use crate::base::reply::Reply;

impl Routes {
    pub async fn run(
        &self,
        job: Job,
        body: &mut RequestBody,
        open: &mut OpenRequest,
    ) -> Result<Reply, Problem> {
        if !(job.takes_a_body() || body.is_end_stream()) {
            Box::pin(body::read_nothing(body)).await?;
        }
        let connection = open.connection();
        let answer = match job {
            Job::Answered(reply) => Ok(reply),
            Job::Sql(pass, head) => self.hrana(pass, head, body, connection).await,
            // Boxed, so that its size is not added to that of every request's task.
            Job::Tail(pass, endpoint, wait, read) => {
                Box::pin(self.tail(pass, (endpoint, wait, read), body, open)).await
            }
            Job::Describe(pass, wait, read) => {
                Box::pin(self.describe(pass, wait, read, open)).await
            }
            Job::History(pass, read) => Box::pin(self.history(pass, read)).await,
            Job::LeaseState(pass, name, read) => {
                Box::pin(self.lease_state(pass, &name, read)).await
            }
            Job::Lease(pass, key) => Box::pin(self.lease(pass, key, body, connection)).await,
            Job::Settle(pass, key) => Box::pin(self.settle(pass, &key)).await,
            Job::Restore(pass, key) => {
                Box::pin(self.restore(pass, key.as_deref(), body, connection)).await
            }
            Job::Whole(pass, operation, key) => {
                Box::pin(self.whole(pass, operation, key.as_deref(), body, connection)).await
            }
            Job::Changes(pass, query) => Box::pin(self.changes(pass, *query, open)).await,
            Job::Due(pass, query) => Box::pin(self.due(pass, *query, open)).await,
            Job::Fleet(access, route, head) => {
                Box::pin(self.about_fleet(&access, route, &head, body, connection)).await
            }
        };
        answer.map_err(|problem| match problem {
            Problem::Node(Failure::Damaged(why)) => {
                Failure::Damaged(self.node.respell(&why)).into()
            }
            other => other,
        })
    }
}
