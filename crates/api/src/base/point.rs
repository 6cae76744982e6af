//! How a request names an earlier state of a database: by `txid` or by `at`, in its query or its body.

use roost_format::{Point, TxId};

use super::problem::Problem;

/// `None` if it names neither.
pub fn point(txid: Option<u64>, at: Option<&str>) -> Result<Option<Point>, Problem> {
    match (txid, at) {
        (Some(_), Some(_)) => Err(Problem::BadPoint),
        (_, Some(at)) => Ok(Some(Point::At(at.parse()?))),
        (txid, None) => Ok(txid.map(|txid| Point::TxId(TxId(txid)))),
    }
}

/// Unknown names have been refused already.
pub fn in_query(query: &str) -> Result<Option<Point>, Problem> {
    let mut found = None;
    for (name, value) in url::form_urlencoded::parse(query.as_bytes()) {
        let named = match &*name {
            "txid" => point(Some(value.parse().or(Err(Problem::BadTxId))?), None)?,
            // The plus of a zone's offset arrives as a space, unless it was escaped.
            "at" => point(None, Some(&value.replace(' ', "+")))?,
            _ => continue,
        };
        if std::mem::replace(&mut found, named).is_some() {
            return Err(Problem::BadPoint);
        }
    }
    Ok(found)
}
