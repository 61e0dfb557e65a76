/* The facts that most tasks have: a checksum, and the bytes of a small result. */
#include "table.h"

enum { CHECKSUM = 0, KEPT = 22 }; /* as in Fact, and in state folders */

static void note(Any history, Result *result, Any fact, Any key, Any value) {
    Any batch = result->task->batch, facts = GET(batch, facts);
    if (!length(facts)) append(GET(history, _changed), batch);
    Any row = TUPLE(fact, key, value);
    PyObject_GC_UnTrack(row);
    append(facts, row);
    if (as_int(fact) == CHECKSUM) SET(batch, made_in, integer(INT(history, taken) + 1));
}

NATIVE(History_fact, 3) {
    Result *result = as_result(args[0]);
    return note(self, result, args[1], integer(result->key), args[2]), None;
}

static void apply_checksum(Any cluster, Result *result, i64 checksum) {
    Task *task = result->task;
    if (result == task->result && !checksum != !result->checksum) {
        Any job = job_of(task), counted = GET(job, finished_once);
        if (checksum) {
            Any steps = take_key(counted, task->key);
            ADD(job, finished, task->steps - (steps ? as_int(steps) : 0));
        } else
            put(counted, integer(task->key), integer(task->steps));
    }
    result->checksum = checksum;
    if (result->kept && !result->ready) store(&result->data, None);
    result->kept = false; /* those were another generation's bytes */
    if (checksum)
        task->made = true;
    else
        take_key(GET(cluster, meanings), result->key), take_key(GET(cluster, progress), result->key);
}

NATIVE(_apply_checksum, 3) { return apply_checksum(args[0], as_result(args[1]), as_int(args[2])), None; }

static void charge(Any batch, i64 size) {
    Any user = GET(batch, user);
    ADD(batch, kept, size), ADD(user, stored, size), ADD(user, retained, size);
}

NATIVE(_charge, 2) { return charge(args[0], as_int(args[1])), None; }

static void apply_kept(Result *result, Any data) {
    result->kept = true, result->size = length(data), store(&result->data, data);
    charge(result->task->batch, result->size);
}

NATIVE(_apply_kept, 2) { return apply_kept(as_result(args[0]), args[1]), None; }

void record_checksum(Any cluster, Result *result, Any key, Any checksum) {
    note(GET(cluster, history), result, integer(CHECKSUM), key, checksum);
    apply_checksum(cluster, result, as_int(checksum));
}

void record_kept(Any cluster, Result *result, Any key, Any data) {
    note(GET(cluster, history), result, integer(KEPT), key, data);
    apply_kept(result, data);
}

NATIVE(Holds_apply_all, 1) {
    Any cluster = GET(self, _cluster), rows = args[0];
    for (ssize_t at = 0; at < length(rows); at++) {
        SCOPE;
        Any row = pin(item(rows, at)), fact = item(row, 0), value = item(row, 2);
        Result *result = find_result(cluster, item(row, 1));
        if (!result) continue;
        if (as_int(fact) == CHECKSUM && type_of(value) == &PyLong_Type)
            apply_checksum(cluster, result, as_int(value));
        else if (as_int(fact) == KEPT && type_of(value) == &PyBytes_Type)
            apply_kept(result, value);
        else
            CALL(self, apply, pin(result), fact, value);
    }
    return None;
}
