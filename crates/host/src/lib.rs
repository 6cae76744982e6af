//! The real clock, bucket, network and disk behind a node's traits.
