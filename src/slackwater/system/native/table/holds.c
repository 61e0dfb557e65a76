/* A client's holds on results: see durable/holds.py, and Lifecycle. A `map` has one for each task. */
#include "table.h"

static void hold(Result *result) { result->holds++, result->refs += !RARE(result, CANCELLED); }

NATIVE(Lifecycle_hold, 1) { return hold(as_result(args[0])), None; }

static void let_go(Any lifecycle, Result *result) {
    result->holds--, result->refs -= !RARE(result, CANCELLED);
    if (!result->refs && !IS(GET(lifecycle, _cluster), recovering))
        enqueue(GET(GET(lifecycle, _states), unneeded), result);
}

NATIVE(Lifecycle_let_go, 1) { return let_go(self, as_result(args[0])), None; }

static void linger(Any lifecycle, Result *result) {
    if (!result->checksum || result->literal) return;
    Any cluster = GET(lifecycle, _cluster), lingering = GET(cluster, lingering);
    Any write = integer(INT(GET(cluster, history), taken) + 1);
    result->mentions += !find(lingering, result);
    put(lingering, result, write);
    append(find(GET(lifecycle, _lingering), write) ?: CALL(lifecycle, _begin_lingering, write), result);
}

NATIVE(Lifecycle_linger, 1) { return linger(self, as_result(args[0])), None; }

static bool holds_any_by_name(Any holds, Any session) {
    Any rows = find(GET(GET(holds, _wants), _by_session), GET(session, number));
    return rows && length(rows);
}

static void report_end(Any delivery, Any session, Result *result) {
    Any reporter = find(GET(delivery, _reporters), session);
    result->watched = true;
    if (reporter) CALL(GET(delivery, _lifecycle), watch, result, pin(reporter));
}

NATIVE(Delivery_report_end, 2) { return report_end(self, args[0], as_result(args[1])), None; }

static void add_hold(Any self, Any session, Result *result, bool is_wanted) {
    if (index_get(GET(session, held), result->key))
        CALL(GET(self, _wants), held_again, GET(session, number), result);
    else
        index_put(GET(session, held), result->key, result), hold(result);
    if (!is_wanted) return;
    index_put(GET(session, wanted), result->key, result);
    report_end(GET(self, _delivery), session, result);
}

NATIVE(Holds_hold, 3) { return add_hold(self, args[0], as_result(args[1]), truth(args[2])), None; }

NATIVE(Holds_hold_all, 3) {
    for (ssize_t at = 0; at < length(args[1]); at++) {
        SCOPE;
        Result *result = find_result(GET(self, _cluster), item(args[1], at));
        if (result) add_hold(self, args[0], pin(result), truth(args[2]));
    }
    return None;
}

static void end_hold(Any holds, Any session, Result *result) {
    Any cluster = GET(holds, _cluster), wanted = GET(session, wanted);
    if (!index_get(GET(session, held), result->key)) return;
    index_remove(GET(session, held), result->key);
    if (index_get(wanted, result->key)) index_remove(wanted, result->key);
    if (holds_any_by_name(holds, session)) CALL(GET(holds, _wants), remove, GET(session, number), result);
    if (has_key(GET(cluster, guest_copies), result->key))
        CALL(cluster, end_guest_copies, integer(result->key), GET(session, number));
    linger(GET(holds, _lifecycle), result), let_go(GET(holds, _lifecycle), result);
}

NATIVE(Holds__let_go, 2) { return end_hold(self, args[0], as_result(args[1])), None; }

NATIVE(Holds_release, 2) {
    Any session = args[0], number = GET(session, number);
    Result *result = as_result(args[1]);
    if (!holds_any_by_name(self, session) || !truth(CALL(GET(self, _wants), is_only_here, number, result)))
        note_number(GET(GET(self, _cluster), history), result, RELEASED, as_int(number));
    return end_hold(self, session, result), None;
}
