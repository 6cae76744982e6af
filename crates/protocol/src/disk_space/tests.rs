use super::*;

const LAYER_BYTES: u64 = 4 * SLOT_BYTES;

fn at(seconds: u64) -> Instant {
    Instant::from_origin(Duration::from_secs(seconds))
}

fn is_held(space: &DiskSpace, key: LayerKey) -> bool {
    space.locate(key, 0, 0..LAYER_BYTES).is_some()
}

/// Reads a layer, and writes it if it is missing and finds room. Returns whether it was written.
fn read(space: &mut DiskSpace, key: LayerKey, now: Instant) -> bool {
    space.count_reads(key, 1.0, now);
    if is_held(space, key) || space.begin_write(key, 0..LAYER_BYTES, LAYER_BYTES, now).is_none() {
        return false;
    }
    space.set_written(key, 0, true);
    space.end_write(key);
    true
}

fn with_open_layers(room_for: u64, layers: LayerKey) -> DiskSpace {
    let mut space = DiskSpace::new(room_for * LAYER_BYTES);
    (0..layers).for_each(|key| space.open(key));
    space
}

#[test]
fn a_sleepers_layer_stays_until_its_room_is_wanted_and_a_merged_one_goes_at_once() {
    let mut space = with_open_layers(3, 5);
    assert!((0..3).all(|key| read(&mut space, key, at(0))));
    for (key, is_obsolete) in [(1, false), (0, false), (2, true)] {
        space.close(key, is_obsolete, at(if key == 1 { 1 } else { 2 }));
    }
    assert_eq!((space.used_bytes(), space.spare_bytes()), (2 * LAYER_BYTES, 3 * LAYER_BYTES));
    assert!((3..5).all(|key| read(&mut space, key, at(3))));
    (0..3).for_each(|key| space.open(key));
    assert_eq!([0, 1, 2].map(|key| is_held(&space, key)), [true, false, false]);
    assert_eq!(space.spare_bytes(), 0);
}

#[test]
fn equally_busy_layers_do_not_take_turns_but_idle_ones_give_way() {
    let mut space = with_open_layers(20, 100);
    let mut writes = |keys: Range<LayerKey>, seconds: Range<u64>| {
        let reads = seconds.flat_map(|second| keys.clone().map(move |key| (key, at(second))));
        reads.filter(|&(key, now)| read(&mut space, key, now)).count()
    };
    assert_eq!(writes(0..80, 0..300), 20);
    assert_eq!(writes(80..100, 300..600), 20);
}

#[test]
fn a_layer_keeps_its_room_while_it_is_written() {
    let mut space = with_open_layers(1, 2);
    space.begin_write(0, 0..LAYER_BYTES, LAYER_BYTES, at(0)).unwrap();
    assert!(!read(&mut space, 1, at(0)));
    space.end_write(0);
    assert!(read(&mut space, 1, at(0)));
}

#[test]
fn no_two_bytes_share_a_place_however_writes_are_interleaved() {
    let mut space = with_open_layers(3, 3);
    let pieces = [70_001..LAYER_BYTES, 0..5, 40_000..70_001, 5..40_000];
    let mut runs = Vec::new();
    for place in pieces {
        for key in 0..3 {
            let written = space.begin_write(key, place.clone(), LAYER_BYTES, at(0)).unwrap();
            space.set_written(key, 0, true);
            assert_eq!(space.locate(key, 0, place.clone()).unwrap(), written);
            runs.extend(written);
        }
    }
    runs.sort_by_key(|run| run.start);
    assert!(runs.windows(2).all(|pair| pair[0].end == pair[1].start));
    assert_eq!((runs[0].start, runs[runs.len() - 1].end), (0, 3 * LAYER_BYTES));
}

#[test]
fn a_later_process_inherits_the_layers_that_fit_and_blames_no_disk_for_an_outdated_one() {
    let mut old = with_open_layers(3, 4);
    assert!((0..3).all(|key| read(&mut old, key, at(0))));
    let mut listings = Vec::from_iter(old.keys().into_iter().filter_map(|key| old.listing(key)));
    old.close(0, true, at(1));
    assert!(read(&mut old, 3, at(1)));
    listings.extend(old.listing(3));

    let mut new = DiskSpace::new(LAYER_BYTES);
    new.inherit(listings, 2 * LAYER_BYTES);
    (0..4).for_each(|key| new.open(key));
    assert_eq!([0, 1, 2, 3].map(|key| is_held(&new, key)), [true, true, false, false]);
    assert!(!new.handle_wrong(0, 0));
    assert!(read(&mut new, 0, at(0)));
    assert!(new.handle_wrong(0, 0));
}

#[test]
fn a_scan_does_not_push_out_a_layer_that_is_read_now_and_then() {
    let mut space = with_open_layers(1, 2);
    (0..6).for_each(|n| _ = read(&mut space, 0, at(n * 10)));
    (0..1000).for_each(|n| space.count_page(1, at(60) + Duration::from_micros(20 * n)));
    assert!(!read(&mut space, 1, at(61)));
}

#[test]
fn a_layer_that_is_read_hundreds_of_times_a_second_pushes_out_one_that_is_read_tens() {
    let mut space = with_open_layers(1, 2);
    assert!(read(&mut space, 0, at(0)));
    for (layer, gap_ms) in [(0, 50), (1, 4)] {
        (0..10_000 / gap_ms)
            .for_each(|n| space.count_page(layer, at(0) + Duration::from_millis(gap_ms * n)));
    }
    assert!(read(&mut space, 1, at(10)));
}

#[test]
fn a_layer_that_the_node_has_made_gets_room_and_keeps_it_if_its_database_is_busy() {
    let mut space = DiskSpace::new(8 * LAYER_BYTES);
    let [first, new] = [0, 1];
    for database in 0..8 {
        space.open(database << 64);
        space.count_reads(database << 64, 100.0 - database as f64, at(0));
        assert!(read(&mut space, database << 64, at(0)));
    }
    space.open(new);
    space.welcome(new, LAYER_BYTES, at(0));
    assert!(read(&mut space, new, at(0)));
    assert!(is_held(&space, first) && !is_held(&space, 7 << 64));
    assert!(!read(&mut space, 7 << 64, at(1)));
}
