/* Puts each ready task where it is to wait: Placement._route_all. `self` is the Placement.
 * A task follows its large inputs, or else joins a lane. Python is asked when there is a choice. */
#include "table.h"

#define FOLLOWING "core.scheduler.placement.following"
#define LOCALITY "core.scheduler.placement.locality"

Any share_of(Any self, Task *task) {
    Any shares = GET(self, _shares), depth = task->options == None ? integer(0) : GET(task->options, depth);
    Any share = find(GET(shares, _shares), TUPLE(GET(task->group, session), depth));
    return share ? pin(share) : CALL(shares, of, task);
}

Any backlog_of(Any backlogs, Any worker) {
    return find(backlogs, worker) ?: own(PyObject_GetItem(backlogs, worker));
}

void add_to_backlog(Any backlogs, Task *task, Any share, Any worker, bool hurried) {
    Any queues = GET(backlog_of(backlogs, worker), queues), queue = find(queues, share);
    if (!queue) put(queues, share, queue = new_queue(worker));
    push(queue, task, hurried);
    put(GET(backlogs, changed), worker, None), put(GET(backlogs, long), worker, None);
}

NATIVE(Backlogs_add, 3) { return add_to_backlog(self, as_task(args[0]), args[1], args[2], false), None; }

NATIVE(Backlog__queued_and_sent, 0) {
    ssize_t count = count_listed(GET(GET(self, worker), assigned));
    EACH_ENTRY(share, queue, GET(self, queues)) count += length(queue);
    return integer(count);
}

static double load_of(Any worker) {
    double room = INT(GET(worker, health), room);
    return (INT(worker, in_memory) + INT(worker, asked_bytes)) / (room ?: INT(worker, memory_limit));
}

NATIVE(Worker__load, 0) { return real(load_of(self)); }

static bool is_filling(Any worker) { return load_of(worker) > NUMBER(PLACING, FILLING); }

NATIVE(_cold_and_shared, 1) {
    Any found = new_list();
    i64 many = WHOLE(PLACING, HOT_USES);
    for (ssize_t at = 0; at < length(args[0]); at++) {
        Task *task = as_task(item(args[0], at));
        EACH_DEP(dep, task) if (!dep->hot && dep->refs >= many) append(found, dep);
    }
    return found;
}

static Any home_of(Task *task, Any backlogs) {
    Result *largest = NULL;
    Any worker = NULL; /* that has the only copies of them all */
    EACH_DEP(dep, task) if (dep->holders && !dep->hot) {
        worker = !largest || worker == only_holder(dep) ? only_holder(dep) : NULL;
        if (!largest || dep->size > largest->size) largest = dep;
    }
    if (!largest || largest->size <= WHOLE(PLACING, NEGLIGIBLE_INPUT)) return None;
    bool may_cross = task->degree > 1 && largest->uses >= WHOLE(PLACING, CROSSING_USES);
    if (may_cross && truth(APPLY(FROM(LOCALITY, _is_crossing), task, largest))) return None;
    worker = worker ? pin(worker) : APPLY(FROM(LOCALITY, _holder_of_most), task, largest, backlogs);
    if (worker == None || GET(worker, environment) != GET(GET(task->group, session), environment)) return None;
    bool is_well = IS(worker, open) && GET(worker, slow) == None;
    return is_well || IS(worker, keeps_backlog) ? worker : None;
}

NATIVE(home, 2) { return home_of(as_task(args[0]), args[1]); }

static bool follows_input(Task *task, Any worker) {
    bool is_later_job = false;
    EACH_DEP(dep, task) is_later_job |= !dep->hot && job_of(dep->task) != job_of(task);
    return is_later_job && is_filling(worker) && truth(APPLY(FROM(FOLLOWING, follows_input), task, worker));
}

/* Returns its lane, or None. */
static Any route(Any self, Task *task, bool is_alone) {
    Any backlogs = GET(self, _backlogs), stealing = GET(self, _stealing), options = task->options;
    Any share = share_of(self, task), worker = None;
    if (has_team(task)) put(GET(stealing, jobs_with_teams), job_of(task), None);
    if (has_key(GET(stealing, recalled), task->key) && (worker = CALL(stealing, thief_of, task)) != None)
        return add_to_backlog(backlogs, task, share, worker, false), None;
    if (priority_of(task)) SET(share, has_priorities, True);
    if ((options != None && IS(options, workers)) || has_key(GET(GET(self, _cluster), steered), task->key))
        if ((worker = CALL(self, _wished, task, share)) == True) return None;
    if (worker == None && (worker = home_of(task, backlogs)) != None) {
        if (IS(backlogs, idle) && IS(self, _by_memory) && is_filling(worker))
            worker = APPLY(FROM(LOCALITY, emptier), GET(self, _cluster), task, worker, backlogs);
    } else if (worker == None && has_team(task))
        worker = CALL(GET(self, _teams), member_for, task);
    bool is_due = (options != None && IS(options, urgent)) || is_owed_a_turn(GET(self, _shares), share, task);
    if (is_due && truth(CALL(self, _goes_ahead, task, share, worker))) return None;
    if (worker == None) return CALL(self, _add_homeless, task, share, boolean(is_alone));
    return add_to_backlog(backlogs, task, share, worker, follows_input(task, worker)), None;
}

static bool are_alike(Task *task, Task *other) {
    if (task->group != other->group || task->degree != other->degree) return false;
    for (int at = 0; at < task->degree; at++)
        if (task->deps[at] != other->deps[at]) return false;
    return checked(PyObject_RichCompareBool(task->options, other->options, PY_EQ));
}

NATIVE(Placement__route_all, 1) {
    Any tasks = args[0], lane = None, lanes = new_list(); /* which keeps them */
    bool any_diverted = IS(GET(self, _cluster), steered) || IS(GET(self, _stealing), recalled);
    Task *last = NULL;
    for (ssize_t at = 0; at < length(tasks); at++) {
        SCOPE;
        Task *task = as_task(pin(item(tasks, at)));
        if (task->state != QUEUED || task->worker != None) continue;
        if (lane != None && !any_diverted && are_alike(task, last))
            push(lane, task, false);
        else
            append(lanes, lane = route(self, last = task, length(tasks) == 1));
    }
    return None;
}

NATIVE(Lanes__deal, 4) {
    Any lane = args[0], worker = args[1], backlogs = GET(self, _backlogs);
    i64 most = as_int(args[2]), budget = as_int(args[3]), least = WHOLE(PLACING, LEAST_WAITING);
    i64 count = 0, made = 0, previous_use = 0;
    for (Task *task; count < most && (task = first_in(lane)); count++) {
        SCOPE;
        if (has_team(pin(task)) && truth(APPLY(FROM("core.scheduler.placement.teams", group_made), task))) break;
        i64 use = last_use(task->result);
        /* One that outlasts its group is kept wherever it runs, so it is no reason to stop. */
        if (use && (use < INT(task->group, last_key) || use == previous_use)) {
            made += INT(task->group, size) ?: budget / least;
            if (0 < budget && budget < made && count >= least && use != previous_use) break;
        }
        previous_use = use;
        drop_first(lane), add_to_backlog(backlogs, task, GET(lane, share), worker, false);
    }
    return integer(count);
}
