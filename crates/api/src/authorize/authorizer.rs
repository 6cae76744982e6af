//! The state of this stage, which HTTP requests and WebSockets share.

use std::sync::Arc;

use roost_node::Node;
use tokio::sync::watch;

use super::guard::Guard;
use super::origins::Origin;
use crate::admit::admission::Admission;

pub struct Authorizer {
    pub node: Node,
    /// It changes now and then while a tenant waits for memory.
    pub deficit: watch::Sender<()>,
    pub(super) guard: Guard,
    pub(super) origins: Vec<Arc<Origin>>,
    pub(super) admission: Admission,
}

impl Authorizer {
    pub fn new(node: Node, guard: Guard, origins: Vec<Origin>) -> Self {
        if let Guard::Tokens(verifier) = &guard {
            let verifier = verifier.clone();
            node.follow_keys(move |signer| verifier.was_removed(signer));
        }
        let origins = origins.into_iter().map(Arc::new).collect();
        let admission = Admission::new(node.clone());
        Self { node, deficit: watch::Sender::default(), guard, origins, admission }
    }
}
