/* Builds the records of a batch's tasks, straight from the bytes that its client sent. */
#include <stdlib.h>
#include <string.h>

#include "unpacking.h"

/* A TaskSpec of protocol/clients.py. */
typedef struct {
    i64 key, group, uses, steps;
    ssize_t degree;
    Reader deps;
    Text name, payload, options, whole; /* the options are packed, and empty for None */
    bool is_special;                    /* it may be a literal or an exchange */
} Spec;

static i64 read_count(Reader *in) {
    i64 count = read_int(in);
    return expect(0 <= count && count <= (i64)1 << 62), count;
}

static Spec read_spec(Reader *in) {
    Spec spec = {.steps = 1, .whole.bytes = (char *)in->at, .options.bytes = ""};
    ssize_t fields = read_list(in);
    expect(fields >= 5 && (spec.key = read_int(in)) >= 0);
    spec.name = read_text(in), spec.group = read_count(in), spec.degree = read_list(in), spec.deps = *in;
    read_values(in, spec.degree), spec.payload = read_bytes(in);
    if (fields > 5) spec.uses = read_count(in);
    if (fields > 6) spec.steps = read_count(in);
    if (fields > 7 && !read_if(in, 0xc0)) spec.options = read_values(in, 1);
    if (fields > 8 && !read_if(in, 0xc0)) spec.is_special = read_values(in, 1).size;
    if (fields > 9 && !read_if(in, 0x90)) spec.is_special = read_values(in, 1).size;
    if (fields > 10) read_values(in, fields - 10);
    spec.whole.size = (char *)in->at - spec.whole.bytes;
    return spec;
}

static bool is_ascii(Text text) {
    char all = 0;
    for (ssize_t at = 0; at < text.size; at++) all |= text.bytes[at];
    return !(all & 0x80);
}

static int compare_keys(const void *a, const void *b) { return (*(i64 *)a > *(i64 *)b) - (*(i64 *)a < *(i64 *)b); }

/* It may sort them. */
static bool any_repeats(i64 *keys, ssize_t count) {
    ssize_t rising = 1;
    while (rising < count && keys[rising - 1] < keys[rising]) rising++;
    if (rising >= count) return false;
    if (count > 16) qsort(keys, count, sizeof *keys, compare_keys);
    for (ssize_t at = 1; at < count; at++)
        for (ssize_t earlier = count > 16 ? at - 1 : 0; earlier < at; earlier++)
            if (keys[earlier] == keys[at]) return true;
    return false;
}

static Any room_for_keys(ssize_t count) { return own(PyBytes_FromStringAndSize(NULL, count * sizeof(i64))); }

static bool repeats_an_input(Spec spec) {
    i64 few[64], *keys = spec.degree <= 64 ? few : (i64 *)text_of(room_for_keys(spec.degree)).bytes;
    for (ssize_t at = 0; at < spec.degree; at++) keys[at] = read_int(&spec.deps);
    return any_repeats(keys, spec.degree);
}

NATIVE(_survey, 2) {
    Reader in = reader_of(args[0]);
    ssize_t count = read_list(&in), groups = as_int(args[1]);
    Any keys = room_for_keys(count), unusual = new_dict();
    i64 *key = (i64 *)text_of(keys).bytes;
    Text options = {"", 0};
    for (ssize_t at = 0; at < count; at++) {
        SCOPE;
        Spec spec = read_spec(&in);
        bool has_new_options = spec.options.size && (spec.options.size != options.size ||
                                                     memcmp(spec.options.bytes, options.bytes, options.size));
        if (has_new_options) options = spec.options;
        if (repeats_an_input(spec) || has_new_options || spec.is_special || spec.group >= groups || !is_ascii(spec.name))
            put(unusual, integer(at), bytes_of(spec.whole));
        key[at] = spec.key;
    }
    return TUPLE(keys, unusual);
}

NATIVE(_check_keys, 2) {
    Reader in = reader_of(args[0]);
    ssize_t count = (in.end - in.at) / sizeof(i64);
    i64 *keys = memcpy(text_of(room_for_keys(count)).bytes, in.at, count * sizeof(i64));
    i64 lowest = INT64_MAX, highest = 0;
    bool is_reused = any_repeats(keys, count);
    for (ssize_t at = 0; at < count; at++) {
        lowest = MIN(lowest, keys[at]), highest = MAX(highest, keys[at]);
        is_reused |= index_get(args[1], keys[at]) != NULL;
    }
    return TUPLE(integer(lowest), integer(highest), boolean(is_reused));
}

/* NULL if one has been forgotten. */
static Any inputs_of(Any cluster, Spec spec) {
    Any deps = new_list();
    for (ssize_t at = 0; at < spec.degree; at++) {
        Result *dep = result_with(cluster, read_int(&spec.deps));
        if (!dep) return NULL;
        append(deps, dep);
    }
    return deps;
}

NATIVE(Batches__insert, 4) {
    Any job = args[0], groups = args[1], unusual = GET(args[2], unusual), batch = args[3];
    Any cluster = GET(self, _cluster), options = None;
    Any tasks = new_list(), orphans = new_list(), shared = new_dict(), patterns = new_dict();
    i64 many = MIN(WHOLE(PLACING, HOT_USES), WHOLE("core.state.notes", MUCH_READ)), steps = 0;
    Reader in = reader_of(GET(args[2], packed));
    for (ssize_t at = 0, count = read_list(&in); at < count; at++) {
        SCOPE;
        Spec spec = read_spec(&in);
        Any group = item(groups, spec.group), decoded = length(unusual) ? find(unusual, integer(at)) : NULL;
        if (decoded && spec.options.size) options = GET(decoded, options);
        Any deps = inputs_of(cluster, spec);
        Task *task = new_task(spec.key, spec.name, group, batch, deps ?: new_list(), spec.payload, find(patterns, group),
                              spec.options.size ? options : None);
        if (!task->pattern && spec.payload.size <= LONGEST_PATTERN)
            put(patterns, group, RARE(task, LONG_PAYLOAD) ?: bytes_of(spec.payload));
        steps += task->steps = MIN(spec.steps, INT32_MAX);
        task->result->uses = MIN(spec.uses, INT32_MAX);
        task->result->literal = decoded && GET(decoded, literal) != None;
        index_put(GET(cluster, tasks), task->key, task), append(tasks, task);
        if (!deps) append(orphans, task);
        EACH_DEP(dep, task) {
            dep->children++, dep->reads += dep->reads < INT32_MAX;
            add_task(&dep->dependents, task);
            if (MAX(dep->reads, dep->uses) >= many) put(shared, dep, None);
        }
        ADD(group, live, 1);
        if (task->key > INT(group, last_key)) SET_INT(group, last_key, task->key);
        /* Last, so that a task which is listed is also counted, whatever these raise. */
        if (decoded && spec.is_special) CALL(self, _set_up, task, decoded);
        if (spec.options.size && (IS(options, gang) || IS(options, parent))) CALL(self, _relate, task, options);
    }
    ADD(job, received, steps);
    return TUPLE(tasks, orphans, shared);
}
