/* Removes the tasks that nothing could need again. */
#include "table.h"

static bool is_referenced(Task *task) {
    Result *it = task->result;
    return RARE(task, EXCHANGE) ? IS(task, referenced) : it->refs || it->holds || it->children || it->mentions;
}

static void throw_away(Any self, Tasks *tasks) {
    Any crowd = take_crowd(tasks);
    if (crowd) CALL(self, _throw_away, crowd);
    store(tasks, NULL);
}

NATIVE(Forgetting_drop_waiters, 1) { return throw_away(self, &as_result(args[0])->waiters), None; }

static void cut(Any self, Task *task) {
    int degree = task->degree;
    EACH_DEP(dep, task) pin(dep);
    clear_deps(task); /* first, as that is how a compaction knows it */
    for (int at = 0; at < degree; at++) {
        SCOPE;
        Result *dep = task->deps[at];
        if (!--dep->children) {
            throw_away(self, &dep->dependents);
            if (!dep->refs && !IS(GET(self, _cluster), recovering))
                enqueue(GET(self, candidates), dep->task);
        } else if (count_tasks(dep->dependents) > 16 * (i64)dep->children + 64)
            CALL(self, _start_compacting, dep);
    }
}

NATIVE(Forgetting_cut, 1) { return cut(self, as_task(args[0])), None; }

static void remove_forgotten(Any self, Task *task) {
    Any cluster = GET(self, _cluster), may_have_run = GET(self, _may_have_run);
    end_forgotten(GET(self, _states), task);
    if (task->result->literal) append(GET(GET(cluster, history), dead_literals), integer(task->key));
    if (length(may_have_run)) checked(PySet_Discard(may_have_run, task));
    for (ssize_t at = 0; at < count_results(task); at++) {
        SCOPE;
        Result *result = result_at(task, at);
        throw_away(self, &result->waiters), set_rare(&result->rare, WATCHERS, NULL);
    }
    if (find(GET(self, contents), task->result)) CALL(self, _end_mentions, task->result);
    remove_task(cluster, task);
}

NATIVE(Forgetting__remove, 1) { return remove_forgotten(self, as_task(args[0])), None; }

NATIVE(Forgetting_restarted, 1) {
    Any may_have_run = GET(self, _may_have_run);
    for (ssize_t at = 0; at < length(args[0]); at++) {
        Task *task = as_task(item(args[0], at));
        bool may = !task->made && task->result->watched;
        if (may) EACH_DEP(dep, task) may &= dep->checksum != 0;
        if (may) checked(PySet_Add(may_have_run, task));
    }
    return None;
}

/* Whether it is marked, or a user saw its result or was told that it finished. */
static bool was_seen(Any self, Task *task) {
    for (ssize_t at = 0; at < count_results(task); at++)
        if (result_at(task, at)->delivered) return true;
    if (RARE(task, EXCHANGE)) return false;
    Result *result = task->result;
    return task->has_effect || (result->watched && (result->checksum || has(GET(self, _may_have_run), task)));
}

/* False if the journal has enough to delete for now. */
static bool forget(Any self, Task *task) {
    Any cluster = GET(self, _cluster);
    Result *result = task->result;
    bool is_exchange = RARE(task, EXCHANGE);
    if (!is_exchange) strike_all(cluster, result);
    if (is_active(task) || (is_exchange && result->ready)) CALL(GET(self, _states), idle, task);
    if (task->degree && was_seen(self, task) && !(task->options != None && IS(task->options, incidental)))
        EACH_DEP(dep, task) deliver(cluster, dep);
    cut(self, task), remove_forgotten(self, task);
    if (INT(task->batch, live)) return true;
    return CALL(GET(cluster, history), emptied, task->batch), IS(GET(cluster, history), takes_deletions);
}

NATIVE(Forgetting_advance, 0) {
    for (Slice slice = slice_of(GET(self, candidates));;) {
        SCOPE;
        Task *task = next_in(&slice);
        if (!task) return None;
        bool is_due = task->state != RUNNING && task->state != FORGOTTEN && !is_referenced(task);
        if (is_due && !forget(self, task)) return None;
    }
}
