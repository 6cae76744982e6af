//! The metric of error replies.

use http::StatusCode;
use prometheus::core::Collector;
use prometheus::{IntCounter, IntCounterVec, Opts, TextEncoder};

/// Counts the replies that were errors, some of which the node never hears of.
pub struct Errors {
    by_status: IntCounterVec,
    /// Those of 429, which a flood has too many of to look each up.
    refusals: IntCounter,
}

impl Default for Errors {
    fn default() -> Self {
        let options = Opts::new("roost_http_errors_total", "HTTP replies that were errors.");
        let errors = IntCounterVec::new(options, &["status"]).expect("it is well formed");
        // A series that begins with its first error would show no increase.
        for status in ["400", "401", "403", "404", "429", "500", "503", "504"] {
            errors.with_label_values(&[status]);
        }
        Self { refusals: errors.with_label_values(&["429"]), by_status: errors }
    }
}

impl Errors {
    pub fn count(&self, status: StatusCode) {
        match status {
            StatusCode::TOO_MANY_REQUESTS => self.refusals.inc(),
            _ => self.by_status.with_label_values(&[status.as_str()]).inc(),
        }
    }

    /// Appends the counts in Prometheus's text format.
    pub fn append_to(&self, text: &mut String) {
        TextEncoder::new()
            .encode_utf8(&self.by_status.collect(), text)
            .expect("the family is not empty");
    }
}
