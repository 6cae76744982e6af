//! Clients within their shares, on a node whose memory another has filled.
//!
//! The node runs in the test's own process, so that the test can hold its memory.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use reqwest::{Body, Client, Method, RequestBuilder};
use roost_api::{Guard, Server};
use roost_host::{Handles, Port, ScratchFile, TcpNetwork};
use roost_memory::tuning::{LEFT_BY_LARGE_REQUESTS, connections_bytes, max_connections};
use roost_memory::{Charge, Use};
use roost_node::world::World;
use roost_node::{Account, Config, Node};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::harness::{Call, Db, Fleet, Socket, until};

/// Long enough for a request to arrive and for a slow client to be looked at, and far short of a wait's limit.
const A_WHILE: Duration = Duration::from_secs(1);

struct OwnNode {
    node: Node,
    address: SocketAddr,
    _running: (Server, Fleet),
}

impl OwnNode {
    async fn start() -> Self {
        let (fleet, handles) = (Fleet::start(0).await, Handles::shared());
        let port = Port::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = port.address().unwrap();
        let world = World {
            bucket: Arc::new(fleet.objects().0),
            network: Arc::new(TcpNetwork::new(address.ip(), &handles)),
            disk: Arc::new(ScratchFile::open(&fleet.data(0), 0).await.unwrap()),
            host: Arc::new(handles),
        };
        let config = Config::new("n0", "127.0.0.1:1");
        let config = Config { memory_bytes: 1 << 30, cache_bytes: 64 << 20, ..config };
        let node = Node::start(config, world).await.unwrap();
        let server = Server::start(
            port.listen(100).unwrap(),
            node.clone(),
            Guard::Loopback,
            Vec::new(),
            None,
        );
        Db::new(address, "calm").create_notes().await;
        Self { node, address, _running: (server, fleet) }
    }

    /// Takes so many fortieths of the ledger. Requests can have 25 in all.
    fn hoard(&self, fortieths: usize) -> Charge {
        let holder = self.node.memory().holder(&Account::own(&"hoarder".parse().unwrap()));
        holder.charge(Use::Requests, holder.ledger_bytes() / 40 * fortieths)
    }

    /// More than is left free, in another database of the tenant `calm`.
    fn backlog(&self) -> Charge {
        let tenant = Account::own(&"calm".parse().unwrap()).tenant;
        let busy =
            self.node.memory().holder(&Account { tenant, database: "busy".parse().unwrap() });
        busy.charge(Use::Requests, busy.ledger_bytes() / 40 * 14)
    }

    async fn full_for_a_while<T>(&self, work: impl Future<Output = T>) -> T {
        let hoard = self.hoard(40);
        let give_back = async {
            sleep(A_WHILE).await;
            drop(hoard);
        };
        tokio::join!(work, give_back).0
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}/db/{path}", self.address)
    }
}

fn http2() -> Client {
    Client::builder().tls_certs_only([]).no_proxy().http2_prior_knowledge().build().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_import_over_http2_waits_for_its_share() {
    let (node, client) = (OwnNode::start().await, http2());
    let file = client.get(node.url("calm/file")).send().await.unwrap().bytes().await.unwrap();
    let import = client.put(node.url("copy/file")).body(file).send();
    let reply = node.full_for_a_while(import).await.unwrap();
    assert_eq!(reply.status(), 200, "{:?}", reply.text().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_socket_waits_for_its_share_and_is_not_closed() {
    let node = OwnNode::start().await;
    let mut socket = Socket::open(node.address, "calm").await;
    let text = "x".repeat(200_000);
    let stmt = json!({"sql": "SELECT length(?)", "args": [{"type": "text", "value": text}]});
    let select = socket.ask(json!({"type": "execute", "stream_id": 0, "stmt": stmt}));
    let response = node.full_for_a_while(select).await.unwrap();
    assert_eq!(response["result"]["rows"][0][0]["value"], "200000");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_sockets_take_nothing_of_a_share_and_none_is_closed_on_a_full_node() {
    let node = OwnNode::start().await;
    let ledger = node.node.memory();
    let holder = |name: &str| ledger.holder(&Account::own(&name.parse().unwrap()));
    let _others = Vec::from_iter((0..400).map(|n| holder(&format!("other{n}"))));
    let (mut sockets, before) = (Vec::new(), ledger.held_bytes(Use::Requests));
    for _ in 0..90 {
        sockets.push(Socket::open(node.address, "idle").await);
    }
    // As many as a node takes fit in what its connections may hold.
    let each_bytes = (ledger.held_bytes(Use::Requests) - before) / sockets.len();
    assert!(each_bytes * max_connections(1 << 30) < connections_bytes(ledger.capacity_bytes()));
    let owed = holder("owed");
    for _ in 0..2 {
        node.full_for_a_while(owed.charge_or_wait(1_000_000, sleep)).await.map(drop).unwrap();
    }
    for socket in &mut sockets {
        socket.ask(json!({"type": "open_stream", "stream_id": 2})).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_sockets_give_back_what_another_tenant_is_owed_and_no_more() {
    let node = OwnNode::start().await;
    let ledger = node.node.memory();
    let holder = |name: &str| ledger.holder(&Account::own(&name.parse().unwrap()));
    // Among so many, an equal share is about 1 MiB.
    let _others = Vec::from_iter((0..400).map(|n| holder(&format!("other{n}"))));
    let mut modest = Socket::open(node.address, "modest").await;
    let mut sockets = Vec::new();
    for _ in 0..90 {
        let mut socket = Socket::open(node.address, "idle").await;
        let store = json!({"type": "store_sql", "sql_id": 1, "sql": " ".repeat(31 << 10)});
        socket.ask(store).await.unwrap();
        sockets.push(socket);
    }
    let (_, free_bytes) = ledger.holdings_for(Use::Requests);
    let left_bytes = ledger.capacity_bytes() / LEFT_BY_LARGE_REQUESTS;
    let hoard = holder("hoarder").charge(Use::Requests, free_bytes - left_bytes);
    let owed = holder("owed").charge_or_wait(1_000_000, sleep).await.map(drop);
    assert!(owed.is_ok(), "refused for idle sockets");
    drop(hoard);

    let mut open = 0;
    for socket in &mut sockets {
        open +=
            usize::from(socket.ask(json!({"type": "open_stream", "stream_id": 2})).await.is_ok());
    }
    assert!(open > 35, "only {open} are left");
    modest.run(0, "SELECT 1").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unfinished_message_does_not_add_to_a_backlog_that_would_get_it_refused() {
    let node = OwnNode::start().await;
    let mut socket = Socket::open(node.address, "calm").await;
    let _backlog = node.backlog();
    assert_eq!(socket.run(0, "SELECT 1").await.unwrap_err(), "OVERLOADED");
    let long = format!("SELECT '{}'", "x".repeat(200_000));
    assert_eq!(socket.run(1, &long).await.unwrap_err(), "1013");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_body_that_is_refused_as_it_comes_is_told_no_sooner_than_any_other() {
    let node = OwnNode::start().await;
    let _backlog = node.backlog();
    let post = http2().post(node.url("calm/v3/pipeline")).body(vec![b' '; 200_000]);
    let began = Instant::now();
    assert_eq!(post.send().await.unwrap().status(), 429);
    assert!(began.elapsed() > A_WHILE, "a client that retries at once would never rest");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_head_that_is_refused_is_told_no_sooner_than_any_other() {
    let (node, client) = (OwnNode::start().await, http2());
    let _hoard = node.hoard(14);
    for _ in 0..10 {
        let (began, post) = (Instant::now(), client.post(node.url("hoarder/v3/pipeline")));
        assert_eq!(post.body("{}").send().await.unwrap().status(), 429);
        assert!(began.elapsed() > A_WHILE, "it is refused at once");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_is_one_over_http1_or_a_transfer_that_is_refused_later() {
    let node = OwnNode::start().await;
    let http1 = Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
    let refused = async |request: RequestBuilder| {
        let began = Instant::now();
        assert_eq!(request.body(vec![b' '; 2 << 20]).send().await.unwrap().status(), 429);
        assert!(began.elapsed() > A_WHILE, "it is refused at once");
    };
    // There is room for a head, and none for a stream's window.
    let holder = node.node.memory().holder(&Account::own(&"full".parse().unwrap()));
    let _held = Vec::from_iter(std::iter::from_fn(|| {
        holder.check(Use::Requests, 1 << 20).ok().map(|()| holder.charge(Use::Requests, 1 << 16))
    }));
    refused(http2().put(node.url("full/file"))).await;

    let _hoard = node.hoard(14);
    let post = || http1.post(node.url("hoarder/v3/pipeline"));
    tokio::join!(refused(post()), refused(http1.put(node.url("hoarder/file"))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_so_many_refused_heads_wait_on_a_connection_that_others_share() {
    let node = OwnNode::start().await;
    let client = Client::builder().tls_certs_only([]).no_proxy().retry(reqwest::retry::never());
    let client = client.http2_prior_knowledge().build().unwrap();
    let post = async |name: &str| {
        let post = client.post(node.url(&format!("{name}/v3/pipeline"))).body(r#"{"requests":[]}"#);
        post.send().await.map(|reply| reply.status()).map_err(|error| format!("{error:?}"))
    };
    post("calm").await.unwrap();
    let _hoard = node.hoard(14);
    let crowd = futures::future::join_all((0..3000).map(|_| post("hoarder")));
    let (crowd, calm) = tokio::join!(crowd, post("calm"));
    assert_eq!(calm.unwrap(), 200);
    assert!(crowd.iter().any(Result::is_err), "they all wait");
    for end in crowd {
        end.map_or_else(|it| assert!(it.contains("REFUSED_STREAM")), |it| assert_eq!(it, 429));
    }
}

/// journal/bugs/waiting_bodies_fill_the_window.md
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_empty_frames_of_one_request_end_no_connection_that_others_share() {
    send_frames_with_no_data(0, &[]).await;
}

/// See journal/bugs/waiting_bodies_fill_the_window.md.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the whole connection is ended")]
async fn nor_do_those_that_hold_only_padding() {
    let padded = 8;
    send_frames_with_no_data(padded, &[1, 0]).await;
}

async fn send_frames_with_no_data(flags: u8, payload: &[u8]) {
    let [data, headers, settings, ping, go_away] = [0, 1, 4, 6, 7];
    let frame = |kind: u8, flags: u8, stream: u8, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream], payload].concat()
    };
    // POST and http from the static table, and then the path in full.
    let path = b"/db/calm/v3/pipeline";
    let head = [&[0x83, 0x86, 0x04, path.len() as u8], &path[..]].concat();
    let sent = [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
        frame(settings, 0, 0, &[]),
        frame(headers, 4, 1, &head),
        frame(data, flags, 1, payload).repeat(200),
        frame(ping, 0, 0, &[0; 8]),
    ];
    let node = OwnNode::start().await;
    let mut connection = TcpStream::connect(node.address).await.unwrap();
    connection.write_all(&sent.concat()).await.unwrap();
    let mut header = [0; 9];
    while header[3] != ping {
        let is_open = connection.read_exact(&mut header).await.is_ok() && header[3] != go_away;
        assert!(is_open, "the whole connection is ended");
        let payload_bytes = u32::from_be_bytes([0, header[0], header[1], header[2]]);
        connection.read_exact(&mut vec![0; payload_bytes as usize]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bodies_that_wait_for_memory_hold_up_no_other_on_their_connection() {
    let (node, client) = (OwnNode::start().await, http2());
    let post = async |name: String, padding_bytes| {
        let body = format!(r#"{{"requests":[]{}}}"#, " ".repeat(padding_bytes));
        client
            .post(node.url(&format!("{name}/v3/pipeline")))
            .body(body)
            .send()
            .await
            .unwrap()
            .status()
    };
    post("calm".into(), 0).await;
    let hoard = node.hoard(24);
    let large = futures::future::join_all((0..12).map(|n| post(format!("d{n}"), 3 << 20)));
    let small = async {
        sleep(A_WHILE).await;
        assert_eq!(post("calm".into(), 100).await, 200);
        drop(hoard);
    };
    assert_eq!(tokio::join!(large, small).0, [200; 12], "they waited in vain, and held it up");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn imports_that_wait_for_their_turns_give_back_what_another_tenant_is_owed() {
    let (node, client) = (OwnNode::start().await, http2());
    let import = |_| {
        let silence = futures::stream::pending::<std::io::Result<Vec<u8>>>();
        client.put(node.url("greedy/file")).body(Body::wrap_stream(silence)).send()
    };
    let calm = async {
        sleep(A_WHILE).await;
        // They hold five fortieths, which is more than an equal share among so many.
        let others = (0..20).map(|n| Account::own(&format!("other{n}").parse().unwrap()));
        let _others = Vec::from_iter(others.map(|it| node.node.memory().holder(&it)));
        let _hoard = node.hoard(21);
        let post = client.post(node.url("calm/v3/pipeline")).body(r#"{"requests":[]}"#);
        post.send().await.unwrap().status()
    };
    tokio::select! {
        _ = futures::future::join_all((0..36).map(import)) => unreachable!("four have turns"),
        status = calm => assert_eq!(status, 200),
    }
}

/// Without keys, senders are told apart by their addresses, and only Linux has a second on loopback.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_operators_unfinished_bodies_get_no_revocation_of_anothers_refused() {
    const SENT_BYTES: usize = 4 << 20;
    let node = OwnNode::start().await;
    let mut thief = TcpStream::connect(node.address).await.unwrap();
    let head =
        "PUT /tenants/a/quota HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9000000\r\n\r\n";
    thief.write_all(&[head.as_bytes(), &vec![b' '; SENT_BYTES]].concat()).await.unwrap();
    let memory = node.node.memory();
    let payer = || memory.holdings().into_iter().find(|&(_, bytes)| bytes >= SENT_BYTES);
    until("the body to be charged", async || payer().is_some()).await;
    let payer = memory.holder(&payer().unwrap().0);
    let _more_of_them = payer.charge(Use::Requests, payer.ledger_bytes() / 40 * 22);

    let revoke = Call::new(Method::PUT, node.address, "/revocations/token-0000000000000001");
    let reply = revoke.body(format!("{:2000}", "{}")).sent_from([127, 0, 0, 2].into()).send().await;
    assert_eq!(reply.status, 200, "{reply:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_is_taken_by_a_node_that_stays_full() {
    let node = OwnNode::start().await;
    let _hoard = node.hoard(40);
    let revoke = Call::new(Method::PUT, node.address, "/revocations/token-0000000000000001");
    let reply = revoke.body(r#"{"expires": null}"#).send().await;
    assert_eq!(reply.status, 200, "{reply:?}");
}

/// Sends the head of a revocation from this address, which stands for a token. Returns once it is admitted.
#[cfg(target_os = "linux")]
async fn begin_revocation(node: &OwnNode, from: [u8; 4]) -> TcpStream {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind((from, 0).into()).unwrap();
    let mut stream = socket.connect(node.address).await.unwrap();
    let head = "PUT /revocations/token-0000000000000001 HTTP/1.1\r\nHost: localhost\r\n\
                Expect: 100-continue\r\nContent-Length: 2\r\n\r\n";
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut interim = *b"HTTP/1.1 100 Continue\r\n\r\n";
    stream.read_exact(&mut interim).await.unwrap();
    assert!(interim.starts_with(b"HTTP/1.1 100"));
    stream
}

#[cfg(target_os = "linux")]
async fn revoke_beside_more_connections_than_fit(thief: [u8; 4]) {
    let node = OwnNode::start().await;
    let mut operator = begin_revocation(&node, [127, 0, 0, 2]).await;
    let mut unfinished = Vec::new();
    for _ in 0..120 {
        unfinished.push(begin_revocation(&node, thief).await);
    }
    let mut status = *b"HTTP/1.1 ???";
    let finish = async {
        operator.write_all(b"{}").await?;
        operator.read_exact(&mut status).await
    };
    finish.await.expect("the operator is cut off");
    assert_eq!(&status, b"HTTP/1.1 200");
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_operators_connections_get_no_revocation_of_anothers_cut() {
    revoke_beside_more_connections_than_fit([127, 0, 0, 3]).await;
}

/// See journal/bugs/operators_share_one_account.md.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the operator is cut off")]
async fn nor_do_a_thiefs_if_the_operator_has_only_the_stolen_token() {
    revoke_beside_more_connections_than_fit([127, 0, 0, 2]).await;
}
