//! Boiling a reply's rows down to the few numbers that the history keeps.

use super::Rows;
use crate::data::sql::Value::{self, Integer, Text};
use crate::data::{Digest, checksum};
use crate::history::{Op, Seen};

/// `results` are those of [`statements`](crate::data::sql::statements). Bodies are verified here,
/// since they are not kept. The error says what is wrong with the reply.
pub fn seen(op: Op, results: &[Rows]) -> Result<Seen, String> {
    let head = head(op, results);
    let (mut seen, accounts) = head
        .and_then(|rows| parse_head(rows))
        .ok_or_else(|| format!("the head is malformed: {head:?}"))?;
    if op.is_write() {
        return Ok(seen);
    }

    let mut digest = Digest::default();
    digest.add(accounts.ok_or("the accounts are gone")?);
    for row in results[1..].iter().flatten() {
        match row[..] {
            [Integer(count), Integer(stamps), Integer(bytes)] if op == Op::Scan => {
                [count, stamps, bytes].into_iter().for_each(|sum| digest.add(sum));
            }
            [Integer(id), Integer(stamp), Integer(sum), Text(ref body)] => {
                if u32::try_from(stamp).map(|stamp| checksum(stamp, body).into()) != Ok(sum) {
                    return Err(format!("the body of event {id} is damaged"));
                }
                digest.add_event(id, stamp as u32, body.len());
            }
            _ => return Err(format!("a row is malformed: {:?}", row.first())),
        }
    }
    seen.digest = digest.finish();
    Ok(seen)
}

/// The name of the node that ran the statements, as the reply gives it.
pub fn owner(op: Op, results: &[Rows]) -> Option<&str> {
    match head(op, results)?.first()?.get(3)? {
        Text(name) => Some(name),
        _ => None,
    }
}

fn head(op: Op, results: &[Rows]) -> Option<&Rows> {
    if op.is_write() { results.last() } else { results.first() }
}

fn parse_head(rows: &[Vec<Value>]) -> Option<(Seen, Option<i64>)> {
    let [row] = rows else { return None };
    let integer = |column: usize| match row.get(column) {
        Some(&Integer(number)) => Some(number),
        _ => None,
    };
    let small = |column| u32::try_from(integer(column)?).ok();
    Some((Seen { counter: small(0)?, chain: small(1)?, epoch: small(2)?, digest: 0 }, integer(4)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_body_makes_the_reply_invalid() {
        let read = |body: &str| {
            let head = vec![Integer(1), Integer(2), Integer(3), Text("n0".into()), Integer(4)];
            let sum = checksum(9, "hello").into();
            let event = vec![Integer(1), Integer(9), Integer(sum), Text(body.into())];
            seen(Op::Recent, &[vec![head], vec![event]])
        };
        assert!(read("hello").is_ok());
        assert_eq!(read("hellp"), Err("the body of event 1 is damaged".into()));
    }
}
