//! One entity's SQLite.
