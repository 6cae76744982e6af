//! `roost fleet`: the settings that all of a fleet's nodes obey, and its secret.

use std::sync::Arc;
use std::time::Duration;

use humantime::{format_duration, parse_duration};
use roost_format::{SettingsRecord, Timestamp};
use roost_host::Handles;
use roost_node::{NewSecret, Operator};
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
        let none = "this fleet has no settings stored: a node of this build stores them as it starts, \
                    and so does `roost fleet set`";
        let settings = operator.settings().await?.ok_or_else(|| Error::failed(none))?;
        Ok((settings, operator.is_retention_known(&settings).await))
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
        let settings = changed.ok_or_else(|| place.no_fleet())?;
        Ok((settings, operator.is_retention_known(&settings).await))
    };
    print(operate(&place, change).await?, output)
}

async fn replace_secret(place: Place, output: Output) -> Result<()> {
    match operate(&place, async |it: Operator| Ok(it.replace_secret().await?)).await? {
        NewSecret::Written => {
            output.show(&json!({"replaced": true}), || "The fleet has a new secret.".to_owned())
        }
        NewSecret::NoFleet => Err(place.no_fleet()),
        NewSecret::HeldUpBy(nodes) => Err(Error::failed(format!(
            "nothing was changed, since these nodes are running: {}. Stop every node first",
            nodes.join(", ")
        ))),
    }
}

fn print((settings, is_retention_known): (SettingsRecord, bool), output: Output) -> Result<()> {
    let retain = is_retention_known.then_some(settings.retain);
    let tokens = if settings.requires_tokens { "required" } else { "optional" };
    let refused_before = match settings.tokens_from_s {
        0 => None,
        SettingsRecord::FROM_THE_RESTORE => Some("the restore".to_owned()),
        seconds => Some(Timestamp::from(Duration::from_secs(seconds)).to_string()),
    };
    let json = json!({
        "retain_s": retain.map(|it| it.as_secs()),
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
            retain.map_or("not known until a node of this build starts".into(), |it| {
                format_duration(it).to_string()
            }),
            life.as_deref().unwrap_or("none"),
            earlier.unwrap_or_default(),
        )
    })
}
