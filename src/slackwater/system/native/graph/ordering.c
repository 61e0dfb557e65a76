/* The walk that graph/ordering.py describes, and whose choices it makes. */

#include <stdint.h>

#define EXPORTED __attribute__((visibility("default")))

#define MOST_UNDONE 512 /* moves of a cursor; a detour that leads to more is kept */

enum { NEW, OPEN, DONE };

struct walk {
    const int32_t *starts, *needed, *user_starts, *users;
    int32_t *cursor; /* each node's inputs before this one are done */
    int32_t *pending, *result, done;
    int32_t ended; /* of those done, how many the main walk was waiting for */
    uint8_t *state;
    const float *sizes;
    int32_t *users_left, counted; /* as of so many of `result` */
    int32_t moves, moved[MOST_UNDONE][2]; /* since a detour began: each node, and its cursor before */
};

static int is_ready(struct walk *walk, int node) {
    int at = walk->cursor[node], end = walk->starts[node + 1];
    while (at < end && walk->state[walk->needed[at]] == DONE) at++;
    if (at != walk->cursor[node] && walk->moves < MOST_UNDONE) {
        walk->moved[walk->moves][0] = node;
        walk->moved[walk->moves++][1] = walk->cursor[node];
    }
    return (walk->cursor[node] = at) == end;
}

/* Runs those of the first `count` pending that are ready, last first, and what that makes ready. */
static void take(struct walk *walk, int count) {
    while (count) {
        int node = walk->pending[--count];
        if (walk->state[node] == DONE || !is_ready(walk, node)) continue;
        walk->ended += walk->state[node] == OPEN;
        walk->state[node] = DONE;
        walk->result[walk->done++] = node;
        for (int at = walk->user_starts[node + 1]; at-- > walk->user_starts[node];)
            walk->pending[count++] = walk->users[at];
    }
}

/* The bytes that have been made since the last call, less those that have been let go. */
static double growth(struct walk *walk) {
    double bytes = 0;
    while (walk->counted < walk->done) {
        int node = walk->result[walk->counted++];
        bytes += walk->sizes[node];
        for (int at = walk->starts[node]; at < walk->starts[node + 1]; at++)
            if (!--walk->users_left[walk->needed[at]]) bytes -= walk->sizes[walk->needed[at]];
    }
    return bytes;
}

static void undo(struct walk *walk, int done) {
    while (walk->done > done) {
        int node = walk->result[walk->counted = --walk->done];
        walk->state[node] = NEW;
        for (int at = walk->starts[node]; at < walk->starts[node + 1]; at++)
            walk->users_left[walk->needed[at]]++;
    }
    for (int at = walk->moves; at--;) walk->cursor[walk->moved[at][0]] = walk->moved[at][1];
}

/* Runs `goal` and what it still needs, unless that is more than `most` tasks, or is under way, or
   both its result and what it adds to all that is kept are known to pass `most_bytes`. */
static void detour(struct walk *walk, int goal, int most, float most_bytes) {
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
    growth(walk);
    int done = walk->done, ended = walk->ended;
    walk->moves = 0;
    take(walk, length);
    int can_undo = walk->moves < MOST_UNDONE && walk->ended == ended;
    if (growth(walk) > most_bytes && walk->sizes[goal] > most_bytes && can_undo) undo(walk, done);
}

/* Returns how many nodes `result` has. `pending` has room for every user, and a detour. */
EXPORTED int walk_in_order(int count, const int32_t *outputs, const int32_t *starts,
                           const int32_t *needed, const int32_t *user_starts, const int32_t *users,
                           const uint8_t *leads, int detour_tasks, const float *sizes,
                           const float *limits, int32_t *users_left, int32_t *cursor, uint8_t *state,
                           int32_t *stack, int32_t *pending, int32_t *result) {
    struct walk walk = {starts, needed, user_starts, users, cursor, pending, result,
                        .state = state, .sizes = sizes, .users_left = users_left};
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
                    if (state[users[at]] == NEW) detour(&walk, users[at], detour_tasks, limits[node]);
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
