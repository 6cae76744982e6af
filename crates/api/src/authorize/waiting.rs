//! The query of `GET /db/NAME`.

use std::time::Duration;

use roost_format::TxId;

use crate::base::job::Wait;
use crate::base::limits::MAX_WAIT;
use crate::base::problem::Problem;

const DEFAULT_WAIT: Duration = Duration::from_secs(30);

/// Unknown and repeated names [have been refused](super::parts) already.
pub fn wait_in(query: &str) -> Result<Option<Wait>, Problem> {
    let (mut after, mut limit) = (None, None);
    for (name, value) in url::form_urlencoded::parse(query.as_bytes()) {
        match &*name {
            "after_txid" => after = Some(TxId(value.parse().or(Err(Problem::BadTxId))?)),
            "wait" => {
                let time = humantime::parse_duration(&value).ok().filter(|time| *time <= MAX_WAIT);
                limit = Some(time.ok_or(Problem::BadWait)?);
            }
            _ => {}
        }
    }
    match after {
        None if limit.is_some() => Err(Problem::BadWait),
        _ => Ok(after.map(|after| Wait { after, limit: limit.unwrap_or(DEFAULT_WAIT) })),
    }
}
