//! The bytes of a connection between peers, damaged on their way over a real socket.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use roost_fuzz::bytes::mutate;
use roost_fuzz::{Dice, fuzz, within_memory};
use roost_host::{Handles, PeerKey, PeerServer, Port, TcpNetwork};
use roost_node::world::{CallError, Network};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Builder;

const SEED: &[u8; 32] = &[7; 32];
const MEMORY_BYTES: usize = 4 << 20;
/// A caller hangs up on a silent peer after 4 s.
const CASE_TIME: Duration = Duration::from_secs(30);
/// The last needs several frames.
const MESSAGE_BYTES: [usize; 5] = [0, 3, 40, 300, 140_000];

fn messages() -> Vec<Bytes> {
    let message = |len: usize| (0..len).map(|at| ((at + len) % 251) as u8).collect();
    MESSAGE_BYTES.map(message).into()
}

/// Passes bytes on, with `damage` done to one of its reads. It then hangs up, since a damaged
/// length could leave the reader waiting for more.
async fn relay(
    from: impl AsyncReadExt + Unpin,
    mut to: impl AsyncWriteExt + Unpin,
    mut damage: impl FnMut(&[u8]) -> Option<Vec<u8>>,
) -> std::io::Result<()> {
    let (mut from, mut buffer) = (from, vec![0; 32 << 10]);
    loop {
        let len = from.read(&mut buffer).await?;
        if len == 0 {
            return to.shutdown().await;
        }
        match damage(&buffer[..len]) {
            None => {
                to.write_all(&buffer[..len]).await?;
                to.flush().await?;
            }
            Some(damaged) => {
                to.write_all(&damaged).await?;
                let rest = tokio::io::copy(&mut from, &mut to);
                tokio::time::timeout(Duration::from_millis(1), rest).await.ok();
                return to.shutdown().await;
            }
        }
    }
}

/// Who does the damage.
#[derive(Clone, Copy, PartialEq)]
enum Vandal {
    Wire,
    /// It has the fleet's key, so what it does reaches the code that reads frames.
    Insider,
}

/// Calls an echo through a vandal. Returns what the echo received, and each call's end.
fn exchange(dice: &mut Dice, vandal: Vandal) -> (Vec<Bytes>, Vec<Result<Bytes, CallError>>) {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let (messages, received) = (messages(), Arc::new(Mutex::new(Vec::new())));
    // A closed connection keeps its port for a minute, so on one address a campaign would spend
    // its time in the kernel's search for a free one.
    let host = Ipv4Addr::new(127, 0, dice.random(), dice.random_range(1..255));
    let exchange = async {
        let port = Port::bind(SocketAddr::from((host, 0))).unwrap();
        let (peer, received, key) = (port.address().unwrap(), received.clone(), PeerKey::new(SEED));
        let _server = PeerServer::start(
            PeerServer::listen(port).unwrap(),
            key.clone(),
            0,
            drop,
            move |message, _| {
                received.lock().push(message.clone());
                std::future::ready(message)
            },
        );
        let wire = TcpListener::bind((host, 0)).await.unwrap();
        let address = wire.local_addr().unwrap().to_string();
        let network = TcpNetwork::new(host.into(), &Handles::shared());
        network.set_key(SEED);

        // The hello and three reads of frames, and on the wire two of the handshake before them.
        let reads_at_risk = if vandal == Vandal::Wire { 6 } else { 4 };
        let (harms_replies, mut reads_left) = (dice.random(), dice.random_range(0..reads_at_risk));
        let damage = |bytes: &[u8]| {
            reads_left -= 1;
            (reads_left == -1).then(|| mutate(dice, bytes))
        };
        let carry = async {
            let (near, _) = wire.accept().await.unwrap();
            let far = TcpStream::connect(peer).await.unwrap();
            for socket in [&near, &far] {
                socket.set_nodelay(true).unwrap();
                // So that these two do not linger at all.
                socket.set_zero_linger().unwrap();
            }
            if vandal == Vandal::Wire {
                join([near, far], harms_replies, damage).await;
            } else {
                let ends = [key.accept(near).await.unwrap(), key.connect(far).await.unwrap()];
                join(ends, harms_replies, damage).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            replies = join_all(messages.iter().map(|sent| network.call(&address, sent.clone()))) => replies,
            never = carry => never,
            () = tokio::time::sleep(CASE_TIME) => panic!("a call never ended"),
        }
    };
    let replies = within_memory(MEMORY_BYTES, || runtime.block_on(exchange));
    let received = received.lock().clone();
    (received, replies)
}

async fn join(
    mut ends: [impl AsyncRead + AsyncWrite; 2],
    harms_replies: bool,
    damage: impl FnMut(&[u8]) -> Option<Vec<u8>>,
) {
    ends.rotate_left(usize::from(harms_replies));
    let [harmed, spared] = ends.map(tokio::io::split);
    let _ = tokio::join!(relay(harmed.0, spared.1, damage), relay(spared.0, harmed.1, |_| None));
}

#[test]
fn a_damaged_stream_delivers_no_message_or_reply_that_was_not_sent() {
    let messages = messages();
    // Half of the cases damage the handshake or the hello, and so never reach a message.
    fuzz(10, |dice| {
        let (received, replies) = exchange(dice, Vandal::Wire);
        assert!(received.iter().all(|message| messages.contains(message)), "a wrong message");
        let is_right =
            |(reply, sent): (&Result<Bytes, _>, _)| reply.as_ref().ok().is_none_or(|r| r == sent);
        assert!(replies.iter().zip(&messages).all(is_right), "a wrong reply");
    });
}

#[test]
fn damaged_frames_inside_a_sound_connection_crash_nothing_and_end_every_call() {
    fuzz(30, |dice| drop(exchange(dice, Vandal::Insider)));
}
