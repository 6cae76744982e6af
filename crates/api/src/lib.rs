//! A node's HTTP interface.
