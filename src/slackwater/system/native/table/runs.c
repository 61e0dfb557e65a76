/* Turns a task into its Run. */
#include "table.h"

#define RUNS "core.scheduler.running.runs"

/* A table or a model, not a partition. It is worth keeping loaded even if it isn't hot. */
static bool is_single(Result *result) {
    i64 several = WHOLE(RUNS, SEVERAL_USES);
    if (result->holds <= 0 && result->refs < several) return false;
    return INT(result->task->group, live) <= WHOLE(RUNS, FEW_SIBLINGS) ||
           (result->literal && result->uses >= several);
}

/* Whether its result is large, and stays until the last of its group has been made. */
static bool may_overflow(Task *task, i64 next_use, Any cluster) {
    if (INT(task->group, size) < WHOLE(RUNS, LEAST_FORECAST) || !IS(cluster, room)) return false;
    /* A worker with a slow disk is given only what fits in memory. */
    Any slow = task->worker == None ? None : GET(task->worker, spared);
    if (slow != None && REAL(slow, disk) > 1) return false;
    return (next_use >= INT(task->group, last_key) || task->result->holds) && !follower(task);
}

/* `overflows` has the forecasts for the groups that have been asked about in this turn. */
Any make_run(Task *task, Any urgent, Any cluster, bool whole, Any overflows) {
    Any inputs = new_list(), group = task->group, needs = GET(group, needs);
    i64 carried = 0, bulk = 0, next_use = last_use(task->result);
    EACH_DEP(dep, task) {
        SCOPE;
        if (!dep->ready) return None;
        bool travels = dep->data != None && carried < WHOLE(RUNS, MOST_INLINE_BYTES);
        append(inputs, APPLY(FROM(MESSAGES, Input), integer(dep->key), integer(dep->size),
                             integer(dep->checksum), boolean(dep->hot), travels ? dep->data : None,
                             boolean(!travels && is_single(dep)), boolean(!travels && dep->stays)));
        carried += travels ? dep->size : 0;
        bulk += travels ? WHOLE(RUNS, INLINE_BOOKKEEPING) : WHOLE(RUNS, STORED_BOOKKEEPING);
    }
    Any payload = GET(task, payload), user = GET(GET(group, session), principal);
    Any run = APPLY(FROM(MESSAGES, Run), integer(task->key), integer(0), payload, inputs,
                    integer(task->steps), integer(INT(group, size)), GET(needs, usual),
                    GET(group, writes_inputs), integer(next_use), urgent);
    SET(run, files, GET(task->batch, files)), SET(run, most_scratch, GET(needs, most));
    SET(run, user, GET(user, number)), SET(run, weight, GET(user, weight));
    SET(run, group, GET(group, number));
    if (task->options != None || task->made) APPLY(FROM(RUNS, _add_particulars), run, task, cluster);
    if (may_overflow(task, next_use, cluster)) {
        if (!find(overflows, group)) put(overflows, group, APPLY(FROM(RUNS, _overflow), group, cluster));
        SET(run, overflow, find(overflows, group));
    }
    bulk += WHOLE(RUNS, COPIES) * (carried + length(payload));
    bool is_outline = !whole && bulk > WHOLE(RUNS, MOST_UNRESERVED);
    if (whole || is_outline) SET_INT(run, bulk, bulk);
    if (is_outline) {
        SET(run, payload, own(PyBytes_FromStringAndSize("", 0)));
        SET(run, inputs, new_list()), SET(run, outline, True);
    }
    return run;
}

NATIVE(run_of, 4) { return make_run(as_task(args[0]), args[1], args[2], truth(args[3]), new_dict()); }
