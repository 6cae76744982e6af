//! What clients send on a WebSocket: frames, and the messages in them.

use rand::RngExt;
use rand::seq::IndexedRandom;
use roost_fuzz::bytes::mutate;
use roost_fuzz::rig::{Objects, Rig, request};
use roost_fuzz::{Dice, fuzz, tree, within_memory};
use roost_hrana::socket::{ClientMessage, Decoder, Farewell, Frame, Refusal, Request, Session};
use roost_hrana::{Endpoint, Pipeline};
use roost_node::baton_holds_connection;
use serde::Deserialize;
use serde_json::json;

use crate::hrana::{NAME, body, start};

const MAX_MESSAGE_BYTES: usize = 100_000;
const MESSAGES_PER_NODE: u64 = 100;

fn masked_frame(dice: &mut Dice, first_byte: u8, payload: &[u8]) -> Vec<u8> {
    let length = match payload.len() {
        bytes @ ..126 => vec![0x80 | bytes as u8],
        bytes @ ..0x1_0000 => [&[0xfe][..], &(bytes as u16).to_be_bytes()].concat(),
        bytes => [&[0xff][..], &(bytes as u64).to_be_bytes()].concat(),
    };
    let mask: [u8; 4] = dice.random();
    let masked: Vec<u8> = payload.iter().zip(mask.iter().cycle()).map(|(a, b)| a ^ b).collect();
    [&[first_byte], &length[..], &mask, &masked].concat()
}

/// A message in two fragments with a ping between them, and then the same message whole.
fn frames(dice: &mut Dice) -> (Vec<u8>, [Frame; 3]) {
    let text = "aü".repeat(*[0, 1, 41, 42, 100, 22_000].choose(dice).unwrap());
    let (front, back) = text.as_bytes().split_at(dice.random_range(0..=text.len()));
    let frames = [(0x01, front), (0x89, b"ping"), (0x80, back), (0x81, text.as_bytes())];
    let bytes =
        frames.map(|(first_byte, payload)| masked_frame(dice, first_byte, payload)).concat();
    (bytes, [Frame::Ping(b"ping".into()), Frame::Text(text.clone()), Frame::Text(text)])
}

fn decode(bytes: &[u8], piece_bytes: usize) -> Result<Vec<Frame>, Farewell> {
    let (mut decoder, mut frames) = (Decoder::default(), Vec::new());
    for mut piece in bytes.chunks(piece_bytes) {
        while let Some(frame) = decoder.decode(&mut piece, MAX_MESSAGE_BYTES)? {
            frames.push(frame);
        }
        assert!(piece.is_empty());
    }
    Ok(frames)
}

#[test]
fn frames_mean_the_same_in_any_pieces_and_take_memory_only_as_they_arrive() {
    fuzz(10, |dice| {
        let ((bytes, frames), piece_bytes) = (frames(dice), dice.random_range(1..40));
        assert_eq!(decode(&bytes, piece_bytes).unwrap(), frames);
        let bytes = mutate(dice, &bytes);
        let whole = within_memory(4096 + 16 * bytes.len(), || decode(&bytes, usize::MAX));
        assert_eq!(decode(&bytes, piece_bytes), whole);
    });
}

/// Any kind of request, on one of a few streams, and often damaged.
fn message(dice: &mut Dice, id: u64) -> String {
    let mut requests = body(Endpoint::PipelineV3)["requests"].as_array().unwrap().clone();
    let kinds = ["open_stream", "close_stream", "open_cursor", "fetch_cursor", "close_cursor"];
    let batch = &body(Endpoint::Cursor)["batch"];
    requests.extend(kinds.map(|kind| json!({"type": kind, "batch": batch, "max_count": 3})));
    requests.push(json!({"type": "sequence", "sql": "BEGIN"}));
    let mut request = requests.choose(dice).unwrap().clone();
    request["stream_id"] = dice.random_range(0..2).into();
    request["cursor_id"] = dice.random_range(0..2).into();
    if dice.random_bool(0.4) {
        tree::mutate(dice, &mut request);
    }
    let text = json!({"type": "request", "request_id": id, "request": request}).to_string();
    match dice.random_bool(0.1) {
        true => String::from_utf8_lossy(&mutate(dice, text.as_bytes())).into_owned(),
        false => text,
    }
}

#[test]
fn a_request_reaches_its_pipeline_unchanged() {
    fuzz(4, |dice| {
        let text = message(dice, 0);
        let parsed = within_memory(4096 + 16 * text.len(), || ClientMessage::parse(&text));
        let Ok(ClientMessage::Request(id, Request::Run(stream, sent))) = parsed else { return };
        let mut session = Session::default();
        session.handle_request(id, Request::OpenStream(stream)).unwrap();
        session.handle_request(id, Request::Run(stream, sent.clone())).unwrap();
        let call = session.poll_call().unwrap();
        assert_eq!(Pipeline::parse(call.endpoint, &call.body).unwrap().requests, [sent]);
    });
}

#[test]
fn each_request_is_answered_once_and_nothing_is_held_at_the_end() {
    #[derive(Deserialize)]
    struct Answer {
        request_id: i32,
    }

    fuzz(MESSAGES_PER_NODE * 4, |dice| {
        // With whether the calls are made after it, and whether they fail.
        let mut step = |id| (message(dice, id), dice.random_bool(0.3), dice.random_bool(0.1));
        let steps: Vec<_> = (0..MESSAGES_PER_NODE).map(&mut step).collect();
        Rig::run(dice.random(), Objects::new(), async |rig| {
            let node = start(&rig).await;
            let make_calls = async |session: &mut Session, fails: bool| {
                while let Some(call) = session.poll_call() {
                    let mut request = request(NAME, call.body);
                    request.endpoint = call.endpoint;
                    let reply = if fails { None } else { node.request(request).await.ok() };
                    let outcome = reply.ok_or(Refusal::new("RETRY", ""));
                    session.handle_outcome(call.stream, outcome, baton_holds_connection);
                }
            };
            let (mut session, mut asked) = (Session::default(), Vec::new());
            for (text, calls, fails) in steps {
                if let Ok(ClientMessage::Request(id, request)) = ClientMessage::parse(&text) {
                    asked.extend(session.handle_request(id, request).ok().map(|()| id.0));
                }
                if calls {
                    make_calls(&mut session, fails).await;
                }
            }
            session.abandon();
            make_calls(&mut session, false).await;
            (0..2).for_each(|_| session.expire_cursors());
            assert!(session.is_quiet());

            let answers = std::iter::from_fn(|| session.poll_answer());
            let id = |json: Vec<u8>| serde_json::from_slice::<Answer>(&json).unwrap().request_id;
            let mut answered: Vec<i32> = answers.map(id).collect();
            answered.sort_unstable();
            asked.sort_unstable();
            assert_eq!(answered, asked);
        });
    });
}
