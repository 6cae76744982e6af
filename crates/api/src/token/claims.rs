//! What a token says.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use roost_format::{DatabaseName, Tenant};
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer, Serialize};

use super::BadToken;

/// The clock of whoever makes tokens may be this far ahead of ours. Expiry has no such slack.
const EARLY_SLACK_S: u64 = 60;

/// In seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct UnixTime(pub u64);

impl UnixTime {
    pub fn now() -> Self {
        Self(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs())
    }
}

impl<'de> Deserialize<'de> for UnixTime {
    /// A JWT's times may have fractions.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        f64::deserialize(deserializer).map(|seconds| Self(seconds as u64))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    Database(DatabaseName),
    /// Every database whose name starts with this. It is never empty, so a program that fails to
    /// fill in a tenant's prefix does not give away every tenant.
    Prefix(DatabaseName),
    /// Every database, and the routes about the fleet.
    Admin,
    /// `/metrics`, and no database.
    Metrics,
}

/// What a token may do within its scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    #[serde(rename = "ro")]
    ReadOnly,
    /// Any SQL, but nothing that replaces a whole database or makes one from another.
    #[serde(rename = "sql")]
    SqlOnly,
    #[serde(rename = "rw")]
    ReadWrite,
}

/// The `Roost-Read` of a request that has none, since most stock clients can set no header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reads {
    Quick,
    Provisional,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(into = "Wire")]
pub struct Claims {
    pub scope: Scope,
    pub mode: Mode,
    pub reads: Option<Reads>,
    pub tenant: Option<Tenant>,
    pub subject: Option<Arc<str>>,
    pub issued: Option<UnixTime>,
    pub not_before: Option<UnixTime>,
    pub expires: UnixTime,
}

impl Claims {
    /// What a token says of itself, which anyone could have written.
    pub fn unverified(token: &str) -> Result<Self, BadToken> {
        let json = jsonwebtoken::dangerous::insecure_decode(token).or(Err(BadToken::Malformed))?;
        Self::from_json(json.claims)
    }

    pub(crate) fn from_json(json: serde_json::Value) -> Result<Self, BadToken> {
        let wrong = |why: &str| BadToken::BadClaims(why.to_owned());
        let wire: Wire = serde_json::from_value(json).map_err(|why| wrong(&why.to_string()))?;
        if wire.aud.is_some() {
            return Err(wrong("it has an `aud`, so it was made for another service"));
        }
        let scope = match (wire.db, wire.prefix, wire.admin, wire.metrics) {
            (Some(name), None, false, false) => Scope::Database(name),
            (None, Some(prefix), false, false) => Scope::Prefix(prefix),
            (None, None, true, false) if wire.access == Mode::SqlOnly => {
                return Err(wrong("an admin's `access` is `ro` or `rw`"));
            }
            (None, None, true, false) => Scope::Admin,
            (None, None, false, true) => Scope::Metrics,
            _ => {
                return Err(wrong(
                    "it must have just one of `db`, `prefix`, `admin` and `metrics`",
                ));
            }
        };
        Ok(Self {
            scope,
            mode: wire.access,
            reads: wire.reads,
            tenant: wire.tenant,
            subject: wire.sub,
            issued: wire.iat,
            not_before: wire.nbf,
            expires: wire.exp,
        })
    }

    /// Whose share the token's requests use. With `None`, each database is its own tenant.
    pub fn effective_tenant(&self) -> Option<Tenant> {
        self.tenant.clone().or_else(|| match &self.scope {
            Scope::Database(name) | Scope::Prefix(name) => Some(name.clone().into()),
            Scope::Admin | Scope::Metrics => None,
        })
    }

    pub fn check_time(&self, now: UnixTime) -> Result<(), BadToken> {
        if now >= self.expires {
            Err(BadToken::Expired)
        } else if self.not_before.is_some_and(|start| start.0 > now.0 + EARLY_SLACK_S) {
            Err(BadToken::Early)
        } else {
            Ok(())
        }
    }

    /// An issuer need not say when it made a token, so what is left of its life is judged too.
    pub fn check_life(&self, max_life: Duration, now: UnixTime) -> Result<(), BadToken> {
        let latest_start = now.0 + EARLY_SLACK_S;
        let start = self.issued.map_or(latest_start, |issued| issued.0.min(latest_start));
        let is_too_long = self.expires.0.saturating_sub(start) > max_life.as_secs();
        if is_too_long { Err(BadToken::TooLongLived(max_life.as_secs())) } else { Ok(()) }
    }
}

/// Nothing that grants has a default, so a misspelt claim makes a token useless and not stronger.
#[derive(Serialize, Deserialize)]
struct Wire {
    #[serde(skip_serializing_if = "Option::is_none")]
    db: Option<DatabaseName>,
    #[serde(skip_serializing_if = "Option::is_none")]
    prefix: Option<DatabaseName>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    admin: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    metrics: bool,
    access: Mode,
    #[serde(skip_serializing_if = "Option::is_none")]
    reads: Option<Reads>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tenant: Option<Tenant>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sub: Option<Arc<str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    iat: Option<UnixTime>,
    #[serde(skip_serializing_if = "Option::is_none")]
    nbf: Option<UnixTime>,
    exp: UnixTime,
    #[serde(skip_serializing)]
    aud: Option<IgnoredAny>,
}

impl From<Claims> for Wire {
    fn from(claims: Claims) -> Self {
        let (db, prefix) = match &claims.scope {
            Scope::Database(name) => (Some(name.clone()), None),
            Scope::Prefix(prefix) => (None, Some(prefix.clone())),
            Scope::Admin | Scope::Metrics => (None, None),
        };
        Self {
            db,
            prefix,
            admin: claims.scope == Scope::Admin,
            metrics: claims.scope == Scope::Metrics,
            access: claims.mode,
            reads: claims.reads,
            tenant: claims.tenant,
            sub: claims.subject,
            iat: claims.issued,
            nbf: claims.not_before,
            exp: claims.expires,
            aud: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn claims_that_leave_any_doubt_grant_nothing() {
        for json in [
            json!({ "access": "rw", "exp": 9 }),
            json!({ "db": "a", "exp": 9 }),
            json!({ "db": "a", "access": "rw" }),
            json!({ "db": "a", "access": "readonly", "exp": 9 }),
            json!({ "db": "a", "access": "rw", "exp": "9" }),
            json!({ "db": "a", "access": "rw", "exp": 9, "reads": "stale" }),
            json!({ "db": "a", "access": "rw", "exp": 9, "aud": "billing" }),
            json!({ "db": "a", "prefix": "b", "access": "rw", "exp": 9 }),
            json!({ "db": "a", "admin": true, "access": "rw", "exp": 9 }),
            json!({ "db": "*", "access": "rw", "exp": 9 }),
            json!({ "prefix": "", "access": "rw", "exp": 9 }),
            json!({ "db": "a", "tenant": "", "access": "rw", "exp": 9 }),
            json!({ "db": "a", "metrics": true, "access": "ro", "exp": 9 }),
            json!({ "admin": true, "access": "sql", "exp": 9 }),
            json!({ "admin": "false", "access": "rw", "exp": 9 }),
            json!({ "admin": false, "access": "rw", "exp": 9 }),
        ] {
            assert!(Claims::from_json(json.clone()).is_err(), "{json}");
        }
    }

    #[test]
    fn a_token_that_names_no_tenant_is_charged_to_its_prefix_or_database() {
        for (mut json, tenant) in [
            (json!({ "db": "acme.1", "tenant": "t" }), Some("t")),
            (json!({ "admin": true, "tenant": "t" }), Some("t")),
            (json!({ "db": "acme.1" }), Some("acme.1")),
            (json!({ "prefix": "acme." }), Some("acme.")),
            (json!({ "admin": true }), None),
        ] {
            (json["access"], json["exp"]) = (json!("rw"), json!(9));
            let found = Claims::from_json(json).unwrap().effective_tenant();
            assert_eq!(found.as_ref().map(Tenant::as_str), tenant);
        }
    }

    #[test]
    fn a_cap_on_life_holds_whatever_a_token_says_of_when_it_was_made() {
        let is_accepted = |iat: Option<u64>, exp: u64| {
            let json = json!({ "db": "a", "access": "ro", "iat": iat, "exp": exp });
            let claims = Claims::from_json(json).unwrap();
            claims.check_life(Duration::from_secs(3600), UnixTime(10_000)).is_ok()
        };
        assert!(is_accepted(Some(10_000), 13_600) && is_accepted(None, 13_660));
        assert!(!is_accepted(Some(10_000), 13_601) && !is_accepted(None, 13_661));
        assert!(!is_accepted(Some(0), 10_001) && !is_accepted(Some(99_000), 99_001));
    }

    #[test]
    fn a_token_is_good_from_a_little_before_its_start_until_its_expiry() {
        let json = json!({ "db": "a", "access": "ro", "nbf": 100, "exp": 200.5, "iss": "anyone" });
        let claims = Claims::from_json(json).unwrap();
        let verdicts = [39, 40, 199, 200].map(|now| claims.check_time(UnixTime(now)));
        assert_eq!(verdicts, [Err(BadToken::Early), Ok(()), Ok(()), Err(BadToken::Expired)]);
    }
}
