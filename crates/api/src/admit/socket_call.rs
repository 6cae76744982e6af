//! Admitting one call from a WebSocket.

use bytes::Bytes;
use roost_node::{Failure, Node, Request, shows_a_step};
use roost_protocol::scheduler::memory::{Holder, Use};

use crate::base::body;

/// Charges the call and its reply to `holder`, counts it against its tenant's rate, and runs it.
/// A release lets go of a transaction, so it is not counted and no rate refuses it.
pub async fn run(
    node: &Node,
    holder: &Holder,
    request: Request,
    is_release: bool,
) -> Result<Bytes, Failure> {
    let _body = holder.charge(Use::Requests, request.body.len());
    if !is_release {
        node.count_request(holder.account()).await?;
    }
    let is_step = shows_a_step(&request.body);
    body::hold(holder, node.request(request).await?, is_step)
}
