//! Configures `object_store` to make exactly one attempt at each request.

use std::env;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use object_store::aws::{
    AmazonS3Builder, AmazonS3ConfigKey, AwsCredentialProvider, S3ConditionalPut,
};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::{ClientConfigKey, ObjectStore, Result, RetryConfig};

use super::aws_profile::Profile;
use super::cache_busting::CacheBusting;
use super::credentials::{Refusals, renewed_in_background};
use super::express::{self, Sessions};
use super::location::{Cloud, Location};
use super::settings::UnsafeDefault;
use super::signing::Signer;
use super::vetting::VettingConnector;

/// Only a backstop: the node gives up on a request long before this.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// S3 closes a connection after about 20 idle seconds, and a write sent just then has no known outcome.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// A connection that is closed keeps its port for a minute, and Linux has 28,000 for one address. So a node that
/// closed the surplus of each burst could not reach the bucket at all after a herd of wakes.
const MAX_IDLE_CONNECTIONS: usize = 1_024;

/// `N` clients that share their credentials, and no connections.
///
/// A builder reveals which source of credentials it chose only once it is built, so one more client
/// is built just for that. Its connections to the credential service are not vetted.
pub(super) fn build<const N: usize>(
    location: &Location,
    endpoint: Option<&str>,
    cache_busting: &CacheBusting,
    unsafe_default: &Arc<OnceLock<UnsafeDefault>>,
) -> Result<[Arc<dyn ObjectStore>; N]> {
    macro_rules! clients {
        ($builder:expr, $signer:expr, $sessions:expr) => {{
            let builder = $builder;
            let (plain, refusals, of_sessions) =
                (builder.clone(), Refusals::default(), Refusals::default());
            let new_source = move || Ok(plain.clone().build()?.credentials().clone());
            let credentials = renewed_in_background(new_source, refusals.clone())?;
            let signer = $signer(credentials.clone());
            let connector = VettingConnector {
                cache_busting: cache_busting.clone(),
                signer,
                sessions: $sessions(&builder, credentials.clone(), of_sessions.clone())?,
                refusals: [refusals, of_sessions],
                unsafe_default: unsafe_default.clone(),
            };
            let builder = builder.with_credentials(credentials).with_http_connector(connector);
            (0..N).map(|_| Ok(Arc::new(builder.clone().build()?) as _)).collect::<Result<_>>()?
        }};
    }
    let clients: Vec<Arc<dyn ObjectStore>> = match location.cloud {
        Cloud::Amazon => clients!(amazon(&location.bucket, endpoint)?, Signer::Amazon, sessions),
        Cloud::Google => clients!(google(&location.bucket, endpoint), |_| Signer::Google, none),
        Cloud::Azure => clients!(azure(&location.bucket, endpoint), Signer::Azure, none),
    };
    Ok(clients.try_into().expect("N were built"))
}

/// `None` unless it is a directory bucket.
pub(super) fn sessions(
    builder: &AmazonS3Builder,
    identity: AwsCredentialProvider,
    refusals: Refusals,
) -> Result<Option<Sessions>> {
    use AmazonS3ConfigKey::{Bucket, VirtualHostedStyleRequest};

    let bucket = builder.get_config_value(&Bucket).filter(|it| express::zone_of(it).is_some());
    let Some((bucket, endpoint)) = bucket.zip(endpoint_of(builder)) else { return Ok(None) };
    let is_in_host =
        builder.get_config_value(&VirtualHostedStyleRequest).is_some_and(|it| it == "true");
    let url =
        format!("{}/{}", endpoint.trim_end_matches('/'), if is_in_host { "" } else { &bucket });
    Sessions::new((url, region_of(builder)), identity, refusals).map(Some)
}

fn none<B, C>(_: &B, _: C, _: Refusals) -> Result<Option<Sessions>> {
    Ok(None)
}

pub(super) fn region_of(builder: &AmazonS3Builder) -> String {
    builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or_else(|| "us-east-1".into())
}

/// A retry would report a write that had in fact landed as a conflict, and hide that it was in doubt.
fn no_retries() -> RetryConfig {
    RetryConfig { max_retries: 0, ..RetryConfig::default() }
}

/// Set one by one, so that the environment's other options, such as a proxy, still hold.
fn options(endpoint: Option<&str>) -> Vec<(ClientConfigKey, String)> {
    let seconds = |duration: Duration| format!("{}s", duration.as_secs());
    let mut options = vec![
        (ClientConfigKey::Timeout, seconds(REQUEST_TIMEOUT)),
        (ClientConfigKey::ConnectTimeout, seconds(CONNECT_TIMEOUT)),
        (ClientConfigKey::PoolIdleTimeout, seconds(IDLE_TIMEOUT)),
        (ClientConfigKey::PoolMaxIdlePerHost, MAX_IDLE_CONNECTIONS.to_string()),
    ];
    if endpoint.is_some_and(is_plain_http) {
        options.push((ClientConfigKey::AllowHttp, true.to_string()));
    }
    options
}

pub(super) fn amazon(bucket: &str, endpoint: Option<&str>) -> Result<AmazonS3Builder> {
    use AmazonS3ConfigKey::{AccessKeyId, Client, Region, S3Endpoint};

    let mut builder = AmazonS3Builder::from_env();
    if let Some(endpoint) = endpoint {
        builder = builder.with_config(S3Endpoint, endpoint);
    }
    let endpoint = endpoint_of(&builder);
    let endpoint = endpoint.as_deref();

    let profile = Profile::load();
    if let (None, Some(region)) = (builder.get_config_value(&Region), profile.region) {
        builder = builder.with_region(region);
    }
    if let Some(zonal) = express::zonal_endpoint(bucket, &region_of(&builder)) {
        builder = builder.with_s3_express(false).with_skip_signature(true);
        if endpoint.is_none() {
            builder = builder.with_endpoint(zonal).with_virtual_hosted_style_request(true);
        }
    }
    let has_role = env::var_os("AWS_WEB_IDENTITY_TOKEN_FILE").is_some();
    if !has_role && builder.get_config_value(&AccessKeyId).is_none() {
        if let Some(keys) = profile.keys {
            builder = builder.with_access_key_id(keys.id).with_secret_access_key(keys.secret);
            builder = keys.token.into_iter().fold(builder, AmazonS3Builder::with_token);
        } else if let Some(name) =
            env::var_os("AWS_PROFILE").filter(|it| !it.is_empty() && !profile.exists)
        {
            // Going on would use whatever other identity this machine has.
            let why = format!(
                "AWS_PROFILE is {}, and the AWS files have no such profile",
                name.display()
            );
            return Err(object_store::Error::Generic { store: "S3", source: why.into() });
        } else if endpoint.is_some_and(is_loopback) {
            // A store on this machine is a test store; asking instance metadata would only hang.
            builder = builder.with_access_key_id("roost").with_secret_access_key("roost");
        }
    }
    if endpoint.is_some_and(is_plain_http) && builder.get_config_value(&AccessKeyId).is_some() {
        // Nothing will use TLS, so a machine without root certificates can still run.
        builder = builder.with_config(Client(ClientConfigKey::NoSystemCertificates), "true");
    }
    Ok(options(endpoint)
        .into_iter()
        .fold(builder, |builder, (key, value)| builder.with_config(Client(key), value))
        .with_bucket_name(bucket)
        .with_conditional_put(S3ConditionalPut::ETagMatch)
        // Every object carries checksums of its own, so hashing it again would buy nothing.
        .with_unsigned_payload(true)
        .with_retry(no_retries()))
}

pub(super) fn google(bucket: &str, endpoint: Option<&str>) -> GoogleCloudStorageBuilder {
    let mut builder = GoogleCloudStorageBuilder::from_env();
    if let Some(endpoint) = endpoint {
        builder = builder.with_base_url(endpoint);
        if is_loopback(endpoint) && !any_variable_starts_with("GOOGLE_") {
            builder = builder.with_skip_signature(true);
        }
    }
    options(endpoint)
        .into_iter()
        .fold(builder, |builder, (key, value)| {
            builder.with_config(GoogleConfigKey::Client(key), value)
        })
        .with_bucket_name(bucket)
        .with_retry(no_retries())
}

pub(super) fn azure(container: &str, endpoint: Option<&str>) -> MicrosoftAzureBuilder {
    let mut builder = MicrosoftAzureBuilder::from_env();
    if let Some(endpoint) = endpoint {
        builder = builder.with_endpoint(endpoint.to_owned());
        if is_loopback(endpoint) && !any_variable_starts_with("AZURE_") {
            builder = builder.with_account("roost").with_skip_signature(true);
        }
    }
    options(endpoint)
        .into_iter()
        .fold(builder, |builder, (key, value)| {
            builder.with_config(AzureConfigKey::Client(key), value)
        })
        .with_container_name(container)
        .with_retry(no_retries())
}

/// What chooses the store that has a bucket, whether a flag or the environment gives it.
pub fn store_address(Location { cloud, bucket, .. }: &Location, endpoint: Option<&str>) -> String {
    let address = match cloud {
        Cloud::Amazon => amazon(bucket, endpoint).ok().and_then(|it| endpoint_of(&it)),
        Cloud::Google => endpoint.map(str::to_owned),
        Cloud::Azure => {
            let builder = azure(bucket, endpoint);
            let account = builder.get_config_value(&AzureConfigKey::AccountName);
            builder.get_config_value(&AzureConfigKey::Endpoint).or(account)
        }
    };
    address.unwrap_or_default()
}

fn endpoint_of(builder: &AmazonS3Builder) -> Option<String> {
    let general = builder.get_config_value(&AmazonS3ConfigKey::Endpoint);
    builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint).or(general)
}

fn any_variable_starts_with(prefix: &str) -> bool {
    env::vars_os().any(|(name, _)| name.to_string_lossy().starts_with(prefix))
}

fn is_plain_http(endpoint: &str) -> bool {
    endpoint.starts_with("http://")
}

fn is_loopback(endpoint: &str) -> bool {
    let Ok(url) = endpoint.parse::<http::Uri>() else { return false };
    let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
