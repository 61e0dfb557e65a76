/* Numbers the references in a Dask graph's plain calls: see graph/topology.py.

   A dict of millions of keys misses the cache three times for each. This table's entries are eight
   bytes, and are fetched ahead. */

#include <stdint.h>
#include <sys/types.h>

#define EXPORTED __attribute__((visibility("default")))
#define AHEAD 16 /* keys whose entries are on their way into the cache */
#define EQUAL 2  /* Py_EQ */

/* Only CPython's stable interface is used, so no header is needed. */
typedef struct object {
    ssize_t references;
    struct object *type;
} object;
object *PyObject_GetAttr(object *, object *);
object *PyList_GetItem(object *, ssize_t), *PyTuple_GetItem(object *, ssize_t);
ssize_t PyTuple_Size(object *), PyDict_Size(object *), PyObject_Hash(object *);
int PyType_IsSubtype(object *, object *), PyObject_RichCompareBool(object *, object *, int);
int PyList_Append(object *, object *);
void Py_DecRef(object *);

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

enum { TASK, TASK_REF, GRAPH_NODE, FUSED, FUNC, ARGS, KWARGS, KEY }; /* the items of `known` */

/* The attribute is a slot, so its owner keeps it alive. NULL leaves an exception set. */
static object *slot(object *owner, object *name) {
    object *value = PyObject_GetAttr(owner, name);
    Py_DecRef(value);
    return value;
}

/* Appends to `wanted` the keys that the plain calls among nodes[at:stop] refer to. `counts` gets
   how many each has, or -1 for a node that Python has to read. */
EXPORTED void read_calls(object *nodes, object *known, int at, int stop, int32_t *counts,
                         object *wanted) {
    object *k[KEY + 1];
    for (int i = 0; i <= KEY; i++) k[i] = PyTuple_GetItem(known, i);
    for (; at < stop; at++) {
        object *node = PyList_GetItem(nodes, at), *func, *args, *kwargs, *key;
        counts[at] = -1;
        if (node->type != k[TASK]) continue;
        if (!(func = slot(node, k[FUNC])) || !(args = slot(node, k[ARGS]))) return;
        if (!(kwargs = slot(node, k[KWARGS]))) return;
        ssize_t length = PyTuple_Size(args), i = 0;
        for (; i < length; i++) {
            object *kind = PyTuple_GetItem(args, i)->type;
            if (kind == k[TASK_REF]) continue;
            if (PyType_IsSubtype(kind, k[GRAPH_NODE]) || PyType_IsSubtype(kind, k[TASK_REF])) break;
        }
        if (i < length || func == k[FUSED] || PyDict_Size(kwargs)) continue;
        for (counts[at] = i = 0; i < length; i++) {
            object *argument = PyTuple_GetItem(args, i);
            if (argument->type != k[TASK_REF]) continue;
            if (!(key = slot(argument, k[KEY])) || PyList_Append(wanted, key)) return;
            counts[at]++;
        }
    }
}
