/* Adds up what a lineage costs in the state folder: see core/scheduler/running/saving.py. */
#include "table.h"

NATIVE(_walk_some, 4) {
    Any stack = args[0], visited = args[1], bundle = args[2], met = new_dict();
    i64 steps = 0, cost = 0, each = as_int(args[3]);
    char space[LONGEST_PATTERN];
    for (; length(stack) && steps < WHOLE(CHORES, TASKS_AT_ONCE); steps++) {
        SCOPE;
        Result *result = as_result(CALL(stack, pop));
        Task *task = result->task;
        if (result->refs || result->holds || task->state == FORGOTTEN) continue; /* it stays anyway */
        Any earlier = index_get(visited, task->key);
        if (earlier) {
            put(met, earlier, None);
            continue;
        }
        index_put(visited, task->key, bundle);
        cost += each + (result->literal ? MIN(result->size, (i64)1 << 48) : payload_of(task, space).size);
        EACH_DEP(dep, task) fetch(dep, 5), append(stack, dep);
    }
    return TUPLE(integer(steps), integer(cost), met);
}
