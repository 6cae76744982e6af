//! Takes the hopeless retries of a flood out of an HTTP/2 connection's bytes, before the library reads them.
//!
//! Refusing a request costs a twentieth of a commit once the library has made a stream of it. Clients that
//! retry every second soon send more than twenty attempts for each commit that can be made. A node that then
//! reads too slowly finds only requests whose clients have gone, and never recovers. Skipping a frame is ten
//! times cheaper, and is safe because a node allows no table of headers: no head depends on an earlier one.
//!
//! The sieve decodes nothing. It knows a *sender* by the bytes that stand for a request's path and token, and
//! learns from how that sender's streams end. A stream is *wasted* if its client resets it or the node refuses it.
//! So is one whose client is so far behind that it sends only heads, as some libraries do: neither bodies nor resets come then.
//! A head is skipped only if all of these hold:
//!
//! - Within the last [`GRACE`] this connection has wasted a stream that the node could not afford. It stands for
//!   those that were skipped in its place. So skipping lasts while what passes is wasted, and cannot keep itself going.
//! - Most of the sender's own streams are wasted. A tenant that is being served loses nothing to its neighbours.
//! - No step of a transaction is in sight as its body.
//!
//! A skipped request has not run, and its client is told so after a while, as for any surplus request.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use roost_node::continues_a_stream;
use roost_protocol::scheduler::tuning::cpu::{FLOOD_MEMORY, FLOOD_PER_THREAD_S, SURPLUS_HELD};
use tokio::time::Instant;

use super::frames::{
    ControlFrame, DATA, END_HEADERS, END_STREAM, HEADER_BYTES, HEADERS, Header, PADDED, PREFACE,
    RST_STREAM, refusal, window_update,
};
use crate::base::limits::MAX_STREAMS;

/// How long a node may waste twice what it can afford. Sifting outlasts that waste by as much.
const GRACE: Duration = Duration::from_secs(2);
/// A sender's score goes up with each wasted stream and down with each answer. Past the first figure, each
/// point halves the heads that pass.
const SCORES: (u8, u8) = (2, 7);
/// A client is far behind once it has sent so many heads, for so long, with no piece of any body.
const ONLY_HEADS: (usize, Duration) = (1024, Duration::from_secs(1));
/// Senders whose hashes meet share a score.
const SENDERS: usize = 1 << 20;
/// Bodies that are skipped are given back to the connection's window in pieces of this size.
const REFUND_BYTES: u32 = 1 << 20;

/// What all of a node's connections know together.
pub struct Flood {
    scores: Box<[AtomicU8]>,
    hasher: RandomState,
    waste: Mutex<Waste>,
}

/// A leaky bucket.
struct Waste {
    /// Each wasted stream that is afforded puts this off by `each`, from now at the earliest.
    drained_at: Instant,
    each: Duration,
    last_overflow: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Sender(u32);

impl Flood {
    pub fn new(threads: usize) -> Arc<Self> {
        let each = Duration::from_secs(1) / (FLOOD_PER_THREAD_S * threads) as u32;
        Arc::new(Self {
            scores: (0..SENDERS).map(|_| AtomicU8::new(0)).collect(),
            hasher: RandomState::new(),
            waste: Mutex::new(Waste { drained_at: Instant::now(), each, last_overflow: None }),
        })
    }

    fn affords_waste(&self, streams: u32, now: Instant) -> bool {
        let Waste { drained_at, each, last_overflow } = &mut *self.waste.lock();
        if *drained_at < now + GRACE {
            *drained_at = now.max(*drained_at) + *each * streams;
            return true;
        }
        // An earlier flood says nothing of this one's senders.
        if last_overflow.replace(now).is_some_and(|last| now > last + FLOOD_MEMORY) {
            self.scores.iter().for_each(|score| score.store(0, Relaxed));
        }
        false
    }

    /// Two threads may lose one of their changes, which does no harm.
    fn change_score(&self, Sender(sender): Sender, by: i8) {
        let score = &self.scores[sender as usize];
        score.store(score.load(Relaxed).saturating_add_signed(by).min(SCORES.1), Relaxed);
    }

    fn halvings(&self, Sender(sender): Sender) -> u32 {
        self.scores[sender as usize].load(Relaxed).saturating_sub(SCORES.0).into()
    }

    fn would_skip(&self, sender: Sender, stream: u32) -> bool {
        // Fibonacci hashing, so that no pattern of a client's requests has one sender always lose.
        stream.wrapping_mul(0x9e37_79b9).leading_zeros() < self.halvings(sender)
    }

    /// `None` unless the head names its path by HPACK's static table, as clients do.
    fn sender_of(&self, mut head: &[u8]) -> Option<Sender> {
        const PATH: [usize; 2] = [4, 5];
        const AUTHORIZATION: usize = 23;
        let (mut hasher, mut has_path) = (self.hasher.build_hasher(), false);
        while let Some(&first) = head.first() {
            let (bits, has_value) = match first {
                0x80.. => (7, false),
                0x40.. => (6, true),
                0x20.. => (5, false),
                _ => (4, true),
            };
            let name = take_integer(&mut head, bits)?;
            if !has_value {
                continue;
            }
            if name == 0 {
                take_string(&mut head)?;
            }
            let value = take_string(&mut head)?;
            has_path |= PATH.contains(&name);
            if PATH.contains(&name) || name == AUTHORIZATION {
                value.hash(&mut hasher);
            }
        }
        has_path.then(|| Sender((hasher.finish() % SENDERS as u64) as u32))
    }
}

/// RFC 7541, section 5.1.
fn take_integer(bytes: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let most = (1 << prefix_bits) - 1;
    let mut value = usize::from(*bytes.split_off_first()?) & most;
    if value < most {
        return Some(value);
    }
    for shift in [0, 7, 14] {
        let byte = usize::from(*bytes.split_off_first()?);
        value += (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn take_string<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = take_integer(bytes, 7)?;
    bytes.split_off(..len)
}

/// One connection's.
pub struct Sieve {
    flood: Arc<Flood>,
    /// What has yet to come of the present frame.
    rest_bytes: usize,
    is_dropping: bool,
    last_stream: u32,
    /// The library takes a frame of any later stream for a broken connection.
    last_passed: u32,
    /// How many heads have announced a body since a piece of any came, and when the first did.
    only_heads: Option<(usize, Instant)>,
    sifting: Option<Sifting>,
    /// In order, each with when its refusal is due, unless its client has reset it.
    skipped: VecDeque<(u32, Option<Instant>)>,
    unrefunded_bytes: u32,
}

struct Sifting {
    until: Instant,
    /// The streams that have passed, in order. One is watched until it is wasted.
    watched: VecDeque<(u32, Option<Watched>)>,
}

#[derive(Clone, Copy)]
struct Watched {
    sender: Sender,
    is_answered: bool,
}

impl Sieve {
    pub fn new(flood: Arc<Flood>) -> Self {
        let (is_dropping, last_stream, last_passed, sifting, skipped) = Default::default();
        Self {
            flood,
            rest_bytes: PREFACE.len(),
            is_dropping,
            last_stream,
            last_passed,
            sifting,
            skipped,
            only_heads: None,
            unrefunded_bytes: 0,
        }
    }

    pub fn is_sifting(&self) -> bool {
        self.sifting.is_some()
    }

    pub fn held_bytes(&self) -> usize {
        let watched = self.sifting.as_ref().map_or(0, |it| it.watched.capacity());
        watched * size_of::<(u32, Option<Watched>)>()
            + self.skipped.capacity() * size_of::<(u32, Option<Instant>)>()
    }

    /// Passes on what the library is to read. It returns the start of a frame if that is too short to be
    /// judged, and must be given it again with what follows. No head is skipped while the library `has_table`.
    pub fn sift<'a>(
        &mut self,
        mut bytes: &'a [u8],
        has_table: bool,
        mut pass: impl FnMut(&[u8]),
    ) -> &'a [u8] {
        let now = Instant::now();
        self.sifting.take_if(|it| has_table || now > it.until);
        loop {
            let (part, rest) = bytes.split_at(self.rest_bytes.min(bytes.len()));
            if !self.is_dropping {
                pass(part);
            }
            (bytes, self.rest_bytes) = (rest, self.rest_bytes - part.len());
            let Some(header) = Header::parse(bytes) else { return bytes };
            let payload = &bytes[HEADER_BYTES..];
            let is_padded = header.kind == DATA && header.flags & PADDED != 0 && header.len > 0;
            let padding_bytes = match payload.first() {
                Some(&len) if is_padded => 1 + usize::from(len),
                None if is_padded => return bytes,
                _ => 0,
            };
            // The library would end the whole connection for a hundred of these, which say nothing.
            let is_empty = (header.kind, header.flags & END_STREAM, header.len)
                == (DATA, 0, padding_bytes)
                && header.stream != 0;
            self.is_dropping = self.drops(header, payload, has_table, now) || is_empty;
            self.rest_bytes = HEADER_BYTES + header.len;
            if self.is_dropping && header.kind == DATA {
                self.unrefunded_bytes = self.unrefunded_bytes.saturating_add(header.len as u32);
            }
        }
    }

    fn drops(&mut self, header: Header, payload: &[u8], has_table: bool, now: Instant) -> bool {
        let Header { kind, stream, flags, .. } = header;
        self.only_heads.take_if(|_| kind == DATA);
        if kind == HEADERS && stream > self.last_stream && stream % 2 == 1 {
            self.last_stream = stream;
            let is_skipped = !has_table && self.skips(header, payload);
            match is_skipped {
                true => self.skipped.push_back((stream, Some(now + SURPLUS_HELD))),
                false => self.last_passed = stream,
            }
            if flags & END_STREAM == 0 && self.is_far_behind_with_one_more_head(now) && !is_skipped
            {
                self.handle_wasted(stream, now);
            }
            return is_skipped;
        }
        if let Ok(at) = self.skipped.binary_search_by_key(&stream, |&(stream, _)| stream) {
            self.skipped[at].1.take_if(|_| kind == RST_STREAM);
            while self.skipped.pop_front_if(|(_, due)| due.is_none()).is_some() {}
            return true;
        }
        let is_forgotten = self.last_passed < stream && stream <= self.last_stream;
        if kind == RST_STREAM && !is_forgotten {
            self.handle_wasted(stream, now);
        }
        is_forgotten
    }

    fn is_far_behind_with_one_more_head(&mut self, now: Instant) -> bool {
        let (count, since) = self.only_heads.get_or_insert((0, now));
        *count += 1;
        *count > ONLY_HEADS.0 && now > *since + ONLY_HEADS.1
    }

    fn skips(&mut self, Header { len, flags, stream, .. }: Header, payload: &[u8]) -> bool {
        let Some(Sifting { watched, .. }) = &mut self.sifting else { return false };
        let (Some((head, after)), END_HEADERS) = (payload.split_at_checked(len), flags) else {
            return false;
        };
        let Some(sender) = self.flood.sender_of(head) else { return false };
        let may_be_a_step = || match Header::parse(after) {
            Some(next) if next.stream != stream => false,
            Some(Header { kind: DATA, flags: END_STREAM, len, .. }) => {
                after[HEADER_BYTES..].get(..len).is_none_or(continues_a_stream)
            }
            _ => true,
        };
        let is_skipped = self.skipped.len() < MAX_STREAMS as usize
            && self.flood.would_skip(sender, stream)
            && !may_be_a_step();
        if !is_skipped {
            let is_full = watched.len() >= MAX_STREAMS as usize;
            watched.pop_front_if(|_| is_full);
            watched.push_back((stream, Some(Watched { sender, is_answered: false })));
        }
        is_skipped
    }

    pub fn handle_wasted(&mut self, stream: u32, now: Instant) {
        let mut stands_for = 1;
        if let Some(Watched { sender, is_answered }) = self.watched(stream).and_then(Option::take) {
            stands_for <<= self.flood.halvings(sender);
            // A node that reads late answers clients that have gone, and hears of that only afterwards.
            self.flood.change_score(sender, if is_answered { 2 } else { 1 });
        }
        if !self.flood.affords_waste(stands_for, now) {
            let new = || Sifting { until: now, watched: VecDeque::new() };
            self.sifting.get_or_insert_with(new).until = now + GRACE;
        }
    }

    pub fn handle_answered(&mut self, stream: u32) {
        if let Some(Some(Watched { sender, is_answered })) = self.watched(stream) {
            *is_answered = true;
            let sender = *sender;
            self.flood.change_score(sender, -1);
        }
    }

    fn watched(&mut self, stream: u32) -> Option<&mut Option<Watched>> {
        let watched = &mut self.sifting.as_mut()?.watched;
        while watched.pop_front_if(|(_, it)| it.is_none()).is_some() {}
        let at = watched.binary_search_by_key(&stream, |&(stream, _)| stream).ok()?;
        Some(&mut watched[at].1)
    }

    /// When [`Self::next_frame`] next has a refusal.
    pub fn next_due(&self) -> Option<Instant> {
        self.skipped.front()?.1
    }

    /// What the library would have sent, had it read what was skipped.
    pub fn next_frame(&mut self, is_due: impl Fn(Instant) -> bool) -> Option<ControlFrame> {
        if self.unrefunded_bytes >= REFUND_BYTES {
            self.unrefunded_bytes -= REFUND_BYTES;
            return Some(window_update(REFUND_BYTES));
        }
        if self.skipped.is_empty() {
            self.skipped = VecDeque::new();
        }
        let (stream, _) = self.skipped.pop_front_if(|(_, due)| due.is_some_and(&is_due))?;
        while self.skipped.pop_front_if(|(_, due)| due.is_none()).is_some() {}
        Some(refusal(stream))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const STEP: &[u8] = br#"{"baton":"unknown, and so taken to hold a transaction"}"#;

    fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
        let len = (payload.len() as u32).to_be_bytes();
        [&len[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    }

    /// A client and its connection's sieve.
    struct Client(Sieve, u32);

    impl Client {
        fn new() -> Self {
            let mut sieve = Sieve::new(Flood::new(1));
            sieve.sift(PREFACE, false, |_| {});
            Self(sieve, 1)
        }

        fn send(&mut self, bytes: &[u8]) -> Vec<u8> {
            let mut passed = Vec::new();
            assert_eq!(self.0.sift(bytes, false, |part| passed.extend(part)), b"");
            passed
        }

        fn request(&mut self, path: &str, token: &str, body: &[u8]) -> Vec<u8> {
            self.1 += 2;
            let [path, token] = [path, token].map(|it| [&[it.len() as u8], it.as_bytes()].concat());
            let head = [&[0x83, 0x04][..], &path, &[0x1f, 0x08], &token, b"\0\x01a\x01b"].concat();
            [frame(HEADERS, END_HEADERS, self.1, &head), frame(DATA, END_STREAM, self.1, body)]
                .concat()
        }

        /// How many pass of so many requests, which are then answered or given up.
        fn ask(
            &mut self,
            count: usize,
            sender: (&str, &str),
            body: &[u8],
            is_served: bool,
        ) -> usize {
            let passes = |_: &usize| {
                let request = self.request(sender.0, sender.1, body);
                let passed = self.send(&request);
                assert!(passed.is_empty() || passed == request);
                if is_served {
                    self.0.handle_answered(self.1);
                } else {
                    let reset = self.send(&frame(RST_STREAM, 0, self.1, &[0, 0, 0, 8]));
                    assert_eq!(reset.is_empty(), passed.is_empty());
                }
                !passed.is_empty()
            };
            (0..count).filter(passes).count()
        }

        fn flooding() -> Self {
            let mut client = Self::new();
            assert_eq!(client.ask(4_000, HOT, b"{}", false), 4_000, "a burst is afforded");
            let passed = client.ask(32_000, HOT, b"{}", false);
            assert!((900..1_200).contains(&passed), "{passed}");
            client
        }
    }

    const HOT: (&str, &str) = ("/db/hot", "greedy");

    #[tokio::test(start_paused = true)]
    async fn a_flood_costs_no_other_database_or_token_a_request_nor_a_transaction_its_step() {
        let mut client = Client::flooding();
        for (sender, body) in
            [(("/db/calm", HOT.1), &b"{}"[..]), ((HOT.0, "calm"), b"{}"), (HOT, STEP)]
        {
            for _ in 0..100 {
                client.ask(100, HOT, b"{}", false);
                assert_eq!(client.ask(1, sender, body, true), 1);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn skipping_ends_once_requests_are_served_or_the_waste_is_affordable() {
        let mut client = Client::flooding();
        assert!(client.ask(1_000, HOT, b"{}", true) > 800);
        assert_eq!(client.ask(1_000, HOT, b"{}", true), 1_000);
        let mut client = Client::flooding();
        advance(GRACE * 2).await;
        assert_eq!(client.ask(1_000, HOT, b"{}", false), 1_000);
    }

    #[tokio::test(start_paused = true)]
    async fn skipping_lasts_although_the_few_that_pass_could_be_afforded() {
        let mut client = Client::flooding();
        for _ in 0..100 {
            advance(Duration::from_millis(100)).await;
            assert!(client.ask(1_000, HOT, b"{}", false) < 50);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn heads_whose_bodies_do_not_come_are_skipped_but_not_those_of_one_burst() {
        let mut client = Client::new();
        let mut passed_of_30_000 = || {
            let heads = Vec::from_iter((0..30_000).flat_map(|_| {
                let request = client.request(HOT.0, HOT.1, b"");
                request[..request.len() - HEADER_BYTES].to_vec()
            }));
            client.send(&heads).len() * 30_000 / heads.len()
        };
        assert_eq!(passed_of_30_000(), 30_000);
        advance(2 * ONLY_HEADS.1).await;
        assert!(passed_of_30_000() < 5_000);
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_whose_client_had_gone_lets_no_more_pass() {
        let mut client = Client::flooding();
        let passes = |_: &usize| {
            let passed = client.ask(1, HOT, b"{}", true);
            client.send(&frame(RST_STREAM, 0, client.1, &[0, 0, 0, 8]));
            passed == 1
        };
        assert!((0..1_000).filter(passes).count() < 50);
    }

    #[tokio::test(start_paused = true)]
    async fn what_is_skipped_is_refused_later_and_given_back_to_the_window() {
        let (mut client, mut expected) = (Client::flooding(), Vec::new());
        while expected.len() < 100 {
            let request = client.request(HOT.0, HOT.1, &[b' '; 16_000]);
            match client.send(&request).is_empty() {
                true => expected.push(refusal(client.1)),
                false => client.0.handle_wasted(client.1, Instant::now()),
            }
        }
        let mut due =
            |at| Vec::from_iter(std::iter::from_fn(|| client.0.next_frame(|due| due <= at)));
        assert_eq!(due(Instant::now()), [window_update(REFUND_BYTES)]);
        assert_eq!(due(Instant::now() + SURPLUS_HELD), expected);
        assert_eq!(client.send(&frame(RST_STREAM, 0, client.1, &[0; 4])), b"", "it never began");
    }

    #[tokio::test(start_paused = true)]
    async fn no_head_is_skipped_that_could_change_the_table_of_headers() {
        let mut client = Client::flooding();
        for _ in 0..100 {
            let (request, mut passed) = (client.request(HOT.0, HOT.1, b"{}"), Vec::<u8>::new());
            client.0.sift(&request, true, |part| passed.extend(part));
            assert_eq!(passed, request);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_empty_frames_are_lost_however_the_bytes_are_cut() {
        let kept = [frame(DATA, PADDED, 1, &[1, b'a', 0]), frame(DATA, END_STREAM, 1, &[])];
        let empty = [frame(DATA, 0, 1, &[]), frame(DATA, PADDED, 1, &[2, 0, 0])];
        let sent = [PREFACE, &empty[0], &kept[0], &empty[1], &kept[1]].concat();
        for width in 1..sent.len() {
            let (mut sieve, mut passed, mut left) =
                (Sieve::new(Flood::new(1)), Vec::<u8>::new(), Vec::new());
            for piece in sent.chunks(width) {
                left.extend(piece);
                left = sieve.sift(&left, false, |part| passed.extend(part)).to_vec();
            }
            assert_eq!(passed, [PREFACE, &kept[0], &kept[1]].concat());
        }
    }
}
