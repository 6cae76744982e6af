//! `roost upgrade`: the last step of a rolling upgrade.

use std::sync::Arc;

use roost_format::Format;
use roost_host::Handles;
use roost_node::{Upgrade, upgrade_fleet};
use serde_json::json;

use crate::bucket::{Place, Watched};
use crate::conversion;
use crate::error::{Error, Result};
use crate::output::Output;

const EXAMPLES: &str =
    "Run it when no process of an earlier build is left, not even one that is frozen or cut off.
It cannot be undone: no earlier build starts on the bucket afterwards.

A fleet of format 2 or 3 must be stopped first, and this build does not start on it until then.

A fleet of format 1 is not upgraded in place. Stop all of its nodes, convert it with --to, and start
this build on the new prefix. If the conversion is interrupted, run it again.

Examples:
  roost upgrade --bucket s3://my-bucket/fleet
  roost upgrade --bucket s3://my-bucket/fleet --to s3://my-bucket/fleet-2";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    conversion: conversion::Args,
    // The same switch as that of `roost serve`, which says when to set it. See journal/format-4.md.
    #[arg(long, env = "ROOST_TEST_FORMAT", default_value = "5", hide = true)]
    test_format: Format,
}

pub async fn run(Args { place, conversion, test_format }: Args, output: Output) -> Result<()> {
    if let Some(to) = conversion.to.clone() {
        return conversion::run(&place, to, &conversion, output).await;
    }
    match upgrade(place.open(true)?, test_format).await? {
        Upgrade::Done(format) => output.show(&json!({"format_version": format as u8}), || {
            format!("The fleet has format version {}.", format as u8)
        }),
        Upgrade::NoFleet => Err(place.no_fleet()),
        Upgrade::HeldUpBy(nodes) => Err(Error::failed(format!(
            "nothing was changed, since these nodes are of an earlier build: {}. Replace them \
             first, or stop them if the fleet's format is before 4. In format 4, one that has died \
             counts until a running node has taken over from it",
            nodes.join(", ")
        ))),
    }
}

async fn upgrade(bucket: Arc<Watched>, format: Format) -> Result<Upgrade> {
    let work =
        async { Ok(upgrade_fleet(Arc::new(Handles::shared()), bucket.clone(), format).await?) };
    bucket.change("the fleet may or may not have been upgraded", work).await
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use bytes::Bytes;
    use futures::FutureExt;
    use futures::future::{pending, ready};
    use roost_format::{FleetRecord, Stored};
    use roost_node::world::{
        BoxFuture, Bucket, BucketError, Condition, Listed, Object, Progress, Put, Runtime, Version,
    };

    use super::*;
    use crate::error::Exit;

    type Answer<T> = BoxFuture<'static, std::result::Result<T, BucketError>>;

    /// It holds a fleet of the earlier format, and answers no read after the first write.
    struct Failing {
        put: fn() -> BoxFuture<'static, Put>,
        has_failed: AtomicBool,
    }

    impl Bucket for Failing {
        fn download(
            &self,
            _: Runtime,
            _: &str,
            _: Option<Range<u64>>,
            _: Progress,
        ) -> Answer<Option<Object>> {
            if self.has_failed.load(Relaxed) {
                return pending().boxed();
            }
            let bytes =
                FleetRecord { secret: [0; 32], format: Format::V2, layout: Default::default() }
                    .encode();
            ready(Ok(Some(Object::undated(bytes, version())))).boxed()
        }

        fn put(&self, _: Runtime, _: &str, _: Bytes, _: Condition) -> BoxFuture<'static, Put> {
            self.has_failed.store(true, Relaxed);
            (self.put)()
        }

        fn list_objects(
            &self,
            _: Runtime,
            _: &str,
            _: Option<&str>,
            _: usize,
            _: Progress,
        ) -> Answer<Vec<Listed>> {
            ready(Ok(Vec::new())).boxed()
        }

        fn bypass_caches(&self) {}

        fn delete(&self, _: Runtime, _: Vec<String>) -> Answer<()> {
            unreachable!()
        }
    }

    fn version() -> Version {
        Version("1".into())
    }

    async fn exit_after(put: fn() -> BoxFuture<'static, Put>) -> Exit {
        let bucket = Failing { put, has_failed: false.into() };
        upgrade(Watched::new(bucket, "s3://b".parse().unwrap(), true), Format::V3)
            .await
            .unwrap_err()
            .exit
    }

    #[tokio::test(start_paused = true)]
    async fn an_upgrade_that_may_have_applied_is_not_called_unexecuted() {
        assert_eq!(
            exit_after(|| ready(Put::Won(version(), None)).boxed()).await,
            Exit::OutcomeUnknown
        );
        assert_eq!(exit_after(|| pending().boxed()).await, Exit::OutcomeUnknown);
        let refused = || ready(Put::TryAgain(BucketError::Throttled)).boxed();
        assert_eq!(exit_after(refused).await, Exit::Unavailable);
    }
}
