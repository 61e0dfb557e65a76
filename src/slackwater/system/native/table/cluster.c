/* Who holds which copy, and the indexes of tasks. */
#include "table.h"

#define CLUSTER "core.state.cluster"

Result *result_with(Any cluster, i64 key) {
    Any found = index_get(GET(cluster, tasks), key);
    if (found) return as_task(found)->result;
    found = index_get(GET(cluster, further_results), key);
    return found ? as_result(found) : NULL;
}

Result *find_result(Any cluster, Any key) {
    int overflow;
    i64 number = PyLong_AsLongLongAndOverflow(key, &overflow);
    if (number == -1 && PyErr_Occurred()) unwind();
    return result_with(cluster, number);
}

NATIVE(Cluster_result, 1) { return find_result(self, args[0]) ?: None; }

void tell(Any cluster, Any worker, Any message) {
    append(GET(worker, outbox), message);
    put(GET(cluster, worker_mail), worker, None);
}

NATIVE(Cluster_tell, 2) { return tell(self, args[0], args[1]), None; }

Any only_holder(Result *result) {
    if (!result->holders || type_of(result->holders) != &PyDict_Type) return result->holders;
    if (length(result->holders) == 1) EACH_ENTRY(worker, copy, result->holders) return worker;
    return NULL;
}

static void count_in_memory(Any cluster, Result *result, Any worker, i64 change) {
    Any group = result->task->group, job = GET(group, job), report = GET(group, report);
    ADD(cluster, in_memory, change), ADD(worker, in_memory, change);
    i64 of_group = ADD(group, in_memory, change), of_job = ADD(job, in_memory, change);
    if (change > 0 && of_group > INT(report, peak_bytes)) SET_INT(report, peak_bytes, of_group);
    if (change > 0 && of_job > INT(job, peak)) SET_INT(job, peak, of_job);
}

NATIVE(Cluster__count_in_memory, 3) {
    return count_in_memory(self, as_result(args[0]), args[1], as_int(args[2])), None;
}

void record_copy(Any cluster, Result *result, Any worker, Any copy) {
    bool is_known = result->holders == worker;
    if (is_known || !result->holders) {
        result->copy = as_int(copy), store(&result->holders, worker);
        if (!is_known) ADD(job_of(result->task), distinct, result->size);
        if (!is_known && result->size > INT(cluster, _least_large)) CALL(cluster, _track_large, result);
    } else {
        store(&result->holders, GET(result, holders));
        is_known = has(result->holders, worker);
        put(result->holders, worker, copy);
    }
    if (is_known) return;
    enlist(GET(worker, held), result->key, result);
    count_in_memory(cluster, result, worker, result->size);
}

NATIVE(Cluster_record, 3) { return record_copy(self, as_result(args[0]), args[1], args[2]), None; }

static void strike(Any cluster, Result *result, Any worker) {
    SCOPE;
    bool is_only = result->holders == pin(worker);
    bool are_several = result->holders && type_of(result->holders) == &PyDict_Type;
    Any key = integer(result->key), on_disk = GET(worker, on_disk);
    Any copy = is_only ? integer(result->copy) : are_several ? take(result->holders, worker) : NULL;
    if (!copy) throw(PyExc_KeyError, "that worker has no copy on record");
    append(GET(worker, struck), TUPLE(key, copy));
    put(GET(cluster, struck), worker, None);
    delist(GET(worker, held), result->key);
    if (length(on_disk) && checked(PySet_Discard(on_disk, key)))
        CALL(cluster, _count_on_disk, result, worker, integer(-result->size));
    else
        count_in_memory(cluster, result, worker, -result->size);
    if (are_several && length(result->holders)) return;
    store(&result->holders, NULL), ADD(job_of(result->task), distinct, -result->size);
    Any largest = GET(cluster, largest);
    if (take(largest, key) && length(largest) < WHOLE(CLUSTER, TRACKED_LARGEST) / 4)
        SET_INT(cluster, _least_large, 0);
}

NATIVE(Cluster_strike, 2) { return strike(self, as_result(args[0]), args[1]), None; }

void strike_all(Any cluster, Result *result) {
    if (!result->holders) return;
    if (type_of(result->holders) != &PyDict_Type) return strike(cluster, result, result->holders);
    Any holders = own(PySequence_List(result->holders));
    for (ssize_t at = 0; at < length(holders); at++) strike(cluster, result, item(holders, at));
}

NATIVE(Cluster_strike_all, 1) { return strike_all(self, as_result(args[0])), None; }

static void drop_notes(Any all_notes, i64 key) {
    for (ssize_t at = length(all_notes); at--;) take_key(item(all_notes, at), key);
}

/* Takes a forgotten task and its results out of every index and count. */
void remove_task(Any cluster, Task *task) {
    index_remove(GET(cluster, tasks), task->key);
    for (ssize_t at = 0; at < count_results(task); at++) {
        SCOPE;
        Result *result = result_at(task, at);
        if (at) index_remove(GET(cluster, further_results), result->key);
        if (result->hot) take_key(GET(cluster, hot), result->key);
        drop_notes(GET(cluster, _notes), result->key);
    }
    if (task->options != None && IS(task->options, parent)) CALL(cluster, _leave_parent, task);
    empty_task(task);
    Any group = task->group, job = GET(group, job);
    ADD(group, live, -1), ADD(GET(group, session), tasks, -1), ADD(task->batch, live, -1);
    if (!ADD(job, live, -1)) CALL(GET(cluster, turned), __setitem__, job, None);
}
