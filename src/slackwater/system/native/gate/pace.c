/* Checks threads whose page faults are not counted by the wall clock, while the worker asks for that.
 *
 * A tick of CPU time is raised only when its thread next has a core, so each thread of a crowd can
 * fill for a whole turn first. A signal of the wall clock is already pending by then. So all threads
 * together fill for at most one period on each core, whoever else is late.
 * The period is from runtime/worker/crowds.py. See journal/counting-page-faults.md.
 */
#include "gate.h"

#include <errno.h>
#include <signal.h>
#include <string.h>

#define MOST_PACED 4096

enum state { FREE, OFF, SETTING, SET, RESTING };
static struct pacer { _Atomic int state; int timer; } pacers[MOST_PACED];
static cell count;
static PER_THREAD struct pacer *own;
static PER_THREAD volatile int sets; /* so a handler that interrupts that must not wait for it */

static int moves(struct pacer *pacer, int from, int to) {
    return pacer->state == from && atomic_compare_exchange_strong(&pacer->state, &from, to);
}

static void ring_in(struct pacer *pacer, int64_t microseconds) {
    syscall(SYS_timer_settime, pacer->timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000 * microseconds}, NULL);
}

static void set(struct pacer *pacer) {
    int64_t period = page->in_task ? page->pace : 0;
    sets++;
    if (period && moves(pacer, OFF, SETTING))
        ring_in(pacer, period), moves(pacer, SETTING, SET); /* unless it has rung already */
    sets--;
}

void pace_all(void) {
    for (int at = 0; page->pace && at < count; at++) set(&pacers[at]);
}

void start_pacing(void) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = UNBLOCKABLE, .sigev_value.sival_int = PACE};
    event._sigev_un._tid = syscall(SYS_gettid);
    for (int64_t at = 0, known; !own && at < MOST_PACED; at++) {
        if (!moves(&pacers[at], FREE, RESTING)) continue;
        if (!take_fault_signal() || syscall(SYS_timer_create, CLOCK_MONOTONIC, &event, &pacers[at].timer))
            return (void)(pacers[at].state = FREE);
        own = &pacers[at], own->state = OFF;
        while ((known = count) <= at) atomic_compare_exchange_weak(&count, &known, at + 1);
    }
}

void stop_pacing(void) {
    struct pacer *ended = own;
    if (!ended) return;
    rest_pace();
    own = NULL;
    syscall(SYS_timer_delete, ended->timer);
    ended->state = FREE;
}

/* A fork inherits no timer. */
void forget_pacing(void) { memset(pacers, 0, count * sizeof *pacers), own = NULL, count = 0; }

/* Before a wait that a signal would cut short, or keep from ever timing out. */
void rest_pace(void) {
    while (own && !sets && own->state != RESTING && !moves(own, OFF, RESTING))
        if (moves(own, SET, RESTING)) ring_in(own, 0);
        else syscall(SYS_sched_yield); /* to a thread that is setting it */
}

/* After such a wait. */
void resume_pace(void) {
    if (!own || own->state != RESTING) return;
    int saved = errno;
    if (page->pace) on_tick(0);
    if (moves(own, RESTING, OFF)) set(own);
    errno = saved;
}

/* In the handler. `number` is as for `obey_lease`. */
void on_pace(int number) {
    int saved = errno, is_due = own && (moves(own, SET, RESTING) || moves(own, SETTING, RESTING));
    on_tick(number);
    if (is_due && moves(own, RESTING, OFF)) set(own);
    errno = saved;
}
