//! The query of `GET /db`. No name needs escaping, so none is undone.

use roost_format::DatabaseName;
use roost_node::ListingQuery;

use crate::base::problem::Problem;

pub fn query(text: &str) -> Result<ListingQuery, Problem> {
    let mut query = ListingQuery::default();
    for pair in text.split('&').filter(|pair| !pair.is_empty()) {
        match pair.split_once('=').ok_or(Problem::BadListing)? {
            ("prefix" | "after" | "limit", "") => {}
            ("prefix", start) => query.prefix = start.parse::<DatabaseName>()?.to_string(),
            ("after", name) => query.after = Some(name.to_owned().try_into()?),
            ("limit", count) => {
                let is_allowed = |limit: &usize| (1..=ListingQuery::MAX_LIMIT).contains(limit);
                query.limit = count.parse().ok().filter(is_allowed).ok_or(Problem::BadListing)?;
            }
            ("deleted", flag) => query.deleted = flag.parse().or(Err(Problem::BadListing))?,
            ("long", flag) => query.long = flag.parse().or(Err(Problem::BadListing))?,
            ("idle", time) => {
                let time = humantime::parse_duration(time).ok();
                let time = time.filter(|&time| time >= ListingQuery::LEAST_IDLE);
                query.idle = Some(time.ok_or(Problem::BadListing)?);
            }
            _ => return Err(Problem::BadListing),
        }
    }
    Ok(query)
}
