/* Builds the records of a batch's tasks. */
#include "table.h"

/* NULL if one has been forgotten. */
static Any inputs_of(Any cluster, Any keys) {
    Any deps = new_list();
    for (ssize_t at = 0, count = length(keys); at < count; at++) {
        SCOPE;
        Result *dep = find_result(cluster, item(keys, at));
        if (!dep) return NULL;
        append(deps, dep);
    }
    return deps;
}

static bool may_repeat(Any keys) {
    i64 seen[16];
    ssize_t count = length(keys);
    for (ssize_t at = 0; at < count; at++) {
        if (at == sizeof seen / sizeof *seen) return true;
        seen[at] = key_of(item(keys, at));
        for (ssize_t earlier = 0; earlier < at; earlier++)
            if (seen[earlier] == seen[at]) return true;
    }
    return false;
}

NATIVE(_doubtful, 2) {
    Any doubtful = new_list();
    for (ssize_t at = 0, count = length(args[0]), groups = as_int(args[1]); at < count; at++) {
        Any spec = item(args[0], at);
        bool is_plain = GET(spec, options) == None && GET(spec, literal) == None;
        if (!is_plain || INT(spec, group) >= groups || may_repeat(GET(spec, deps))) append(doubtful, spec);
    }
    return doubtful;
}

static bool is_special(Any spec, Any options) {
    if (IS(spec, sections) || GET(spec, literal) != None) return true;
    return options != None && (IS(options, gang) || IS(options, parent));
}

NATIVE(Batches__insert, 4) {
    Any job = args[0], groups = args[1], specs = args[2], batch = args[3];
    Any cluster = GET(self, _cluster), keys = GET(batch, keys), options = None;
    Any tasks = new_list(), orphans = new_list(), shared = new_dict(), patterns = new_dict();
    i64 many = MIN(WHOLE(PLACING, HOT_USES), WHOLE("core.state.notes", MUCH_READ)), steps = 0;
    for (ssize_t at = 0; at < length(specs); at++) {
        SCOPE;
        Any spec = item(specs, at), key = GET(spec, key), group = item(groups, INT(spec, group));
        Any deps = inputs_of(cluster, GET(spec, deps)), given = GET(spec, options);
        /* Options are larger than their task, so neighbours share them. */
        if (given != None && !checked(PyObject_RichCompareBool(given, options, PY_EQ))) options = given;
        Task *task = new_task(as_int(key), GET(spec, name), group, batch, deps ?: new_list(),
                              GET(spec, payload), find(patterns, group), given == None ? None : options);
        if (!task->pattern) put(patterns, group, GET(spec, payload));
        steps += task->steps = clamped(GET(spec, steps), INT32_MAX);
        task->result->uses = clamped(GET(spec, uses), INT32_MAX);
        task->result->literal = GET(spec, literal) != None;
        index_put(GET(cluster, tasks), task->key, task), append(tasks, task), CALL(keys, append, key);
        if (!deps) append(orphans, task);
        if (is_special(spec, given)) CALL(self, _set_up, task, spec);
        EACH_DEP(dep, task) {
            dep->children++, dep->reads += dep->reads < INT32_MAX;
            add_task(&dep->dependents, task);
            if (MAX(dep->reads, dep->uses) >= many) put(shared, dep, None);
        }
        ADD(group, live, 1);
        if (task->key > INT(group, last_key)) SET(group, last_key, key);
    }
    ADD(job, received, steps);
    return TUPLE(tasks, orphans, shared);
}
