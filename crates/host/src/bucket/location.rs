//! Where a fleet keeps its objects: `s3://NAME[/PREFIX]`, `gs://...` or `az://...`.

use std::fmt;
use std::str::FromStr;

use object_store::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cloud {
    Amazon,
    Google,
    Azure,
}

const SCHEMES: [(&str, Cloud); 3] =
    [("s3", Cloud::Amazon), ("gs", Cloud::Google), ("az", Cloud::Azure)];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    pub(super) cloud: Cloud,
    pub(super) bucket: String,
    /// Empty, or ends in `/`.
    pub(super) prefix: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a bucket is s3://NAME, gs://NAME or az://NAME, with an optional /PREFIX")]
pub struct BadLocation;

impl Location {
    /// The writes and the reads a second that its cloud gives a bucket which has had no traffic yet.
    pub fn first_limits(&self) -> (f64, f64) {
        match self.cloud {
            Cloud::Google => (1000.0, 5000.0),
            Cloud::Amazon if self.only_zone().is_some() => (100_000.0, 200_000.0),
            Cloud::Amazon | Cloud::Azure => (3500.0, 5500.0),
        }
    }

    /// The availability zone that has all its data, if it is a bucket of S3 Express.
    pub fn only_zone(&self) -> Option<&str> {
        super::express::zone_of(&self.bucket).filter(|_| self.cloud == Cloud::Amazon)
    }

    /// What an operator must know of such a bucket.
    pub fn warning_of_its_zone(&self) -> Option<String> {
        self.only_zone().map(|zone| format!(
            "S3 Express keeps every object in the one zone {zone}. The fleet stops while that zone is down, and \
             loses all its data if the zone is destroyed. Back it up to a regional bucket"
        ))
    }

    /// Whether one of the two lies within the other, or they are the same.
    pub fn overlaps(&self, other: &Self) -> bool {
        (self.cloud, &self.bucket) == (other.cloud, &other.bucket)
            && (self.prefix.starts_with(&other.prefix) || other.prefix.starts_with(&self.prefix))
    }
}

impl FromStr for Location {
    type Err = BadLocation;

    fn from_str(url: &str) -> Result<Self, BadLocation> {
        let (scheme, rest) = url.split_once("://").ok_or(BadLocation)?;
        let (_, cloud) = *SCHEMES.iter().find(|(name, _)| *name == scheme).ok_or(BadLocation)?;
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        if bucket.is_empty() || !bucket.bytes().all(allowed) {
            return Err(BadLocation);
        }
        let mut prefix = Path::parse(prefix).map_err(|_| BadLocation)?.to_string();
        if !prefix.is_empty() {
            prefix.push('/');
        }
        Ok(Self { cloud, bucket: bucket.to_owned(), prefix })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (scheme, _) =
            SCHEMES.iter().find(|(_, cloud)| *cloud == self.cloud).ok_or(fmt::Error)?;
        write!(f, "{scheme}://{}/{}", self.bucket, self.prefix)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_means_the_same_with_or_without_its_last_slash() {
        for (url, plain) in [
            ("s3://b", "s3://b/"),
            ("s3://b/", "s3://b/"),
            ("gs://b/x/y", "gs://b/x/y/"),
            ("az://b/x/", "az://b/x/"),
        ] {
            assert_eq!(url.parse::<Location>().unwrap().to_string(), plain);
        }
    }

    #[test]
    fn anything_else_is_refused() {
        for url in ["b", "s3://", "http://b", "s3://b/x//y", "s3://b/../x", "s3://a b"] {
            assert_eq!(url.parse::<Location>(), Err(BadLocation), "{url}");
        }
    }
}
