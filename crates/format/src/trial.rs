//! Switches between designs that are being compared, from `TRIAL=name=number,...`.

use std::sync::LazyLock;

pub fn get(name: &str) -> Option<usize> {
    static TRIAL: LazyLock<String> = LazyLock::new(|| std::env::var("TRIAL").unwrap_or_default());
    TRIAL.split(',').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('=')?.parse().ok())
}
