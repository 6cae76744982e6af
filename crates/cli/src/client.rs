//! Requests to a fleet. Each bears one idempotency key, and is sent until it has an answer.

use std::cell::Cell;
use std::io::{IsTerminal, Write, stderr};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use indicatif::ProgressBar;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::redirect::Policy;
use reqwest::{Body, Certificate, Method, RequestBuilder, Response, StatusCode, Url};
use roost_node::{Failure, KeyStamp};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use crate::error::{Error, Exit, Result, root_cause};
use crate::output::one_line;
use crate::refusal::{binds_its_key, came_directly, holds_for_every_copy, node_time};

const CONNECT_TIME: Duration = Duration::from_secs(5);
/// A node holds a request for 20 s at most.
const ANSWER_TIME: Duration = Duration::from_secs(30);
/// For the checking or copying of a whole database.
const COPY_TIME: Duration = Duration::from_secs(300);
/// A copy that arrived after its key's ten minutes would be applied again. The rest is slack, for
/// one that is slow to arrive.
const REPEAT_TIME: Duration = Duration::from_secs(480);
/// When a long request that has had no answer is sent once more, and when that copy is given up. The copies share
/// the node's link with the first, if that is at work, so they do not last. All end within [`REPEAT_TIME`].
const SPARE_COPIES: [(Duration, Duration); 2] = [
    (Duration::from_secs(60), Duration::from_secs(90)),
    (Duration::from_secs(300), Duration::from_secs(470)),
];
/// A spare copy of a larger export could take the disk that the first needs.
const LARGEST_SPARE_BYTES: u64 = 256 << 20;
const MAX_PATIENCE: Duration = Duration::from_secs(240);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// The fourth. By then a person wonders.
const NOTICED_PAUSE: Duration = FIRST_PAUSE.saturating_mul(8);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(next_help_heading = "Reaching the fleet")]
pub struct Connection {
    /// Any node, or a load balancer. Several, with commas between, are tried in turn
    #[arg(long, env = "ROOST_URL", default_value = "http://127.0.0.1:8080", value_delimiter = ',', value_parser = url)]
    url: Vec<Url>,
    /// From `roost token create`, if the fleet has keys
    #[arg(long, env = "ROOST_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Trust the certificates in this PEM file, in place of the system's
    #[arg(long, env = "ROOST_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// How long to go on sending a request that gets no answer
    #[arg(long, env = "ROOST_PATIENCE", value_name = "TIME", default_value = "60s", value_parser = patience)]
    patience: Duration,
}

pub struct Client {
    http: reqwest::Client,
    urls: Vec<Url>,
    has_token: bool,
    patience: Duration,
    /// Counts through the URLs.
    turn: Cell<usize>,
    has_connected: Cell<bool>,
    /// The latest that a database has asked for. Each refusal would cost a stream its TEMP objects.
    stamp: Cell<Option<KeyStamp>>,
}

/// How an attempt failed.
pub enum Miss {
    NotSent(String),
    NotExecuted(String),
    InDoubt(String),
    Final(Error),
    /// The node found the request's date passed, and may have told its own time.
    TooLate(Error, Option<SystemTime>),
    /// A refusal that may have come through a proxy, which may have sent another copy before.
    Relayed(Box<Miss>),
}

impl Miss {
    fn binds_its_key(&self) -> bool {
        match self {
            Self::Final(error) => binds_its_key(error),
            Self::Relayed(refusal) => refusal.binds_its_key(),
            _ => false,
        }
    }

    fn why(self) -> String {
        match self {
            Self::NotSent(why) | Self::NotExecuted(why) | Self::InDoubt(why) => why,
            Self::Final(error) | Self::TooLate(error, _) => error.message,
            Self::Relayed(refusal) => refusal.why(),
        }
    }
}

/// It reads two clocks, since the steady one stops while a machine is suspended and a key goes on ageing.
#[derive(Clone, Copy)]
struct Stopwatch(Instant, SystemTime);

impl Stopwatch {
    fn start() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    async fn until(self, time: Duration) {
        while self.0.elapsed().max(self.1.elapsed().unwrap_or_default()) < time {
            sleep(Duration::from_secs(1)).await;
        }
    }
}

impl Connection {
    pub fn open(self) -> Result<Client> {
        let mut builder =
            reqwest::Client::builder().connect_timeout(CONNECT_TIME).redirect(Policy::none());
        let token = self.token.as_deref().map(str::trim).filter(|token| !token.is_empty());
        if let Some(token) = token {
            let bad =
                |_| Error::new(Exit::Usage, "that is no token; `roost token create` makes one");
            let mut value = HeaderValue::try_from(format!("Bearer {token}")).map_err(bad)?;
            value.set_sensitive(true);
            builder = builder.default_headers(HeaderMap::from_iter([(AUTHORIZATION, value)]));
        }
        if let Some(path) = &self.ca {
            let pem = std::fs::read(path)
                .map_err(Error::io(format!("cannot read {}", path.display())))?;
            let pem = roost_host::saved::pem(&pem).map_err(|why| {
                Error::new(Exit::Usage, format!("cannot use {}: {why}", path.display()))
            })?;
            let roots =
                Certificate::from_pem_bundle(pem.as_bytes()).ok().filter(|roots| !roots.is_empty());
            let bad =
                || Error::new(Exit::Usage, format!("{} holds no PEM certificate", path.display()));
            builder = builder.tls_certs_only(roots.ok_or_else(bad)?);
        } else if self.url.iter().all(|url| url.scheme() == "http") {
            // So that a machine without root certificates will do.
            builder = builder.tls_certs_only([]);
        }
        if self
            .url
            .iter()
            .all(|url| matches!(url.host_str(), Some("127.0.0.1" | "localhost" | "[::1]")))
        {
            builder = builder.no_proxy();
        }
        let unusable =
            |error| Error::failed(format!("cannot set up TLS: {}; pass --ca", root_cause(&error)));
        Ok(Client {
            http: builder.build().map_err(unusable)?,
            has_token: token.is_some(),
            urls: self.url,
            patience: self.patience,
            turn: Cell::new(0),
            has_connected: Cell::new(false),
            stamp: Cell::new(None),
        })
    }
}

impl Client {
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call(Method::GET, path, String::new()).await
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: String,
    ) -> Result<T> {
        let attempt = async |request: RequestBuilder| {
            self.json(self.send(request.body(body.clone()).timeout(ANSWER_TIME)).await?).await
        };
        self.persist(method, path, attempt).await
    }

    fn new_key(&self) -> String {
        let stamp = self.stamp.get().map(|stamp| stamp.to_string()).unwrap_or_default();
        format!("{stamp}{:032x}", rand::random::<u128>())
    }

    /// Makes attempts at one request, through one node after another.
    pub async fn persist<T>(
        &self,
        method: Method,
        path: &str,
        attempt: impl AsyncFn(RequestBuilder) -> std::result::Result<T, Miss>,
    ) -> Result<T> {
        let (mut key, first_sent) = (self.new_key(), Instant::now());
        let (mut deadline, mut pause) = (None, FIRST_PAUSE);
        // The start of the first attempt that may have applied.
        let mut in_doubt_since: Option<Stopwatch> = None;
        // How far a node's clock is ahead of ours. `None` if it is ahead and did not say how far.
        let (mut lead, mut was_late) = (Some(Duration::ZERO), false);
        let mut may_have_unseen_copy = false;
        loop {
            let url = format!("{}/{path}", self.url());
            let mut request =
                self.http.request(method.clone(), url).header("Idempotency-Key", &key);
            let began = Stopwatch::start();
            if let Some(lead) = lead {
                // A proxy may hold a copy back for any time.
                let last = in_doubt_since.unwrap_or(began).1 + REPEAT_TIME + lead;
                let last = last.duration_since(UNIX_EPOCH).unwrap_or_default();
                request = request.header("Roost-Not-After", last.as_secs());
            }
            let outcome = match in_doubt_since {
                None => attempt(request).await,
                Some(since) => tokio::select! {
                    biased;
                    () = since.until(REPEAT_TIME) => {
                        return Err(in_doubt("it could not be sent again while its key is kept"));
                    }
                    outcome = attempt(request) => outcome,
                },
            };
            let outcome = outcome.map_err(|miss| match miss {
                Miss::Relayed(refusal) => {
                    may_have_unseen_copy |= method != Method::GET;
                    *refusal
                }
                miss => miss,
            });
            let why = match outcome {
                Ok(answer) => return Ok(answer),
                // We are still waiting for this copy, so it is a clock that is wrong.
                Err(Miss::TooLate(_, now)) if !was_late => {
                    (lead, was_late) = (now.and_then(|now| now.duration_since(began.1).ok()), true);
                    continue;
                }
                Err(Miss::Relayed(_)) => unreachable!("a refusal is wrapped only once"),
                Err(Miss::Final(error) | Miss::TooLate(error, _))
                    if in_doubt_since.is_some() && !binds_its_key(&error) =>
                {
                    return Err(in_doubt(&error.message));
                }
                Err(Miss::Final(error)) if error.code == Failure::KEYS_LOST => {
                    match KeyStamp::named_in(&error.message) {
                        Some(stamp) => self.stamp.set(Some(stamp)),
                        None => return Err(error),
                    }
                    // If this call is older than the loss, a proxy's own copy of it may have applied.
                    let is_older = |kept| first_sent.elapsed() > kept;
                    if may_have_unseen_copy && keys_kept_for(&error.message).is_some_and(is_older) {
                        return Err(in_doubt(&error.message));
                    }
                    key = self.new_key();
                    error.message
                }
                Err(Miss::Final(error) | Miss::TooLate(error, _)) => {
                    let is_proved = !may_have_unseen_copy || holds_for_every_copy(&error);
                    return Err(if is_proved { error } else { in_doubt(&error.message) });
                }
                // A wrong address is likelier than a failover, and should not take a minute to say so.
                Err(Miss::NotSent(why))
                    if !self.has_connected.get() && self.turn.get() + 1 == self.urls.len() =>
                {
                    return Err(self.unreachable(&why));
                }
                Err(Miss::NotSent(why)) => format!("cannot connect to {}: {why}", self.url()),
                Err(Miss::NotExecuted(why)) => why,
                Err(Miss::InDoubt(why)) => {
                    if method != Method::GET {
                        in_doubt_since.get_or_insert(began);
                    }
                    why
                }
            };
            self.turn.update(|turn| turn + 1);
            let is_late = Instant::now() >= *deadline.get_or_insert(Instant::now() + self.patience);
            if is_late && self.has_connected.get() {
                let may_have_applied = in_doubt_since.is_some() || may_have_unseen_copy;
                return Err(if may_have_applied { in_doubt(&why) } else { not_done(&why) });
            }
            if pause == NOTICED_PAUSE && stderr().is_terminal() {
                writeln!(stderr(), "still trying: {}", one_line(&why)).ok();
            }
            sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    /// Only a 200 is returned.
    pub async fn send(&self, request: RequestBuilder) -> std::result::Result<Response, Miss> {
        let response = request.send().await;
        if let Err(error) = &response
            && error.is_connect()
        {
            return Err(Miss::NotSent(root_cause(error)));
        }
        self.has_connected.set(true);
        let response = response.map_err(|error| self.broken(&error))?;
        let status = response.status();
        if status == StatusCode::OK {
            return Ok(response);
        }
        let is_direct = came_directly(&response);
        let refusal = |miss| if is_direct { miss } else { Miss::Relayed(Box::new(miss)) };
        let body = response.bytes().await.map_err(|error| self.broken(&error))?;
        // If it is from a load balancer, that may have passed the request on. Its errors may be JSON too.
        let may_pass = matches!(status.as_u16(), 408 | 429 | 500 | 502..=504 | 506..);
        let Ok(mut error) = serde_json::from_slice::<Error>(&body) else {
            let why = format!("{} answered {status}", self.url());
            return Err(if may_pass { Miss::InDoubt(why) } else { self.stranger(&why) });
        };
        error.exit = match (status.as_u16(), error.code.as_str()) {
            (_, "RETRY" | "OVERLOADED" | "RATE_LIMITED" | "BODY_INCOMPLETE") => {
                return Err(refusal(Miss::NotExecuted(error.message)));
            }
            (_, "TOO_LATE") => return Err(refusal(Miss::TooLate(error, node_time(&body)))),
            (_, "DAMAGED") => Exit::Damaged,
            _ if may_pass => return Err(Miss::InDoubt(error.message)),
            (_, "NO_SUCH_DATABASE") => Exit::NoSuchDatabase,
            (_, "QUARANTINED" | "DATABASE_QUOTA_EXCEEDED" | "STORAGE_QUOTA_EXCEEDED") => {
                Exit::Failed
            }
            (_, "REPLY_DELETED") => Exit::OutcomeUnknown,
            (401 | 403, _) => Exit::Denied,
            _ => Exit::Failed,
        };
        if status == StatusCode::UNAUTHORIZED && !self.has_token {
            error.message = "this fleet needs a token; pass --token, or set ROOST_TOKEN".into();
        }
        Err(refusal(Miss::Final(error)))
    }

    /// For a request that takes as long as a database is large. It is given up only if `progress` stands still,
    /// and not while a node that has all of the request is alive: its check or its copy may take any time.
    ///
    /// `spare_body` gives the body of a spare copy, or `None` if there is to be none now.
    pub async fn send_long<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        body: impl Into<Body>,
        spare_body: impl Fn() -> Option<Body>,
        progress: &ProgressBar,
        may_be_under_way: impl AsyncFn() -> bool,
    ) -> std::result::Result<T, Miss> {
        let exchange = |request| async move { self.json(self.send(request).await?).await };
        let spare = request.try_clone();
        let copy = || Some(exchange(spare.as_ref()?.try_clone()?.body(spare_body()?)));
        let mut answer = std::pin::pin!(with_spare_copies(exchange(request.body(body)), copy));
        let (mut position, mut moved) = (progress.position(), Instant::now());
        while moved.elapsed() < COPY_TIME {
            match timeout(Duration::from_secs(1), &mut answer).await {
                Ok(answer) => return answer,
                Err(_) if progress.position() == position => {}
                Err(_) => (position, moved) = (progress.position(), Instant::now()),
            }
            if is_all_sent(progress)
                && moved.elapsed() >= COPY_TIME
                && self.is_alive().await
                && may_be_under_way().await
            {
                moved = Instant::now();
            }
        }
        Err(self.silent())
    }

    /// For the head of an export, which a node may take long to prepare. `size_bytes` asks for the database's
    /// size, and is called only if the reply is late.
    pub async fn send_export(
        &self,
        request: RequestBuilder,
        size_bytes: impl AsyncFn() -> Option<u64>,
    ) -> std::result::Result<Response, Miss> {
        let (began, known_bytes, spare) = (Instant::now(), Cell::new(None), request.try_clone());
        let send_spare = async |spare| {
            known_bytes.set(size_bytes().await.or(known_bytes.get()));
            match known_bytes.get() {
                Some(..=LARGEST_SPARE_BYTES) => self.send(spare).await.ok(),
                _ => None,
            }
        };
        let mut head = std::pin::pin!(async {
            tokio::select! {
                first = self.send(request) => first,
                spare = spare_copies(|| spare.as_ref()?.try_clone().map(send_spare)) => Ok(spare),
            }
        });
        loop {
            match self.in_time(&mut head).await {
                Err(_)
                    if began.elapsed() < longest_silence(known_bytes.get().unwrap_or_default())
                        && self.is_alive().await => {}
                outcome => return outcome?,
            }
        }
    }

    async fn is_alive(&self) -> bool {
        let health = self.http.get(format!("{}/health", self.url())).timeout(ANSWER_TIME);
        health.send().await.is_ok_and(|reply| reply.status().is_success())
    }

    /// Part of a reply, which a node that is well sends soon.
    pub async fn in_time<T>(&self, part: impl Future<Output = T>) -> std::result::Result<T, Miss> {
        timeout(ANSWER_TIME * 2, part).await.map_err(|_| self.silent())
    }

    pub fn broken(&self, error: &reqwest::Error) -> Miss {
        Miss::InDoubt(format!("no whole answer from {}: {}", self.url(), root_cause(error)))
    }

    /// If not, no node has had a request from this command.
    pub fn has_connected(&self) -> bool {
        self.has_connected.get()
    }

    pub fn url(&self) -> &str {
        self.urls[self.turn.get() % self.urls.len()].as_str().trim_end_matches('/')
    }

    async fn json<T: DeserializeOwned>(&self, response: Response) -> std::result::Result<T, Miss> {
        let body = response.bytes().await.map_err(|error| self.broken(&error))?;
        serde_json::from_slice(&body).map_err(|error| {
            let why = format!("{} gave a senseless answer ({error})", self.url());
            // Through a proxy that states no length, a reply that breaks off seems to have ended.
            if error.is_eof() { Miss::InDoubt(why) } else { self.stranger(&why) }
        })
    }

    fn silent(&self) -> Miss {
        self.has_connected.set(true);
        Miss::InDoubt(format!("{} has stopped answering", self.url()))
    }

    pub fn stranger(&self, why: &str) -> Miss {
        let error = Error::failed(format!("{why}. Is --url the address of a Roost node?"));
        Miss::Relayed(Box::new(Miss::Final(error)))
    }

    fn unreachable(&self, why: &str) -> Error {
        let advice = if why.contains("certificate") {
            "Pass --ca with the certificate that signed the node's, and use a host name that it covers"
        } else if self.url().starts_with("https") {
            "Check --url; https:// needs a node that was started with --tls-cert"
        } else {
            "Pass --url or set ROOST_URL; `roost dev` starts a fleet on this machine"
        };
        Error::new(Exit::Unavailable, format!("cannot connect to {}: {why}. {advice}.", self.url()))
    }
}

/// A node that copies a large database is as silent as a proxy that has lost the request or its reply. So the
/// `first` copy is kept, and others are sent beside it under the same key, of which at most one applies.
async fn with_spare_copies<T, F: Future<Output = std::result::Result<T, Miss>>>(
    first: F,
    copy: impl Fn() -> Option<F>,
) -> std::result::Result<T, Miss> {
    let has_spare = Cell::new(false);
    let settles =
        |ended: &std::result::Result<T, Miss>| ended.as_ref().err().is_none_or(Miss::binds_its_key);
    let spares = spare_copies(|| {
        let spare = copy()?;
        has_spare.set(true);
        Some(async { Some(spare.await).filter(settles) })
    });
    let ended = tokio::select! {
        ended = first => ended,
        ended = spares => ended,
    };
    match ended {
        Err(miss) if has_spare.get() && !miss.binds_its_key() => Err(Miss::InDoubt(miss.why())),
        ended => ended,
    }
}

/// Sends each `copy` at its time, and returns only if one of them gives something.
async fn spare_copies<T, F: Future<Output = Option<T>>>(copy: impl Fn() -> Option<F>) -> T {
    let began = Stopwatch::start();
    for (from, until) in SPARE_COPIES {
        began.until(from).await;
        let Some(spare) = copy() else { continue };
        tokio::select! {
            biased;
            () = began.until(until) => {}
            ended = spare => if let Some(ended) = ended { return ended },
        }
    }
    std::future::pending().await
}

/// How long a living node may take to check or prepare a file. After that a proxy has probably lost the reply.
pub fn longest_silence(size_bytes: u64) -> Duration {
    Duration::from_secs(3600 * (1 + size_bytes / LARGEST_SPARE_BYTES))
}

/// Of the message of `KEYS_LOST`: how long ago the loss was.
fn keys_kept_for(message: &str) -> Option<Duration> {
    let (_, rest) = message.split_once("No key of the last ")?;
    rest.split_once(" ms")?.0.parse().ok().map(Duration::from_millis)
}

fn in_doubt(why: &str) -> Error {
    let message =
        format!("the request may or may not have applied; look before you repeat it ({why})");
    Error::new(Exit::OutcomeUnknown, message)
}

fn not_done(why: &str) -> Error {
    Error::new(
        Exit::Unavailable,
        format!("this request was not executed; try it again, or see `roost status` ({why})"),
    )
}

fn url(text: &str) -> std::result::Result<Url, &'static str> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    match url.ok_or("it must start with http:// or https://")? {
        url if url.path().contains("/db/") => {
            Err("leave out /db/NAME/, and give the name as an argument")
        }
        url => Ok(url),
    }
}

fn patience(text: &str) -> std::result::Result<Duration, String> {
    match humantime::parse_duration(text).map_err(|error| error.to_string())? {
        time if time <= MAX_PATIENCE => Ok(time),
        _ => {
            Err("it may be 4m at most, or a request's key could expire before its last copy".into())
        }
    }
}

/// A fork has nothing to send, so its progress has no length.
fn is_all_sent(progress: &ProgressBar) -> bool {
    progress.length().is_none_or(|length| length == progress.position())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fork_waits_for_a_living_node_as_an_import_that_has_been_sent_does() {
        let progress = ProgressBar::hidden();
        assert!(is_all_sent(&progress));
        progress.set_length(1);
        assert!(!is_all_sent(&progress));
        progress.inc(1);
        assert!(is_all_sent(&progress));
    }

    /// Each copy takes so many seconds, and then succeeds or is not executed. Also returns the seconds that passed.
    async fn send_with_spares(
        first: (u64, bool),
        spare: (u64, bool),
    ) -> (std::result::Result<(), Miss>, u64) {
        let send = async |(seconds, succeeds): (u64, bool)| {
            sleep(Duration::from_secs(seconds)).await;
            succeeds.then_some(()).ok_or(Miss::NotExecuted("busy".into()))
        };
        let began = Instant::now();
        (with_spare_copies(send(first), || Some(send(spare))).await, began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_spare_copy_stands_in_for_a_long_request_that_a_proxy_swallowed() {
        assert!(matches!(send_with_spares((3600, false), (5, true)).await, (Ok(()), 65)));
        assert!(matches!(send_with_spares((3600, false), (100, true)).await, (Ok(()), 400)));
    }

    /// See journal/bugs/long_fork_given_up.md.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it waited out the swallowed request")]
    async fn a_spare_copy_stands_in_for_one_that_needs_three_minutes() {
        let (ended, seconds) = send_with_spares((3600, false), (180, true)).await;
        assert!(ended.is_ok(), "it waited out the swallowed request, for {seconds} s");
    }

    #[tokio::test(start_paused = true)]
    async fn spare_copies_do_not_end_a_request_that_is_at_work() {
        for spare in [(1, false), (900, true)] {
            assert!(matches!(send_with_spares((900, true), spare).await, (Ok(()), 900)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_is_not_called_unexecuted_once_a_spare_copy_may_have_applied() {
        let refused_after = async |seconds| send_with_spares((seconds, false), (900, true)).await.0;
        assert!(matches!(refused_after(50).await, Err(Miss::NotExecuted(_))));
        assert!(matches!(refused_after(100).await, Err(Miss::InDoubt(_))));
    }

    /// The first attempt's reply is lost, and the second succeeds. Each takes so many minutes.
    async fn repeat(minutes: [u64; 2]) -> Result<()> {
        let url = vec![url("http://127.0.0.1:1").unwrap()];
        let client = Connection { url, token: None, ca: None, patience: MAX_PATIENCE }.open()?;
        let attempt = async |_| {
            sleep(Duration::from_secs(60 * minutes[client.turn.get()])).await;
            if client.turn.get() == 0 { Err(client.silent()) } else { Ok(()) }
        };
        client.persist(Method::PUT, "db/a/file", attempt).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_through_a_proxy_takes_a_new_key_only_if_it_began_after_keys_were_lost() {
        for (kept_ms, exit) in [(900, Some(Exit::OutcomeUnknown)), (1100, None)] {
            let url = vec![url("http://127.0.0.1:1").unwrap()];
            let client =
                Connection { url, token: None, ca: None, patience: MAX_PATIENCE }.open().unwrap();
            let attempt = async |_| {
                sleep(Duration::from_secs(1)).await;
                let message = format!("after-0123abcd- No key of the last {kept_ms} ms was lost.");
                let error = Error { code: Failure::KEYS_LOST.into(), ..Error::failed(message) };
                let refusal = Miss::Relayed(Box::new(Miss::Final(error)));
                if client.turn.get() == 0 { Err(refusal) } else { Ok(()) }
            };
            let ended = client.persist(Method::DELETE, "db/a", attempt).await;
            assert!(ended.err().map(|error| error.exit) == exit);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_repeat_is_under_way_when_its_key_may_have_expired() {
        assert!(repeat([0, 7]).await.is_ok());
        for minutes in [[0, 11], [11, 0], [6, 5]] {
            assert!(repeat(minutes).await.is_err_and(|error| error.exit == Exit::OutcomeUnknown));
        }
    }
}
