"""Lies for `feature_checks` and `order_checks`, and for the other checks by way of files and sockets."""

import checks
import feature_checks as features
import order_checks as orders
from doctored import add_row, caught_by, find, remove_rows, write
from history import results
from order_checks import done, sent


def export(h, test=lambda export: True):
    return next(export for export in reversed(h.exports) if export["status"] == 200 and test(export))


def order(h, kind, test=lambda order: order["status"] == 200 and "error" not in order):
    return next(order for order in reversed(h.orders) if order["kind"] == kind and test(order))


def add_look(h, db, at, saw):
    attempt = {"sent": at + 1e-6, "done": at + 2e-6, "status": 200}
    h.orders.insert(0, {"id": "lie", "db": db, "kind": "look", "attempts": [attempt], "status": 200, "saw": saw})


def seen_before(h, later):
    """The last list that had been shown of an order's database when it was sent."""
    earlier = [o for o in h.orders if o["db"] == later["db"] and o.get("saw") and "error" not in o and done(o) < sent(later)]
    return max(earlier, key=done)["saw"] if earlier else None


def undisturbed(h, kind):
    """An order that succeeded while no other could have changed its database."""
    changes = [deed for o in h.orders if o["kind"] in orders.CHANGES for deed in orders.deeds(o)]
    overlaps = lambda o, deed: deed["db"] == o["db"] and deed["from"] < done(o) and sent(o) < deed["until"]
    is_alone = lambda o: [deed["id"] for deed in changes if overlaps(o, deed)] == [o["id"]]
    return order(h, kind, lambda o: o["status"] == 200 and is_alone(o) and seen_before(h, o))


@caught_by(features.schemas_follow_the_log)
def a_view_is_of_an_older_schema(h):
    call = find(h, "read", lambda call: any(row[1] != "schema" for (row,) in results(call, "shape")))
    results(call, "shape")[0][0][1] = "schema"


@caught_by(features.a_large_database_reads_right)
def a_rewritten_row_is_read_from_the_import(h):
    rows = results(find(h, "scan"), "ballast")[0]
    n = h.rows("large", "rewrite")[0][1]["n"]
    rows[n][2] = features.ballast_of(h)(n, 0)[1]


@caught_by(features.exports_are_of_one_moment)
def a_whole_file_is_corrupt(h):
    export(h)["integrity"] = [["Page 7: never used"]]


@caught_by(features.exports_are_of_one_moment)
def a_file_has_a_log_of_one_moment_and_blobs_of_another(h):
    export(h, lambda export: export["blobs"])["blobs"].pop()


@caught_by(features.exports_are_of_one_moment)
def a_file_ends_inside_a_transaction(h):
    file = export(h, lambda export: export["head"][0] + 1 in h.log[export["db"]])
    log, head = h.final[file["db"]]["log"], file["head"][0]
    log[head][3] = log[head - 1][3]


@caught_by(checks.reads_are_fresh)
def a_fork_lacks_an_acknowledged_write(h):
    file = export(h, lambda export: h.ops[export["op"]]["kind"] == "copy")
    file["head"] = h.log[file["db"]][h.highest_before("seq")(file["db"], file["sent"]) - 1][:2]


@caught_by(checks.nothing_seen_disappears)
def a_file_holds_a_commit_that_was_undone(h):
    export(h)["head"][1] += 1


@caught_by(checks.reads_are_fresh)
def an_export_from_the_bucket_misses_the_log(h):
    file = export(h, lambda export: export["node"] is None)
    file["head"] = h.log[file["db"]][1][:2]


@caught_by(features.the_bucket_verifies)
def an_object_is_missing(h):
    h.entries["verification"][0]["status"] = 7


@caught_by(features.read_only_transactions_write_nothing)
def a_read_only_transaction_commits(h):
    call = find(h, "read-only", lambda call: call["status"] == 200)
    add_row(h.final[h.db(call)]["log"], call["op"])


@caught_by(checks.acknowledged_writes_stay)
def a_write_on_a_socket_is_lost(h):
    call, log = write(h, "socket write")
    remove_rows(log, call["op"])


@caught_by(checks.refused_writes_never_apply)
def a_socket_says_farewell_to_a_write_that_ran(h):
    write(h, "socket write")[0].update(status="not sent", steps=[])


@caught_by(features.a_broken_stream_runs_nothing_more)
def a_stream_goes_on_after_its_begin_was_refused(h):
    call, _ = write(h, "socket transaction")
    h.calls_of[call["op"]][0].update(status=503, code="RETRY", steps=[])


@caught_by(features.tokens_allow_no_more_than_they_say)
def an_expired_token_is_let_in(h):
    next(intrusion for intrusion in h.intrusions if intrusion["holder"] == "expired")["outcome"] = "allowed"


@caught_by(features.tokens_allow_no_more_than_they_say)
def a_read_only_token_writes_though_it_was_refused(h):
    op = h.ops[next(intrusion for intrusion in h.intrusions if intrusion["outcome"] == "SQLITE_READONLY")["op"]]
    add_row(h.final[op["db"]]["log"], op["id"])


@caught_by(orders.orders_apply_once_at_one_moment)
def a_deleted_database_comes_back(h):
    deletion = undisturbed(h, "delete")
    add_look(h, deletion["db"], done(deletion), seen_before(h, deletion))


@caught_by(orders.orders_apply_once_at_one_moment)
def an_import_is_acknowledged_and_lost(h):
    upload = undisturbed(h, "import")
    add_look(h, upload["db"], done(upload), seen_before(h, upload))


@caught_by(orders.orders_apply_once_at_one_moment)
def a_fork_is_acknowledged_before_it_exists(h):
    fork = undisturbed(h, "fork")
    add_look(h, fork["db"], done(fork), None)


@caught_by(orders.orders_apply_once_at_one_moment)
def an_item_is_added_twice(h):
    append = order(h, "append")
    append["saw"].append(append["id"])


@caught_by(orders.orders_end_as_documented)
def a_damaged_file_is_taken(h):
    order(h, "import")["kind"] = "damaged import"


@caught_by(orders.orders_end_as_documented)
def an_imported_blob_changes(h):
    order(h, "export")["items"][0][1] = ""


@caught_by(orders.keys_outlive_a_replacement)
def a_repeated_order_runs_again(h):
    order(h, "repeat")["reply"] = ""


@caught_by(orders.keys_outlive_a_replacement)
def a_reply_goes_with_no_deletion(h):
    undisturbed(h, "append")["status"] = 410


@caught_by(orders.counts_never_start_again)
def a_new_database_counts_from_one(h):
    order(h, "export")["txid"] = 1


@caught_by(orders.counts_never_start_again)
def an_import_leaves_its_epoch_open(h):
    upload = undisturbed(h, "import")
    before = [o for o in h.orders if o["db"] == upload["db"] and "error" not in o and done(o) < sent(upload)]
    add_look(h, upload["db"], done(upload), [upload["id"]])
    h.orders[0]["epoch"] = max(o.get("epoch", 0) for o in before)
