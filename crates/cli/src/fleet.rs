//! `roost fleet`: the settings that all of a fleet's nodes obey, and its secret.

use std::sync::Arc;
use std::time::Duration;

use humantime::{format_duration, parse_duration};
use roost_format::{Incarnation, SettingsRecord, Timestamp};
use roost_host::Handles;
use roost_node::{Adoption, NewSecret, Operator};
use serde_json::json;

use crate::bucket::Place;
use crate::error::{Error, Result};
use crate::output::Output;

const EXAMPLES: &str = "These go to the bucket, and need no node. Running nodes take a change within about 5 s.
A node's flags can only tighten a setting, so after you loosen one, correct the flags before a node restarts.

Examples:
  roost fleet show --bucket s3://my-bucket/fleet
  roost fleet set --bucket s3://my-bucket/fleet --retain 1h";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub enum Command {
    /// Show the settings that every node obeys
    Show(crate::Args<Place>),
    /// Change those settings. The ones that are not named stay as they are
    Set(crate::Args<Set>),
    /// Give a stopped fleet a new secret. Only batons are lost
    ReplaceSecret(crate::Args<Place>),
    /// Make another tool's copy of a fleet a fleet of its own, so that nodes start on it
    Adopt(crate::Args<Adopt>),
}

#[derive(clap::Args)]
pub struct Adopt {
    #[command(flatten)]
    place: Place,
    // Gains clients that need no new tokens; there is no figure to measure. Off because a token that the original
    // revoked after the copy would work again. Turn it on if the original has not run since. See journal/incarnations.md.
    /// Go on accepting earlier tokens. Give it only if the original has revoked none since the copy
    #[arg(long)]
    keep_tokens: bool,
}

#[derive(clap::Args)]
pub struct Set {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    changes: Changes,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Changes {
    /// How far back a database can be restored. Older history is destroyed for good; 0 keeps nothing
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    retain: Option<Duration>,
    /// Whether every node must have --keys
    #[arg(long)]
    tokens: Option<Tokens>,
    /// The longest that a token may be made to last, or `none`
    #[arg(long, value_name = "TIME", value_parser = limit)]
    max_token_life: Option<Limit>,
    /// In a fleet that is restored from a backup, accept the tokens from before the restore. First
    /// repeat the revocations and suspensions made since the backup. Tokens that the original refused
    /// because of its own restore stay refused
    #[arg(long)]
    accept_earlier_tokens: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Tokens {
    /// A node without --keys stays out, or leaves
    Required,
    /// A node without --keys may join, and makes whoever reaches it an admin
    Optional,
}

#[derive(Clone, Copy)]
struct Limit(Option<Duration>);

fn limit(text: &str) -> std::result::Result<Limit, humantime::DurationError> {
    (text != "none").then(|| parse_duration(text)).transpose().map(Limit)
}

impl Changes {
    fn is_whole(&self) -> bool {
        self.retain.is_some() && self.tokens.is_some() && self.max_token_life.is_some()
    }

    fn apply(&self, settings: &mut SettingsRecord, tokens_from_s: Option<u64>) {
        if let Some(retain) = self.retain {
            (settings.retain, settings.is_retain_chosen) = (retain, true);
        }
        if let Some(tokens) = self.tokens {
            settings.requires_tokens = tokens == Tokens::Required;
        }
        if let Some(Limit(life)) = self.max_token_life {
            settings.max_token_life = life;
        }
        if let Some(time) = tokens_from_s {
            settings.tokens_from_s = time;
        }
    }
}

impl Command {
    pub(crate) fn run(self) -> std::process::ExitCode {
        match self {
            Self::Show(args) => args.run(show),
            Self::Set(args) => args.run(set),
            Self::ReplaceSecret(args) => args.run(replace_secret),
            Self::Adopt(args) => args.run(adopt),
        }
    }
}

async fn operate<T>(place: &Place, work: impl AsyncFnOnce(Operator) -> Result<T>) -> Result<T> {
    let bucket = place.open(true)?;
    let operator = Operator::new(Arc::new(Handles::shared()), bucket.clone());
    bucket.change("the change may or may not have been made", work(operator)).await
}

async fn show(place: Place, output: Output) -> Result<()> {
    let read = async |operator: Operator| {
        if !operator.has_fleet().await? {
            return Err(place.no_fleet());
        }
        let none = "this fleet has no settings stored: give all three to `roost fleet set`";
        operator.settings().await?.ok_or_else(|| Error::failed(none))
    };
    print(operate(&place, read).await?, output)
}

async fn set(Set { place, changes }: Set, output: Output) -> Result<()> {
    let change = async |operator: Operator| {
        let mut tokens_from_s = None;
        if changes.accept_earlier_tokens {
            tokens_from_s = Some(operator.inherited_token_cutoff().await?);
        }
        let edit = |it: &mut _| changes.apply(it, tokens_from_s);
        let changed = operator.change_settings(changes.is_whole(), edit).await?;
        changed.ok_or_else(|| place.no_fleet())
    };
    print(operate(&place, change).await?, output)
}

async fn replace_secret(place: Place, output: Output) -> Result<()> {
    match operate(&place, async |it: Operator| Ok(it.replace_secret().await?)).await? {
        NewSecret::Written => {
            output.show(&json!({"replaced": true}), || "The fleet has a new secret.".to_owned())
        }
        NewSecret::NoFleet => Err(place.no_fleet()),
        NewSecret::HeldUpBy(nodes) => Err(held_up_by(&nodes)),
    }
}

async fn adopt(Adopt { place, keep_tokens }: Adopt, output: Output) -> Result<()> {
    let adopt = async |it: Operator| Ok(it.adopt(&place.address(), keep_tokens).await?);
    match operate(&place, adopt).await? {
        Adoption::Done(Incarnation { first_txid, .. }) => {
            let tokens = if keep_tokens {
                ""
            } else {
                " It will refuse the tokens from before its first node starts."
            };
            let text = format!(
                "This is now a fleet of its own, whose txids go on from {first_txid}.{tokens}"
            );
            output.show(&json!({"adopted": true, "first_txid": first_txid}), || text)
        }
        Adoption::NoFleet => Err(place.no_fleet()),
        Adoption::HeldUpBy(nodes) => Err(held_up_by(&nodes)),
    }
}

fn held_up_by(nodes: &[String]) -> Error {
    Error::failed(format!(
        "nothing was changed, since these nodes are running: {}. Stop every node first",
        nodes.join(", ")
    ))
}

fn print(settings: SettingsRecord, output: Output) -> Result<()> {
    let tokens = if settings.requires_tokens { "required" } else { "optional" };
    let refused_before = match settings.tokens_from_s {
        0 => None,
        SettingsRecord::FROM_THE_RESTORE => Some("the restore".to_owned()),
        seconds => Some(Timestamp::from(Duration::from_secs(seconds)).to_string()),
    };
    let json = json!({
        "retain_s": settings.retain.as_secs(),
        "tokens": tokens,
        "max_token_life_s": settings.max_token_life.map(|life| life.as_secs()),
        "refuses_tokens_before": refused_before,
    });
    output.show(&json, || {
        let life = settings.max_token_life.map(|life| format_duration(life).to_string());
        let earlier =
            refused_before.map(|time| format!("\nTokens made before {time} are refused."));
        format!(
            "retain          {}\ntokens          {tokens}\nmax token life  {}{}",
            format_duration(settings.retain),
            life.as_deref().unwrap_or("none"),
            earlier.unwrap_or_default(),
        )
    })
}
