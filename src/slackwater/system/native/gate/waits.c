/* libc's waits that any signal handler would cut short, whatever its flags.
 *
 * The gate's own signals are blocked meanwhile, since a waiting thread does no harm. Their handlers
 * run as the wait ends, and so before any more of the task.
 */
#undef _FORTIFY_SOURCE /* which would define some of these inline */
#include "gate.h"

#include <errno.h>
#include <poll.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/select.h>

int __poll_chk(struct pollfd *files, nfds_t count, int milliseconds, size_t room);

static sigset_t *with_own_signals(sigset_t *set) {
    struct sigaction resuming;
    if (page) sigaddset(set, TICK);
    if (page && !is_root && !sigaction(SIGCONT, NULL, &resuming) && resuming.sa_handler == obey_lease)
        sigaddset(set, SIGCONT);
    return set;
}

#define UNDISTURBED(call) \
    sigset_t own, before; \
    sigemptyset(&own); \
    pthread_sigmask(SIG_BLOCK, with_own_signals(&own), &before); \
    rest_pace(); \
    __auto_type outcome = call; \
    resume_pace(); \
    int saved = errno; \
    pthread_sigmask(SIG_SETMASK, &before, NULL); \
    errno = saved; \
    return outcome

/* For a call that takes the mask to wait under, or NULL. */
#define WIDENED(mask) ((mask) ? with_own_signals((sigset_t[]){*(mask)}) : NULL)

EXPORT unsigned sleep(unsigned seconds) { UNDISTURBED(NEXT(sleep)(seconds)); }
EXPORT int usleep(useconds_t length) { UNDISTURBED(NEXT(usleep)(length)); }
EXPORT int pause(void) { UNDISTURBED(NEXT(pause)()); }
EXPORT int nanosleep(const struct timespec *length, struct timespec *left) {
    UNDISTURBED(NEXT(nanosleep)(length, left));
}
EXPORT int clock_nanosleep(clockid_t clock, int flags, const struct timespec *length,
                           struct timespec *left) {
    UNDISTURBED(NEXT(clock_nanosleep)(clock, flags, length, left));
}
EXPORT int sem_timedwait(sem_t *semaphore, const struct timespec *until) {
    UNDISTURBED(NEXT(sem_timedwait)(semaphore, until));
}
EXPORT int poll(struct pollfd *files, nfds_t count, int milliseconds) {
    UNDISTURBED(NEXT(poll)(files, count, milliseconds));
}
EXPORT int __poll_chk(struct pollfd *files, nfds_t count, int milliseconds, size_t room) {
    UNDISTURBED(NEXT(__poll_chk)(files, count, milliseconds, room));
}
EXPORT int ppoll(struct pollfd *files, nfds_t count, const struct timespec *length,
                 const sigset_t *mask) {
    UNDISTURBED(NEXT(ppoll)(files, count, length, WIDENED(mask)));
}
EXPORT int select(int count, fd_set *read, fd_set *write, fd_set *failed, struct timeval *length) {
    UNDISTURBED(NEXT(select)(count, read, write, failed, length));
}
EXPORT int pselect(int count, fd_set *read, fd_set *write, fd_set *failed,
                   const struct timespec *length, const sigset_t *mask) {
    UNDISTURBED(NEXT(pselect)(count, read, write, failed, length, WIDENED(mask)));
}
