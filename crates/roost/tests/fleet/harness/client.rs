//! Just enough of a Hrana client, which hides nothing and retries only when told to.

use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;

use bytes::Bytes;
use reqwest::header::HeaderMap;
use reqwest::{Body, Client, Method, RequestBuilder, Response};
use serde_json::{Value, json};

use super::{PATIENCE, until};

/// It keeps no connections, because each belongs to the runtime of one test.
static HTTP: LazyLock<Client> = LazyLock::new(|| {
    let builder = Client::builder().tls_certs_only([]).no_proxy();
    builder.pool_max_idle_per_host(0).timeout(PATIENCE).build().unwrap()
});

pub struct Call(RequestBuilder);

impl Call {
    pub fn new(method: Method, node: SocketAddr, path: &str) -> Self {
        Self(HTTP.request(method, format!("http://{node}{path}")))
    }

    pub fn get(node: SocketAddr, path: &str) -> Self {
        Self::new(Method::GET, node, path)
    }

    pub fn post(node: SocketAddr, path: &str, body: impl Into<Body>) -> Self {
        Self::new(Method::POST, node, path).body(body)
    }

    pub fn body(self, body: impl Into<Body>) -> Self {
        Self(self.0.body(body))
    }

    pub fn header(self, name: &str, value: &str) -> Self {
        Self(self.0.header(name, value))
    }

    pub fn token(self, token: &str) -> Self {
        self.header("Authorization", &format!("Bearer {token}"))
    }

    pub fn key(self, key: &str) -> Self {
        self.header("Idempotency-Key", key)
    }

    /// Returns once the reply's head has come.
    pub async fn begin(&self) -> Response {
        self.0.try_clone().unwrap().send().await.unwrap()
    }

    pub fn sent_from(self, address: IpAddr) -> Self {
        let client = Client::builder().tls_certs_only([]).no_proxy().local_address(address);
        Self(RequestBuilder::from_parts(client.build().unwrap(), self.0.build().unwrap()))
    }

    pub async fn send(&self) -> Reply {
        Self::read(self.begin().await).await
    }

    /// `None` if the node is gone, or goes before it answers.
    pub async fn try_send(&self) -> Option<Reply> {
        Some(Self::read(self.0.try_clone().unwrap().send().await.ok()?).await)
    }

    async fn read(response: Response) -> Reply {
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        let bytes = response.bytes().await.unwrap();
        Reply { status, headers, text: String::from_utf8_lossy(&bytes).into(), bytes }
    }

    /// Sends it again for as long as the answer is "not executed".
    pub async fn executed(&self) -> Reply {
        let mut reply = None;
        until("a request to be executed", async || {
            !matches!(reply.insert(self.send().await).status, 429 | 503)
        })
        .await;
        reply.unwrap()
    }
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
    pub bytes: Bytes,
}

impl Reply {
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.text).unwrap_or_else(|_| panic!("{self:?}"))
    }

    /// The status and the code of a refusal, which must have the documented shape.
    pub fn refusal(&self) -> (u16, String) {
        assert_eq!(self.headers["content-type"], "application/json");
        let error = self.json();
        assert!(error["message"].as_str().is_some_and(|text| !text.is_empty()), "{self:?}");
        (self.status, error["code"].as_str().unwrap().to_owned())
    }

    /// The code of the first statement that failed.
    pub fn sql_error(&self) -> Option<String> {
        self.results().iter().find_map(|result| Some(result["error"]["code"].as_str()?.to_owned()))
    }

    /// The first column of the last statement's rows. No statement may have failed.
    pub fn column(&self) -> Vec<String> {
        assert_eq!(self.sql_error(), None, "{self:?}");
        let results = self.results();
        let rows = results.iter().rev().find_map(|r| r["response"]["result"]["rows"].as_array());
        rows.unwrap().iter().map(|row| row[0]["value"].as_str().unwrap().to_owned()).collect()
    }

    pub fn baton(&self) -> String {
        self.json()["baton"].as_str().unwrap_or_else(|| panic!("{self:?}")).to_owned()
    }

    fn results(&self) -> Vec<Value> {
        assert_eq!(self.status, 200, "{self:?}");
        self.json()["results"].as_array().unwrap().clone()
    }
}

/// One database, through one node.
pub struct Db {
    node: SocketAddr,
    path: String,
}

impl Db {
    pub fn new(node: SocketAddr, name: &str) -> Self {
        Self { node, path: format!("/db/{name}/v3/pipeline") }
    }

    /// A pipeline that leaves its stream open.
    pub fn stream(&self, baton: Option<&str>, statements: &[&str]) -> Call {
        let execute = |sql| json!({ "type": "execute", "stmt": { "sql": sql } });
        let requests: Vec<Value> = statements.iter().map(execute).collect();
        self.post(json!({ "baton": baton, "requests": requests }).to_string())
    }

    pub fn call(&self, statements: &[&str]) -> Call {
        self.stream(None, statements)
    }

    pub fn post(&self, body: impl Into<Body>) -> Call {
        Call::post(self.node, &self.path, body)
    }

    /// Runs statements that must all succeed, and returns the first column of the last.
    pub async fn run(&self, statements: &[&str]) -> Vec<String> {
        self.call(statements).executed().await.column()
    }

    pub async fn create_notes(&self) {
        self.run(&["CREATE TABLE notes (body TEXT)"]).await;
    }

    pub async fn notes(&self) -> Vec<String> {
        self.run(&["SELECT body FROM notes ORDER BY rowid"]).await
    }
}
