//! The state of this stage, and the two checks that its routes share.

use futures::future::try_join;
use roost_format::DatabaseName;
use roost_node::{Account, Node};

use super::errors::Errors;
use crate::base::access::Access;
use crate::base::problem::Problem;

pub struct Routes {
    pub node: Node,
    pub errors: Errors,
}

impl Routes {
    pub fn new(node: Node) -> Self {
        Self { node, errors: Errors::default() }
    }

    /// Comes after a request's last wait for its client, which may have taken a minute.
    pub async fn confirm(
        &self,
        access: &Access,
        database: Option<&DatabaseName>,
    ) -> Result<(), Problem> {
        self.node.until_rules_are_fresh().await;
        Ok(access.stands(&self.node, database)?)
    }

    /// Counts a request against its tenant's rate, while `read` reads its body.
    pub async fn count_while<T>(
        &self,
        account: &Account,
        read: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let counted = async { Ok(self.node.count_request(account).await?) };
        Ok(try_join(counted, read).await?.1)
    }
}
