//! `policy` in format 1, where the evidence of a crash named no tenant.

use serde::Deserialize;

use super::decode;
use crate::{
    Activity, Crash, CrashId, CrashState, Damage, DatabaseName, Evidence, PolicyRecord, Rules,
    Sender, Stored,
};

#[derive(Deserialize)]
struct StoredCrash {
    id: CrashId,
    node: String,
    at_ms: u64,
    sender: Sender,
    read_only: bool,
    database: DatabaseName,
    activity: Activity,
    state: CrashState,
}

pub fn policy_record(bytes: &[u8]) -> Result<PolicyRecord, Damage> {
    let (crashes, rules): (Vec<StoredCrash>, Rules) = decode(PolicyRecord::KIND, bytes)?;
    let convert =
        |StoredCrash { id, node, at_ms, sender, read_only, database, activity, state }| {
            let evidence = Evidence { sender, tenant: None, read_only, database, activity };
            Crash { id, node, at_ms, evidence, state }
        };
    Ok(PolicyRecord { crashes: crashes.into_iter().map(convert).collect(), rules })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Fingerprint, TokenId};

    #[test]
    fn a_crash_that_b536d18_encoded_is_kept() {
        let stored =
            b"plcy\x01\x01\x07\x02n0\xe8\x07\0\x01\x01\x01\x01\x01\x01\x01\x01\x01\x05notes\
            \x02\t\x01\0\0\0\0qFn\x93";
        let evidence = Evidence {
            sender: Sender::Token(TokenId([1; 8])),
            tenant: None,
            read_only: true,
            database: "notes".parse().unwrap(),
            activity: Activity::Import(Fingerprint(9)),
        };
        let state = CrashState::DatabaseGone;
        let crash = Crash { id: CrashId(7), node: "n0".into(), at_ms: 1000, evidence, state };
        assert_eq!(policy_record(stored).unwrap().crashes, [crash]);
    }
}
