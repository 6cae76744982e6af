//! Asking the keeper whether requests may pass.
//!
//! Every request is put to the keeper, so the limit is exact however unevenly the members are used.
//! A member has one errand under way at a time, and the requests that arrive meanwhile share the next.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::errand::Errand;
use crate::control::Line;
use crate::inject::Limit;

const PLEAS_PER_ERRAND_MAX: usize = 1_024;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Plea {
    pub caller: Arc<str>,
    pub limit: Limit,
    pub wanted: usize,
}

type Waiting = (Plea, oneshot::Sender<usize>);

#[derive(Default)]
pub(super) struct Admissions(OnceLock<mpsc::Sender<Waiting>>);

impl Admissions {
    pub async fn ask(
        &self,
        keeper: &Line,
        caller: Arc<str>,
        limit: Limit,
        wanted: usize,
    ) -> Result<usize> {
        let queue = self.0.get_or_init(|| {
            let (queue, waiting) = mpsc::channel(PLEAS_PER_ERRAND_MAX);
            tokio::spawn(carry(keeper.clone(), waiting));
            queue
        });
        let (answer, answered) = oneshot::channel();
        _ = queue.send((Plea { caller, limit, wanted }, answer)).await;
        answered.await.context("the first member did not answer for the limits")
    }
}

async fn carry(keeper: Line, mut waiting: mpsc::Receiver<Waiting>) {
    let mut batch = Vec::new();
    while waiting.recv_many(&mut batch, PLEAS_PER_ERRAND_MAX).await > 0 {
        let (pleas, answers): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        // Answers that are dropped fail their requests.
        let Ok(admitted) = keeper.send::<Vec<usize>>(&Errand::Admit(pleas)).await else { continue };
        for (answer, admitted) in answers.into_iter().zip(admitted) {
            _ = answer.send(admitted);
        }
    }
}
