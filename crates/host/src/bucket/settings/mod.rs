//! The bucket's own settings, three of which can ruin a fleet: lifecycle rules, versioning and Object Lock.
//!
//! There are two sources, and either may be silent. The settings themselves are complete, but a store
//! may not implement the requests for them, and a node's credentials may not allow those. The replies
//! about an object need no further permission, but speak only of that object, and not every store
//! fills them in. So harm that either source shows counts, and only the settings can rule it out.

mod client;
mod defaults;
mod lifecycle;
mod review;

use std::time::Duration;

use futures::future::join_all;
use http::StatusCode;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use self::client::{Client, Reply, SOFT_DELETE};
pub use self::defaults::UnsafeDefault;
use self::lifecycle::Lifecycle;
pub use self::review::{Finding, Grade, Review};
use self::review::{Sample, Settings};
use super::location::{Cloud, Location};

/// They are over within seconds, since "unknown" is an answer too.
pub const FEW_ATTEMPTS: u32 = 4;
/// They go on for about half an hour.
pub const MANY_ATTEMPTS: u32 = 15;
const ATTEMPT_TIME: Duration = Duration::from_secs(5);
const FIRST_PAUSE: Duration = Duration::from_millis(100);

/// The error says why something could not be learned.
type Known<T> = Result<T, String>;

/// What the store has said so far. Keys are relative to the fleet's prefix.
pub struct Survey {
    client: Client,
    location: Location,
    settings: Settings,
    samples: Vec<Sample>,
    unsafe_default: Option<UnsafeDefault>,
}

/// The prefixes under which the keys of a root may be stored.
pub type Spellings = fn(&str) -> Vec<String>;

/// An object to look at.
pub enum Witness {
    Existing(String),
    /// It is written first, and the caller deletes it.
    New(String),
}

impl Survey {
    /// Looks at one object, whose reply also shows where the bucket is, and then asks for the settings.
    /// `attempts` are for that look and for the lifecycle rules.
    pub async fn begin(
        location: &Location,
        endpoint: Option<&str>,
        witness: Witness,
        attempts: u32,
    ) -> Known<Self> {
        let client = Client::new(location, endpoint).map_err(|error| error.to_string())?;
        let (sample, reply) = look(&client, &witness, attempts).await?;
        let settings = match location.cloud {
            Cloud::Amazon if location.only_zone().is_some() => {
                express_settings(&client, &reply, attempts).await
            }
            Cloud::Amazon => s3_settings(&client, &reply, attempts).await,
            Cloud::Google => {
                let (settings, soft_delete) = tokio::join!(
                    s3_settings(&client, &reply, attempts),
                    soft_delete(&client, &reply)
                );
                Settings { soft_delete, ..settings }
            }
            Cloud::Azure => azure_settings(&client, &reply, &sample).await,
        };
        let unsafe_default =
            reply.bucket_url.parse().ok().and_then(|url| UnsafeDefault::of(&url, &sample.headers));
        Ok(Self {
            client,
            location: location.clone(),
            settings,
            samples: vec![sample],
            unsafe_default,
        })
    }

    /// Whether the lifecycle rules could not be read, though they might show in replies about objects.
    pub fn wants_witnesses(&self) -> bool {
        self.settings.lifecycle.is_err() && self.location.cloud != Cloud::Azure
    }

    /// Passes over any that cannot be written or read.
    pub async fn look_at(&mut self, witnesses: &[Witness]) {
        let looks =
            join_all(witnesses.iter().map(|witness| look(&self.client, witness, FEW_ATTEMPTS)))
                .await;
        self.samples.extend(looks.into_iter().flatten().map(|(sample, _)| sample));
    }

    /// Every key that the fleet depends on begins with one of `roots`.
    pub fn review(&self, roots: &[&str], spellings: Spellings) -> Review {
        let review =
            Review::of(&self.settings, &self.samples, &self.location.prefix, roots, spellings);
        Review { unsafe_default: self.unsafe_default, ..review }
    }
}

async fn look(client: &Client, witness: &Witness, attempts: u32) -> Known<(Sample, Reply)> {
    let (Witness::Existing(key) | Witness::New(key)) = witness;
    let mut headers = match witness {
        Witness::New(_) => retry(attempts, || client.write(key)).await?.headers,
        Witness::Existing(_) => http::HeaderMap::new(),
    };
    // R2 keeps no versions, and names one all the same in its reply to a write.
    headers.remove("x-amz-version-id");
    let reply = retry(attempts, || client.read(key)).await?;
    headers.extend(reply.headers.clone());
    Ok((Sample { key: key.clone(), headers }, reply))
}

/// Google's XML API has the same three requests.
async fn s3_settings(client: &Client, reply: &Reply, attempts: u32) -> Settings {
    #[derive(Default, Deserialize)]
    struct Switch {
        #[serde(rename = "Status", alias = "ObjectLockEnabled")]
        state: Option<String>,
    }
    let is_on = |switch: Switch| switch.state.is_some_and(|state| state == "Enabled");
    let (lifecycle, versioning, object_lock) = tokio::join!(
        document::<Lifecycle>(client, reply, "lifecycle", "LifecycleConfiguration", attempts),
        document::<Switch>(client, reply, "versioning", "VersioningConfiguration", FEW_ATTEMPTS),
        document::<Switch>(client, reply, "object-lock", "ObjectLockConfiguration", FEW_ATTEMPTS),
    );
    let (versioning, object_lock) = (versioning.map(is_on), object_lock.map(is_on));
    Settings { lifecycle, versioning, object_lock, soft_delete: Ok(false) }
}

/// A directory bucket can have neither versions nor locks.
async fn express_settings(client: &Client, reply: &Reply, attempts: u32) -> Settings {
    let lifecycle = document(client, reply, "lifecycle", "LifecycleConfiguration", attempts).await;
    Settings { lifecycle, versioning: Ok(false), object_lock: Ok(false), soft_delete: Ok(false) }
}

async fn soft_delete(client: &Client, reply: &Reply) -> Known<bool> {
    let answer = retry(FEW_ATTEMPTS, || client.ask_bucket(reply, SOFT_DELETE)).await?;
    let bucket = serde_json::from_str::<serde_json::Value>(answer.body()).ok();
    let bucket = bucket.filter(|it| answer.status() == StatusCode::OK && it.is_object());
    let bucket = bucket.ok_or_else(|| format!("the store answers {}", answer.status()))?;
    let kept_s = bucket["softDeletePolicy"]["retentionDurationSeconds"].as_str();
    Ok(kept_s.is_some_and(|seconds| seconds != "0"))
}

async fn azure_settings(client: &Client, reply: &Reply, sample: &Sample) -> Settings {
    const LOCKS: [&str; 3] = [
        "x-ms-has-immutability-policy",
        "x-ms-has-legal-hold",
        "x-ms-immutable-storage-with-versioning-enabled",
    ];
    let container = retry(FEW_ATTEMPTS, || client.ask_bucket(reply, "restype=container")).await;
    let object_lock = container.and_then(|container| match container.status() {
        StatusCode::OK => {
            Ok(LOCKS.iter().any(|name| container.headers().get(*name).is_some_and(|v| v == "true")))
        }
        status => Err(format!("the store answers {status}")),
    });
    Settings {
        lifecycle: Err("Azure keeps them in the storage account's management policy".into()),
        // Azure names the version in every reply about a blob, if it keeps versions.
        versioning: Ok(sample.is_versioned()),
        object_lock,
        soft_delete: Ok(false),
    }
}

async fn document<T: Default + DeserializeOwned>(
    client: &Client,
    reply: &Reply,
    query: &str,
    root: &str,
    attempts: u32,
) -> Known<T> {
    let answer = retry(attempts, || client.ask_bucket(reply, query)).await?;
    parse(answer.status(), answer.body(), root)
}

/// Only the store's own word shows that a setting is absent. A 404 may be anyone's, and a store that
/// does not know the query may answer 200, with a listing of the bucket.
fn parse<T: Default + DeserializeOwned>(status: StatusCode, body: &str, root: &str) -> Known<T> {
    const ABSENT: [&str; 4] = [
        "NoSuchLifecycleConfiguration",
        "NoSuchObjectLockConfiguration",
        "ObjectLockConfigurationNotFound",
        "ObjectLockConfigurationNotFoundError",
    ];
    let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<'));
    match (status, code) {
        (StatusCode::OK, _) if body.contains(&format!("<{root}")) => quick_xml::de::from_str(body)
            .map_err(|error| format!("the store's answer is not understood: {error}")),
        (StatusCode::OK, _) => Err("the store answers with something else".into()),
        (StatusCode::NOT_FOUND, Some((code, _))) if ABSENT.contains(&code) => Ok(T::default()),
        _ => Err(format!("the store answers {status}")),
    }
}

async fn retry<T, F: Future<Output = Known<T>>>(
    attempts: u32,
    request: impl Fn() -> F,
) -> Known<T> {
    let attempt = async || {
        timeout(ATTEMPT_TIME, request()).await.unwrap_or_else(|_| Err("no answer in time".into()))
    };
    for failures in 0..attempts - 1 {
        match attempt().await {
            Ok(answer) => return Ok(answer),
            Err(_) => sleep(FIRST_PAUSE * 2u32.pow(failures)).await,
        }
    }
    attempt().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_stores_own_word_shows_that_there_are_no_rules() {
        let is_known = |status, body| {
            let status = StatusCode::from_u16(status).unwrap();
            parse::<Lifecycle>(status, body, "LifecycleConfiguration").is_ok()
        };
        assert!(is_known(404, "<Error><Code>NoSuchLifecycleConfiguration</Code></Error>"));
        assert!(is_known(200, "<?xml version='1.0'?><LifecycleConfiguration/>"));
        assert!(!is_known(404, "<html>Not Found</html>"));
        assert!(!is_known(404, "<Error><Code>NoSuchBucket</Code></Error>"));
        assert!(!is_known(403, "<Error><Code>AccessDenied</Code></Error>"));
        assert!(!is_known(200, "<ListBucketResult><Name>b</Name></ListBucketResult>"));
        assert!(!is_known(200, "<LifecycleConfiguration><Rule>"));
        assert!(!is_known(200, ""));
    }
}
