//! Sharing a term's list of GC intents among the tenants that import or fork.
//!
//! An upload that is refused or abandoned keeps its place in the list for minutes, at no cost to its
//! sender. So uploads have only half of the list, and the tenants that hold most of that are refused.

use roost_protocol::scheduler::Account;

use crate::request::Failure;
use crate::timeline::{GcIntent, Writer};

/// A tenant's uploads may have one place in the list for each so many that are left for uploads.
const FREE_PER_UPLOAD: usize = 4;

/// The right to upload layers of the account's database.
pub(crate) async fn begin(writer: &Writer, account: &Account) -> Result<GcIntent, Failure> {
    let has_room = |uploaders: &[&Account]| {
        let free = (writer.backend.config.max_gc_intents / 2).saturating_sub(uploaders.len());
        let own = uploaders.iter().filter(|it| it.tenant == account.tenant).count();
        own * FREE_PER_UPLOAD < free
    };
    let why = "Too many of this tenant's imports and forks have not been cleared up yet";
    writer.gc.begin_upload(account, has_room).await.ok_or_else(|| Failure::overloaded(why))
}
