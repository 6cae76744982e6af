//! `roost token`: keys and tokens. Only revocation talks to a fleet, and that is in `roost_cli`.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use roost_api::token::{Claims, KeyId, Mode, Reads, Scope, SigningKey, UnixTime, id_of};
use roost_format::{DatabaseName, Tenant, TokenId};
use serde_json::json;

use crate::security::{parse_keys, read};

/// The end of the year 9999, after which a time cannot be written in the usual way.
const LAST_TIME: UnixTime = UnixTime(253_402_300_799);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub command: Command,
    /// Print JSON
    #[arg(long, global = true)]
    pub json: bool,
}

#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Local(Local),
    #[command(flatten)]
    Fleet(roost_cli::TokenCommand),
}

#[derive(clap::Subcommand)]
pub enum Local {
    /// Make a key that signs tokens, and add its public half to the file that nodes are given
    Keygen {
        /// Where to write the private key; an existing file is never replaced
        #[arg(long, env = "ROOST_KEY", value_name = "FILE", default_value = "roost.key")]
        key: PathBuf,
        /// The file of public keys to make or add to
        #[arg(long, env = "ROOST_KEYS", value_name = "FILE", default_value = "roost.pub")]
        keys: PathBuf,
    },
    /// Make a token, and print it
    Create(Create),
    /// Show what a token allows, and with --keys check that a fleet would accept it
    Decode {
        #[arg(env = "ROOST_TOKEN", hide_env_values = true)]
        token: String,
        // Gains a check that the fleet would accept the token. Off because reading one needs no
        // keys. Turn it on to learn why a token is refused. The gain was not measured, and no
        // journal entry covers it.
        /// The fleet's public keys
        #[arg(long, env = "ROOST_KEYS", value_name = "FILE")]
        keys: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct Create {
    #[command(flatten)]
    scope: ScopeArgs,
    // Gains a token that can change nothing if it leaks; there is no figure to measure. Off because
    // most clients write. Turn it on for any that only read. See "Read-only" in
    // journal/security.md.
    /// It may change nothing
    #[arg(long)]
    read_only: bool,
    // Gains a token that cannot delete or replace a whole database, though it can still drop
    // tables. Off because an application's back end needs those operations. Turn it on for an
    // agent's token. The gain was not measured, and no journal entry covers it.
    /// It may run any SQL, but not delete, import or fork. Give this kind to an agent
    #[arg(long, conflicts_with_all = ["admin", "metrics"])]
    sql_only: bool,
    // Gains, for clients that can set no header, reads that wait for no bucket, and with `provisional` one
    // wait for a whole transaction. Off because both promise less. Turn it on if the program can
    // bear that. See journal/provisional-steps.md.
    /// The Roost-Read of its requests that have none. A quick read trusts a clock; a provisional
    /// step also holds only if its transaction's end succeeds
    #[arg(long, value_name = "MODE", value_parser = ["quick", "provisional"])]
    reads: Option<String>,
    /// Whose share of the fleet its requests use [default: its --prefix or --db]
    #[arg(long, env = "ROOST_TENANT", value_name = "NAME")]
    tenant: Option<Tenant>,
    /// How long it is good for, as in 15m, 12h or 30d
    #[arg(long, env = "ROOST_EXPIRES_IN", value_name = "TIME", default_value = "1h")]
    expires_in: humantime::Duration,
    // Gains streams and idempotency keys that other subjects cannot reach; there is no figure to
    // measure. Off because a random default would change at each renewal, and a repeat would then
    // apply twice. Turn it on if several parties share a database. See "Whose baton, whose key" in
    // journal/security.md.
    /// Who it is for. Subjects share no streams and no idempotency keys, so keep it when you renew
    #[arg(long, env = "ROOST_SUBJECT", value_name = "NAME")]
    subject: Option<String>,
    /// The private key to sign with
    #[arg(long, env = "ROOST_KEY", value_name = "FILE", default_value = "roost.key")]
    key: PathBuf,
}

/// What a token covers has no variable, so that it is always plain from the command.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct ScopeArgs {
    /// For this one database
    #[arg(long, value_name = "NAME")]
    db: Option<DatabaseName>,
    /// For every database whose name starts with this; end it with a separator, as in acme.
    #[arg(long)]
    prefix: Option<DatabaseName>,
    /// For every database, and for /fleet, /metrics and the console
    #[arg(long)]
    admin: bool,
    /// For /metrics alone
    #[arg(long)]
    metrics: bool,
}

pub fn run(command: Local, json: bool) -> Result<()> {
    match command {
        Local::Keygen { key, keys } => keygen(&key, &keys, json),
        Local::Create(args) => create(args, json),
        Local::Decode { token, keys } => decode(token.trim(), keys.as_deref(), json),
    }
}

fn keygen(key_file: &Path, keys_file: &Path, as_json: bool) -> Result<()> {
    let (private, public) = (key_file.display(), keys_file.display());
    ensure!(!key_file.exists(), "{private} exists; name another file with --key");
    ensure!(key_file != keys_file, "--key and --keys must be different files");
    let key = SigningKey::generate();
    let old = if keys_file.exists() { read(keys_file)? } else { Vec::new() };
    let gap = if old.is_empty() { "" } else { "\n" };
    let entry =
        format!("{gap}# {}, made {}\n{}", key.id(), date(UnixTime::now()), key.public_pem());
    let all = roost_host::saved::text(&old).into_owned() + &entry;
    parse_keys(keys_file, all.as_bytes())?;

    (File::options().write(true).create_new(true).mode(0o600).open(key_file))
        .and_then(|mut file| file.write_all(key.private_pem().as_bytes()))
        .with_context(|| format!("cannot write {private}"))?;
    // All of it is written, since the old file may be in another encoding.
    std::fs::write(keys_file, all).with_context(|| format!("cannot write {public}"))?;
    if as_json {
        let (key, keys, id) = (private.to_string(), public.to_string(), key.id().to_string());
        println!("{}", json!({ "id": id, "key": key, "keys": keys }));
    } else {
        println!("Made the key {}.", key.id());
        println!("{private} signs tokens. Keep it secret, and off the nodes:");
        println!("  roost token create --key {private} --db NAME");
        println!("{public} checks them. Give it to every node:");
        println!("  roost serve --keys {public} ...");
    }
    Ok(())
}

fn create(args: Create, as_json: bool) -> Result<()> {
    let pem = read(&args.key).context("run `roost token keygen`, or name a key with --key")?;
    let key = SigningKey::from_pem(&pem)
        .with_context(|| format!("cannot sign with {}", args.key.display()))?;
    let scope = match args.scope {
        ScopeArgs { db: Some(name), .. } => Scope::Database(name),
        ScopeArgs { prefix: Some(prefix), .. } => Scope::Prefix(prefix),
        ScopeArgs { metrics: true, .. } => Scope::Metrics,
        ScopeArgs { admin, .. } => {
            assert!(admin, "one of the four is required");
            Scope::Admin
        }
    };
    ensure!(args.expires_in.as_secs() > 0, "--expires-in must be at least a second");
    let mode = match () {
        () if args.read_only || scope == Scope::Metrics => Mode::ReadOnly,
        () if args.sql_only => Mode::SqlOnly,
        () => Mode::ReadWrite,
    };
    let now = UnixTime::now();
    let claims = Claims {
        scope,
        mode,
        reads: args.reads.map(|it| if it == "quick" { Reads::Quick } else { Reads::Provisional }),
        tenant: args.tenant,
        subject: args.subject.map(Into::into),
        issued: Some(now),
        not_before: None,
        expires: UnixTime(now.0.saturating_add(args.expires_in.as_secs())),
    };
    let token = key.sign(&claims);
    if as_json {
        println!("{}", json!({ "token": token, "claims": claims }));
    } else {
        println!("{token}");
    }
    Ok(())
}

/// Fails, after it has shown the claims, if the token is known to be no good.
fn decode(token: &str, keys_file: Option<&Path>, as_json: bool) -> Result<()> {
    let claims = Claims::unverified(token)?;
    let keys = keys_file.map(|file| parse_keys(file, &read(file)?)).transpose()?;
    let signer = keys.map(|keys| keys.verify(token).map(|(key, _)| key)).transpose();
    let verdict = signer.clone().and(claims.check_time(UnixTime::now()));
    let sender = id_of(token).to_string();
    let signer = signer.ok().flatten().as_ref().map(KeyId::to_string);
    if as_json {
        let problem = verdict.as_ref().err().map(ToString::to_string);
        println!(
            "{}",
            json!({ "claims": claims, "sender": sender, "signed_by": signer, "problem": problem })
        );
    } else {
        let covers = match &claims.scope {
            Scope::Database(name) => format!("the database {name}"),
            Scope::Prefix(prefix) => format!("databases whose names start with {prefix}"),
            Scope::Admin => "every database, and the fleet".to_owned(),
            Scope::Metrics => "/metrics alone".to_owned(),
        };
        let access = match claims.mode {
            Mode::ReadOnly => "read-only",
            Mode::SqlOnly => "read-write, by SQL alone",
            Mode::ReadWrite => "read-write",
        };
        let unsigned =
            if keys_file.is_some() { "no key there" } else { "not checked; pass --keys" };
        println!("covers     {covers}");
        println!("access     {access}");
        match claims.reads {
            Some(Reads::Quick) => println!("reads      quick"),
            Some(Reads::Provisional) => println!("reads      provisional"),
            None => {}
        }
        let tenant = claims.effective_tenant();
        println!("tenant     {}", tenant.as_ref().map_or("each database", Tenant::as_str));
        println!("subject    {}", claims.subject.as_deref().unwrap_or("none").escape_debug());
        println!("sender     {sender}");
        println!("expires    {}", date(claims.expires));
        println!("signed by  {}", signer.as_deref().unwrap_or(unsigned));
    }
    Ok(verdict?)
}

pub fn id_and_expiry(token: &str) -> Option<(TokenId, u64)> {
    Some((id_of(token), Claims::unverified(token).ok()?.expires.0))
}

fn date(time: UnixTime) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time.min(LAST_TIME).0))
}
