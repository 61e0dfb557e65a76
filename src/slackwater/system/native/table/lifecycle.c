/* Works off the queues of tasks that have come to be needed, ready or unneeded. */
#include "table.h"

/* As `chores.some_of`. */
Slice slice_of(Any queue) {
    return (Slice){pin(queue), WHOLE(CHORES, TASKS_AT_ONCE), WHOLE(CHORES, INPUTS_AT_ONCE)};
}

static Any next_item(Slice *slice) {
    bool goes_on = slice->tasks_left-- > 0 && slice->inputs_left > 0 && length(slice->queue);
    return goes_on ? dequeue(slice->queue) : NULL;
}

Task *next_in(Slice *slice) {
    Task *task = next_item(slice);
    if (task) slice->inputs_left -= as_task(task)->degree;
    return task;
}

static void activate_all(Any self, Any stack) {
    while (length(stack) && INT(self, _ancestors_left) > 0) {
        SCOPE;
        Task *task = as_task(CALL(stack, pop));
        bool is_due = task->state == IDLE && is_needed(task);
        ADD(self, _ancestors_left, is_due ? -1 - task->degree : -1);
        if (is_due) begin_waiting(GET(self, _states), task, stack);
    }
}

NATIVE(Lifecycle__activate_all, 1) { return activate_all(self, args[0]), None; }

static void activate(Any self, Task *task) {
    if (task->state != IDLE || IS(GET(self, _cluster), recovering) || !is_needed(task)) return;
    Any states = GET(self, _states), stack = new_list();
    begin_waiting(states, task, stack), activate_all(self, stack);
    if (length(stack)) CALL(GET(states, wanted), extend, stack);
}

NATIVE(Lifecycle_activate, 1) { return activate(self, as_result(args[0])->task), None; }

NATIVE(Lifecycle_added, 1) {
    Any tasks = args[0], unneeded = GET(GET(self, _states), unneeded);
    if (IS(GET(self, _cluster), recovering)) return None;
    for (ssize_t at = 0; at < length(tasks); at++) {
        SCOPE;
        activate(self, as_task(pin(item(tasks, at))));
    }
    for (ssize_t at = 0; at < length(tasks); at++) {
        SCOPE;
        Result *result = as_task(item(tasks, at))->result;
        if (!result->refs) enqueue(unneeded, result);
    }
    return None;
}

static bool reserves(Task *task) {
    if (task->options != None && (IS(task->options, gang) || IS(task->options, resources))) return true;
    EACH_DEP(dep, task) if (dep->stays) return true;
    return false;
}

NATIVE(Task_reserves, 0) { return boolean(reserves(as_task(self))); }

NATIVE(Lifecycle__check, 1) {
    Any ready = new_list();
    i64 written = INT(GET(GET(self, _cluster), history), written);
    for (Slice slice = slice_of(args[0]);;) {
        SCOPE;
        Task *task = next_in(&slice);
        if (!task) break;
        if (task->state != WAITING) continue;
        int left = MAX(MIN(task->unchecked, task->degree), 0);
        while (left && task->deps[left - 1]->ready) left--;
        task->unchecked = left;
        Result *awaited = left ? task->deps[left - 1] : NULL;
        if (GET(task->batch, fault) != None)
            CALL(self, _refuse, task);
        else if (awaited && RARE(awaited->task, FAILURE))
            CALL(GET(self, _failures), inherit, task, pin(awaited->task->rare[FAILURE]));
        else if (awaited)
            add_task(&awaited->waiters, task);
        else if (INT(task->batch, stored_in) > written)
            CALL(self, _await_journal, task);
        else if (RARE(task, EXCHANGE))
            CALL(self, _start_exchange, task, args[0]);
        else if (reserves(task))
            CALL(self, _reserve, task);
        else
            append(ready, task);
    }
    for (ssize_t at = 0; at < length(ready); at++) {
        SCOPE;
        Task *task = pin(item(ready, at)); /* it may be listed twice, or have failed meanwhile */
        if (task->state == WAITING) queue_task(GET(self, _states), task);
    }
    return None;
}

NATIVE(Lifecycle__release_some, 0) {
    Any cluster = GET(self, _cluster), states = GET(self, _states);
    for (Slice slice = slice_of(GET(states, unneeded));;) {
        SCOPE;
        Result *result = next_item(&slice);
        if (!result) return None;
        if (as_result(result)->refs || (result->ready && find(GET(cluster, lingering), result))) continue;
        Task *task = result->task;
        if (find(GET(self, _holding), result)) CALL(self, _let_contents_go, result);
        if (result->ready && result->holders && !result->literal) {
            strike_all(cluster, result), release(states, task);
            if (!result->children) enqueue(GET(GET(self, _forgetting), candidates), task);
        } else {
            int state = task->state;
            CALL(self, _release, result);
            /* An exchange lets its inputs go with its last result only. */
            if (task->state != state) slice.inputs_left -= task->degree;
        }
    }
}
