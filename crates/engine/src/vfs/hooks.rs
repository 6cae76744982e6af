//! What SQLite calls back, other than its file: the authorizer, the busy and progress handlers, the
//! commit, rollback and update hooks, and our SQL functions.

use std::cell::RefCell;
use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::{iter, ptr, slice};

use roost_sqlite::{
    SQLITE_DROP_PARENT, SQLITE_KEY_ACTION, SQLITE_KEY_MENDED, SQLITE_NAMES_OPTIMIZER,
    SQLITE_PROGRESS_ABANDON,
};
use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};

use crate::context::{Action, Context, Kind, Leaves, Pace, SavepointOp, Verdict, is_timers};
use crate::fiber;

pub const VECTOR_MODULE: &CStr = c"vec0";
/// For a callback that is given the connection, and needs its context too.
const CONTEXT_KEY: &CStr = c"context";

/// What the authorizer is asked for a statement that can make a schema slower to parse.
const ADDITIONS: [c_int; 6] = [
    ffi::SQLITE_ALTER_TABLE,
    ffi::SQLITE_CREATE_INDEX,
    ffi::SQLITE_CREATE_TABLE,
    ffi::SQLITE_CREATE_TRIGGER,
    ffi::SQLITE_CREATE_VIEW,
    ffi::SQLITE_CREATE_VTABLE,
];

type Function = unsafe extern "C" fn(*mut sqlite3_context, c_int, *mut *mut sqlite3_value);

/// The last two replace built-in functions, which would draw on the process's randomness.
const FUNCTIONS: [(&CStr, c_int, Function); 5] = [
    (c"roost_epoch", 0, roost_epoch),
    (c"roost_owner", 0, roost_owner),
    (c"roost_lease", 1, roost_lease),
    (c"random", 0, random),
    (c"randomblob", 1, random_blob),
];

/// Returns SQLite's result code.
///
/// # Safety
/// `db` is open, and `context` outlives it.
pub unsafe fn install(db: *mut ffi::sqlite3, context: *const RefCell<Context>) -> c_int {
    let data = context.cast_mut().cast::<c_void>();
    let flags = ffi::SQLITE_UTF8 | ffi::SQLITE_INNOCUOUS;
    // SAFETY: each callback reads its data as what it is given here.
    unsafe {
        ffi::sqlite3_set_authorizer(db, Some(authorize), data);
        ffi::sqlite3_busy_handler(db, Some(retry_write), data);
        ffi::sqlite3_progress_handler(db, Pace::STEPS_PER_TICK, Some(progress), data);
        ffi::sqlite3_commit_hook(db, Some(refuse_commit), data);
        ffi::sqlite3_rollback_hook(db, Some(note_rollback), db.cast());
        ffi::sqlite3_update_hook(db, Some(note_row), data);
        let attached = ffi::sqlite3_set_clientdata(db, CONTEXT_KEY.as_ptr(), data, None);
        let results = FUNCTIONS.map(|(name, arity, function)| {
            let (name, function) = (name.as_ptr(), Some(function));
            ffi::sqlite3_create_function_v2(
                db, name, arity, flags, data, function, None, None, None,
            )
        });
        results.into_iter().fold(attached, c_int::max)
    }
}

/// Returns SQLite's result code.
///
/// # Safety
/// `db` is open.
pub unsafe fn install_vectors(db: *mut ffi::sqlite3) -> c_int {
    let mut message = ptr::null_mut();
    // SAFETY: it leaves null or SQLite's memory as its message.
    unsafe {
        let added = roost_sqlite::sqlite3_vec_init(db, &mut message, ptr::null());
        ffi::sqlite3_free(message.cast());
        added
    }
}

/// # Safety
/// `db` is open, and `context` outlives it.
pub unsafe fn install_renewals(db: *mut ffi::sqlite3, context: *const RefCell<Context>) {
    let data = context.cast_mut().cast::<c_void>();
    // SAFETY: the callback reads its data as what it is given here.
    unsafe { ffi::sqlite3_trace_v2(db, ffi::SQLITE_TRACE_ROW, Some(renew), data) };
}

/// # Safety
/// `data` is what [`install`] gave SQLite.
unsafe fn with_context<T>(data: *mut c_void, visit: impl FnOnce(&mut Context) -> T) -> T {
    // SAFETY: the context outlives the connection that is calling.
    visit(&mut unsafe { &*data.cast::<RefCell<Context>>() }.borrow_mut())
}

unsafe extern "C" fn authorize(
    data: *mut c_void,
    code: c_int,
    first: *const c_char,
    second: *const c_char,
    schema: *const c_char,
    view_or_trigger: *const c_char,
) -> c_int {
    if fiber::is_cancelled() {
        return ffi::SQLITE_DENY;
    }
    if code == SQLITE_NAMES_OPTIMIZER {
        // SAFETY: SQLite passes back the data that it was given.
        unsafe { with_context(data, |context| context.sandbox.note_named_optimizer()) };
        return ffi::SQLITE_OK;
    }
    if matches!(code, SQLITE_DROP_PARENT | SQLITE_KEY_ACTION | SQLITE_KEY_MENDED) {
        let judge = |Context { sandbox, .. }: &mut Context| match code {
            SQLITE_DROP_PARENT => sandbox.judge_parent_drop(),
            SQLITE_KEY_MENDED => {
                sandbox.violations.handle_mended();
                Verdict::Allow
            }
            _ => sandbox.judge_key_action(),
        };
        // SAFETY: SQLite passes back the data that it was given.
        return code_of(unsafe { with_context(data, judge) });
    }
    if !view_or_trigger.is_null() {
        // SAFETY: SQLite passes back the data that it was given.
        unsafe { with_context(data, |context| context.sandbox.handle_indirect()) };
    }
    // SAFETY: each is null or a string that lasts for this call.
    let texts = [first, second, schema, view_or_trigger]
        .map(|it| (!it.is_null()).then(|| unsafe { CStr::from_ptr(it) }));
    // SAFETY: SQLite passes back the data that it was given.
    unsafe { with_context(data, |context| context.sandbox.note_usage(code, texts)) };
    let optimizer = match code {
        ffi::SQLITE_PRAGMA => Some((first, c"optimize")),
        ffi::SQLITE_READ => Some((first, c"pragma_optimize")),
        ffi::SQLITE_FUNCTION => Some((second, c"optimize")),
        _ => None,
    };
    // SAFETY: as above, and the name is null, which differs from any other, or a string.
    unsafe {
        if optimizer.is_some_and(|(name, its)| ffi::sqlite3_stricmp(name, its.as_ptr()) == 0)
            && with_context(data, |context| context.sandbox.judge_optimize()) == Verdict::Deny
        {
            return ffi::SQLITE_DENY;
        }
    }
    if code == ffi::SQLITE_READ {
        // SAFETY: as above.
        unsafe { with_context(data, |context| context.sandbox.handle_read()) };
    }
    if matches!(code, ffi::SQLITE_READ | ffi::SQLITE_RECURSIVE) {
        return ffi::SQLITE_OK;
    }
    let [first, second, schema, _] = texts.map(|text| text.map(CStr::to_string_lossy));
    let is_vectors =
        |module: &str| module.as_bytes().eq_ignore_ascii_case(VECTOR_MODULE.to_bytes());
    if code == ffi::SQLITE_CREATE_VTABLE && second.as_deref().is_some_and(is_vectors) {
        fiber::allow_overdraft();
    }
    let is_search =
        |module: &str| ["fts3", "fts4", "fts5"].iter().any(|it| module.eq_ignore_ascii_case(it));
    if code == ffi::SQLITE_CREATE_VTABLE
        && schema.as_deref() == Some("temp")
        && second.as_deref().is_some_and(is_search)
    {
        // SAFETY: as above.
        unsafe { with_context(data, |context| context.sandbox.made_temp_search_table = true) };
    }
    let plain = |kind| Action::Other(kind, Leaves::Nothing);
    let action = match code {
        ffi::SQLITE_ATTACH => Action::Attach { file: first.as_deref() },
        ffi::SQLITE_PRAGMA => {
            let (schema, value) = (schema.as_deref(), second.as_deref());
            Action::Pragma { schema, name: first.as_deref().unwrap_or(""), value }
        }
        ffi::SQLITE_FUNCTION | ffi::SQLITE_SELECT => plain(Kind::Other),
        ffi::SQLITE_SAVEPOINT => plain(Kind::Savepoint(match first.as_deref() {
            Some("BEGIN") => SavepointOp::Open,
            Some("RELEASE") => SavepointOp::Release,
            _ => SavepointOp::RollBack,
        })),
        // Creating anything inserts a row into its schema's catalogue.
        ffi::SQLITE_INSERT if schema.as_deref() == Some("temp") => {
            Action::Other(Kind::Change, Leaves::TempObject)
        }
        ffi::SQLITE_CREATE_TEMP_TRIGGER => Action::Other(Kind::Schema, Leaves::TempObject),
        // Many clients send CREATE TABLE IF NOT EXISTS with every write. If the table does not exist,
        // SQLite goes on to ask for the next.
        ffi::SQLITE_CREATE_TABLE => plain(Kind::Schema),
        ffi::SQLITE_UPDATE if first.as_deref() == Some("sqlite_master") => {
            Action::Other(Kind::Change, Leaves::Anything)
        }
        ffi::SQLITE_DELETE => plain(Kind::Delete),
        ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE => plain(Kind::Change),
        ffi::SQLITE_TRANSACTION => plain(match first.as_deref() {
            Some("COMMIT") => Kind::Commit,
            Some("ROLLBACK") => Kind::Rollback,
            _ => Kind::Begin { read_only: false },
        }),
        _ => Action::Other(Kind::Schema, Leaves::Anything),
    };
    let changes_statistics = code == ffi::SQLITE_ANALYZE
        || matches!(code, ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE)
            && first.as_deref().is_some_and(|table| table.starts_with("sqlite_stat"));
    let judge = |Context { sandbox, .. }: &mut Context| {
        sandbox.may_have_added_to_schema |= ADDITIONS.contains(&code);
        if changes_statistics {
            sandbox.note_statistics(code == ffi::SQLITE_DELETE);
        }
        sandbox.judge(action)
    };
    // SAFETY: SQLite passes back the data that it was given.
    code_of(unsafe { with_context(data, judge) })
}

fn code_of(verdict: Verdict) -> c_int {
    match verdict {
        Verdict::Allow => ffi::SQLITE_OK,
        Verdict::Ignore => ffi::SQLITE_IGNORE,
        Verdict::Deny => ffi::SQLITE_DENY,
    }
}

unsafe extern "C" fn refuse_commit(data: *mut c_void) -> c_int {
    // SAFETY: SQLite passes back the data that it was given.
    c_int::from(unsafe { with_context(data, |context| context.transaction.is_rolled_back()) })
}

unsafe extern "C" fn note_row(
    data: *mut c_void,
    code: c_int,
    schema: *const c_char,
    table: *const c_char,
    rowid: i64,
) {
    // SAFETY: both names are strings that last for this call, and SQLite passes back the data that it was given.
    unsafe {
        if code != ffi::SQLITE_DELETE && is_timers(CStr::from_ptr(schema), CStr::from_ptr(table)) {
            with_context(data, |context| context.sandbox.timer_writes.handle_row(rowid));
        }
    }
}

unsafe extern "C" fn note_rollback(db: *mut c_void) {
    let db = db.cast::<ffi::sqlite3>();
    // SAFETY: the hook's data is its connection, whose statements are live, and which has its context.
    unsafe {
        let next = |after| Some(ffi::sqlite3_next_stmt(db, after)).filter(|next| !next.is_null());
        let statements = iter::successors(next(ptr::null_mut()), |&statement| next(statement));
        let running = statements.filter(|&statement| ffi::sqlite3_stmt_busy(statement) != 0);
        let is_nested = running.count() > 1;
        let data = ffi::sqlite3_get_clientdata(db, CONTEXT_KEY.as_ptr());
        with_context(data, |context| {
            context.transaction.note_rollback(is_nested);
            context.sandbox.timer_writes.handle_rollback();
        });
    }
}

/// SQLite asks only if the transaction has read nothing yet. A write that has the turn was refused
/// for its snapshot, and succeeds on a new one.
unsafe extern "C" fn retry_write(data: *mut c_void, earlier_tries: c_int) -> c_int {
    // SAFETY: SQLite passes back the data that it was given.
    let has_turn = unsafe { with_context(data, |context| context.view.has_turn()) };
    c_int::from(has_turn && earlier_tries == 0)
}

/// Stops the statement if it returns true. Stock SQLite would also call it after a statement's last
/// instruction, and so report a failure for what has been committed. Ours does not.
unsafe extern "C" fn progress(data: *mut c_void) -> c_int {
    // SAFETY: SQLite passes back the data that it was given.
    unsafe { with_context(data, judge_progress) }
}

unsafe extern "C" fn renew(_: c_uint, data: *mut c_void, _: *mut c_void, _: *mut c_void) -> c_int {
    let renew = |context: &mut Context| {
        if let Some(left) = context.renewals.checked_sub(1) {
            context.renewals = left;
            context.pace.renew();
        }
    };
    // SAFETY: SQLite passes back the data that it was given.
    unsafe { with_context(data, renew) };
    0
}

fn judge_progress(context: &mut Context) -> c_int {
    match context.tick() {
        true => 0,
        false if context.pace.is_out_of_patience(&context.view) => SQLITE_PROGRESS_ABANDON,
        false => 1,
    }
}

/// # Safety
/// `call` is a call of one of [`FUNCTIONS`].
unsafe fn answer(call: *mut sqlite3_context, compute: impl FnOnce(&mut Context) -> i64) {
    // SAFETY: the functions' data is the context.
    unsafe { ffi::sqlite3_result_int64(call, with_context(ffi::sqlite3_user_data(call), compute)) }
}

unsafe extern "C" fn roost_epoch(call: *mut sqlite3_context, _: c_int, _: *mut *mut sqlite3_value) {
    let epoch = |Context { view, .. }: &mut Context| {
        view.need_owner().map_or(0, |()| view.shared().epoch.0 as i64)
    };
    // SAFETY: SQLite passes the call in progress.
    unsafe { answer(call, epoch) }
}

unsafe extern "C" fn roost_owner(call: *mut sqlite3_context, _: c_int, _: *mut *mut sqlite3_value) {
    // SAFETY: SQLite passes the call in progress, whose data is the context, and copies the result.
    unsafe {
        with_context(ffi::sqlite3_user_data(call), |context| {
            if context.view.need_owner().is_err() {
                return;
            }
            let name = &context.view.shared().engine.node;
            let (text, len) = (name.as_ptr().cast(), name.len() as c_int);
            ffi::sqlite3_result_text(call, text, len, ffi::SQLITE_TRANSIENT());
        });
    }
}

unsafe extern "C" fn roost_lease(
    call: *mut sqlite3_context,
    _: c_int,
    args: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes the call in progress with its one argument, whose text lasts for the call.
    // The call's data is the context, and the result is static.
    unsafe {
        if ffi::sqlite3_value_type(*args) != ffi::SQLITE_TEXT {
            let message = c"roost_lease: a lease's name is text";
            return ffi::sqlite3_result_error(call, message.as_ptr(), -1);
        }
        let text = ffi::sqlite3_value_text(*args);
        if text.is_null() {
            return ffi::sqlite3_result_error_nomem(call);
        }
        let name = slice::from_raw_parts(text, ffi::sqlite3_value_bytes(*args) as usize);
        let data = ffi::sqlite3_user_data(call);
        if let Ok(state) = with_context(data, |context| context.view.lease_state(name)) {
            let (text, len) = (state.as_str().as_ptr().cast(), state.as_str().len() as c_int);
            ffi::sqlite3_result_text(call, text, len, ffi::SQLITE_STATIC());
        }
    }
}

unsafe extern "C" fn random(call: *mut sqlite3_context, _: c_int, _: *mut *mut sqlite3_value) {
    // As in SQLite, it is never the one integer that `abs()` fails on.
    let draw = |context: &mut Context| (context.random() as i64).max(-i64::MAX);
    // SAFETY: SQLite passes the call in progress.
    unsafe { answer(call, draw) }
}

unsafe extern "C" fn random_blob(
    call: *mut sqlite3_context,
    _: c_int,
    args: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes the call in progress with its one argument. The block is ours, and zeroed,
    // until the result takes it.
    unsafe {
        let len = ffi::sqlite3_value_int64(*args).max(1) as usize;
        let db = ffi::sqlite3_context_db_handle(call);
        if len > ffi::sqlite3_limit(db, ffi::SQLITE_LIMIT_LENGTH, -1) as usize {
            return ffi::sqlite3_result_error_toobig(call);
        }
        // From SQLite's allocator, so that it is paid for before it is taken.
        let blob = ffi::sqlite3_malloc64(len as u64);
        if blob.is_null() {
            return ffi::sqlite3_result_error_nomem(call);
        }
        let bytes = slice::from_raw_parts_mut(blob.cast(), len);
        with_context(ffi::sqlite3_user_data(call), |context| context.fill_randomly(bytes));
        ffi::sqlite3_result_blob64(call, blob, len as u64, Some(ffi::sqlite3_free));
    }
}
