use super::*;

const BLOB: u64 = 4 << 20;

fn enqueue(link: &mut Link<char>, tenant: char, bytes: u64, count: usize) {
    let account = Account::own(&tenant.to_string().parse().unwrap());
    (0..count).for_each(|_| link.push(Priority::Client, &account, bytes, tenant));
}

/// Keeps the window full of requests of `bytes`, on a link that they share evenly, for a hundred
/// round trips of 50 to 150 ms. Returns how many were in flight in the last.
fn flood(link: &mut Link<char>, bytes: u64, bytes_per_s: f64) -> usize {
    let mut round = || {
        enqueue(link, 'f', bytes, 1100);
        let sent = std::iter::from_fn(|| link.poll()).count();
        for n in 0..sent {
            let transfer_s = (sent as u64 * bytes) as f64 / bytes_per_s;
            let took = Duration::from_secs_f64(0.05 + (n * 37 % 100) as f64 / 1000.0 + transfer_s);
            link.leave(Priority::Client, bytes);
            link.handle_sample(bytes, took, true);
        }
        sent
    };
    (0..100).map(|_| round()).last().unwrap()
}

#[test]
fn the_window_opens_on_a_wide_link_and_goes_back_when_it_is_not_needed() {
    let mut link = Link::default();
    assert!(flood(&mut link, 0, 1e9) > 1000);
    link.queue(Priority::Client, 0).waiters = FairQueue::default();
    (0..5000).for_each(|_| link.handle_sample(0, Duration::from_millis(20), true));
    assert!(link.window_bytes < USUAL_WINDOW_BYTES * 1.01);
}

#[test]
fn on_a_narrow_link_each_transfer_keeps_a_tolerable_speed() {
    let sent = flood(&mut Link::default(), BLOB, 40e6);
    assert!((5..=15).contains(&sent), "{sent}");
}

#[test]
fn a_flood_of_large_transfers_keeps_neither_another_tenant_nor_another_priority_waiting() {
    let mut link = Link::default();
    assert_eq!(flood(&mut link, BLOB, 1e6), 1);
    assert_eq!((link.poll(), link.poll()), (Some('f'), None));
    assert!(link.try_enter(Priority::Client, 200_000));
    enqueue(&mut link, 'c', BLOB, 1);
    link.leave(Priority::Client, BLOB);
    assert_eq!(link.poll(), Some('c'));
    assert!(link.try_enter(Priority::Seal, BLOB) && link.try_enter(Priority::Upkeep, BLOB));
}

#[test]
fn the_tail_follows_what_the_link_moves() {
    let mut link = Link::<char>::default();
    link.handle_sample(BLOB, Duration::from_millis(150), true);
    assert_eq!(link.state().tail_bytes, MOST_TAIL_BYTES);
    (0..20).for_each(|_| link.handle_sample(200_000, Duration::from_secs(2), true));
    assert!(link.is_congested() && link.state().tail_bytes == LEAST_TAIL_BYTES);
}

#[test]
fn the_round_trip_settles_near_the_ninetieth_percentile() {
    let mut link = Link::<char>::default();
    (0..5000).for_each(|n| link.handle_sample(0, Duration::from_millis(n * 377 % 600), true));
    assert!((480..620).contains(&link.state().round_trip.as_millis()));
    assert!(link.window_bytes > USUAL_WINDOW_BYTES * 0.9, "chance alone does not close it");
}

#[test]
fn a_narrow_link_is_given_more_time_until_it_is_wide_again() {
    let mut link = Link::<char>::default();
    link.handle_sample(4_000_000, Duration::from_millis(4300), true);
    assert_eq!(link.transfer_time(8_000_000).as_secs(), 16);
    (0..3).for_each(|_| link.handle_sample(4_000_000, Duration::from_millis(150), true));
    assert_eq!(link.transfer_time(8_000_000).as_secs(), 2);
}
