/* Turns a task into its Run, packed. The fields are in the order of protocol/tasks.py. */
#include "packing.h"

#define RUNS "core.scheduler.running.runs"
enum { INPUT_FIELDS = 7, COMMON_FIELDS = 20 }; /* of a Run; its particulars come after those */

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
static double overflow_of(Task *task, i64 next_use, Any cluster, Any overflows) {
    Any group = task->group;
    if (!may_overflow(task, next_use, cluster)) return 0;
    if (!find(overflows, group)) put(overflows, group, APPLY(FROM(RUNS, _overflow), group, cluster));
    return as_real(find(overflows, group));
}

/* Whether an input's bytes go in the Run, which then carries so much more. */
static bool travels(Result *dep, i64 *carried) {
    if (dep->data == None || *carried >= WHOLE(RUNS, MOST_INLINE_BYTES)) return false;
    return *carried += dep->size, true;
}

static void pack_inputs(Packer *out, Task *task) {
    i64 carried = 0;
    pack_list(out, task->degree);
    EACH_DEP(dep, task) {
        bool is_here = travels(dep, &carried);
        pack_list(out, INPUT_FIELDS);
        pack_int(out, dep->key), pack_int(out, dep->size), pack_int(out, dep->checksum);
        pack_bool(out, dep->hot);
        is_here ? pack_bytes(out, text_of(dep->data)) : pack_none(out);
        pack_bool(out, !is_here && is_single(dep)), pack_bool(out, !is_here && dep->stays);
    }
}

Any make_run(Task *task, i64 number, bool urgent, Any cluster, bool whole, Any overflows) {
    i64 carried = 0, bulk = 0, next_use = last_use(task->result);
    EACH_DEP(dep, task) {
        if (!dep->ready) return None;
        bulk += travels(dep, &carried) ? WHOLE(RUNS, INLINE_BOOKKEEPING) : WHOLE(RUNS, STORED_BOOKKEEPING);
    }
    double overflow = overflow_of(task, next_use, cluster, overflows);
    bool is_unusual = task->options != None || task->made || has_key(GET(cluster, begun), task->key);
    Any particulars = is_unusual ? APPLY(FROM(RUNS, _particulars), task, cluster) : NULL;
    Any group = task->group, needs = GET(group, needs), user = GET(GET(group, session), principal);
    char space[LONGEST_PATTERN];
    Text payload = payload_of(task, space);
    bulk += WHOLE(RUNS, COPIES) * (carried + payload.size);
    bool is_outline = !whole && bulk > WHOLE(RUNS, MOST_UNRESERVED);
    ssize_t more = particulars ? length(particulars) : 0;

    PACKER(out);
    pack_list(out, 1 + COMMON_FIELDS + more), pack_raw(out, (Text){"\xa3Run", 4});
    pack_int(out, task->key), pack_int(out, priority_of(task));
    pack_bytes(out, is_outline ? (Text){"", 0} : payload);
    is_outline ? pack_list(out, 0) : pack_inputs(out, task);
    pack_int(out, task->steps), pack_int(out, INT(group, size)), pack_int(out, INT(needs, usual));
    pack_bool(out, IS(group, writes_inputs)), pack_int(out, next_use), pack_bool(out, urgent);
    pack_real(out, overflow), pack_int(out, whole || is_outline ? bulk : 0), pack_bool(out, is_outline);
    pack_int(out, number), pack_int(out, INT(task->batch, files));
    pack_int(out, INT(user, number)), pack_real(out, REAL(user, weight));
    pack_int(out, INT(group, number)), pack_int(out, INT(needs, most));
    i64 linger_ms = urgent || task->made || is_writer(task) ? 0 : 1000 * REAL(cluster, linger);
    pack_int(out, linger_ms && INT(job_of(task), active) > WHOLE(PLACING, LINGERING_JOB) ? linger_ms : 0);
    for (ssize_t at = 0; at < more; at++) pack_raw(out, text_of(item(particulars, at)));
    return APPLY(FROM("protocol.tasks", PackedRun), own(PyBytes_FromStringAndSize(out->bytes, out->size)));
}

NATIVE(run_of, 5) {
    return make_run(as_task(args[0]), as_int(args[1]), truth(args[2]), args[3], truth(args[4]), new_dict());
}
