/* Holds a task still while its worker's lease has lapsed, until it is renewed in time or the
 * guard kills the task, which may be started elsewhere.
 *
 * The guard stops the whole tree from outside. But the guard may have been frozen too, and thaw
 * later than the task. So each thread of a task process has a timer that rings when the lease ends,
 * and the kernel runs its handler before any more of that thread. The trimmer moves the timers on,
 * so that none cuts a healthy task's sleep short. A task's children have no such thread: they look
 * at the lease on SIGCONT, and at each tick of processor time.
 */
#include "gate.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <signal.h>
#include <time.h>

#define LOOK_NS 200000000 /* between the trimmer's looks, and between rings once it is late */

struct alarm { struct alarm *next, **back; int timer; };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static struct alarm *alarms;
static PER_THREAD struct alarm own;
static int64_t set_for; /* 0 between tasks */

static int64_t lapsed_for(struct page *tree) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000 - tree->lease;
}

int must_hold(struct page *tree) { return tree->fenced && lapsed_for(tree) >= 0; }
int must_end(struct page *tree) { return tree->fenced && lapsed_for(tree) > tree->longest_hold; }

static void await_renewal(void) {
    int saved = errno;
    for (int32_t answers; answers = page->answers, lapsed_for(page) >= 0 && !page->closed;) {
        if (syscall(SYS_faccessat, AT_FDCWD, page->bell, F_OK) && errno == ENOENT && !page->closed)
            kill(getpid(), SIGKILL); /* the worker is gone, so no renewal will come */
        syscall(SYS_futex, &page->answers, FUTEX_WAIT, answers, &(struct timespec){0, LOOK_NS});
    }
    errno = saved;
}

/* Safe in a signal handler. `number` is 0 if no call can have been cut short for this. */
void obey_lease(int number) {
    if (!has_libc()) return;
    handled += number != 0;
    if (page && page->fenced) await_renewal();
}

static void set(struct alarm *alarm) {
    struct itimerspec when = {{0, LOOK_NS}, {set_for / 1000000, set_for % 1000000 * 1000}};
    syscall(SYS_timer_settime, alarm->timer, TIMER_ABSTIME, &when, NULL);
}

/* Returns for how long the caller may sleep before it calls again, or NULL if until it is woken. */
const struct timespec *follow_lease(void) {
    static const struct timespec soon = {0, LOOK_NS};
    pthread_mutex_lock(&lock);
    int64_t until = page->fenced ? page->lease : 0;
    if (until != set_for) {
        set_for = until;
        for (struct alarm *each = alarms; each; each = each->next) set(each);
    }
    pthread_mutex_unlock(&lock);
    return until ? &soon : NULL;
}

void add_alarm(void) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = TICK};
    event._sigev_un._tid = syscall(SYS_gettid);
    if (own.back || syscall(SYS_timer_create, CLOCK_BOOTTIME, &event, &own.timer)) return;
    pthread_mutex_lock(&lock);
    own.next = alarms, own.back = &alarms;
    if (alarms) alarms->back = &own.next;
    alarms = &own;
    set(&own);
    pthread_mutex_unlock(&lock);
}

void remove_alarm(void) {
    if (!own.back) return;
    pthread_mutex_lock(&lock);
    if ((*own.back = own.next)) own.next->back = own.back;
    own.back = NULL;
    pthread_mutex_unlock(&lock);
    syscall(SYS_timer_delete, own.timer);
}

/* In a process that has just been forked or attached. A fork inherits no timer. */
void start_obeying(void) {
    struct sigaction old, action = {.sa_flags = SA_RESTART | SA_ONSTACK};
    lock = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER;
    alarms = NULL, own.back = NULL, set_for = 0;
    action.sa_handler = is_root ? SIG_DFL : obey_lease;
    sigaction(SIGCONT, NULL, &old);
    if (old.sa_handler == SIG_DFL || old.sa_handler == obey_lease) sigaction(SIGCONT, &action, NULL);
    if (is_root) add_alarm();
    obey_lease(0);
}

/* Comes before any of a task's code. `slackwater_rest` ends what it begins. */
EXPORT void slackwater_begin_task(void) {
    await_renewal(); /* first, so that the guard does not stop a process for one round trip */
    count_files_from_now();
    time_task();
    pace_all();
    page->fenced = 1;
    pthread_mutex_lock(&lock);
    int is_followed = set_for != 0;
    pthread_mutex_unlock(&lock);
    if (!is_followed) {
        follow_lease();
        page->trims++;
        syscall(SYS_futex, &page->trims, FUTEX_WAKE, 1);
    }
    obey_lease(0);
}

/* For a task that will do nothing more but talk to the scheduler. */
EXPORT void slackwater_leave_lease(void) { page->fenced = 0; }
