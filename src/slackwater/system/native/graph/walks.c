/* Walks over a numbered graph: see graph/native.py. */

#include <stdint.h>

#define EXPORTED __attribute__((visibility("default")))
#define MOST_COMPARED 32 /* inputs whose bands are sorted to find the middle one */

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
