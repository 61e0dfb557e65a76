/* Numbers the references in a Dask graph's plain calls: see graph/topology.py.

   A dict of millions of keys misses the cache three times for each. This table's entries are eight
   bytes, and are fetched ahead. */

#include "objects.h"

#define AHEAD 16 /* keys whose entries are on their way into the cache */
#define SCATTER 0x9E3779B97F4A7C15u
#define EQUAL 2  /* Py_EQ */
#define RECENT 251 /* functions that need not be listed again */
#define NEAR_BITS 9 /* of the places for keys that are known by their addresses */

char *PyByteArray_AsString(object *);
ssize_t PyByteArray_Size(object *);
int PyByteArray_Resize(object *, ssize_t);

object *known[KNOWN];
int slots[SLOTS];

static int word_with(object *owner, object *value) {
    int word = 2;
    while (((object **)owner)[word] != value) word++;
    return word;
}

/* `examples` has, for each slot, an object and the value that it has there. */
EXPORTED void learn(object *classes, object *examples) {
    for (int at = 0; at < HANDLE; at++) known[at] = PyTuple_GetItem(classes, at);
    for (int at = 0; at < ID; at++) {
        object *example = PyList_GetItem(examples, at);
        slots[at] = word_with(PyTuple_GetItem(example, 0), PyTuple_GetItem(example, 1));
    }
}

EXPORTED void learn_ours(object *task_spec, object *handle, object *id, object *each, object *values) {
    known[TASK_SPEC] = task_spec;
    known[HANDLE] = handle->type;
    slots[ID] = word_with(handle, id);
    known[EACH] = each->type;
    slots[VALUES] = word_with(each, values);
}

struct entry {
    uint32_t hash;
    int32_t number; /* plus 1, so that zeros are empty */
};

/* Adds keys[at:stop] to a table of `mask` + 1 entries or, with `found`, looks up those of `wanted`
   and gives -1 for an absent one. An exception is left set. */
static void visit(struct entry *table, uint32_t mask, object *keys, object *wanted, int at,
                  int stop, int32_t *found) {
    uint32_t hashes[AHEAD];
    for (int next = at; next < stop + AHEAD; next++) {
        int number = next - AHEAD;
        if (number >= at) {
            uint32_t hash = hashes[number % AHEAD], place = hash & mask;
            for (; table[place].number; place = (place + 1) & mask) {
                if (!found || table[place].hash != hash) continue;
                object *candidate = PyList_GetItem(keys, table[place].number - 1);
                int same = PyObject_RichCompareBool(candidate, PyList_GetItem(wanted, number), EQUAL);
                if (same < 0) return;
                if (same) break;
            }
            if (found) found[number] = table[place].number - 1;
            else table[place] = (struct entry){hash, number + 1};
        }
        for (int depth = 0; depth < 2 && next + AHEAD < stop; depth++)
            fetch_key(PyList_GetItem(wanted, next + (AHEAD >> depth)), depth);
        if (next < stop) {
            ssize_t hash = PyObject_Hash(PyList_GetItem(wanted, next));
            if (hash == -1) return;
            hashes[next % AHEAD] = (uint64_t)hash * SCATTER >> 32;
            __builtin_prefetch(table + (hashes[next % AHEAD] & mask));
        }
    }
}

EXPORTED void add_keys(struct entry *table, int mask, object *keys, int at, int stop) {
    visit(table, mask, keys, keys, at, stop, 0);
}

EXPORTED void find_keys(struct entry *table, int mask, object *keys, object *wanted, int count,
                        int32_t *found) {
    visit(table, mask, keys, wanted, 0, count, found);
}

/* A reference often has the very key of a node or reference just before it, and needs no look-up. */
struct reading {
    object *needed, *wanted, *functions;
    int32_t *numbers; /* the bytes of `needed` */
    ssize_t count, room;
    object *recent[RECENT];
    struct near {
        object *key; /* kept alive by the graph's keys, or by `wanted` */
        int32_t number;
    } near[1 << NEAR_BITS];
};

static struct near *near(struct reading *reading, object *key) {
    return reading->near + ((uintptr_t)key * SCATTER >> (64 - NEAR_BITS));
}

static int resize(struct reading *reading, ssize_t room) {
    if (PyByteArray_Resize(reading->needed, room * sizeof(int32_t))) return 0;
    reading->numbers = (int32_t *)PyByteArray_AsString(reading->needed), reading->room = room;
    return 1;
}

static int read_key(struct reading *reading, object *key) {
    struct near *entry = near(reading, key);
    if (entry->key != key) {
        if (PyList_Append(reading->wanted, key)) return 0;
        *entry = (struct near){key, -PyList_Size(reading->wanted)};
    }
    if (reading->count == reading->room && !resize(reading, reading->room + 1024)) return 0;
    reading->numbers[reading->count++] = entry->number;
    return 1;
}

/* Adds a node's references and functions. 0 if Python has to read it. */
static int read_node(struct reading *reading, object *node, int depth) {
    object *item = referent(node);
    if (item) return read_key(reading, item);
    if (!is_transparent(node)) return node->type == known[DATA_NODE] || !is_node(node);
    if (depth == DEEPEST) return 0;
    object *func = slot(node, FUNC), *args = slot(node, ARGS);
    object **seen = reading->recent + (uintptr_t)func % RECENT;
    if (*seen != func && PyList_Append(reading->functions, *seen = func)) return 0;
    for (ssize_t at = 0, length = PyTuple_Size(args); at < length; at++)
        if (!read_node(reading, PyTuple_GetItem(args, at), depth + 1)) return 0;
    if (node->type != known[TASK]) return 1;
    for (ssize_t at = 0; PyDict_Next(slot(node, KWARGS), &at, 0, &item);)
        if (!read_node(reading, item, depth + 1)) return 0;
    return 1;
}

/* Adds to the bytearray `needed` what the plain calls among nodes[at:stop] refer to, and returns
   how many: each is a node's number, or ~n for the key `wanted[n]`. `counts` gets how many each
   call has, or -1 for a node that Python has to read. `modern(number)` gives the node for a value
   that is neither a node nor a call. An exception is left set. */
EXPORTED int read_calls(object *keys, object *nodes, int at, int stop, object *graph,
                        object *convert, object *modern, int32_t *counts, object *needed,
                        object *wanted, object *functions) {
    ssize_t first = PyByteArray_Size(needed) / sizeof(int32_t);
    struct reading reading = {needed, wanted, functions, .count = first, .room = first};
    for (; at < stop; at++) {
        for (int depth = 0; depth < FETCHED_DEPTH && at + AHEAD < stop; depth++)
            fetch_node(PyList_GetItem(nodes, at + (AHEAD >> depth)), depth);
        object *node = PyList_GetItem(nodes, at), *key = PyList_GetItem(keys, at);
        if (node->type != known[TASK] && !is_node(node)) {
            node = is_call(node) ? task_of(node, graph, convert)
                                 : PyObject_CallFunction(modern, "i", at);
            if (!node) return 0;
            PyList_SetItem(nodes, at, node);
        }
        ssize_t before = reading.count;
        if (is_transparent(node) && read_node(&reading, node, 0)) {
            counts[at] = reading.count - before;
        } else {
            if (PyErr_Occurred()) return 0;
            counts[at] = -1, reading.count = before;
        }
        *near(&reading, key) = (struct near){key, at};
    }
    resize(&reading, reading.count);
    return reading.count - first;
}

/* Gives the last `count` of `needed` the numbers that were `found` for `wanted`. */
EXPORTED void fill_in(object *needed, int count, const int32_t *found) {
    int32_t *end = (int32_t *)(PyByteArray_AsString(needed) + PyByteArray_Size(needed));
    for (int32_t *number = end - count; number < end; number++)
        if (*number < 0) *number = found[~*number];
}

/* Gives each key of the form (name, ...) the float that `by_name` has for it, if any. */
EXPORTED void find_sizes(object *keys, int at, int stop, object *by_name, double *sizes) {
    for (object *name = 0, *size = 0; at < stop; at++) {
        if (at + AHEAD < stop) fetch_key(PyList_GetItem(keys, at + AHEAD), 0);
        object *key = PyList_GetItem(keys, at);
        if (key->type != &PyTuple_Type || !PyTuple_Size(key)) continue;
        if (name != PyTuple_GetItem(key, 0))
            size = PyDict_GetItem(by_name, name = PyTuple_GetItem(key, 0));
        if (size) sizes[at] = PyFloat_AsDouble(size);
    }
}
