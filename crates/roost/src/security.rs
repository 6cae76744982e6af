//! `serve`'s keys and certificate, which follow their files while the node runs.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::BoolishValueParser;
use roost_api::token::PublicKeys;
use roost_api::{Guard, Origin, Tls, Verifier};
use roost_node::{Config, Node, StaysOut};

use crate::following::follow;

#[derive(clap::Args)]
#[group(id = "security")]
#[command(next_help_heading = "Security")]
pub struct Args {
    // Gains access control, for 47 µs of CPU at a token's first use and 1.2 µs after that. Off
    // because only the operator can make the keys; without them a node stays on loopback. Turn it
    // on for any fleet that others can reach. See journal/security.md.
    /// The public keys whose tokens are accepted, from `roost token keygen`; changes to the file
    /// apply within two seconds
    #[arg(long, env = "ROOST_KEYS", value_name = "FILE")]
    keys: Option<PathBuf>,
    // Gains a bound on how long a token lasts, even if its issuer makes a mistake. Off because no
    // one bound suits every issuer. Turn it on once you know the longest life that yours need. The
    // gain was not measured, and no journal entry covers it.
    /// Refuse tokens that were made to last longer than this, as in 24h. It shortens the whole
    /// fleet's limit, and only `roost fleet set` lengthens that [default: the fleet's]
    #[arg(long, env = "ROOST_MAX_TOKEN_LIFE", value_name = "TIME", requires = "keys")]
    max_token_life: Option<humantime::Duration>,
    // With `--tls-key`, gains encryption of clients' tokens and data. Off because it needs your
    // certificate. Turn it on unless a proxy on a trusted network ends TLS. Its CPU was not
    // measured (journal/security.md). An idle connection takes 40 KiB with it and 25 without
    // (journal/bugs/suspected_connections.md).
    /// Serve clients over TLS with this certificate chain, in PEM; it is read again when it changes
    #[arg(long, env = "ROOST_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, env = "ROOST_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    // Gains a fleet on several machines with no keys to set up. Off because whoever reaches a node
    // can then read and write every database. Turn it on only for a trial on a network that you
    // trust. The gain was not measured, and no journal entry covers it. journal/security.md has
    // what tokens cost.
    /// Listen beyond loopback without keys, so that anyone who can connect may do everything
    #[arg(long, env = "ROOST_INSECURE", value_parser = BoolishValueParser::new())]
    insecure: bool,
    #[command(flatten)]
    sites: Sites,
}

#[derive(clap::Args)]
pub struct Sites {
    // Gains calls straight from a web page. Off because only the operator knows which sites are
    // theirs. Turn it on if your pages hold tokens of their own. See journal/clients.md.
    /// Let this site's pages call the node, as in https://app.example.com; may be repeated
    #[arg(long, env = "ROOST_ALLOW_ORIGIN", value_name = "URL", value_delimiter = ',')]
    pub allow_origin: Vec<Origin>,
}

pub struct Security {
    pub guard: Guard,
    pub origins: Vec<Origin>,
    pub tls: Option<Tls>,
}

impl Security {
    /// Applies the fleet's settings on tokens: at once, and again as they change while the future is polled.
    /// It ends if the fleet comes to require tokens, and this node has no keys.
    pub fn obey(&self, node: &Node) -> impl Future<Output = StaysOut> + use<> {
        let verifier = match &self.guard {
            Guard::Tokens(verifier) => Some(verifier.clone()),
            Guard::Loopback | Guard::Open => None,
        };
        let mut settings = node.settings();
        verifier.iter().for_each(|verifier| verifier.set_settings(*settings.borrow()));
        async move {
            let is_unfit = settings.wait_for(|&settings| {
                verifier.iter().for_each(|verifier| verifier.set_settings(settings));
                settings.requires_tokens && verifier.is_none()
            });
            is_unfit.await.expect("the node outlasts this");
            StaysOut::Keyless
        }
    }
}

impl Args {
    pub fn add_to(&self, config: &mut Config) {
        config.has_keys = self.keys.is_some();
        config.max_token_life = self.max_token_life.map(Into::into);
    }

    pub fn load(&self, clients: SocketAddr, peers: SocketAddr) -> Result<Security> {
        let exposed = [clients, peers].into_iter().find(|address| !address.ip().is_loopback());
        let guard = match (&self.keys, exposed) {
            (Some(file), _) => follow_keys(file)?,
            (None, _) if self.insecure => Guard::Open,
            (None, None) => Guard::Loopback,
            (None, Some(address)) => bail!(
                "{address} is not a loopback address, and without keys anyone who can reach the \
                 fleet could read and write every database; run `roost token keygen` and pass \
                 --keys roost.pub, or pass --insecure if the network is trusted"
            ),
        };
        let files = self.tls_cert.clone().zip(self.tls_key.clone());
        let tls = files.map(|(chain, key)| follow_certificate(chain, key)).transpose()?;
        if self.keys.is_some() && tls.is_none() && !clients.ip().is_loopback() {
            tracing::warn!("tokens and data reach this node unencrypted; see --tls-cert");
        }
        Ok(Security { guard, origins: self.sites.allow_origin.clone(), tls })
    }
}

pub fn read(file: &Path) -> Result<Vec<u8>> {
    fs::read(file).with_context(|| format!("cannot read {}", file.display()))
}

pub fn parse_keys(file: &Path, pem: &[u8]) -> Result<PublicKeys> {
    PublicKeys::from_pem(pem).with_context(|| format!("cannot take keys from {}", file.display()))
}

fn follow_keys(file: &Path) -> Result<Guard> {
    let pem = read(file)?;
    let keys = parse_keys(file, &pem)?;
    // Later on, emptying the file is the way to stop every token at once.
    let is_empty = keys.ids().is_empty();
    ensure!(!is_empty, "{} holds no public key; `roost token keygen` makes one", file.display());
    let verifier = Arc::new(Verifier::new(keys));
    let (following, file) = (verifier.clone(), file.to_owned());
    let freshness = follow("keys", (vec![file.clone()], vec![pem]), move |found| {
        let pem = found.as_ref().map_or(&[][..], |contents| &contents[0]);
        let ids = |keys: &PublicKeys| Vec::from_iter(keys.ids().iter().map(ToString::to_string));
        let parsed = PublicKeys::from_pem(pem).map_err(|bad| bad.to_string());
        match found.as_ref().map_err(|_| "it is missing or unreadable".to_owned()).and(parsed) {
            Ok(keys) if keys.ids().is_empty() => {
                following.set_keys(keys);
                tracing::error!(file = %file.display(), "the file holds no key, so every token is refused");
            }
            Ok(keys) => {
                let ids = ids(&keys);
                following.set_keys(keys);
                tracing::info!(?ids, "tokens are now accepted from these keys");
            }
            Err(why) => {
                let ids = ids(&following.handle_bad_file(pem, why.clone()));
                tracing::error!(
                    file = %file.display(),
                    why = found.as_ref().err().unwrap_or(&why),
                    ?ids,
                    "cannot use the file of keys; only these, which are still whole in it, stay in force"
                );
            }
        }
    })?;
    verifier.catch_up_by(move || freshness.catch_up());
    Ok(Guard::Tokens(verifier))
}

fn follow_certificate(chain: PathBuf, key: PathBuf) -> Result<Tls> {
    let contents = vec![read(&chain)?, read(&key)?];
    let tls = Tls::new(&contents[0], &contents[1])
        .with_context(|| format!("cannot use {} with {}", chain.display(), key.display()))?;
    let following = tls.clone();
    follow("certificate", (vec![chain, key], contents), move |found| {
        let replace = |new: Vec<Vec<u8>>| following.replace(&new[0], &new[1]);
        match found.and_then(|new| replace(new).map_err(|bad| bad.to_string())) {
            Ok(()) => tracing::info!("the certificate has been replaced"),
            Err(why) => tracing::error!(why, "still using the old certificate"),
        }
    })?;
    Ok(tls)
}
