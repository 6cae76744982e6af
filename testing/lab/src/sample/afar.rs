//! Watches a fleet that was started elsewhere, by what its bucket and its nodes will tell anyone.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use futures::future::join_all;
use roost_bucket::Control;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::{Observations, Sample, TermNews, bare_put, each_period, terms};
use crate::fleet::View;
use crate::http::Http;
use crate::timeline::Timeline;
use crate::tokens::Tokens;

#[derive(Serialize, Deserialize)]
pub struct Watched {
    pub observations: Observations,
    pub news: TermNews,
    /// The nodes that did not answer at the end.
    silent: Vec<usize>,
}

impl Watched {
    /// Watches until `stop`.
    pub async fn watch(
        bucket: SocketAddr,
        names: &[String],
        nodes: &[SocketAddr],
        tokens: &Tokens,
        origin: Instant,
        stop: &CancellationToken,
    ) -> Result<Self> {
        let (control, http) = (Control::new(bucket), Http::new(tokens.admin()));
        let view = async |node: usize| View::of(&http, nodes[node]).await.ok();
        // Lives cannot be told apart from here, but a new one shows as a count that has fallen.
        let look = async |node| Some((0, view(node).await?));
        let (samples, bare_puts, (news, node_counts)) = tokio::try_join!(
            each_period(origin, stop, async || Sample::take(&control, origin).await),
            bare_put::probe(bucket, origin, stop),
            async { Ok(terms::watch(names, look, origin, stop).await) },
        )?;
        let views = join_all((0..nodes.len()).map(&view)).await;
        let silent = (0..nodes.len()).filter(|&node| views[node].is_none()).collect();
        let observations =
            Observations { samples, bare_puts, node_counts, ..Observations::default() };
        Ok(Self { observations, news, silent })
    }

    /// The nodes that were gone at the end, though no fault was keeping them away.
    pub fn missing_nodes(&self, timeline: &Timeline) -> Vec<usize> {
        let is_missing = |&node: &usize| timeline.hits_on(node).all(|hit| hit.ended.is_some());
        self.silent.iter().copied().filter(is_missing).collect()
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let text = serde_json::to_vec(self)?;
        fs::write(path, text).with_context(|| format!("writing {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let load = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        load().with_context(|| format!("reading {}", path.display()))
    }
}
