/* The changes of state that every task goes through. `states` is the Transitions. */
#include "table.h"

#define TRANSITIONS "core.scheduler.running.transitions"

/* Every change is checked against ALLOWED, which is read once. */
static void move(Task *task, int state) {
    static uint16_t known[256];
    if (!(known[task->state] >> state & 1)) {
        Any allowed = own(PyObject_GetItem(FROM(TRANSITIONS, ALLOWED), integer(task->state)));
        if (!has(allowed, integer(state)))
            PyErr_Format(PyExc_KeyError, "%R can't go to state %d", task, state), unwind();
        known[task->state] |= 1 << state;
    }
    task->state = state;
}

NATIVE(_move, 2) { return move(as_task(args[0]), as_int(args[1]) & 15), None; }

static void activate(Task *task) {
    Any job = job_of(task);
    bool is_redoing = task->made && (INT(job, active) ? IS(job, is_redoing)
                                                     : INT(job, finished) >= INT(job, received));
    SET(job, is_redoing, boolean(is_redoing));
    ADD(task->group, active, 1), ADD(job, active, 1);
}

NATIVE(_activate, 1) { return activate(as_task(args[0])), None; }

static void deactivate(Any states, Task *task) {
    Any job = job_of(task);
    ADD(task->group, active, -1);
    if (task->state >= RESERVING) ADD(job, runnable, -1);
    if (!ADD(job, active, -1) && !IS(job, is_redoing)) SET(job, ended, GET(GET(states, _cluster), now));
}

NATIVE(Transitions__deactivate, 1) { return deactivate(self, as_task(args[0])), None; }

/* A small job's tasks never queue behind many of large jobs, however many of those wake at once. */
static void check_later(Any states, Task *task) {
    Any unchecked = GET(states, unchecked);
    bool is_crowd = length(unchecked) > WHOLE(TRANSITIONS, CROWD) &&
                    INT(job_of(task), active) > WHOLE(TRANSITIONS, SMALL_JOB);
    enqueue(is_crowd ? GET(states, crowd) : unchecked, task);
}

void begin_waiting(Any states, Task *task, Any idle_inputs) {
    if (task->result->kept) return finish(states, task);
    move(task, WAITING), activate(task);
    if (task->made) CALL(GET(states, reruns), needed, task);
    task->unchecked = task->degree;
    Result *awaited = NULL;
    bool is_doomed = false;
    EACH_DEP(dep, task) {
        dep->refs++;
        if (RARE(dep, CANCELLED) && !task->made)
            is_doomed = true;
        else if (!dep->ready) {
            awaited = dep;
            if (dep->task->state == IDLE) append(idle_inputs, dep->task);
        }
    }
    if (is_doomed)
        enqueue(GET(states, doomed), task);
    else if (awaited && awaited->task->state != FAILED)
        add_task(&awaited->waiters, task);
    else
        check_later(states, task);
}

NATIVE(Transitions_wait, 2) { return begin_waiting(self, as_task(args[0]), args[1]), None; }

/* That of a session's environment, or of a worker's. */
static Any placement_of(Any states, Any member) {
    Any all = GET(states, _placement), environment = GET(member, environment);
    return find(all, environment) ?: own(PyObject_GetItem(all, environment));
}

void queue_task(Any states, Task *task) {
    move(task, QUEUED), ADD(job_of(task), runnable, 1);
    append(GET(placement_of(states, GET(task->group, session)), _new), task);
}

void begin_run(Any states, Task *task, Any number, Any stage) {
    Any worker = task->worker;
    move(task, RUNNING), store(&task->sent_to, GET(worker, process));
    enlist(GET(worker, runs), task->key, APPLY(FROM(RECORDS, Attempt), number, stage, task));
    if (task->made) CALL(GET(states, reruns), sent, task);
}

NATIVE(Transitions_run, 3) { return begin_run(self, as_task(args[0]), args[1], args[2]), None; }

static void leave_worker(Any states, Task *task) {
    if (task->worker == None) return;
    Any worker = pin(task->worker), reservations = GET(states, _reservations);
    if (listed(GET(worker, runs), task->key) && !truth(CALL(GET(states, strays), leave, worker, task)))
        CALL(GET(states, once), clear, task);
    take_key(GET(worker, seceded), task->key);
    if (IS(reservations, booked)) CALL(reservations, release, task);
    leave_window(placement_of(states, worker), task);
}

NATIVE(Transitions__leave_worker, 1) { return leave_worker(self, as_task(args[0])), None; }

static void let_inputs_go(Any states, Task *task) {
    EACH_DEP(dep, task) if (!--dep->refs) {
        SCOPE;
        enqueue(GET(states, unneeded), dep);
    }
}

NATIVE(Transitions__let_inputs_go, 1) { return let_inputs_go(self, as_task(args[0])), None; }

static void notify(Result *result) {
    if (!RARE(result, WATCHERS)) return;
    Any watchers = pin(result->rare[WATCHERS]);
    set_rare(&result->rare, WATCHERS, NULL);
    for (ssize_t at = 0; at < length(watchers); at++) APPLY(item(watchers, at), result);
}

NATIVE(Transitions_notify, 1) { return notify(as_result(args[0])), None; }

static void wake(Any states, Result *result) {
    Any crowd = take_crowd(&result->waiters);
    if (crowd) CALL(states, _wake_crowd, crowd);
    for (ssize_t at = 0, count = count_tasks(result->waiters); at < count; at++) {
        Task *task = task_at(result->waiters, at);
        count > WHOLE(TRANSITIONS, SMALL_JOB) ? check_later(states, task) : enqueue(GET(states, unchecked), task);
    }
    store(&result->waiters, NULL);
}

static void end_reruns(Any states, Task *task) {
    Any reruns = GET(states, reruns);
    take(GET(reruns, _sent), task), take(GET(reruns, _originals), task);
}

void finish(Any states, Task *task) {
    Any cluster = GET(states, _cluster);
    if (has_key(GET(cluster, remaking), task->key)) CALL(GET(states, reruns), finished, task);
    end_reruns(states, task);
    if (has_key(GET(cluster, begun), task->key)) CALL(GET(states, once), clear, task);
    if (is_active(task)) {
        deactivate(states, task);
        if (!RARE(task, EXCHANGE)) leave_worker(states, task), let_inputs_go(states, task);
    }
    move(task, DONE);
    for (ssize_t at = 0; at < count_results(task); at++) {
        SCOPE;
        Result *result = pin(result_at(task, at));
        result->ready = true;
        if (result->waiters) wake(states, result);
        notify(result);
        if (!result->refs && !IS(cluster, recovering)) enqueue(GET(states, unneeded), result);
    }
}

NATIVE(Transitions_finish, 1) { return finish(self, as_task(args[0])), None; }

static void withdraw(Any states, Result *result) {
    Any transfers = GET(states, transfers), cluster = GET(states, _cluster);
    result->ready = false;
    if (!result->kept)
        store(&result->data, None);
    else if (is_worth_shelving(cluster, result))
        append(GET(GET(cluster, history), to_shelve), TUPLE(result, result->data));
    if (has_key(GET(transfers, _trees), result->key)) CALL(transfers, gone, result);
    if (find(GET(states, _exchanges_of), result)) CALL(states, _lose_block, result);
}

NATIVE(Transitions__withdraw, 1) { return withdraw(self, as_result(args[0])), None; }

/* The usual case of `idle`: it is finished, and its one result is no longer needed. */
void release(Any states, Task *task) { move(task, IDLE), withdraw(states, task->result); }

void end_forgotten(Any states, Task *task) {
    if (task->state == DONE) CALL(states, _leave, task); /* only a literal is still finished */
    end_reruns(states, task), move(task, FORGOTTEN);
}
