//! Admitting one call from a WebSocket.

use bytes::Bytes;
use roost_memory::{Holder, Use};
use roost_node::{Course, Failure, Node, Request};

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
    let is_step = Course::of(&request.body) == Course::Step;
    body::hold(holder, node.request(request).await?, is_step)
}
