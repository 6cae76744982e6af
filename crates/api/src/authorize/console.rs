//! The console's files, which are part of the binary. They hold no data, so they need no token.

use bytes::Bytes;
use http::HeaderValue;
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, X_CONTENT_TYPE_OPTIONS};

use crate::base::reply::{Reply, reply};

/// The page holds an admin token and shows text that agents wrote. So it runs only our own scripts,
/// talks only to this node, and may not turn a string into markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

#[derive(Debug, PartialEq)]
pub struct File {
    name: &'static str,
    content_type: &'static str,
    text: &'static str,
}

macro_rules! embed {
    ($name:literal, $content_type:expr) => {
        File {
            name: $name,
            content_type: $content_type,
            text: include_str!(concat!("../../console/", $name)),
        }
    };
}

const SCRIPT: &str = "text/javascript; charset=utf-8";

pub static PAGE: File = embed!("index.html", "text/html; charset=utf-8");
static PARTS: &[File] = &[
    embed!("icon.svg", "image/svg+xml"),
    embed!("style.css", "text/css; charset=utf-8"),
    embed!("api.js", SCRIPT),
    embed!("changes.js", SCRIPT),
    embed!("chart.js", SCRIPT),
    embed!("database.js", SCRIPT),
    embed!("dom.js", SCRIPT),
    embed!("fleet.js", SCRIPT),
    embed!("format.js", SCRIPT),
    embed!("history.js", SCRIPT),
    embed!("list.js", SCRIPT),
    embed!("main.js", SCRIPT),
    embed!("nodes.js", SCRIPT),
    embed!("outcomes.js", SCRIPT),
    embed!("rows.js", SCRIPT),
    embed!("split.js", SCRIPT),
    embed!("sql.js", SCRIPT),
    embed!("tables.js", SCRIPT),
    embed!("usage.js", SCRIPT),
];

impl File {
    pub fn named(name: &str) -> Option<&'static Self> {
        PARTS.iter().find(|file| file.name == name)
    }

    pub fn reply(&self) -> Reply {
        let mut reply = reply(self.content_type, Bytes::from_static(self.text.as_bytes()));
        let headers = [
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            // Or an upgrade would leave a browser with the scripts of two versions.
            (CACHE_CONTROL, "no-cache"),
        ];
        reply.headers_mut().extend(headers.map(|(name, it)| (name, HeaderValue::from_static(it))));
        reply
    }
}
