/* Moves tasks from a worker's backlog to its window, and out of that. `self` is the Placement.
 * Python stocks the backlog from the lanes. */
#include "table.h"

/* Counts the tasks like this one that fit in a worker's window, with those that run: so many seconds
 * of work (see placement/windows.py), and bytes of room. [short-tasks, tiny-tasks] */
static i64 window_of(Task *task, Any worker, Any cluster, bool is_alone) {
    double seconds = REAL(cluster, window_seconds);
    i64 slots = INT(worker, slots), size = INT(task->group, size), room = INT(GET(worker, health), room);
    double each = REAL(task->group, seconds) + seconds / NUMBER(PLACING, MOST_QUEUED);
    i64 queued = slots * (1 + (i64)(seconds / each));
    i64 left = INT(task->group, active);
    EACH_ENTRY(session, when, GET(cluster, submitters)) /* another's next job would wait behind it */
        if (as_int(session) != INT(GET(task->group, session), number))
            is_alone &= REAL(cluster, now) - as_real(when) > NUMBER(PLACING, ALONE_SECONDS);
    bool is_once = task->options != None && IS(task->options, once); /* these fail with their worker */
    if (is_alone && !is_once && each < NUMBER(PLACING, QUICK_SECONDS) && left >= WHOLE(PLACING, LINGERING_JOB)) {
        double share = left * NUMBER(PLACING, LONG_WINDOW_SHARE) / MAX(INT(cluster, slots), 1);
        double longest = MIN(NUMBER(PLACING, LONG_WINDOW_SECONDS) / each, NUMBER(PLACING, MOST_QUEUED));
        queued = MAX(queued, slots * (i64)MIN(share, longest));
    }
    bool is_known = size;
    EACH_DEP(dep, task) {
        /* Or it would be gathered from many workers long before it is needed. */
        if (!dep->holders && dep->data == None) queued = slots;
        if (!is_known && !dep->hot) size += dep->size; /* they stand in for its own [large-parts] */
    }
    if (size && room) /* inputs come early, and push out others [tall-anomalies] */
        queued = MIN(queued, (i64)(NUMBER(PLACING, WINDOW_ROOM) * room / size) - slots);
    double least = NUMBER(PLACING, LEAST_QUEUED) * slots;
    return slots + INT(GET(worker, health), lent) + MAX(queued, (i64)least + ((i64)least < least));
}

/* A task of which none has been timed is taken to be long, so a few quick ones would fill its window.
 * They would all drain before it, or any behind it, was sent. So each counts as its share of its own. */
static bool is_full_by_shares(Any worker, Any cluster) {
    double taken = 0, share = 0;
    Any group = NULL;
    ssize_t at = 0;
    for (Any sent; (sent = next_listed(GET(worker, assigned), &at)); taken += share) {
        if (as_task(sent)->group == group) continue;
        SCOPE;
        group = as_task(sent)->group, share = 1.0 / window_of(as_task(sent), worker, cluster, true);
    }
    return taken > 1 - 1e-9;
}

static void enter_window(Any self, Task *task, Any share, Any worker) {
    Any assigned = GET(worker, assigned);
    store(&task->worker, worker);
    if (!count_listed(assigned)) SET_REAL(worker, busy_since, REAL(GET(self, _cluster), now));
    enlist(assigned, task->key, task);
    if (count_listed(assigned) == INT(worker, slots)) take(GET(GET(self, _backlogs), idle), worker);
    count_out(GET(self, _shares), share, 1);
}

NATIVE(Placement__enter_window, 3) { return enter_window(self, as_task(args[0]), args[1], args[2]), None; }

void leave_window(Any self, Task *task) {
    Any worker = pin(task->worker), backlogs = GET(self, _backlogs), pacing = GET(self, pacing);
    store(&task->worker, None);
    if (worker == None || !delist(GET(worker, assigned), task->key)) return;
    Any share = share_of(self, task), urgent = GET(GET(share, user), urgent);
    count_out(GET(self, _shares), share, -1);
    if (length(urgent)) checked(PySet_Discard(urgent, integer(task->key)));
    if (IS(pacing, waits)) CALL(pacing, ended, task);
    take_key(GET(backlog_of(backlogs, worker), urgent), task->key);
    put(GET(backlogs, changed), worker, None);
}

NATIVE(Placement_remove, 1) { return leave_window(self, as_task(args[0])), None; }

static Task *first_step(Any lanes, Any share) {
    Any own_lanes = find(lanes, share), lane = own_lanes ? find(own_lanes, own(PyTuple_New(0))) : NULL;
    Task *task = lane ? first_in(lane) : NULL;
    if (task) EACH_DEP(dep, task) if (!dep->hot) return task;
    return NULL;
}

NATIVE(Lanes_first_step, 1) { return first_step(self, args[0]) ?: None; }

static bool precedes(Task *task, Task *other) {
    i64 first = priority_of(task), second = priority_of(other);
    return first == second ? task->key <= other->key : first > second;
}

/* Only a large result, on a worker that its window would make nearly full, can have to wait. */
static bool is_paced(Any self, Task *task, Any share, Any worker) {
    Any pacing = GET(self, pacing);
    double room = INT(GET(worker, health), room), coming = INT(task->group, size);
    if (room > 0 && coming >= NUMBER(PLACING, PACED_SIZE) * room) {
        ssize_t at = 0;
        for (Any sent; (sent = next_listed(GET(worker, assigned), &at));) coming += INT(as_task(sent)->group, size);
        if (INT(worker, in_memory) + coming >= NUMBER(PLACING, FULL) * room)
            return truth(CALL(pacing, delays, task, share, worker));
    }
    return take(GET(pacing, waits), worker), false;
}

/* Assigns a client's task, or many if no other waits. False once the worker has enough. */
static bool serve(Any self, Any share, Any backlog, bool whole_window, bool from_lanes) {
    Any worker = GET(backlog, worker), queues = GET(backlog, queues), lanes = GET(self, _lanes);
    Any queue = own(PyObject_GetItem(queues, share)), backlogs = GET(self, _backlogs);
    Any group = NULL, slow = GET(worker, slow), rival = None; /* which its backlog keeps */
    bool in_key_order = length(queues) == 1 && !IS(share, has_priorities); /* as pacing assumes */
    bool no_other_waits = in_key_order && !has_others_than(lanes, share);
    no_other_waits &= whole_window || !IS(GET(self, _shares), contested);
    from_lanes = from_lanes && find(lanes, share);
    bool any_step = from_lanes && first_step(lanes, share);
    if (has(GET(GET(self, _stealing), stuck), worker) || (slow != None && REAL(slow, tasks) > 1))
        whole_window = false;
    i64 most = INT(worker, slots), in_a_row = whole_window && IS(GET(self, _cluster), linger) ? most : 1;
    for (Task *task; (task = first_in(queue));) {
        SCOPE;
        pin(task);
        if (whole_window && task->group != group) most = window_of(task, worker, GET(self, _cluster), no_other_waits);
        group = task->group;
        if (count_listed(GET(worker, assigned)) >= most) {
            bool is_untimed = whole_window && no_other_waits && !INT(group, size);
            if (!is_untimed || is_full_by_shares(worker, GET(self, _cluster))) return false;
        }
        if (GET(worker, spared) != None && (rival = CALL(self, _relief, task, share, worker, rival)) != None) {
            add_to_backlog(backlogs, task, share, rival, false);
            continue;
        }
        Task *step = any_step ? first_step(lanes, share) : NULL;
        if (!any_step && from_lanes && task->options != None) step = first_step(lanes, share);
        bool may_yield = (step && precedes(step, task)) || (from_lanes && has_team(task));
        if (may_yield && truth(CALL(lanes, take_earlier_step, task, share, worker))) continue;
        bool hurried = is_first_hurried(queue); /* urgent at the worker, but no part of a burst */
        if (in_key_order && !hurried && is_paced(self, task, share, worker))
            return take(GET(backlogs, idle), worker), false;
        drop_first(queue);
        append(GET(self, _assignments), TUPLE(task, worker, boolean(hurried)));
        enter_window(self, task, share, worker);
        if (length(GET(GET(group, session), jobs)) > 1 && !IS(share, depth) && follower(task))
            CALL(self, _hurry_partners, task, worker, queue);
        if (length(queue) && !no_other_waits && --in_a_row <= 0) return true;
    }
    checked(PyDict_DelItem(queues, share));
    return true;
}

static bool has_free_slot(Any worker) { return count_listed(GET(worker, assigned)) < INT(worker, slots); }

static bool is_express(Any backlogs, Any worker) { return find(GET(backlogs, express), worker); }

static void fill(Any self, Any worker, bool whole_window, bool from_lanes) {
    Any backlog = pin(backlog_of(GET(self, _backlogs), worker));
    from_lanes = from_lanes && !is_express(GET(self, _backlogs), worker);
    while (whole_window || has_free_slot(worker)) {
        SCOPE;
        if (IS(GET(self, _shares), contested) && has_free_slot(worker)) {
            if (truth(CALL(GET(self, awards), give_slot, backlog, boolean(from_lanes)))) continue;
            if (!length(GET(backlog, queues))) take(GET(GET(self, pacing), waits), worker);
            return;
        }
        Any share = next_share(self, backlog, from_lanes);
        if (share == None) take(GET(GET(self, pacing), waits), worker);
        if (share == None || !serve(self, share, backlog, whole_window, from_lanes)) return;
    }
}

NATIVE(Placement__serve_tenant, 2) {
    Any backlog = args[0], assigned = GET(GET(backlog, worker), assigned);
    for (ssize_t before = count_listed(assigned); count_listed(assigned) == before;) {
        SCOPE;
        Any share = next_share(self, backlog, truth(args[1]));
        if (share == None) return None;
        if (!serve(self, share, backlog, false, truth(args[1]))) return False;
    }
    return True;
}

NATIVE(Placement__fill_from_backlog, 1) { return fill(self, args[0], false, false), None; }

NATIVE(Placement__fill_slots, 1) {
    Any backlogs = GET(self, _backlogs);
    EACH_ENTRY(worker, unused, args[0]) {
        SCOPE;
        if (!IS(worker, open) || !has_free_slot(worker)) continue;
        /* What is now ready may have waited for this worker, as it is the slowest. */
        bool defers = IS(backlogs, idle) && lags(GET(GET(self, _cluster), speeds), worker);
        fill(self, worker, false, !defers);
        bool is_held = GET(worker, spared) != None || find(GET(GET(self, pacing), waits), worker);
        is_held |= is_express(backlogs, worker);
        if (has_free_slot(worker) && !is_held && !IS(backlog_of(backlogs, worker), awaited))
            put(GET(backlogs, idle), worker, None);
        if (defers) CALL(backlogs, put_last, worker);
    }
    return None;
}

NATIVE(Placement__fill_windows, 1) {
    i64 most = length(GET(self, _assignments)) + WHOLE(PLACING, SENT_AT_ONCE);
    EACH_ENTRY(worker, unused, args[0]) {
        SCOPE;
        if (!IS(worker, open)) continue;
        if (length(GET(self, _assignments)) >= most) {
            put(GET(GET(self, _backlogs), changed), worker, None);
            continue;
        }
        fill(self, worker, true, true);
        if (IS(GET(self, _shares), any_nested)) CALL(self, _fill_nested, worker);
    }
    return None;
}
