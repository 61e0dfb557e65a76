/* The loops that pass over every task of a graph before any can be sent: see graph/native.py. */

#include <stdint.h>
#include <sys/types.h>

#define EXPORTED __attribute__((visibility("default")))
#define MOST_COMPARED 32 /* inputs whose bands are sorted to find the middle one */

/* Only CPython's stable interface is used, so no header is needed. */
typedef struct object {
    ssize_t references;
    struct object *type;
} object;
object *PyObject_GetAttr(object *, object *), *PyDict_GetItem(object *, object *);
object *PyList_GetItem(object *, ssize_t), *PyTuple_GetItem(object *, ssize_t);
ssize_t PyTuple_Size(object *), PyDict_Size(object *);
int PyType_IsSubtype(object *, object *);
long PyLong_AsLong(object *);
void Py_DecRef(object *);

enum { TASK, TASK_REF, GRAPH_NODE, FUSED, FUNC, ARGS, KWARGS, KEY }; /* the items of `known` */

/* The attribute is a slot, so its owner keeps it alive. NULL leaves an exception set. */
static object *slot(object *owner, object *name) {
    object *value = PyObject_GetAttr(owner, name);
    Py_DecRef(value);
    return value;
}

/* Reads plain calls from node `at` on, until `stop` or until `needed` is full. Returns where it
   stopped. `counts` gets each node's references, or -1 for a node that Python has to read. */
EXPORTED int read_calls(object *nodes, object *index, object *known, int at, int stop,
                        int32_t *counts, int32_t *needed, int room) {
    object *k[KEY + 1];
    for (int i = 0; i <= KEY; i++) k[i] = PyTuple_GetItem(known, i);
    for (int used = 0; at < stop; at++) {
        object *node = PyList_GetItem(nodes, at), *func, *args, *kwargs;
        counts[at] = -1;
        if (node->type != k[TASK]) continue;
        if (!(func = slot(node, k[FUNC])) || !(args = slot(node, k[ARGS])) ||
            !(kwargs = slot(node, k[KWARGS])))
            return -1;
        ssize_t length = PyTuple_Size(args), found = 0, i = 0;
        if (func == k[FUSED] || PyDict_Size(kwargs) || length > room) continue;
        if (used + length > room) break;
        for (; i < length; i++) {
            object *argument = PyTuple_GetItem(args, i), *kind = argument->type, *key, *number;
            if (kind == k[TASK_REF]) {
                if (!(key = slot(argument, k[KEY]))) return -1;
                if (!(number = PyDict_GetItem(index, key))) break;
                needed[used + found++] = PyLong_AsLong(number);
            } else if (PyType_IsSubtype(kind, k[GRAPH_NODE]) || PyType_IsSubtype(kind, k[TASK_REF]))
                break;
        }
        if (i == length) used += counts[at] = found;
    }
    return at;
}

/* A stable counting sort. `next` comes in as each owner's first place in `places`. */
EXPORTED void sort_by_owner(int edges, const int32_t *owners, int32_t *next, int32_t *places) {
    for (int edge = 0; edge < edges; edge++) places[next[owners[edge]]++] = edge;
}

/* Marks the first edge of each pair. `places` lists them by owner, and `seen` comes in as -1. */
EXPORTED void mark_distinct(int edges, const int32_t *places, const int32_t *owners,
                            const int32_t *needed, int32_t *seen, uint8_t *is_first) {
    for (int at = 0; at < edges; at++) {
        int edge = places[at];
        is_first[edge] = seen[needed[edge]] != owners[edge];
        seen[needed[edge]] = owners[edge];
    }
}

/* Lists nodes depth first, each after its inputs. Returns how many, or -1 for a cycle. `next`
   comes in as a copy of `starts`, and `state` as zeros. */
EXPORTED int walk(const int32_t *starts, const int32_t *needed, int outputs, const int32_t *output,
                  int32_t *next, uint8_t *state, int32_t *stack, int32_t *order) {
    enum { NEW, OPEN, DONE };
    int count = 0;
    for (int each = 0; each < outputs; each++) {
        int depth = 0;
        if (state[output[each]] == NEW) state[stack[depth++] = output[each]] = OPEN;
        while (depth) {
            int node = stack[depth - 1];
            if (next[node] == starts[node + 1]) {
                state[order[count++] = stack[--depth]] = DONE;
                continue;
            }
            int input = needed[next[node]++];
            if (state[input] == OPEN) return -1;
            if (state[input] == NEW) state[stack[depth++] = input] = OPEN;
        }
    }
    return count;
}

/* Each `width` roots make a band, and any other node is in the middle one of its inputs' bands.
   The edges leave out inputs that every worker will have. */
EXPORTED void find_bands(int nodes, const int32_t *order, const int32_t *starts,
                         const int32_t *needed, const uint8_t *popular, int width, int32_t *band) {
    int latest = -1, roots = width;
    for (int at = 0; at < nodes; at++) {
        int node = order[at], count = starts[node + 1] - starts[node], sorted[MOST_COMPARED];
        const int32_t *inputs = needed + starts[node];
        if (popular[node]) { /* its users make a band of their own */
            band[node] = -1 - node;
        } else if (!count) {
            if (roots++ == width) latest++, roots = 1;
            band[node] = latest;
        } else if (count > MOST_COMPARED) {
            band[node] = band[inputs[count / 2]];
        } else {
            for (int i = 0, j; i < count; i++) {
                for (j = i; j && sorted[j - 1] > band[inputs[i]]; j--) sorted[j] = sorted[j - 1];
                sorted[j] = band[inputs[i]];
            }
            band[node] = sorted[count / 2];
        }
    }
}

/* The most edges with `crosses` on any path to each node. */
EXPORTED void find_levels(int nodes, const int32_t *order, const int32_t *starts,
                          const int32_t *needed, const uint8_t *crosses, int32_t *level) {
    for (int at = 0; at < nodes; at++) {
        int node = order[at], most = 0;
        for (int edge = starts[node]; edge < starts[node + 1]; edge++)
            if (level[needed[edge]] + crosses[edge] > most) most = level[needed[edge]] + crosses[edge];
        level[node] = most;
    }
}
