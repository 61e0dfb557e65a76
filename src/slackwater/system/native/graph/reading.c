/* Numbers the references in a Dask graph's plain calls: see graph/topology.py.

   A dict of millions of keys misses the cache three times for each. This table's entries are eight
   bytes, and are fetched ahead. */

#include "objects.h"

#define AHEAD 16 /* keys whose entries are on their way into the cache */
#define EQUAL 2  /* Py_EQ */
#define RECENT 251 /* functions that need not be listed again */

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

EXPORTED void learn_handle(object *handle, object *id) {
    known[HANDLE] = handle->type;
    slots[ID] = word_with(handle, id);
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
        if (next + AHEAD < stop) __builtin_prefetch(PyList_GetItem(wanted, next + AHEAD));
        if (next < stop) {
            ssize_t hash = PyObject_Hash(PyList_GetItem(wanted, next));
            if (hash == -1) return;
            hashes[next % AHEAD] = (uint64_t)hash * 0x9E3779B97F4A7C15u >> 32;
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

/* Appends the keys that a node refers to, and its functions. 0 if Python has to read it. */
static int read_node(object *node, object *wanted, object *functions, object **recent, int depth) {
    object *item = referent(node);
    if (item) return !PyList_Append(wanted, item);
    if (!is_transparent(node)) return node->type == known[DATA_NODE] || !is_node(node);
    if (depth == DEEPEST) return 0;
    object *func = slot(node, FUNC), *args = slot(node, ARGS);
    object **seen = recent + (uintptr_t)func % RECENT;
    if (*seen != func && PyList_Append(functions, *seen = func)) return 0;
    for (ssize_t at = 0, length = PyTuple_Size(args); at < length; at++)
        if (!read_node(PyTuple_GetItem(args, at), wanted, functions, recent, depth + 1)) return 0;
    if (node->type != known[TASK]) return 1;
    for (ssize_t at = 0; PyDict_Next(slot(node, KWARGS), &at, 0, &item);)
        if (!read_node(item, wanted, functions, recent, depth + 1)) return 0;
    return 1;
}

/* Appends to `wanted` the keys that the plain calls among nodes[at:stop] refer to. `counts` gets
   how many each has, or -1 for a node that Python has to read. `modern(number)` gives the node for
   a value that is neither a node nor a call. An exception is left set. */
EXPORTED void read_calls(object *nodes, int at, int stop, object *graph, object *convert,
                         object *modern, int32_t *counts, object *wanted, object *functions) {
    object *recent[RECENT] = {0};
    for (; at < stop; at++) {
        if (at + AHEAD < stop) {
            __builtin_prefetch(PyList_GetItem(nodes, at + AHEAD));
            object *soon = PyList_GetItem(nodes, at + AHEAD / 2);
            if (soon->type == known[TASK]) {
                __builtin_prefetch(slot(soon, ARGS));
                __builtin_prefetch(slot(soon, KWARGS));
            }
        }
        object *node = PyList_GetItem(nodes, at);
        if (node->type != known[TASK] && !is_node(node)) {
            node = is_call(node) ? task_of(node, graph, convert)
                                 : PyObject_CallFunction(modern, "i", at);
            if (!node) return;
            PyList_SetItem(nodes, at, node);
        }
        ssize_t before = PyList_Size(wanted);
        if (is_transparent(node) && read_node(node, wanted, functions, recent, 0)) {
            counts[at] = PyList_Size(wanted) - before;
        } else {
            if (PyErr_Occurred() || PyList_SetSlice(wanted, before, PyList_Size(wanted), 0)) return;
            counts[at] = -1;
        }
    }
}
