/* Walks over a numbered graph: see graph/native.py. */

#include "objects.h"

struct buffer { /* Py_buffer */
    void *items;
    object *owner;
    ssize_t bytes, width;
    int is_read_only, dimensions;
    void *others[5];
};
#define CONTIGUOUS 8 /* PyBUF_ND */
int PyObject_GetBuffer(object *, struct buffer *, int);
void PyBuffer_Release(struct buffer *), PyErr_SetString(object *, const char *);
extern object *PyExc_IndexError;

/* 0 if a number is out of range. */
static inline int pick_items(const struct buffer *values, const struct buffer *numbers,
                             char *restrict picked, size_t width) {
    const uint32_t *number = numbers->items, *end = number + numbers->bytes / 4;
    const char *items = values->items;
    for (size_t count = values->bytes / width; number < end && *number < count; picked += width)
        memcpy(picked, items + *number++ * width, width);
    return number == end;
}

/* pick(values, numbers, an array like `values` with room for each number's) */
static object *pick(object *self, object **given, ssize_t count) {
    struct buffer arrays[3], *values = arrays, *numbers = arrays + 1;
    int opened = 0, is_done = 0;
    while (opened < 3 && !PyObject_GetBuffer(given[opened], arrays + opened, CONTIGUOUS)) opened++;
    if (opened == 3 && numbers->width == 4) { /* with a fixed width, a copy is one instruction */
        if (values->width == 1) is_done = pick_items(values, numbers, arrays[2].items, 1);
        if (values->width == 4) is_done = pick_items(values, numbers, arrays[2].items, 4);
        if (values->width == 8) is_done = pick_items(values, numbers, arrays[2].items, 8);
    }
    if (opened == 3 && !is_done)
        PyErr_SetString(PyExc_IndexError, "a number is out of range, or an array of the wrong type");
    while (opened) PyBuffer_Release(arrays + --opened);
    return is_done ? Py_NewRef(given[2]) : 0;
}

BUILTIN(pick);

/* A stable counting sort. `next` comes in as each owner's first place in `places`. */
EXPORTED void sort_by_owner(int edges, const int32_t *owners, int32_t *next, int32_t *places) {
    for (int edge = 0; edge < edges; edge++) places[next[owners[edge]]++] = edge;
}

/* The same sort, of the edges themselves. */
EXPORTED void sort_edges(int edges, const int32_t *owners, const int32_t *needed, int32_t *next,
                         int32_t *sorted_owners, int32_t *sorted_needed) {
    for (int edge = 0; edge < edges; edge++) {
        int place = next[owners[edge]]++;
        sorted_owners[place] = owners[edge];
        sorted_needed[place] = needed[edge];
    }
}

/* Marks the first edge of each pair. `seen` comes in as -1. `places` lists the edges by owner, or
   is NULL if each owner's are together. */
EXPORTED void mark_distinct(int edges, const int32_t *places, const int32_t *owners,
                            const int32_t *needed, int32_t *seen, uint8_t *is_first) {
    for (int at = 0; at < edges; at++) {
        int edge = places ? places[at] : at;
        is_first[edge] = seen[needed[edge]] != owners[edge];
        seen[needed[edge]] = owners[edge];
    }
}

/* Writes each node's number as often as its count. */
EXPORTED void repeat_each(int nodes, const int32_t *counts, int32_t *owners) {
    for (int node = 0; node < nodes; node++)
        for (int left = counts[node]; left > 0; left--) *owners++ = node;
}

/* Marks what `outputs` need. Each owner's edges are together. `first` comes in as `edges`. */
EXPORTED void mark_needed(int count, const int32_t *outputs, int edges, const int32_t *owners,
                          const int32_t *needed, int32_t *first, int32_t *stack, uint8_t *live) {
    for (int edge = edges; edge--;) first[owners[edge]] = edge;
    int height = 0;
    for (int at = 0; at < count; at++)
        if (!live[outputs[at]]) live[stack[height++] = outputs[at]] = 1;
    while (height) {
        int node = stack[--height];
        for (int edge = first[node]; edge < edges && owners[edge] == node; edge++)
            if (!live[needed[edge]]) live[stack[height++] = needed[edge]] = 1;
    }
}

/* Turns each node's successor into the end of its path. `distance` comes in as UNSEEN. */
EXPORTED void find_ends(int nodes, int32_t *end, int32_t *distance, int32_t *path) {
    enum { UNSEEN = -1, ON_PATH = -2 };
    for (int start = 0; start < nodes; start++) {
        int node = start, length = 0;
        for (; distance[node] == UNSEEN; node = end[node]) distance[path[length++] = node] = ON_PATH;
        int last = end[node], steps = distance[node] == ON_PATH ? -1 : distance[node];
        while (length--) end[path[length]] = last, distance[path[length]] = ++steps;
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

EXPORTED void count_each(int count, const int32_t *numbers, int32_t *counts) {
    for (int at = 0; at < count; at++) counts[numbers[at]]++;
}

/* The outputs have room for one more than are chosen, so the loop needs no branch. */
EXPORTED void keep_chosen(int edges, const uint8_t *chosen, const int32_t *owners,
                          const int32_t *needed, int32_t *kept_owners, int32_t *kept_needed) {
    for (int edge = 0, kept = 0; edge < edges; kept += chosen[edge++] != 0) {
        kept_owners[kept] = owners[edge];
        kept_needed[kept] = needed[edge];
    }
}
