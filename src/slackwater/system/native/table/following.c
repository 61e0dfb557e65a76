/* What comes after a task in its graph: see placement/pacing.py and following.py. */
#include "table.h"

static Task *last_user(Result *result) {
    ssize_t count = count_tasks(result->dependents);
    return result->holds || !count ? NULL : task_at(result->dependents, count - 1);
}

i64 last_use(Result *result) {
    Task *user = last_user(result);
    /* An exchange reads its blocks until the last of its own results has been used. */
    while (user && RARE(user, EXCHANGE)) user = last_user(result_at(user, count_results(user) - 1));
    return user ? user->key : 0;
}

NATIVE(last_use, 1) { return integer(last_use(as_result(args[0]))); }

Task *follower(Task *task) {
    Task *user = last_user(task->result);
    if (!user || job_of(user) == job_of(task) || user->degree > WHOLE(PLACING, SAMPLE)) return NULL;
    EACH_DEP(dep, user) if (!dep->ready && dep->refs > WHOLE(PLACING, FEW_USERS)) return NULL;
    return user;
}

NATIVE(follower, 1) { return follower(as_task(args[0])) ?: None; }
