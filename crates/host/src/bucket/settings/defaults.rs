//! Stores that lose acknowledged writes unless they are set up otherwise.
//!
//! No request shows how one of these is set up: a write that is not synced reads back like any other, and a
//! stale read in another region cannot be seen from this one. So they are known by name.

use http::header::SERVER;
use http::{HeaderMap, Uri};

/// A way in which a store loses data as it comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnsafeDefault {
    /// What the store lacks, as `roost doctor` names it.
    pub lacks: &'static str,
    pub detail: &'static str,
}

const SEAWEEDFS: UnsafeDefault = UnsafeDefault {
    lacks: "durability",
    detail: "by default SeaweedFS acknowledges a write without syncing it, so a power cut loses commits. \
        Make both its volumes and its filer sync (docs/bucket.md)",
};

const TIGRIS: UnsafeDefault = UnsafeDefault {
    lacks: "consistency",
    detail: "a global bucket, which is Tigris's default, gives stale reads across regions, as does a dual-region \
        one, and a fleet can lose data by those. Use a single-region or a multi-region bucket",
};

impl UnsafeDefault {
    /// `headers` are those of any reply from the store.
    pub(in crate::bucket) fn of(url: &Uri, headers: &HeaderMap) -> Option<Self> {
        let server = headers.get(SERVER).and_then(|it| it.to_str().ok()).unwrap_or_default();
        // A proxy may put its own name in `Server`, and passes these on.
        let has_header = |start| headers.keys().any(|name| name.as_str().starts_with(start));
        if server.starts_with("SeaweedFS") || has_header("seaweed-") {
            return Some(SEAWEEDFS);
        }
        let host = url.host()?;
        let is_at_tigris = (["tigris.dev", "t3.storage.dev"].iter())
            .filter_map(|domain| host.strip_suffix(domain))
            .any(|start| start.is_empty() || start.ends_with('.'));
        (is_at_tigris || server.starts_with("Tigris") || has_header("x-tigris-")).then_some(TIGRIS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bucket_at_tigris_has_its_consistency_doubted() {
        let at = |url| UnsafeDefault::of(&Uri::from_static(url), &HeaderMap::new());
        for url in ["https://t3.storage.dev/b", "https://b.fly.storage.tigris.dev/"] {
            assert_eq!(at(url), Some(TIGRIS));
        }
        assert_eq!(at("https://s3.amazonaws.com/b.tigris.dev"), None);
    }

    #[test]
    fn a_store_is_known_behind_a_proxy() {
        for (name, store) in [("Seaweed-X-Amz-ETag", SEAWEEDFS), ("X-Tigris-Regions", TIGRIS)] {
            let headers = [("Server", "nginx"), (name, "1")];
            let headers =
                headers.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
            assert_eq!(
                UnsafeDefault::of(
                    &Uri::from_static("http://proxy/b"),
                    &HeaderMap::from_iter(headers)
                ),
                Some(store)
            );
        }
    }
}
