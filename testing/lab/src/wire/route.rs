//! The `Roost-Route` header, by which a client learns where a database lives.

use http::HeaderName;
use xxhash_rust::xxh3::xxh3_64;

pub(super) const HEADER: HeaderName = HeaderName::from_static("roost-route");

/// Stands for one node. A client may only compare tags, so a hash of the text will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag(u64);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Route {
    pub answered_by: Tag,
    pub home: Tag,
}

impl Route {
    pub fn parse(header: &str) -> Option<Self> {
        let (answered_by, home) = header.split_once(' ')?;
        let tag = |text: &str| Tag(xxh3_64(text.as_bytes()));
        Some(Self { answered_by: tag(answered_by), home: tag(home) })
    }
}
