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
use crate::inject::{Admission, Charge};

/// An errand takes no further plea once it has this many keys, which bounds the size of its message.
const KEYS_PER_ERRAND: usize = 1_024;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Plea {
    pub caller: Arc<str>,
    pub charge: Charge,
    pub keys: Vec<String>,
}

type Waiting = (Plea, oneshot::Sender<Vec<Admission>>);

#[derive(Default)]
pub(super) struct Admissions(OnceLock<mpsc::Sender<Waiting>>);

impl Admissions {
    pub async fn ask(&self, keeper: &Line, plea: Plea) -> Result<Vec<Admission>> {
        let queue = self.0.get_or_init(|| {
            let (queue, waiting) = mpsc::channel(KEYS_PER_ERRAND);
            tokio::spawn(carry(keeper.clone(), waiting));
            queue
        });
        let (answer, answered) = oneshot::channel();
        _ = queue.send((plea, answer)).await;
        answered.await.context("the first member did not answer for the limits")
    }
}

async fn carry(keeper: Line, mut waiting: mpsc::Receiver<Waiting>) {
    while let Some(first) = waiting.recv().await {
        let (mut keys, mut batch) = (first.0.keys.len(), vec![first]);
        while keys < KEYS_PER_ERRAND
            && let Ok(next) = waiting.try_recv()
        {
            keys += next.0.keys.len();
            batch.push(next);
        }
        let (pleas, answers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        // Answers that are dropped fail their requests.
        let Ok(admitted) = keeper.send::<Vec<Vec<Admission>>>(&Errand::Admit(pleas)).await else {
            continue;
        };
        for (answer, admitted) in answers.into_iter().zip(admitted) {
            _ = answer.send(admitted);
        }
    }
}
