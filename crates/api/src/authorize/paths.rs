//! What a method and a path ask for.

use http::Method;
use roost_format::{DatabaseName, TxId};
use roost_hrana::Endpoint;

use super::console::{self, File};
use crate::base::job::FleetRoute::{self, Lift, List, Metrics, Nodes, Quarantine, Record, Rules};
use crate::base::job::{Operation, RuleRoute};
use crate::base::problem::Problem;

#[derive(Debug, PartialEq)]
pub enum Route {
    Hrana(DatabaseName, Endpoint),
    /// A client asking whether we speak a version of Hrana.
    Version,
    Describe(DatabaseName),
    History(DatabaseName),
    LeaseState(DatabaseName),
    Lease(DatabaseName),
    Settle(DatabaseName),
    Restore(DatabaseName),
    Whole(Operation, DatabaseName),
    Changes,
    Due,
    Health,
    Ready,
    Fleet(FleetRoute),
    Console(&'static File),
}

impl Route {
    pub fn find(method: &Method, path: &str) -> Result<Self, Problem> {
        // Clients differ in how they join a URL that ends in a slash, so empty segments are skipped.
        let mut rest = path.split('/').filter(|segment| !segment.is_empty());
        let segments: [&str; 5] = std::array::from_fn(|_| rest.next().unwrap_or_default());
        let hrana = |name: &str, endpoint| Ok::<_, Problem>(Self::Hrana(name.parse()?, endpoint));
        let rules = |route| Self::Fleet(Rules(route));
        let route = match segments {
            ["db", name, "v2", "pipeline", ""] => hrana(name, Endpoint::PipelineV2)?,
            ["db", name, "v3", "pipeline", ""] => hrana(name, Endpoint::PipelineV3)?,
            ["db", name, "v3", "cursor", ""] => hrana(name, Endpoint::Cursor)?,
            ["db", name, "v2" | "v3", "", ""] => {
                name.parse().map(|_: DatabaseName| Self::Version)?
            }
            ["db", "v2" | "v3", "pipeline" | "cursor", "", ""]
            | ["v2" | "v3", "pipeline" | "cursor", "", "", ""] => return Err(Problem::NoName),
            ["db", name, "", "", ""] if !name.is_empty() => Self::Describe(name.parse()?),
            ["db", "", "", "", ""] => Self::Fleet(List),
            ["db", name, "record", "", ""] => Self::Fleet(Record(name.parse()?)),
            ["db", name, "file", "", ""] => Self::Whole(Operation::Export(None), name.parse()?),
            ["db", name, "history", "", ""] => Self::History(name.parse()?),
            ["db", name, "lease", "", ""] => Self::LeaseState(name.parse()?),
            ["db", name, "settle", "", ""] => Self::Settle(name.parse()?),
            ["db", name, "restore", "", ""] => Self::Restore(name.parse()?),
            ["db", name, "fork", "", ""] => Self::Whole(Operation::Fork, name.parse()?),
            // The condition is in the path, since a node or a proxy may ignore an unknown header.
            ["db", name, "txid", txid, ""] => {
                let txid = TxId(txid.parse().or(Err(Problem::BadTxId))?);
                Self::Whole(Operation::DeleteAt(txid), name.parse()?)
            }
            ["changes", "", "", "", ""] => Self::Changes,
            ["due", "", "", "", ""] => Self::Due,
            ["health", "", "", "", ""] => Self::Health,
            ["ready", "", "", "", ""] => Self::Ready,
            ["fleet", "", "", "", ""] => Self::Fleet(Nodes),
            ["metrics", "", "", "", ""] => Self::Fleet(Metrics),
            ["quarantine", "", "", "", ""] => Self::Fleet(Quarantine),
            ["quarantine", which, "", "", ""] => Self::Fleet(Lift(which.into())),
            ["tenants", "", "", "", ""] => rules(RuleRoute::Tenants),
            ["tenants", name, what, "", ""] => rules(match what {
                "" => RuleRoute::Tenant(name.parse()?),
                "suspension" => RuleRoute::Suspension(name.parse()?),
                "quota" => RuleRoute::Quota(name.parse()?),
                "recount" => RuleRoute::Recount(name.parse()?),
                _ => return Err(Problem::NoRoute),
            }),
            ["revocations", "", "", "", ""] => rules(RuleRoute::Revocations),
            ["revocations", id, "", "", ""] => {
                let id = id.parse().map_err(|why: &str| Problem::BadRule(why.into()))?;
                rules(RuleRoute::Revocation(id))
            }
            ["", ..] => Self::Console(&console::PAGE),
            ["console", name, "", "", ""] => {
                Self::Console(File::named(name).ok_or(Problem::NoRoute)?)
            }
            _ => return Err(Problem::NoRoute),
        };
        route.by(method)
    }

    /// Until now the route has gone by the path alone.
    fn by(self, method: &Method) -> Result<Self, Problem> {
        use Operation::{Delete, DeleteAt, Export, Fork, Import};
        let allowed = match (self, method) {
            (
                route @ (Self::Hrana(..)
                | Self::Due
                | Self::Settle(_)
                | Self::Restore(_)
                | Self::Whole(Fork, _)),
                &Method::POST,
            ) => return Ok(route),
            (
                Self::Hrana(..)
                | Self::Due
                | Self::Settle(_)
                | Self::Restore(_)
                | Self::Whole(Fork, _),
                _,
            ) => "POST",
            (route @ (Self::Fleet(Lift(_)) | Self::Whole(DeleteAt(_), _)), &Method::DELETE) => {
                return Ok(route);
            }
            (Self::Fleet(Lift(_)) | Self::Whole(DeleteAt(_), _), _) => "DELETE",
            (Self::Fleet(Rules(route)), _)
                if route.allowed_methods().split(", ").any(|it| it == method) =>
            {
                return Ok(Self::Fleet(Rules(route)));
            }
            (Self::Fleet(Rules(route)), _) => route.allowed_methods(),
            (route, &Method::GET | &Method::HEAD) => return Ok(route),
            (Self::Describe(name), &Method::DELETE) => return Ok(Self::Whole(Delete, name)),
            (Self::LeaseState(name), &Method::POST) => return Ok(Self::Lease(name)),
            (Self::LeaseState(_), _) => "GET, HEAD, POST",
            (Self::Describe(_), _) => "GET, HEAD, DELETE",
            (Self::Whole(Export(_), name), &Method::PUT) => return Ok(Self::Whole(Import, name)),
            (Self::Whole(..), _) => "GET, HEAD, PUT",
            _ => "GET, HEAD",
        };
        Err(Problem::WrongMethod { allowed })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubled_and_trailing_slashes_do_not_matter() {
        for path in ["/db/a/v3/cursor", "/db/a//v3/cursor", "/db/a/v3/cursor/"] {
            let route = Route::find(&Method::POST, path).unwrap();
            assert_eq!(route, Route::Hrana("a".parse().unwrap(), Endpoint::Cursor));
        }
    }

    #[test]
    fn a_database_may_be_named_like_a_version() {
        let name = || "v2".parse().unwrap();
        assert_eq!(Route::find(&Method::GET, "/db/v2").unwrap(), Route::Describe(name()));
        let route = Route::find(&Method::POST, "/db/v2/v2/pipeline").unwrap();
        assert_eq!(route, Route::Hrana(name(), Endpoint::PipelineV2));
        assert!(matches!(Route::find(&Method::POST, "/db/v2/pipeline"), Err(Problem::NoName)));
    }
}
