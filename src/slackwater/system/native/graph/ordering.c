/* The walk that graph/ordering.py describes, and whose choices it makes. */

#include <stdint.h>

#define EXPORTED __attribute__((visibility("default")))

enum { NEW, OPEN, DONE };

struct walk {
    const int32_t *starts, *needed, *user_starts, *users;
    int32_t *cursor; /* each node's inputs before this one are done */
    int32_t *pending, *result, done;
    uint8_t *state;
};

static int is_ready(struct walk *walk, int node) {
    int at = walk->cursor[node], end = walk->starts[node + 1];
    while (at < end && walk->state[walk->needed[at]] == DONE) at++;
    return (walk->cursor[node] = at) == end;
}

/* Runs those of the first `count` pending that are ready, last first, and what that makes ready. */
static void take(struct walk *walk, int count) {
    while (count) {
        int node = walk->pending[--count];
        if (walk->state[node] == DONE || !is_ready(walk, node)) continue;
        walk->state[node] = DONE;
        walk->result[walk->done++] = node;
        for (int at = walk->user_starts[node + 1]; at-- > walk->user_starts[node];)
            walk->pending[count++] = walk->users[at];
    }
}

/* Runs `goal` and what it still needs, unless that is more than `most` tasks, or is under way. */
static void detour(struct walk *walk, int goal, int most) {
    int32_t path[most + 1], stack[most + 1], length = 0, height = 0;
    stack[height++] = goal;
    while (height) {
        int node = stack[height - 1], at = walk->cursor[node], end = walk->starts[node + 1];
        if (length + height + end - at > most) return;
        for (; at < end; at++) {
            int other = walk->needed[at], found = 0;
            if (walk->state[other] == OPEN) return;
            if (walk->state[other] == DONE) continue;
            while (found < length && path[found] != other) found++;
            if (found == length) break;
        }
        if (at < end) stack[height++] = walk->needed[at];
        else path[length++] = stack[--height];
    }
    for (int at = 0; at < length; at++) walk->pending[at] = path[length - 1 - at];
    take(walk, length);
}

/* Returns how many nodes `result` has. `pending` has room for every user, and a detour. */
EXPORTED int walk_in_order(int count, const int32_t *outputs, const int32_t *starts,
                           const int32_t *needed, const int32_t *user_starts, const int32_t *users,
                           const uint8_t *leads, int detour_tasks, int32_t *cursor, uint8_t *state,
                           int32_t *stack, int32_t *pending, int32_t *result) {
    struct walk walk = {starts, needed, user_starts, users, cursor, pending, result, 0, state};
    for (int output = 0; output < count; output++) {
        int height = 0;
        stack[height++] = outputs[output];
        while (height) {
            int node = stack[height - 1];
            if (state[node] == DONE) {
                height--;
            } else if (!is_ready(&walk, node)) {
                state[node] = OPEN;
                stack[height++] = needed[cursor[node]];
            } else {
                pending[0] = node;
                take(&walk, 1);
                for (int at = user_starts[node]; leads[node] && at < user_starts[node + 1]; at++)
                    if (state[users[at]] == NEW) detour(&walk, users[at], detour_tasks);
            }
        }
    }
    return walk.done;
}

/* The longest path from each node back to a root. Returns how many nodes no cycle holds up. */
EXPORTED int find_depths(int nodes, const int32_t *starts, const int32_t *users, int32_t *waiting,
                         int32_t *ready, int32_t *depth) {
    int count = 0;
    for (int node = 0; node < nodes; node++)
        if (!waiting[node]) ready[count++] = node;
    for (int next = 0; next < count; next++) { /* a level at a time */
        int node = ready[next];
        for (int at = starts[node]; at < starts[node + 1]; at++) {
            if (--waiting[users[at]]) continue;
            depth[users[at]] = depth[node] + 1;
            ready[count++] = users[at];
        }
    }
    return count;
}
