/* core/scheduler/recovering/claims.py and recovery.py */
#include "table.h"

/* Whether it is the very result that is on record, and nothing about it or its task is unusual. */
static bool is_plain(Task *task, Any held) {
    Result *result = task->result;
    if (!result->checksum || result->checksum != INT(held, checksum) || !INT(task->group, size)) return false;
    if (!result->ready && IS(held, meaning)) return false;
    return !(result->stays || IS(held, stays) || RARE(task, EXCHANGE) || RARE(task, FAILURE));
}

/* Whether it ends a task that no worker has, with no unfinished run to wait for. */
static bool ends_task(Any states, Task *task, Any worker, bool needs_known) {
    if (task->result->holders || task->state == MISSING || task->state >= RUNNING) return false;
    if (task->state == IDLE && needs_known) return false;
    Any reruns = GET(states, reruns);
    return !length(GET(reruns, _sent)) || !truth(CALL(reruns, holds_up, task, worker));
}

NATIVE(Claims__judge_all, 3) {
    Any cluster = GET(self, _cluster), states = GET(self, _states), transfers = GET(self, _transfers);
    Any workers = args[0], copies = args[1], needs_known = args[2];
    for (ssize_t at = 0; at < length(copies); at++) {
        SCOPE;
        Any worker = item(workers, at), held = item(copies, at);
        Result *result = find_result(cluster, GET(held, key));
        Task *task = result ? pin(result->task) : NULL;
        bool is_settled = task && is_plain(task, held) &&
                          (result->ready ? result->refs > 0 : ends_task(states, task, worker, truth(needs_known)));
        if (!is_settled) {
            CALL(self, _judge, worker, held, needs_known);
            continue;
        }
        if (!result->ready) result->size = INT(held, size);
        record_copy(cluster, result, worker, GET(held, copy));
        if (!result->ready)
            finish(states, task);
        else if (has_key(GET(transfers, _trees), result->key))
            CALL(transfers, gained, result, worker);
        if (IS(held, on_disk)) CALL(cluster, spilled, result, worker, True);
    }
    return None;
}

static bool is_troubled(Task *task) {
    return RARE(task, FAILURE) || RARE(task, EXCHANGE) || RARE(task->result, CANCELLED) || task->has_effect;
}

static bool is_marked(Result *result) { return result->holds || result->refs || result->watched; }
static bool is_odd(Result *result) { return result->literal || result->refs != result->holds; }

static Any troubled_or(bool test(Result *), Any tasks) {
    Any found = new_list();
    for (ssize_t at = 0; at < length(tasks); at++) {
        Task *task = as_task(item(tasks, at));
        if (is_troubled(task) || test(task->result)) append(found, task);
    }
    return found;
}

NATIVE(_marked, 1) { return troubled_or(is_marked, args[0]); }
NATIVE(_odd, 1) { return troubled_or(is_odd, args[0]); }

NATIVE(Claims__without_checksums, 1) {
    Any found = new_list();
    for (ssize_t at = 0; at < length(args[0]); at++) {
        SCOPE;
        Any claim = item(args[0], at);
        Task *task = index_get(GET(GET(self, _cluster), tasks), key_of(GET(item(claim, 1), key)));
        if (!task || !as_task(task)->result->checksum) append(found, claim);
    }
    return found;
}
