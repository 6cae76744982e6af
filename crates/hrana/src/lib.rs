//! The Hrana protocol's messages and their JSON.
