//! Calls between peers over real sockets, and what each kind of failure is reported as.

use std::future::pending;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use roost_host::{Handles, MAX_MESSAGE_BYTES, PeerKey, PeerServer, PeerStream, Port, TcpNetwork};
use roost_node::world::{BoxFuture, CallError, KeyEntry, Network, PublicKey, Registry};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};

const HELLO: &[u8; 8] = b"roost\r\n\x04";
const SEED: &[u8; 32] = &[7; 32];

fn key() -> PeerKey {
    PeerKey::new(SEED)
}

fn network() -> TcpNetwork {
    network_with(SEED)
}

fn network_with(seed: &[u8; 32]) -> TcpNetwork {
    let network = TcpNetwork::new(Ipv4Addr::LOCALHOST.into(), &Handles::shared());
    network.set_key(seed);
    network
}

fn port() -> (Port, String) {
    let port = Port::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0))).unwrap();
    let address = port.address().unwrap().to_string();
    (port, address)
}

fn peer<F>(answer: impl Fn(Bytes) -> F + Send + Sync + 'static) -> (PeerServer, String)
where
    F: Future<Output = Bytes> + Send + 'static,
{
    let (port, address) = port();
    (
        PeerServer::start(PeerServer::listen(port).unwrap(), key(), 0, drop, move |message, _| {
            answer(message)
        }),
        address,
    )
}

fn echo() -> String {
    peer(async |message| message).1
}

/// A socket that the test drives by hand.
async fn impostor() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

async fn greet(listener: &TcpListener) -> PeerStream {
    let mut stream = key().accept(listener.accept().await.unwrap().0).await.unwrap();
    stream.write_all(HELLO).await.unwrap();
    stream.read_exact(&mut [0; 8]).await.unwrap();
    stream
}

fn message(seed: usize, len: usize) -> Bytes {
    (0..len).map(|at| ((at + seed) % 251) as u8).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_calls_of_every_size_get_their_own_replies() {
    let (network, address) = (network(), echo());
    let sizes = [0, 1, 300, 9_000, 65_535, 65_536, 65_537, 131_072, 500_000];
    let calls = (0..900).map(|seed| {
        let sent = message(seed, sizes[seed % sizes.len()]);
        let call = network.call(&address, sent.clone());
        tokio::spawn(async move { assert!(call.await.unwrap() == sent) })
    });
    join_all(calls).await.into_iter().for_each(Result::unwrap);
}

/// Admits anyone.
struct Open;

impl Registry for Open {
    fn own_entry(&self) -> Option<KeyEntry> {
        Some([1; 16])
    }

    fn has(&self, _: KeyEntry, _: PublicKey) -> BoxFuture<'static, Option<bool>> {
        Box::pin(async { Some(true) })
    }

    fn note_disowned_by(&self, _: KeyEntry) {}
}

/// As a node's, which sends proofs and so agrees on compression.
fn proving_network() -> TcpNetwork {
    let network = TcpNetwork::new(Ipv4Addr::LOCALHOST.into(), &Handles::shared());
    network.set_registry(Arc::new(Open));
    network.set_key(SEED);
    network
}

/// Sends all at once to an echo that has the network's key, and returns the bytes that crossed the link.
async fn bytes_to_echo(network: TcpNetwork, messages: &[Bytes]) -> usize {
    let ((port, address), crossed) = (port(), Arc::new(AtomicUsize::new(0)));
    let (listener, counter) = (PeerServer::listen(port).unwrap(), crossed.clone());
    let count = move |bytes| _ = counter.fetch_add(bytes, Ordering::Relaxed);
    PeerServer::start(listener, network.key().unwrap(), 0, count, async |message, _| message);
    let replies = join_all(messages.iter().map(|sent| network.call(&address, sent.clone()))).await;
    assert!(replies.into_iter().map(Result::unwrap).eq(messages.iter().cloned()));
    crossed.load(Ordering::Relaxed)
}

fn noise(len: usize) -> Bytes {
    let mut noise = vec![0; len];
    rand::fill(&mut noise[..]);
    noise.into()
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_of_every_size_are_compressed_both_ways_only_if_both_ends_have_agreed() {
    for len in [2_000, 9_000, 65_536, 65_537, 500_000] {
        let messages = Vec::from_iter((0..20).map(|seed| message(seed, len)));
        assert!(bytes_to_echo(proving_network(), &messages).await < 2 * 20 * len / 4);
        assert!(bytes_to_echo(network(), &messages).await > 2 * 20 * len);
    }
}

#[tokio::test]
async fn what_does_not_compress_travels_as_it_is_even_within_a_message_that_does() {
    for len in [0, 2_000, 65_536] {
        assert_eq!(bytes_to_echo(proving_network(), &[noise(len)]).await, 2 * (13 + len));
    }
    let part = 65_536;
    let mixed = [noise(part), message(0, part), noise(part), message(1, 1_000)].concat();
    let crossed = bytes_to_echo(proving_network(), &[mixed.into()]).await;
    assert!((4 * part..5 * part).contains(&crossed), "{crossed}");
}

#[tokio::test]
async fn a_frame_or_a_message_that_unpacks_to_too_much_costs_its_connection() {
    let address = peer(async |_| unreachable!("nothing is delivered")).1;
    let frame = |kind: u8, len| {
        let packed = roost_format::compress_for_transit(&vec![0; len]).unwrap();
        [&[0x80 | kind; 9][..], &(packed.len() as u32).to_le_bytes(), &packed].concat()
    };
    let too_many_parts = frame(2, 65_536).repeat(MAX_MESSAGE_BYTES / 65_536 + 1);
    let empty = [&[0x81; 9][..], &[0; 4]].concat();
    for frames in [frame(1, 65_537), frame(1, 100 << 20), too_many_parts, empty] {
        let mut stream = key().connect(TcpStream::connect(&address).await.unwrap()).await.unwrap();
        stream.write_all(&[&HELLO[..], &frames].concat()).await.unwrap();
        stream.flush().await.unwrap();
        // This ends only when the peer hangs up.
        let mut heard = Vec::new();
        stream.read_to_end(&mut heard).await.ok();
        assert!(HELLO.starts_with(&heard));
    }
}

#[tokio::test]
async fn a_small_call_passes_a_large_one() {
    let (arrived, mut arrivals) = mpsc::unbounded_channel();
    let (_server, address) = peer(move |message| {
        arrived.send(message.len()).unwrap();
        async { message }
    });
    let network = network();
    let large = network.call(&address, vec![7; MAX_MESSAGE_BYTES].into());
    let small = network.call(&address, Bytes::from("hi"));
    let (large, small) = tokio::join!(biased; large, small);
    assert_eq!((large.unwrap().len(), small.unwrap().len()), (MAX_MESSAGE_BYTES, 2));
    assert_eq!(arrivals.recv().await, Some(2));
}

#[tokio::test]
async fn what_is_too_large_fails_alone() {
    let too_large = || Bytes::from(vec![0; MAX_MESSAGE_BYTES + 1]);
    let (_server, address) =
        peer(move |asked| async move { if asked == "everything" { too_large() } else { asked } });
    let network = network();
    assert_eq!(network.call(&address, too_large()).await, Err(CallError::NotSent));
    assert_eq!(network.call(&address, "everything".into()).await, Err(CallError::Broken));
    assert_eq!(network.call(&address, "hi".into()).await.unwrap(), "hi");
}

#[tokio::test]
async fn a_peer_refuses_until_it_listens() {
    let (network, (port, address)) = (network(), port());
    assert_eq!(network.call(&address, "hi".into()).await, Err(CallError::Refused));
    PeerServer::start(PeerServer::listen(port).unwrap(), key(), 0, drop, async |message, _| {
        message
    });
    assert_eq!(network.call(&address, "hi".into()).await.unwrap(), "hi");
}

#[tokio::test]
async fn nothing_is_sent_to_a_peer_that_never_says_hello() {
    let (_frozen, address) = impostor().await;
    assert_eq!(network().call(&address, "hi".into()).await, Err(CallError::NotSent));
}

#[tokio::test]
async fn a_peer_that_dies_with_the_message_breaks_the_call() {
    let (listener, address) = impostor().await;
    let network = network();
    let dies = async move { greet(&listener).await.read_u8().await.unwrap() };
    let (result, _) = tokio::join!(network.call(&address, "hi".into()), dies);
    assert_eq!(result, Err(CallError::Broken));
    assert_eq!(network.call(&address, "hi".into()).await, Err(CallError::Refused));
}

#[tokio::test]
async fn silence_breaks_the_calls_that_left_and_returns_those_that_did_not() {
    let (listener, address) = impostor().await;
    let network = network();
    let left = network.call(&address, "hi".into());
    let stuck = network.call(&address, vec![0; MAX_MESSAGE_BYTES].into());
    let (left, stuck, _silent) = tokio::join!(left, stuck, greet(&listener));
    assert_eq!((left, stuck), (Err(CallError::Broken), Err(CallError::NotSent)));
}

#[tokio::test]
async fn a_slow_answer_outlives_a_silent_peer() {
    let go = Arc::new(Notify::new());
    let (_server, slow) = peer({
        let go = go.clone();
        move |message| go.clone().notified_owned().map(|()| message)
    });
    let (listener, silent) = impostor().await;
    let network = network();
    let waiting = tokio::spawn(network.call(&slow, "hi".into()));
    let (broken, _stream) = tokio::join!(network.call(&silent, "hi".into()), greet(&listener));
    assert_eq!(broken, Err(CallError::Broken));
    go.notify_one();
    assert_eq!(waiting.await.unwrap().unwrap(), "hi");
}

#[tokio::test]
async fn a_peer_hears_when_a_call_is_dropped_and_when_its_connection_ends() {
    let ((port, address), (arrived, mut arrivals)) = (port(), mpsc::unbounded_channel());
    let _server =
        PeerServer::start(PeerServer::listen(port).unwrap(), key(), 0, drop, move |_, hang_up| {
            arrived.send(hang_up).unwrap();
            pending()
        });
    let (listener, proxy) = impostor().await;
    let link = tokio::spawn(async move {
        let (mut near, _) = listener.accept().await.unwrap();
        copy_bidirectional(&mut near, &mut TcpStream::connect(address).await.unwrap()).await
    });
    let network = network();
    let mut call =
        async || (tokio::spawn(network.call(&proxy, "hi".into())), arrivals.recv().await.unwrap());
    let ((first, first_hung_up), (_second, mut second_hung_up)) = (call().await, call().await);
    first.abort();
    first_hung_up.await.unwrap_err();
    assert!((&mut second_hung_up).now_or_never().is_none());
    link.abort();
    second_hung_up.await.unwrap_err();
}

#[tokio::test]
async fn garbage_costs_only_its_own_connection() {
    let address = echo();
    let huge_frame = [&HELLO[..], &[1; 9], &[0xff; 4]].concat();
    let unknown_kind = [&HELLO[..], &[0; 13]].concat();
    for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"roost\r\n\x01", &huge_frame, &unknown_kind] {
        let mut bare = TcpStream::connect(&address).await.unwrap();
        let mut keyed = key().connect(TcpStream::connect(&address).await.unwrap()).await.unwrap();
        bare.write_all(garbage).await.unwrap();
        keyed.write_all(garbage).await.unwrap();
        // These end, by a close or a reset, only when the peer hangs up.
        bare.read_to_end(&mut Vec::new()).await.ok();
        keyed.read_to_end(&mut Vec::new()).await.ok();
    }
    assert_eq!(network().call(&address, "hi".into()).await.unwrap(), "hi");
}

#[tokio::test]
async fn nothing_is_sent_to_another_fleet() {
    let (arrived, mut arrivals) = mpsc::unbounded_channel();
    let (_server, address) = peer(move |message| {
        arrived.send(message).unwrap();
        async { Bytes::new() }
    });
    assert_eq!(network_with(&[8; 32]).call(&address, "no".into()).await, Err(CallError::NotSent));
    network().call(&address, "yes".into()).await.unwrap();
    assert_eq!(arrivals.recv().await.unwrap(), "yes");
}

#[tokio::test]
async fn an_eavesdropper_can_neither_read_a_call_nor_play_it_again() {
    let (arrived, mut arrivals) = mpsc::unbounded_channel();
    let (_server, address) = peer(move |message| {
        arrived.send(message.clone()).unwrap();
        async { message }
    });
    let ((listener, proxy), network, mut tape) = (impostor().await, network(), Vec::new());
    let tap = async {
        let (mut near, _) = listener.accept().await.unwrap();
        let mut far = TcpStream::connect(&address).await.unwrap();
        let ((mut calls, mut to_caller), (mut replies, mut to_peer)) = (near.split(), far.split());
        let record = async {
            loop {
                let start = tape.len();
                calls.read_buf(&mut tape).await.unwrap();
                to_peer.write_all(&tape[start..]).await.unwrap();
            }
        };
        tokio::join!(record, tokio::io::copy(&mut replies, &mut to_caller))
    };
    tokio::select! {
        reply = network.call(&proxy, "a secret".into()) => assert_eq!(reply.unwrap(), "a secret"),
        _ = tap => unreachable!(),
    }
    assert!(!tape.windows(6).any(|bytes| bytes == b"secret"));

    let mut again = TcpStream::connect(&address).await.unwrap();
    again.write_all(&tape).await.unwrap();
    again.read_to_end(&mut Vec::new()).await.ok();
    assert_eq!(arrivals.recv().await.unwrap(), "a secret");
    assert!(arrivals.is_empty());
}

#[tokio::test]
async fn a_large_node_answers_while_it_holds_as_many_calls_as_its_ledger_could_admit() {
    let ((port, address), (arrived, mut arrivals)) = (port(), mpsc::unbounded_channel());
    let answer = move |message: Bytes, _| {
        arrived.send(()).unwrap();
        let is_ping = message.len() == 4;
        async move { if is_ping { Bytes::from("pong") } else { pending().await } }
    };
    PeerServer::start(PeerServer::listen(port).unwrap(), key(), 8 << 30, drop, answer);
    // With their tasks they are 512 MiB exactly.
    let (network, call) = (network(), Bytes::from(vec![0; (16 << 20) - (4 << 10)]));
    for _ in 0..32 {
        tokio::spawn(network.call(&address, call.clone()));
        arrivals.recv().await;
    }
    assert_eq!(network.call(&address, "ping".into()).await.unwrap(), "pong");
}

#[tokio::test]
async fn a_finishing_peer_declines_new_messages_and_waits_for_those_in_hand() {
    let (arrived, mut arrivals) = mpsc::unbounded_channel();
    let (server, address) = peer(move |_| {
        arrived.send(()).unwrap();
        pending()
    });
    let network = network();
    tokio::spawn(network.call(&address, "first".into()));
    arrivals.recv().await;
    tokio::select! {
        biased;
        () = server.finish() => panic!("a message is still in hand"),
        second = network.call(&address, "second".into()) => assert_eq!(second, Err(CallError::NotSent)),
    }
}

#[test]
fn an_answer_reaches_its_caller_though_the_peer_exits_as_soon_as_it_has_finished() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (port, address) = port();
    let reply = message(0, 20 << 20);
    let answer = reply.clone();
    let (listening, is_listening) = std::sync::mpsc::channel();
    let serve = async move {
        let (arrived, mut arrivals) = mpsc::unbounded_channel();
        let server =
            PeerServer::start(PeerServer::listen(port).unwrap(), key(), 0, drop, move |_, _| {
                arrived.send(()).unwrap();
                std::future::ready(answer.clone())
            });
        listening.send(()).unwrap();
        arrivals.recv().await;
        server.finish().await;
    };
    std::thread::spawn(move || runtime().block_on(serve));
    is_listening.recv().unwrap();
    assert!(
        runtime().block_on(async { network().call(&address, "last".into()).await }) == Ok(reply)
    );
}
