//! The commands of `roost token` that speak to a fleet.

use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use reqwest::Method;
use roost_format::TokenId;
use serde_json::{Value, json};

use crate::client::Connection;
use crate::error::{Error, Exit, Result};
use crate::output::Output;
use crate::status::{items, word};
use crate::table::{table, text};

/// The end of the year 9999, after which a time cannot be written in the usual way.
const LAST_TIME_S: u64 = 253_402_300_799;

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Have every node refuse one token, also on connections that are open. It takes an admin token
    Revoke(crate::Args<Which>),
    /// Undo a revocation
    Reinstate(crate::Args<Which>),
    /// Show the tokens that are revoked
    Revoked(crate::Args<List>),
}

#[derive(clap::Args)]
pub struct Which {
    /// The token, which is not sent; or its id, as `roost token decode` and `roost quarantine` show it
    #[arg(value_name = "TOKEN_OR_ID")]
    which: String,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub struct List {
    #[command(flatten)]
    connection: Connection,
}

/// A token's id and its expiry in seconds since 1970, or `None` if the text is no token.
pub type ReadToken = fn(&str) -> Option<(TokenId, u64)>;

impl TokenCommand {
    pub fn run(self, read: ReadToken) -> ExitCode {
        match self {
            Self::Revoke(args) => {
                args.run(async |args, output| set(args, read, true, output).await)
            }
            Self::Reinstate(args) => {
                args.run(async |args, output| set(args, read, false, output).await)
            }
            Self::Revoked(args) => args.run(list),
        }
    }
}

async fn set(args: Which, read: ReadToken, is_revoked: bool, output: Output) -> Result<()> {
    let which = args.which.trim();
    let (id, expires) = match (which.parse::<TokenId>(), read(which)) {
        (Ok(id), _) => (id, None),
        (_, Some((id, expires))) => (id, Some(expires)),
        _ => return Err(Error::new(Exit::Usage, "that is neither a token nor a token's id")),
    };
    let (method, done) =
        if is_revoked { (Method::PUT, "Revoked") } else { (Method::DELETE, "Reinstated") };
    let (path, body) = (format!("revocations/{id}"), json!({ "expires": expires }).to_string());
    args.connection.open()?.call::<Value>(method, &path, body).await?;
    output.show(&json!({ "id": id.to_string(), "revoked": is_revoked }), || format!("{done} {id}."))
}

async fn list(args: List, output: Output) -> Result<()> {
    let listing: Value = args.connection.open()?.get("revocations").await?;
    let row = |token: &Value| {
        let expires = token["expires"].as_u64().map_or("unknown".into(), |seconds| {
            let time = UNIX_EPOCH + Duration::from_secs(seconds.min(LAST_TIME_S));
            humantime::format_rfc3339_seconds(time).to_string()
        });
        vec![text(word(&token["id"])), text(expires)]
    };
    output.show(&listing, || match items(&listing["revoked"]) {
        [] => "No token is revoked.".into(),
        all => table(&["token", "expires"], all.iter().map(row)),
    })
}
