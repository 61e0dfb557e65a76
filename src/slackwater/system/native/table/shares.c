/* Counts each client's tasks that are out, and compares those counts: see placement/shares.py. */
#include "table.h"

void count_out(Any shares, Any share, int change) {
    ADD(shares, sent, change), ADD(GET(share, user), sent, change);
    if (ADD(share, sent, change) == (change > 0)) CALL(shares, count_client, share, integer(change));
}

static double slots_due(Any shares, Any user) {
    double weight = REAL(user, weight), all = REAL(shares, _weight) + (INT(user, clients) ? 0 : weight);
    return INT(GET(shares, _pool), slots) * weight / MAX(all, weight);
}

NATIVE(Shares_slots_due, 1) { return real(slots_due(self, args[0])); }

/* Whether a client has less than its share, so that its task should go first. [small-job]
 * What one user may have out urgently is bounded, however many clients that user opens. */
bool is_owed_a_turn(Any shares, Any share, Task *task) {
    Any user = GET(share, user);
    i64 sent = INT(share, sent), clients = MAX(INT(user, clients) + !sent, 1);
    if (INT(shares, active) == (sent > 0)) return false;
    double slots = MAX(slots_due(shares, user), 1.0);
    i64 extra = MAX(INT(GET(shares, _pool), slots), WHOLE(PLACING, LEAST_BURST));
    extra = INT(job_of(task), active) > WHOLE(PLACING, BURSTING_JOB) ? 0 : MIN(extra, WHOLE(PLACING, MOST_BURST));
    return sent < (slots + extra) / clients && length(GET(user, urgent)) < slots + extra / clients;
}

bool has_others_than(Any lanes, Any share) { return length(lanes) > (find(lanes, share) != NULL); }

typedef struct { Any share, party; double usage; } Least; /* of that party, if one is given */

/* The user with least for their weight goes first, or that which has longest had nothing. Then the
 * deepest client, and then that with least. */
static void consider(Least *least, Any share, Any passed_over) {
    Any user = GET(share, user);
    if (least->party && GET(user, party) != least->party) return;
    double usage = INT(user, sent) / REAL(user, weight);
    if (least->share && usage >= least->usage) {
        if (usage > least->usage) return;
        i64 longer = usage ? 0 : INT(GET(least->share, user), idle_since) - INT(user, idle_since);
        if (longer < 0) return;
        i64 deeper = INT(share, depth) - INT(least->share, depth);
        if (!longer && (deeper < 0 || (!deeper && INT(share, sent) >= INT(least->share, sent)))) return;
    }
    if (!passed_over || !find(passed_over, share)) least->share = share, least->usage = usage;
}

/* The client to serve next. If its best task was in a lane, that is now in the backlog. */
Any next_share(Any placement, Any backlog, bool from_lanes) {
    Any queues = GET(backlog, queues), lanes = GET(placement, _lanes), passed_over = NULL;
    bool any_lanes = from_lanes && length(lanes);
    Any tenant = IS(GET(placement, _shares), contested) ? pin(GET(backlog, tenant)) : NULL;
    if (tenant == None || (!length(queues) && !any_lanes)) return None;
    if (!tenant && length(queues) == 1) EACH_ENTRY(share, queue, queues)
        if (!IS(share, has_priorities) && !has_others_than(lanes, share)) return pin(share);
    if (IS(lanes, crowded)) return CALL(GET(placement, _settling), next_share, backlog, boolean(from_lanes));
    Any others = !any_lanes ? NULL : IS(lanes, _in_turn) ? pin(GET(lanes, _in_turn)) : CALL(lanes, next_in_turn);
    for (;;) {
        Least least = {NULL, tenant, 0};
        EACH_ENTRY(share, queue, queues) consider(&least, share, passed_over);
        for (ssize_t at = 0, count = others ? length(others) : 0; at < count; at++)
            consider(&least, item(others, at), passed_over);
        i64 left = WHOLE(PLACING, SAMPLE);
        if (tenant && any_lanes) EACH_ENTRY(share, unused, GET(tenant, in_lanes)) {
            if (!left--) break;
            consider(&least, share, passed_over);
        }
        if (!least.share) return None;
        Any share = pin(least.share);
        if (!any_lanes || (find(queues, share) && !IS(share, has_priorities))) return share;
        if (truth(CALL(lanes, stock, share, backlog))) return share;
        put(passed_over = passed_over ?: new_dict(), share, None);
    }
}
