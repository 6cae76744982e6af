//! A node's engine, which parses requests and opens databases.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_format::{DatabaseName, Epoch, TxId};
use roost_hrana::{Endpoint, Pipeline};
use roost_memory::{Holder, OverShare, Use};
use roost_protocol::quarantine::Holds;

use crate::allowance::Allowances;
use crate::caller::Caller;
use crate::common::{BatonKey, Common, Hasher};
use crate::database::Database;
use crate::error::{BadRequest, ExecuteError};
use crate::fiber;
use crate::limits::Limits;
use crate::outside::{Environment, Offload, PageSource};
use crate::pages::History;
use crate::request::Request;

/// Cheap to clone.
#[derive(Clone)]
pub struct Engine(pub(crate) Arc<Common>);

impl Engine {
    /// Every node of a fleet has the same `baton_key` and `fingerprint_seed`, so that batons and holds work through any of them.
    pub fn new(
        env: Arc<dyn Environment>,
        node: &str,
        baton_key: [u8; 32],
        fingerprint_seed: u64,
        limits: Limits,
    ) -> Self {
        assert!(limits.fit_the_format(), "{limits:?}");
        crate::functions::initialize_sqlite();
        Self(Arc::new(Common {
            env,
            node: node.into(),
            baton_key: BatonKey::new(baton_key),
            hasher: Hasher::new(fingerprint_seed),
            holds: Mutex::default(),
            allowances: Allowances::new(),
            limits,
        }))
    }

    /// What to refuse from now on.
    pub fn set_holds(&self, holds: Option<Arc<Holds>>) {
        *self.0.holds.lock() = holds;
    }

    /// As [`Self::parse`], for a body that would hold up a shared thread.
    pub async fn parse_offloaded(
        &self,
        holder: &Holder,
        caller: Caller,
        endpoint: Endpoint,
        body: &Bytes,
        offload: &dyn Offload,
    ) -> Result<Request, ExecuteError> {
        let (engine, own, body) = (self.clone(), holder.clone(), body.clone());
        self.offloaded(holder, offload, move || engine.parse(&own, caller, endpoint, &body)).await
    }

    /// For a body that can never have the memory to be parsed. The request is known as a repeat like any
    /// other. If it is none, executing it ends its stream and fails with the `refusal`.
    pub async fn skim(
        &self,
        holder: &Holder,
        caller: Caller,
        endpoint: Endpoint,
        body: &Bytes,
        refusal: OverShare,
        offload: &dyn Offload,
    ) -> Result<Request, ExecuteError> {
        let (engine, own, body) = (self.clone(), holder.clone(), body.clone());
        let skim = move || {
            Request::new(&engine.0.baton_key, &own, caller, endpoint, &body, Pipeline::skim(&body))
        };
        let mut request = self.offloaded(holder, offload, skim).await?;
        request.refusal = Some(refusal.into());
        Ok(request)
    }

    async fn offloaded(
        &self,
        holder: &Holder,
        offload: &dyn Offload,
        parse: impl FnOnce() -> Result<Request, BadRequest> + Send + 'static,
    ) -> Result<Request, ExecuteError> {
        let allowance = || self.0.allowances.of(holder.account(), &self.0.limits);
        let memory = holder.charge(Use::Requests, 0);
        let parse = move || {
            fiber::offload();
            if fiber::is_cancelled() {
                return Err(ExecuteError::Closed);
            }
            Ok(parse()?)
        };
        fiber::run(&self.0, allowance, offload, memory, parse).await.or(Err(ExecuteError::Busy))?
    }

    /// Needs no database, so a bad request never wakes one. `holder` names the database, and pays
    /// for whatever the request comes to hold when it is executed.
    pub fn parse(
        &self,
        holder: &Holder,
        caller: Caller,
        endpoint: Endpoint,
        body: &Bytes,
    ) -> Result<Request, BadRequest> {
        let pipeline = Pipeline::parse(endpoint, body).map_err(|error| BadRequest {
            code: "BAD_REQUEST",
            message: roost_hrana::abridged(format!("the body is not a Hrana request: {error}")),
        })?;
        Request::new(&self.0.baton_key, holder, caller, endpoint, body, pipeline)
    }

    /// `base` holds the database's `page_count` pages as of `txid`. None is read yet.
    /// `replaced` is the latest transaction that replaced all its contents.
    pub fn open(
        &self,
        name: DatabaseName,
        epoch: Epoch,
        txid: TxId,
        replaced: TxId,
        page_count: u32,
        base: Arc<dyn PageSource>,
    ) -> Database {
        Database::new(self.0.clone(), name, epoch, replaced, History::new(txid, page_count, base))
    }
}
