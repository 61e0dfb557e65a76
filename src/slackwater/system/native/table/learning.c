/* The running means and counts that each finished task adds to: of its group and its worker.
 * What follows from them is judged in core/state/speeds.py, and explained there and in needs.py. */
#include <math.h>
#include <string.h>

#include "table.h"

#define NEEDS "core.state.needs"
#define SPEEDS "core.state.speeds"

static double time_worker(Any speeds, Any worker, Any group, double seconds) {
    double longest = REAL(group, longest), usual = REAL(group, seconds);
    double noise = NUMBER(SPEEDS, NOISE_SECONDS);
    if (seconds > longest) SET_REAL(group, longest, seconds);
    if (seconds + usual > 2 * noise && INT(GET(group, report), tasks) >= WHOLE(SPEEDS, LEAST_SIBLINGS)) {
        double times = (seconds + noise) / (usual + noise), pace = times, before = REAL(worker, pace);
        double slow = NUMBER(SPEEDS, SLOW_TASKS) * REAL(speeds, _typical);
        bool is_unheard_of = seconds >= NUMBER(SPEEDS, UNHEARD_OF) * (longest + noise);
        bool is_second = IS(worker, one_slow_task) && times >= slow;
        bool is_first = is_unheard_of && !is_second && before < slow;
        SET(worker, one_slow_task, boolean(is_first));
        if (is_first) CALL(speeds, _name_slow_task, worker, group, real(times));
        if (!is_unheard_of && !is_second) {
            /* A geometric mean, which one ordinary task brings most of the way back. */
            double surprise = MIN(times / before, NUMBER(SPEEDS, MOST_SURPRISE));
            pace = MIN(before * sqrt(sqrt(surprise)), 2 * times);
        }
        SET_REAL(worker, pace, pace);
        SET_REAL(worker, pace_lapses, REAL(GET(speeds, _cluster), now) + 2 * seconds);
        if (GET(worker, slow) != None || pace >= slow) CALL(speeds, _judge_pace, worker);
    }
    return GET(worker, slow) == None ? seconds : seconds / REAL(GET(worker, slow), tasks);
}

NATIVE(Speeds_timed, 3) { return real(time_worker(self, args[0], args[1], as_real(args[2]))); }

bool lags(Any speeds, Any worker) {
    return REAL(worker, pace) >= NUMBER(SPEEDS, LAGGING) * REAL(speeds, _typical);
}

NATIVE(Speeds_lags, 1) { return boolean(lags(self, args[0])); }

static void learn_size(Any group, double seconds, i64 size) {
    Any report = GET(group, report);
    /* Until one has finished, what it knows is an earlier job's, which only shared its name. */
    i64 known = IS(report, tasks) ? INT(group, size) : 0;
    SET_REAL(group, seconds, known ? 0.75 * REAL(group, seconds) + 0.25 * seconds : seconds);
    SET_INT(group, size, MAX(size, known - (known >> 3)));
    ADD(report, runs, 1);
}

enum { RECENT = 32 };
typedef struct { i64 need, if_long; } Need;

static void insert_sorted(i64 *sorted, int count, i64 value) {
    for (; count && sorted[count - 1] > value; count--) sorted[count] = sorted[count - 1];
    sorted[count] = value;
}

static void learn_need(Any needs, i64 need, double seconds) {
    Need recent[RECENT];
    i64 all[RECENT], of_long[RECENT];
    char *earlier;
    ssize_t bytes;
    checked(PyBytes_AsStringAndSize(GET(needs, _recent), &earlier, &bytes));
    int count = MIN((int)(bytes / sizeof(Need)) + 1, RECENT), few = count / MAX(WHOLE(NEEDS, FEW), 2);
    recent[0] = (Need){need, seconds > NUMBER(NEEDS, LONG_SECONDS) ? need : 0};
    memcpy(recent + 1, earlier, (count - 1) * sizeof(Need));
    SET(needs, _recent, own(PyBytes_FromStringAndSize((char *)recent, count * sizeof(Need))));
    for (int at = 0; at < count; at++)
        insert_sorted(all, at, recent[at].need), insert_sorted(of_long, at, recent[at].if_long);
    i64 most = INT(needs, most);
    SET_INT(needs, most, MAX(need, most - (most + 255) / 256));
    double bound = NUMBER(NEEDS, ALIKE) * MAX(all[few], of_long[count - 1 - few]);
    while (count > 1 && all[count - 1] > bound) count--;
    SET_INT(needs, usual, all[count - 1]);
}

NATIVE(Needs_learn, 2) { return learn_need(self, as_int(args[0]), as_real(args[1])), None; }

void learn_from(Any cluster, Task *task, Any worker, Any done) {
    Any group = task->group, report = GET(group, report), needs = GET(group, needs);
    Any totals = GET(cluster, totals);
    double seconds = REAL(done, seconds);
    i64 scratch = INT(done, scratch), restarts = INT(done, restarts);
    learn_size(group, time_worker(GET(cluster, speeds), worker, group, seconds), INT(done, size));
    if (scratch || IS(needs, most)) learn_need(needs, scratch, seconds);
    if (IS(done, writes_inputs)) SET(group, writes_inputs, True);
    ADD(report, tasks, task->steps), ADD(totals, tasks_finished, task->steps);
    SET_REAL(report, seconds, REAL(report, seconds) + seconds);
    if (restarts) ADD(report, restarts, restarts), ADD(totals, tasks_restarted, restarts);
    if (task->made) ADD(report, recomputed, task->steps), ADD(totals, tasks_recomputed, task->steps);
}
