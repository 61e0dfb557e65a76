/* Notes that a task may have left something to tidy, so that a short one needs no system call.
 *
 * Each measurement leaves a trace too, and so does half a millisecond of tasks. That covers what
 * is touched with no call, and soon catches a call that bypasses libc.
 */
#include "gate.h"

#include <errno.h>
#include <sys/time.h>

#define UNSEEN_US 500 /* in which a task can fill the 1 MiB that an idle process has to spare */

static _Atomic int traces = TO_TIDY | TO_MEASURE;
static int64_t began, unseen;

void leave_trace(void) { traces = TO_TIDY | TO_MEASURE; }

int take_trace(int kind) { return traces & kind && atomic_fetch_and(&traces, ~kind); }

void time_task(void) { began = now_us(); }

/* Comes after a task's own code. */
EXPORT int slackwater_left_traces(void) {
    if ((unseen += now_us() - began + 1) >= UNSEEN_US) leave_trace();
    if (!take_trace(TO_TIDY)) return 0;
    traces |= TO_MEASURE;
    unseen = 0;
    return 1;
}

EXPORT int setitimer(__itimer_which_t which, const struct itimerval *next, struct itimerval *old) {
    if (next && timerisset(&next->it_value)) leave_trace();
    return NEXT(setitimer)(which, next, old);
}
EXPORT unsigned alarm(unsigned seconds) { return leave_trace(), NEXT(alarm)(seconds); }
EXPORT useconds_t ualarm(useconds_t first, useconds_t gap) {
    return leave_trace(), NEXT(ualarm)(first, gap);
}

/* glibc has had these since 2.34. `close` and `fclose` are in files.c. */
EXPORT int close_range(unsigned first, unsigned last, int flags) {
    __auto_type own = NEXT(close_range);
    return leave_trace(), own ? own(first, last, flags) : (errno = ENOSYS, -1);
}
EXPORT void closefrom(int first) { leave_trace(), NEXT(closefrom)(first); }
