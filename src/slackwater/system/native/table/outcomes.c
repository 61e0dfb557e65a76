/* Sends each task's run, and judges the report of its end. */
#include <string.h>

#include "table.h"

#define QUOTA "core.scheduler.serving.quota"

static bool may_have_run(Any cluster, Task *task) {
    i64 key = task->key;
    return task->made || has_key(GET(cluster, waits), key) || has_key(GET(cluster, inherited), key) ||
           has_key(GET(cluster, offspring), key) || has_key(GET(cluster, begun), key);
}

static bool takes_any(Task *task, Any results) {
    if (length(results)) EACH_DEP(dep, task) if (has(results, dep)) return true;
    return false;
}

static bool takes_from_slow_worker(Task *task) {
    EACH_DEP(dep, task) if (only_holder(dep) && GET(only_holder(dep), slow) != None) return true;
    return false;
}

static void start(Any self, Task *task, Any worker, Any urgent, Any overflows) {
    Any cluster = GET(self, _cluster);
    if (task->state != QUEUED) return;
    if (may_have_run(cluster, task) && !truth(CALL(GET(self, _second_runs), admits, task, worker))) return;
    if (takes_any(task, GET(GET(self, _keeping), unwritten))) return (void)CALL(self, _await_journal, task);
    if (IS(GET(cluster, speeds), slow) && takes_from_slow_worker(task)) CALL(self, _rescue_inputs, task);
    Any run = make_run(task, INT(cluster, last_run) + 1, truth(urgent), cluster, false, overflows);
    if (run == None) return (void)CALL(self, _await_input, task);
    Any number = integer(ADD(cluster, last_run, 1));
    bool is_wary = task->has_effect || (task->options != None && (IS(task->options, once) || IS(task->options, gang)));
    if (is_wary && truth(CALL(self, _notes_first, task, worker, number, urgent))) return;
    begin_run(GET(self, _states), task, number, FROM(ATTEMPTS, SENT));
    tell(cluster, worker, run);
}

/* As `fetch_ahead` does for reports. */
static void fetch_assigned(Any assignments, ssize_t first) {
    Task *tasks[AHEAD];
    int count = MIN(length(assignments) - first, (ssize_t)AHEAD);
    for (int at = 0; at < count; at++) fetch((Result *)(tasks[at] = item(item(assignments, first + at), 0)) - 1, 6);
    for (int at = 0; at < count; at++) {
        Task *task = as_task(tasks[at]);
        fetch(task->group, 3), fetch(task->batch, 1), fetch(task->pattern, 6), fetch(task->result->dependents, 2);
        for (int each = 0; each < MIN(task->degree, 8); each++) fetch(task->deps[each], 2);
    }
}

NATIVE(Outcomes__start_all, 1) {
    Any assignments = args[0], overflows = new_dict();
    for (ssize_t at = 0; at < length(assignments); at++) {
        SCOPE;
        if (at % AHEAD == 0) fetch_assigned(assignments, at);
        Any each = pin(item(assignments, at));
        start(self, as_task(pin(item(each, 0))), item(each, 1), item(each, 2), overflows);
    }
    return None;
}

static Task *reported(Any strays, Any worker, Any key, Any number) {
    Any runs = GET(worker, runs), attempt = listed(runs, key_of(key));
    if (!attempt || (truth(number) && !checked(PyObject_RichCompareBool(number, GET(attempt, number), PY_EQ))))
        return CALL(strays, _stray_reported, worker, key), NULL;
    SET(attempt, stage, own(PyObject_GetItem(FROM(ATTEMPTS, ON_END), GET(attempt, stage))));
    Task *task = as_task(pin(GET(attempt, task)));
    delist(runs, task->key);
    return task;
}

NATIVE(Strays_reported, 3) { return reported(self, args[0], args[1], args[2]) ?: None; }

/* The sum is that of `protocol.base.basis_of`. */
static bool is_from_current_inputs(Task *task, i64 basis) {
    uint64_t sum = 0;
    EACH_DEP(dep, task) {
        if (dep->checksum <= 0) return false;
        sum = sum * 1000003 + dep->checksum;
    }
    return (i64)(sum & INT64_MAX) == basis;
}

NATIVE(made_from_current_inputs, 2) {
    return boolean(is_from_current_inputs(as_task(args[0]), clamped(args[1], INT64_MAX)));
}

bool is_writer(Task *task) {
    return task->options != None && (IS(task->options, writes) || IS(task->options, once));
}

NATIVE(Task_is_writer, 0) { return boolean(is_writer(as_task(self))); }

static bool is_short(Any quota, Any user) {
    double spare = REAL(quota, free) - 2 * NUMBER(QUOTA, RESERVED_BYTES);
    return INT(user, stored) > NUMBER(TUNING, TIMES_FREE) * spare;
}

NATIVE(Quota_is_short, 1) { return boolean(is_short(self, args[0])); }

static bool may_keep(Any quota, Any user, i64 size) {
    i64 most = WHOLE(TUNING, MOST_KEPT_BYTES);
    return INT(user, retained) + size <= MIN(clamped(GET(user, state_quota), INT64_MAX) / 4 ?: most, most) &&
           !is_short(quota, user);
}

NATIVE(Quota_may_keep, 2) { return boolean(may_keep(self, args[0], as_int(args[1]))); }

static bool has_room(Any keeping, Task *task, i64 size, bool is_marked) {
    if (is_marked || size <= WHOLE(TUNING, ALWAYS_KEPT_BYTES)) return true;
    return may_keep(GET(keeping, _quota), GET(task->batch, user), size);
}

static void keep(Any keeping, Task *task, Any done) {
    Any cluster = GET(keeping, _cluster), data = GET(done, data), progress = GET(done, progress);
    bool writes = is_writer(task), is_marked = false;
    if (!IS(task->batch, is_new)) CALL(GET(keeping, precedence), finished, task, done);
    if (writes || task->has_effect || IS(done, had_effect) || length(GET(done, own_files)) ||
        has_key(GET(cluster, families), task->key))
        is_marked = truth(CALL(keeping, _note_effect, task, done));
    if (task->result->kept || (task->options != None && IS(task->options, repeatable))) return;
    if (data == None || IS(done, stays)) {
        if (IS(done, is_unique)) CALL(keeping, _save_unique, task->result);
        if (length(progress) && has_room(keeping, task, length(progress), is_marked))
            CALL(keeping, _keep_progress, task, progress);
    } else if (has_room(keeping, task, length(data), is_marked)) {
        record_kept(cluster, task->result, data);
        if (writes) CALL(keeping, _hold_up_takers, task->result);
    }
}

NATIVE(Keeping_keep, 2) { return keep(self, as_task(args[0]), args[1]), None; }

/* Whether a result counts. If not, its task has been dealt with. */
static bool judge(Any self, Task *task, Any worker, Any done) {
    Any cluster = GET(self, _cluster);
    if (!is_from_current_inputs(task, INT(done, basis))) return CALL(GET(self, _lifecycle), requeue, task), false;
    Any failure = IS(done, drew) ? CALL(GET(self, _draws), note, task, GET(done, drew)) : None;
    if (failure != None) return CALL(GET(self, _lifecycle), fail, task, failure), false;
    SET_REAL(worker, busy_since, REAL(cluster, now));
    learn_from(cluster, task, worker, done);
    if (task->result->checksum) return truth(CALL(GET(self, _second_runs), accepts, task, done));
    record_checksum(cluster, task->result, INT(done, checksum));
    if (IS(done, meaning)) CALL(GET(self, _generations), learn_meaning, task->result, GET(done, meaning));
    return true;
}

static void note_recent(Any history, Any done) {
    i64 made[] = {INT(done, key), INT(done, checksum), INT(done, basis), INT(done, meaning)};
    Any recent = GET(history, recent);
    ssize_t used = length(recent);
    checked(PyByteArray_Resize(recent, used + sizeof made));
    memcpy(PyByteArray_AsString(recent) + used, made, sizeof made);
}

NATIVE(Outcomes_done, 2) {
    Any worker = args[0], done = args[1], key = GET(done, key);
    Any cluster = GET(self, _cluster), states = GET(self, _states);
    Result *former = find_result(cluster, key);
    if (former && former->checksum && truth(CALL(GET(self, undoing), puts_off, pin(former->task), worker, done)))
        return None;
    Task *task = reported(GET(states, strays), worker, key, GET(done, run));
    if (!task) return CALL(self, _done_unasked, worker, done);
    if (has_key(GET(worker, seceded), task->key)) /* most of it took no slot */
        SET_REAL(done, seconds, MIN(REAL(done, seconds), REAL(task->group, seconds)));
    if (has_key(GET(cluster, offspring), task->key)) CALL(GET(self, _offspring), leave, task);
    if (!judge(self, task, worker, done)) return CALL(cluster, discard, worker, key, GET(done, copy));
    Result *result = pin(task->result);
    bool stays = IS(done, stays);
    result->size = INT(done, size), store(&result->data, stays ? None : GET(done, data));
    if (stays || result->stays) CALL(cluster, mark_staying, result, boolean(stays));
    record_copy(cluster, result, worker, GET(done, copy));
    keep(GET(self, _keeping), task, done), finish(states, task);
    /* A checksum alone would have it run again, and not what followed it. */
    if (!result->kept && !task->has_effect && !IS(done, progress)) note_recent(GET(cluster, history), done);
    CALL(GET(GET(self, _manager), changed), append, result);
    if (has_key(GET(cluster, steered), task->key)) CALL(self, _drop_stranded, result);
    if (result->watched) put(GET(GET(self, _saving), changed), GET(task->group, session), result);
    return None;
}
