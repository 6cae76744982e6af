//! The S3 front, with buckets named in the path. Objects keep no metadata and no versions.

mod body;
mod caller;
mod conditions;
mod list;
mod multipart;
mod objects;
mod operations;
mod passage;
mod proxy;
mod quirks;
mod settings;

use std::sync::Arc;

use futures::future::BoxFuture;
use http::{Request, Response};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use passage::{Passage, slow_down};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::validation::NameValidation;
use tracing::instrument::WithSubscriber;

use crate::bucket::Bucket;

#[derive(Clone)]
pub(crate) struct Front {
    bucket: Arc<Bucket>,
    service: S3Service,
}

impl Front {
    pub fn new(bucket: Arc<Bucket>) -> Self {
        let mut service = S3ServiceBuilder::new(operations::Operations);
        service.set_validation(AnyName);
        Self { bucket, service: service.build() }
    }

    /// The request starts at once, in a task of its own: hyper drops the returned future when the
    /// caller hangs up, and a request that was sent must take effect all the same.
    pub fn serve(
        &self,
        mut request: Request<Incoming>,
    ) -> BoxFuture<'static, anyhow::Result<Response<s3s::Body>>> {
        let Self { bucket, service } = self.clone();
        let key_id = caller::take_caller(&mut request);
        let caller: Arc<str> = quirks::caller_of(&key_id).into();
        if let Some(status) = bucket.injector.proxy_error(&caller, proxy::class_of(&request)) {
            return Box::pin(proxy::answer(bucket, caller, request, status));
        }
        let quirk = quirks::answer(&request, &key_id, &bucket.settings.read()).transpose();
        if let Some(answer) = quirk {
            return Box::pin(async move {
                // Or a caller that is still sending would see a broken connection.
                _ = request.into_body().collect().await;
                Ok(answer.or_else(|error| error.to_http_response())?)
            });
        }
        let task = bucket.room_for_requests.clone().try_acquire_owned().map(|room| {
            let passage =
                Passage { bucket: bucket.clone(), caller: caller.clone(), _room: Arc::new(room) };
            request.extensions_mut().insert(passage);
            let call = async move { service.call(request.map(Into::into)).await };
            // `s3s` logs every 404, 412 and 503 as an error; here they are the daily bread.
            tokio::spawn(call.with_subscriber(tracing::Dispatch::none()))
        });
        Box::pin(async move {
            let response = match task {
                Ok(task) => task.await?.map_err(|error| anyhow::Error::from_boxed(error.into()))?,
                Err(_) => {
                    bucket.tally.own_failure("too many requests are in flight");
                    slow_down().to_http_response()?
                }
            };
            bucket.injector.hold(&caller).await;
            Ok(response)
        })
    }
}

struct AnyName;

impl NameValidation for AnyName {
    /// As on S3 no name starts with an underscore, which leaves room for the control path.
    fn validate_bucket_name(&self, name: &str) -> bool {
        !name.is_empty() && !name.starts_with('_')
    }
}
