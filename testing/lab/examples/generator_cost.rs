//! What the generator and the checker cost, with no fleet in the way.
//!
//!     cargo run --release -p roost-lab --example generator_cost -- answer|hang|refuse [SECONDS]
//!
//! Sends `peak`'s mix at 60,000 requests a second to 80 ports of a second process, which answers
//! at once with canned replies of a realistic size; or, after warm-up, never answers or refuses all.

use std::io::{BufRead, BufReader, Read};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use h2::server::SendResponse;
use http::StatusCode;
use roost_lab::check::check;
use roost_lab::data::{Model, Recipe, sql};
use roost_lab::history::*;
use roost_lab::load::{self, Node, Options, Part, Progress};
use roost_lab::timeline::Timeline;
use roost_lab::tokens::Tokens;
use roost_lab::workload::Workload;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REQUESTS_PER_S: f64 = 60_000.0;
const WARMUP_S: f64 = 5.0;

fn main() -> Result<()> {
    let mut workload = Workload::parse(include_str!("../../../workloads/peak.toml"))?;
    let args: Vec<String> = std::env::args().collect();
    let mode = args.get(1).context("say answer, hang or refuse")?;
    if mode == "--respond" {
        return respond(&workload, &args[2]);
    }
    workload.warmup_s = WARMUP_S;
    workload.duration_s = args.get(2).map_or(Ok(30.0), |seconds| seconds.parse())?;
    let rate: f64 = workload.groups.iter().map(|g| g.writes_per_s + g.reads_per_s).sum();
    for group in &mut workload.groups {
        group.writes_per_s *= REQUESTS_PER_S / rate;
        group.reads_per_s *= REQUESTS_PER_S / rate;
    }

    let mut command = Command::new(&args[0]);
    let mut responder =
        command.args(["--respond", mode]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let addresses = BufReader::new(responder.stdout.take().context("no pipe")?).lines();
    let nodes = (0..workload.fleet.nodes)
        .zip(addresses)
        .map(|(node, line)| Ok(Node { name: format!("n{node}"), address: line?.parse()? }))
        .collect::<Result<Vec<Node>>>()?;
    let names: Vec<String> = nodes.iter().map(|node| node.name.clone()).collect();

    let options = Options {
        nodes,
        tokens: Tokens::default(),
        start: Instant::now(),
        part: Part::WHOLE,
        threads: None,
    };
    let mut history = load::run(&workload, &options, &Progress::default())?;
    print_load(&workload, &history, options.start.elapsed())?;
    responder.wait()?;

    history.databases.iter_mut().for_each(|database| make_honest(&workload, database));
    let began = Instant::now();
    let verdict = check(&workload, &names, &history, &Timeline::default());
    println!("checked in {:.2?}: {} violations", began.elapsed(), verdict.violations);
    Ok(())
}

fn print_load(workload: &Workload, history: &History, elapsed: Duration) -> Result<()> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
    let cpu_s = ticks.sum::<Result<f64, _>>()? / 100.0;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("?").trim();

    let requests = history.databases.iter().flat_map(|database| &database.requests);
    let all: Vec<&Request> = requests.filter(|request| request.role.is_timed()).collect();
    let timed = || all.iter().filter(|request| request.due.as_secs() >= WARMUP_S);
    let per_s = |count: usize| count as f64 / workload.duration_s;
    let failed: usize =
        history.databases.iter().map(|database| database.failed_attempts.len()).sum();
    let mut lags: Vec<u32> = timed().map(|request| request.lag_us).collect();
    lags.sort_unstable();
    let lag_ms = |share: f64| f64::from(lags[(lags.len() as f64 * share) as usize]) / 1e3;

    let answered = timed().filter(|request| request.seen().is_some()).count();
    println!("{} requests and {failed} failed attempts in {elapsed:.1?}", all.len());
    println!("{:.0}/s due, {:.0}/s answered", per_s(lags.len()), per_s(answered));
    println!("lag p50 {:.2} ms, p99 {:.2} ms", lag_ms(0.5), lag_ms(0.99));
    let (cores, each_us) = (cpu_s / elapsed.as_secs_f64(), cpu_s * 1e6 / all.len() as f64);
    println!("CPU {cores:.2} cores, {each_us:.1} us a request; peak memory {memory}");
    Ok(())
}

/// Replaces the canned answers with those of a serial database, so that the check does all its work.
fn make_honest(workload: &Workload, database: &mut DatabaseHistory) {
    let mut model = Model::new(Recipe::new(workload, database.id));
    let mut ledger = Vec::new();
    let state = |model: &Model, writes: usize, op: Op, request| {
        let counter = writes as u32;
        let digest = if op.is_write() { counter - 1 } else { model.read(op, request) };
        Seen { counter, chain: model.chain(), epoch: 1, digest }
    };
    let mut in_order: Vec<_> = (0..).zip(&mut database.requests).collect();
    in_order.sort_by_key(|(_, request)| request.done);
    for (number, request) in in_order {
        let Outcome::Answered { seen, .. } = &mut request.outcome else { continue };
        if request.op.is_write() {
            model.write(request.op, number);
            ledger.push(LedgerEntry { request: number, epoch: 1 });
        }
        *seen = state(&model, ledger.len(), request.op, number);
    }
    let [recent, scan] = [Op::Recent, Op::Scan].map(|op| state(&model, ledger.len(), op, 0));
    let integrity = "ok".into();
    database.read_back =
        ReadBack::Found(FinalState { ledger, recent, scan, integrity, size_bytes: 0 });
}

/// Prints its addresses, and serves until its input closes.
fn respond(workload: &Workload, mode: &str) -> Result<()> {
    let replies: &Replies = Box::leak(Box::new(Replies::new(workload, mode)));
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(6).enable_all().build()?;
    for _ in 0..workload.fleet.nodes {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        println!("{}", listener.local_addr()?);
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve(socket, replies));
            }
        });
    }
    std::io::stdin().read_to_end(&mut Vec::new())?;
    Ok(())
}

async fn serve(socket: TcpStream, replies: &'static Replies) -> Result<()> {
    socket.set_nodelay(true)?;
    let mut connection = h2::server::Builder::new()
        .initial_window_size(16 << 20)
        .initial_connection_window_size(1 << 30)
        .max_pending_accept_reset_streams(1 << 20)
        .handshake(socket)
        .await?;
    while let Some(accepted) = connection.accept().await {
        let (request, sender) = accepted?;
        tokio::spawn(replies.answer(request.into_body(), sender));
    }
    Ok(())
}

struct Replies {
    mode: String,
    started: Instant,
    /// Each with a piece of the requests that it answers. The first that fits is sent.
    canned: Vec<(&'static str, Bytes)>,
}

impl Replies {
    fn new(workload: &Workload, mode: &str) -> Self {
        let recipe = Recipe::new(workload, DatabaseId { group: 0, number: 0 });
        let value = |value: &sql::Value| match value {
            sql::Value::Text(text) => json!({"type": "text", "value": text}),
            sql::Value::Integer(number) => json!({"type": "integer", "value": number.to_string()}),
            sql::Value::Null => json!({"type": "null"}),
        };
        let one = value(&sql::Value::Integer(1));
        let event = |number| {
            let args = sql::append(&recipe, recipe.event(number)).args;
            json!([one, value(&args[0]), value(&args[1]), value(&args[2])])
        };
        let result = |rows: Vec<Value>| {
            let cols =
                vec![json!({"name": "column", "decltype": "INTEGER"}); rows.len().min(1) * 4];
            json!({"cols": cols, "rows": rows, "affected_row_count": 0, "last_insert_rowid": null})
        };
        let owner = value(&sql::Value::Text("n0".into()));
        let (none, head) = (result(vec![]), result(vec![json!([one, one, one, owner, one])]));
        let events = |count| result((0..count).map(event).collect());

        let ok = |kind, result: &Value| json!({"type": "ok", "response": {"type": kind, "result": result}});
        let pipeline =
            |results: Value| json!({"baton": "b", "results": results}).to_string().into();
        let batch = |first: &Value, second: &Value| {
            let steps = json!({"step_results": [none, first, second, none, null], "step_errors": vec![(); 5]});
            pipeline(json!([ok("batch", &steps), {"type": "ok", "response": {"type": "close"}}]))
        };
        let canned = vec![
            (r#""execute""#, pipeline(json!([ok("execute", &none), ok("execute", &head)]))),
            ("IMMEDIATE", batch(&none, &head)),
            (r#""value":"20""#, batch(&head, &events(20))),
            (r#""value":"500""#, batch(&head, &events(500))),
            ("", batch(&head, &events(1))),
        ];
        Self { mode: mode.into(), started: Instant::now(), canned }
    }

    async fn answer(
        &self,
        mut body: h2::RecvStream,
        mut sender: SendResponse<Bytes>,
    ) -> Result<()> {
        let mut request = Vec::new();
        while let Some(chunk) = body.data().await.transpose()? {
            body.flow_control().release_capacity(chunk.len())?;
            request.extend_from_slice(&chunk);
        }
        let mut response = http::Response::new(());
        let mut reply = Bytes::new();
        let warming_up = self.started.elapsed().as_secs_f64() < WARMUP_S;
        match if warming_up { "answer" } else { &self.mode } {
            _ if request.is_empty() => {}
            "hang" => {
                drop(request);
                std::future::poll_fn(|context| sender.poll_reset(context)).await?;
            }
            "refuse" => *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE,
            _ => {
                let request = String::from_utf8(request)?;
                let fitting = self.canned.iter().find(|(piece, _)| request.contains(piece));
                reply = fitting.context("the last fits all")?.1.clone();
            }
        }
        Ok(sender.send_response(response, false)?.send_data(reply, true)?)
    }
}
