use roost_format::{SqlPrint, TokenId};

use super::*;

fn writer(token: u8, database: &str, activity: Activity) -> Evidence {
    let (sender, database) = (Sender::Token(TokenId([token; 8])), database.parse().unwrap());
    Evidence { sender, tenant: None, read_only: false, database, activity }
}

fn reader(token: u8, database: &str, activity: Activity) -> Evidence {
    Evidence { read_only: true, ..writer(token, database, activity) }
}

fn statement(text: u64, history: u64) -> Activity {
    Activity::Statement(SqlPrint { text: Fingerprint(text), history: Fingerprint(history) })
}

fn on_tables(text: u64, history: u64) -> Activity {
    Activity::OnTables(SqlPrint { text: Fingerprint(text), history: Fingerprint(history) })
}

fn of(tenant: &str, evidence: Evidence) -> Evidence {
    Evidence { tenant: Some(tenant.parse().unwrap()), ..evidence }
}

/// Has each attempt crash a node, unless it is refused. The database is then replaced.
fn after_trying(attempts: impl IntoIterator<Item = Evidence>) -> Crashes {
    let mut crashes = Crashes::default();
    for (number, attempt) in (0..).zip(attempts) {
        if Holds::of(&crashes).check(&attempt).is_ok() {
            let name = attempt.database.clone();
            crashes.merge([crash(number, attempt)]);
            crashes.merge(crashes.replacing(&name));
        }
    }
    crashes
}

fn crash(number: u64, evidence: Evidence) -> Crash {
    let state = CrashState::Standing;
    Crash { id: CrashId(number), node: "n".into(), at_ms: number, evidence, state }
}

fn after(evidence: impl IntoIterator<Item = Evidence>) -> Crashes {
    let mut crashes = Crashes::default();
    crashes.merge((0..).zip(evidence).map(|(number, evidence)| crash(number, evidence)));
    crashes
}

fn refusal(crashes: &Crashes, intended: Evidence) -> Option<Scope> {
    Holds::of(crashes).check(&intended).err().map(|hold| hold.scope)
}

#[test]
fn the_first_guilty_statement_is_held_for_its_sender_alone_on_every_database() {
    let crashes = after([writer(1, "a", statement(1, 10))]);
    assert_eq!(refusal(&crashes, writer(1, "b", statement(1, 11))), Some(Scope::Statement));
    assert_eq!(refusal(&crashes, writer(1, "a", statement(2, 12))), None);
    assert_eq!(refusal(&crashes, writer(2, "a", statement(1, 10))), None);
}

#[test]
fn a_sender_is_held_for_a_second_statement_and_not_for_copies_of_the_first() {
    let copies = || ["a", "b", "c", "d"].map(|name| writer(1, name, statement(1, 10)));
    let innocent = || writer(1, "e", statement(3, 30));
    assert_eq!(refusal(&after(copies()), innocent()), None);
    let second = writer(1, "a", Activity::Import(Fingerprint(2)));
    let crashes = after(copies().into_iter().chain([second]));
    assert_eq!(refusal(&crashes, innocent()), Some(Scope::Sender));
}

#[test]
fn a_trap_holds_its_victim_on_that_database_alone_until_there_are_three() {
    let trapped = |name, text| {
        let print = SqlPrint { text: Fingerprint(text), history: Fingerprint(text) };
        writer(1, name, Activity::Indirect(print))
    };
    let mut crashes = after([trapped("a", 1), trapped("a", 2), trapped("b", 3)]);
    assert_eq!(refusal(&crashes, writer(1, "a", statement(4, 40))), Some(Scope::Pair));
    assert_eq!(refusal(&crashes, writer(1, "c", statement(1, 10))), None);
    assert_eq!(refusal(&crashes, writer(2, "a", statement(4, 40))), None);
    crashes.merge(crashes.replacing(&"b".parse().unwrap()));
    assert_eq!(refusal(&crashes, writer(1, "b", statement(3, 30))), Some(Scope::Statement));
    assert_eq!(refusal(&crashes, writer(1, "b", statement(5, 50))), None);
    crashes.merge([crash(9, trapped("b", 5))]);
    assert_eq!(refusal(&crashes, writer(1, "c", statement(4, 40))), Some(Scope::Sender));
}

#[test]
fn a_history_that_crashes_for_two_senders_is_held_for_all() {
    let crashes = after([writer(1, "a", statement(1, 10)), reader(2, "b", statement(1, 10))]);
    assert_eq!(refusal(&crashes, writer(3, "c", statement(1, 10))), Some(Scope::Everyone));
    // The same text means something else under another schema.
    assert_eq!(refusal(&crashes, writer(3, "c", statement(1, 11))), None);
}

#[test]
fn readers_get_nothing_held_against_a_writer() {
    let crashes = after((1..9).flat_map(|token| {
        let closing = Activity::Closing(SenderSet::of(Sender::Token(TokenId([0; 8]))), None);
        [statement(1, 10), statement(2, 20), closing].map(|what| reader(token, "a", what))
    }));
    assert_eq!(refusal(&crashes, reader(9, "a", statement(1, 10))), Some(Scope::Everyone));
    assert_eq!(refusal(&crashes, writer(0, "a", statement(1, 10))), None);
}

#[test]
fn a_database_that_cannot_be_opened_is_held_until_it_is_replaced() {
    let mut crashes = after([reader(1, "a", Activity::Opening)]);
    assert_eq!(refusal(&crashes, writer(2, "a", statement(1, 10))), Some(Scope::Database));
    assert_eq!(refusal(&crashes, reader(1, "b", statement(1, 10))), None);
    assert_eq!(refusal(&crashes, writer(2, "a", Activity::Import(Fingerprint(1)))), None);
    crashes.merge(crashes.replacing(&"a".parse().unwrap()));
    assert_eq!(refusal(&crashes, writer(2, "a", statement(1, 10))), None);
}

/// Every sequence of six attempts, each with a new text and history, and with a new database or one
/// that it deletes and makes again.
#[test]
fn whatever_one_sender_tries_it_ends_at_most_four_nodes() {
    let sender = Sender::Token(TokenId([1; 8]));
    for mut plan in 0..7u32.pow(6) {
        let mut crashes = Crashes::default();
        for step in 0..6 {
            let (holds, new_name) = (Holds::of(&crashes), format!("db{step}"));
            let attempt = match plan % 7 {
                0 => writer(1, &new_name, statement(step, step)),
                1 => writer(1, &new_name, Activity::Import(Fingerprint(step))),
                2 => writer(1, &new_name, Activity::Opening),
                3 => writer(1, "again", Activity::Opening),
                4 => writer(1, &new_name, on_tables(step / 2, step)),
                5 => writer(1, "again", on_tables(step, step)),
                _ if holds.isolates(&writer(1, "a", Activity::Opening)) => {
                    writer(1, &new_name, statement(step, step))
                }
                _ => writer(1, &new_name, Activity::Closing(SenderSet::of(sender), None)),
            };
            plan /= 7;
            if holds.check(&attempt).is_ok() {
                crashes.merge([crash(step, attempt)]);
                crashes.merge(crashes.replacing(&"again".parse().unwrap()));
            }
        }
        assert!(crashes.all().len() <= 4, "{crashes:?}");
    }
}

#[test]
fn a_statement_on_tables_is_held_where_it_crashed_and_after_a_second_database_on_all() {
    let attempt = |name| writer(1, name, on_tables(1, 10));
    let crashes = after([attempt("a")]);
    assert_eq!(refusal(&crashes, attempt("a")), Some(Scope::Statement));
    assert_eq!(refusal(&crashes, attempt("b")), None);
    let crashes = after(["a", "b", "c", "d"].map(attempt));
    assert_eq!(refusal(&crashes, attempt("e")), Some(Scope::Statement));
    assert_eq!(refusal(&crashes, writer(1, "a", on_tables(2, 20))), None);
}

/// Every sequence of six traps in one database, for a visitor that may renew its token each time.
#[test]
fn no_traps_in_one_database_get_anything_held_on_another() {
    for plan in 0..6u64.pow(6) {
        let mut token = 0;
        let attempts = (0..6).map(|step| {
            let (choice, number) = (plan / 6u64.pow(step) % 6, u64::from(step / 2));
            let sql = SqlPrint { text: Fingerprint(number), history: Fingerprint(number) };
            let traps = [Activity::OnTables(sql), Activity::Indirect(sql), Activity::Opening];
            token += (choice % 2) as u8;
            of("visitor", writer(token, "trap", traps[choice as usize / 2]))
        });
        let attempts: Vec<_> = attempts.collect();
        let crashes = after_trying(attempts.clone());
        assert!(crashes.all().len() <= 3, "{crashes:?}");
        for attempt in attempts {
            let elsewhere = Evidence { database: "other".parse().unwrap(), ..attempt };
            assert_eq!(refusal(&crashes, elsewhere), None, "{crashes:?}");
        }
    }
}

#[test]
fn a_tenant_is_held_at_its_fourth_crash_and_never_for_one_token_or_for_its_readers() {
    let attempt =
        |token, step| of("acme", writer(token, &format!("db{step}"), on_tables(step, step)));
    let crashes = after_trying((0..9).map(|step| attempt(step as u8, step)));
    assert_eq!(crashes.all().len(), 4);
    assert_eq!(refusal(&crashes, attempt(9, 9)), Some(Scope::Tenant));
    assert_eq!(refusal(&crashes, of("other", attempt(9, 9))), None);

    let crashes = after_trying((0..9).map(|step| attempt(0, step)));
    assert_eq!(refusal(&crashes, attempt(9, 9)), None);

    let read = |step| Evidence { read_only: true, ..attempt(step as u8, step) };
    let crashes = after_trying((0..9).map(read));
    assert_eq!(refusal(&crashes, read(9)), Some(Scope::Tenant));
    assert_eq!(refusal(&crashes, attempt(9, 9)), None);
}

#[test]
fn a_crash_in_closing_isolates_all_the_tokens_of_its_tenant() {
    let token = |token| of("acme", writer(token, "a", Activity::Opening));
    let closing = Evidence { activity: Activity::Closing(token(1).senders(), None), ..token(1) };
    let holds = Holds::of(&after([closing]));
    assert!(holds.isolates(&token(2)) && !holds.isolates(&of("other", token(2))));
}

#[test]
fn a_history_is_not_held_for_the_crashes_of_other_tenants() {
    let request = |token, tenant, name| of(tenant, writer(token, name, on_tables(1, 10)));
    for others in [["x", "x"], ["x", "y"], ["a", "b"]] {
        let crashes = after([request(1, others[0], "a"), request(2, others[1], "b")]);
        assert_eq!(refusal(&crashes, request(3, "application", "c")), None);
        assert_eq!(refusal(&crashes, writer(3, "c", on_tables(1, 10))), None);
    }
    let crashes = after([request(1, "x", "a"), request(2, "x", "b")]);
    assert_eq!(refusal(&crashes, request(3, "x", "c")), Some(Scope::Everyone));
}

#[test]
fn a_history_is_held_for_all_once_it_has_crashed_for_three_tenants() {
    for activity in [statement(1, 10), on_tables(1, 10)] {
        let request = |n| of(&format!("tenant{n}"), writer(n, &format!("db{n}"), activity));
        assert_eq!(after_trying((0..50).map(request)).all().len(), 3);

        let readers = after_trying((0..50).map(|n| Evidence { read_only: true, ..request(n) }));
        assert_eq!((readers.all().len(), refusal(&readers, request(99))), (3, None));
    }
    let visit = |n, name| of(&format!("tenant{n}"), writer(n, name, on_tables(1, 10)));
    let crashes = after_trying((0..50).map(|n| visit(n, "trap")));
    assert_eq!((crashes.all().len(), refusal(&crashes, visit(0, "other"))), (3, None));
}

#[test]
fn a_tenant_counts_once_though_it_has_a_database_of_its_own_name() {
    let request = |n, tenant, name| of(tenant, writer(n, name, on_tables(1, 10)));
    let crashes = after([request(1, "a", "a"), request(1, "a", "a.1"), request(2, "b", "b.1")]);
    assert_eq!(refusal(&crashes, request(3, "c", "c.1")), None);
}

#[test]
fn a_statement_through_a_view_ends_two_nodes_however_many_databases_it_is_sent_to() {
    let sql = |history| SqlPrint { text: Fingerprint(1), history: Fingerprint(history) };
    let attempt = |n| writer(1, &format!("db{n}"), Activity::Indirect(sql(n)));
    let crashes = after_trying((0..9).map(attempt));
    assert_eq!(crashes.all().len(), 2);
    assert_eq!(refusal(&crashes, writer(1, "other", statement(2, 20))), None);
}

/// A known issue: a sender that lays them for itself looks the same, and must be stopped.
#[test]
#[should_panic(expected = "held on a sound database")]
fn traps_in_two_databases_get_nothing_held_on_a_third() {
    let visit = |name| writer(1, name, on_tables(1, 10));
    let crashes = after_trying(["a", "b"].map(visit));
    assert_eq!(refusal(&crashes, visit("c")), None, "held on a sound database");
}

fn visit(name: &str) -> Evidence {
    writer(1, name, on_tables(1, 10))
}

/// Of a connection that a [`visit`] has used, and that other streams may have used before.
fn closing(name: &str, was_shared: bool) -> Evidence {
    let sql = SqlPrint { text: Fingerprint(1), history: Fingerprint(10) };
    let activity = Activity::Closing(visit(name).senders(), Some(sql).filter(|_| !was_shared));
    Evidence { activity, ..visit(name) }
}

#[test]
fn a_trap_that_crashes_a_later_close_gets_nothing_held_on_another_database() {
    let crashes = after([closing("a", false)]);
    assert_eq!(refusal(&crashes, visit("a")), Some(Scope::Statement));
    assert_eq!(refusal(&crashes, visit("b")), None, "held on a sound database");
}

#[test]
fn a_request_that_crashes_closes_ends_two_nodes() {
    for was_shared in [false, true] {
        let crashes = after([closing("a", was_shared), closing("b", false)]);
        assert_eq!(refusal(&crashes, visit("c")), Some(Scope::Statement));
    }
}

/// A close is put down to the whole request, whose text is not that of any of its statements.
#[test]
fn a_request_that_crashes_in_a_statement_and_in_a_close_ends_two_nodes() {
    let statement = |name| writer(1, name, on_tables(2, 10));
    let crashes = after([statement("a"), closing("b", false)]);
    assert_eq!(refusal(&crashes, visit("c")), Some(Scope::Statement));
    let crashes = after([closing("a", false), statement("b")]);
    assert_eq!(refusal(&crashes, statement("c")), Some(Scope::Statement));
}

/// A known issue: nothing shows that the two crashes had one cause.
#[test]
#[should_panic(expected = "it may end a third node")]
fn a_statement_that_also_crashes_a_shared_close_ends_two_nodes() {
    let crashes = after([visit("a"), closing("b", true)]);
    assert!(refusal(&crashes, visit("c")).is_some(), "it may end a third node");
}

/// A known issue: the request may have ended two nodes by then, and could end a third.
#[test]
#[should_panic(expected = "held on a sound database")]
fn a_trap_that_crashes_a_shared_close_first_gets_nothing_held_on_another_database() {
    let crashes = after([closing("a", true), closing("a", false)]);
    assert_eq!(refusal(&crashes, visit("b")), None, "held on a sound database");
}

#[test]
fn a_statement_through_a_view_ends_two_nodes_although_its_databases_are_replaced() {
    let sql = SqlPrint { text: Fingerprint(1), history: Fingerprint(10) };
    let crashes =
        after_trying(["a", "a", "b", "c"].map(|it| writer(1, it, Activity::Indirect(sql))));
    assert_eq!(crashes.all().len(), 2);
}

/// A known issue: it is the price of one statement ending only two nodes, however many such tokens send it.
#[test]
#[should_panic(expected = "held for the crashes of others")]
fn a_history_is_not_held_for_a_lone_database_either() {
    let request = |token, name| of(name, writer(token, name, on_tables(1, 10)));
    let crashes = after([request(1, "a"), request(2, "b")]);
    assert_eq!(refusal(&crashes, request(3, "c")), None, "held for the crashes of others");
}

#[test]
fn a_hold_outlasts_thousands_of_later_crashes() {
    let attempt = |number| writer(number as u8, &format!("db{number}"), Activity::Opening);
    let crashes = after((0..5000).map(attempt));
    assert!(Holds::of(&crashes).check_database(&"db0".parse().unwrap()).is_err());
}

#[test]
fn an_old_copy_does_not_undo_a_lift() {
    let old = after([writer(1, "a", statement(1, 10)), writer(1, "a", statement(2, 20))]);
    let mut crashes = old.clone();
    assert_eq!(crashes.merge(crashes.lifting(|crash| crash.id == CrashId(1))).len(), 1);
    assert_eq!(crashes.merge(old.all().to_vec()), []);
    assert_eq!(refusal(&crashes, writer(1, "a", statement(2, 20))), None);
    assert_eq!(refusal(&crashes, writer(1, "a", statement(1, 10))), Some(Scope::Statement));

    let mut behind = old;
    behind.merge(crashes.all().to_vec());
    assert_eq!(behind, crashes);
}

#[test]
fn the_list_is_bounded_and_forgets_lifted_crashes_first() {
    let evidence = |number| writer(number as u8, "a", statement(number, number));
    let mut crashes = after((0..MAX_CRASHES as u64).map(evidence));
    crashes.merge(crashes.lifting(|crash| crash.id == CrashId(7)));
    let has = |crashes: &Crashes, id| crashes.all().iter().any(|crash| crash.id == CrashId(id));
    crashes.merge([crash(MAX_CRASHES as u64, evidence(0))]);
    assert!(has(&crashes, 0) && !has(&crashes, 7));
    crashes.merge([crash(MAX_CRASHES as u64 + 1, evidence(1))]);
    assert!(!has(&crashes, 0) && crashes.all().len() == MAX_CRASHES);
}
