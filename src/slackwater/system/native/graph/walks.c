/* Walks over a numbered graph: see graph/native.py. */

#include <stdint.h>

#define EXPORTED __attribute__((visibility("default")))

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
