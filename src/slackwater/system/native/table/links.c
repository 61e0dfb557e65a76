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

NATIVE(Links_workers_spoke, 1) {
    for (ssize_t at = 0; at < length(args[0]); at++) {
        SCOPE;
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
