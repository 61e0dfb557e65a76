/* Hands on workers' messages, and collects their mail. In a large cluster each frame has about one
 * task, so these are steps of every task too. */
#include "table.h"

/* A report's records have long left the cache. Those of the next few are asked for together, a
 * step further in each pass, so that their misses overlap. None of this changes anything. */
typedef struct {
    Any workers[2 * AHEAD];
    Task *tasks[2 * AHEAD];
    int count;
} Ahead;

static void look_ahead(Ahead *it, Any cluster, Any worker, Any messages, ssize_t first) {
    for (ssize_t at = first; at < MIN(length(messages), first + AHEAD); at++) {
        Any message = item(messages, at);
        if (type_of(message) != FROM(MESSAGES, Done)) continue;
        if ((it->tasks[it->count] = index_get(GET(cluster, tasks), key_of(GET(message, key)))))
            fetch((Result *)it->tasks[it->count] - 1, 5), it->workers[it->count++] = worker;
    }
}

static void fetch_ahead(Ahead *it) {
    for (int at = 0; at < it->count; at++) {
        Any worker = it->workers[at];
        Task *task = as_task(it->tasks[at]);
        fetch(task->group, 3), fetch(task->batch, 2), fetch(task->result->waiters, 2);
        for (int each = 0; each < MIN(task->degree, 8); each++) fetch(task->deps[each], 4);
        if (at && worker == it->workers[at - 1]) continue;
        fetch(GET(worker, runs), 1), fetch(GET(worker, held), 1), fetch(GET(worker, assigned), 1);
        fetch(GET(worker, seceded), 1), fetch(GET(worker, outbox), 1), fetch(GET(worker, struck), 1);
        fetch(GET(worker, on_disk), 1), fetch(GET(worker, health), 1);
    }
    for (int at = 0; at < it->count; at++) {
        Any worker = it->workers[at];
        Task *task = it->tasks[at];
        fetch_place(GET(worker, runs), task->key), fetch_place(GET(worker, held), task->key);
        fetch_place(GET(worker, assigned), task->key);
        for (int each = 0; each < MIN(task->degree, 8); each++)
            if (task->deps[each]->refs == 1) fetch_place(GET(worker, held), task->deps[each]->key);
    }
    for (int at = 0; at < it->count; at++) fetch(listed(GET(it->workers[at], runs), it->tasks[at]->key), 1);
}

static void hear(Any self, Any worker, Any messages) {
    Any handlers = GET(self, _handlers);
    if (!IS(worker, alive)) return;
    CALL(GET(self, membership), hear, worker);
    if (IS(GET(self, cluster), recovering)) CALL(GET(self, claims), withdraw, worker, messages);
    for (ssize_t at = 0; at < length(messages); at++) {
        SCOPE;
        if (at && at % AHEAD == 0) {
            Ahead ahead = {.count = 0};
            look_ahead(&ahead, GET(self, cluster), worker, messages, at), fetch_ahead(&ahead);
        }
        Any message = pin(item(messages, at)), handler = find(handlers, type_of(message));
        if (handler) APPLY(handler, worker, message);
    }
}

NATIVE(Engine_worker_said, 2) { return hear(self, args[0], args[1]), None; }

/* Returns the first frame that it has not looked at. */
static ssize_t fetch_frames(Any self, Any frames, ssize_t next) {
    Ahead ahead = {.count = 0};
    for (; next < length(frames) && ahead.count < AHEAD; next++) {
        Any frame = item(frames, next), worker = find(GET(self, workers), item(frame, 0));
        if (worker) fetch(worker, 7), look_ahead(&ahead, GET(self, _cluster), worker, item(frame, 1), 0);
    }
    return fetch_ahead(&ahead), next;
}

NATIVE(Links_workers_spoke, 1) {
    for (ssize_t at = 0, fetched = 0; at < length(args[0]); at++) {
        SCOPE;
        if (at == fetched) fetched = fetch_frames(self, args[0], at);
        Any frame = pin(item(args[0], at)), worker = find(GET(self, workers), item(frame, 0));
        if (worker)
            hear(GET(self, _engine), pin(worker), item(frame, 1));
        else
            CALL(self, _newcomer_spoke, item(frame, 0), item(frame, 1));
    }
    return None;
}

NATIVE(Links__collect, 2) {
    Any mail = args[1], link_of = GET(self, _link_of);
    i64 most = WHOLE("core.scheduler.links", FREES_AT_ONCE);
    EACH_ENTRY(worker, unused, args[0]) {
        SCOPE;
        Any messages = pin(GET(worker, outbox)), struck = pin(GET(worker, struck));
        ssize_t count = length(struck);
        for (ssize_t at = 0; at < count; at += most) {
            Any copies = count <= most ? struck : own(PyList_GetSlice(struck, at, at + most));
            checked(PyList_Insert(messages, at / most, APPLY(FROM(MESSAGES, Free), copies)));
        }
        if (count) SET(worker, struck, new_list()), take(GET(GET(self, _cluster), struck), worker);
        if (length(messages)) SET(worker, outbox, new_list());
        Any link = find(link_of, worker);
        if (link && !IS(worker, alive))
            CALL(self, _hang_up, pin(link));
        else if (link && length(messages))
            append(mail, TUPLE(link, messages));
    }
    return None;
}
