/* Hands on workers' messages, and collects their mail. In a large cluster each frame has about one
 * task, so these are steps of every task too. */
#include "table.h"

static void hear(Any self, Any worker, Any messages) {
    Any handlers = GET(self, _handlers);
    if (!IS(worker, alive)) return;
    CALL(GET(self, membership), hear, worker);
    if (IS(GET(self, cluster), recovering)) CALL(GET(self, claims), withdraw, worker, messages);
    for (ssize_t at = 0; at < length(messages); at++) {
        SCOPE;
        Any message = pin(item(messages, at)), handler = find(handlers, type_of(message));
        if (handler) APPLY(handler, worker, message);
    }
}

NATIVE(Engine_worker_said, 2) { return hear(self, args[0], args[1]), None; }

/* A report's records have long left the cache. This asks for those of the next few frames, a step
 * further in each pass, so that their misses overlap. It changes nothing, and returns where it stopped. */
static ssize_t fetch_ahead(Any self, Any frames, ssize_t next) {
    Any workers[2 * AHEAD], index = GET(GET(self, _cluster), tasks);
    Task *tasks[2 * AHEAD];
    int count = 0;
    for (; next < length(frames) && count < AHEAD; next++) {
        Any frame = item(frames, next), messages = item(frame, 1), worker = find(GET(self, workers), item(frame, 0));
        fetch(worker, 7);
        for (ssize_t at = 0; worker && at < MIN(length(messages), (ssize_t)AHEAD); at++) {
            Any message = item(messages, at);
            if (type_of(message) != FROM(MESSAGES, Done)) continue;
            if ((tasks[count] = index_get(index, key_of(GET(message, key)))))
                fetch((Result *)tasks[count] - 1, 5), workers[count++] = worker;
        }
    }
    for (int at = 0; at < count; at++) {
        Any worker = workers[at];
        Task *task = as_task(tasks[at]);
        fetch(GET(worker, runs), 1), fetch(GET(worker, held), 1), fetch(GET(worker, assigned), 1);
        fetch(GET(worker, seceded), 1), fetch(GET(worker, outbox), 1), fetch(GET(worker, struck), 1);
        fetch(GET(worker, on_disk), 1), fetch(GET(worker, health), 1);
        fetch(task->group, 3), fetch(task->batch, 2), fetch(task->result->waiters, 2);
        for (int each = 0; each < MIN(task->degree, 8); each++) fetch(task->deps[each], 2);
    }
    for (int at = 0; at < count; at++) {
        Any worker = workers[at];
        i64 key = tasks[at]->key;
        fetch_place(GET(worker, runs), key), fetch_place(GET(worker, held), key);
        fetch_place(GET(worker, assigned), key);
    }
    for (int at = 0; at < count; at++) fetch(listed(GET(workers[at], runs), tasks[at]->key), 1);
    return next;
}

NATIVE(Links_workers_spoke, 1) {
    for (ssize_t at = 0, fetched = 0; at < length(args[0]); at++) {
        SCOPE;
        if (at == fetched && length(args[0]) > 1) fetched = fetch_ahead(self, args[0], at);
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
        if (count) SET(worker, struck, new_list());
        if (length(messages)) SET(worker, outbox, new_list());
        Any link = find(link_of, worker);
        if (link && !IS(worker, alive))
            CALL(self, _hang_up, pin(link));
        else if (link && length(messages))
            append(mail, TUPLE(link, messages));
    }
    return None;
}
