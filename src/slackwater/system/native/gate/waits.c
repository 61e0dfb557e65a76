/* libc's waits that any signal handler would cut short, whatever its flags.
 *
 * The gate's own signals are held back meanwhile, since a waiting thread does no harm. Their handlers
 * run as the wait ends, and so before any more of the task. Only parking can't be put off, so a wait
 * that nothing else has ended goes on for the rest of its time.
 */
#undef _FORTIFY_SOURCE /* which would define some of these inline */
#include "gate.h"

#include <errno.h>
#include <poll.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/msg.h>
#include <sys/select.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/ucontext.h>

int __poll_chk(struct pollfd *files, nfds_t count, int milliseconds, size_t room);

enum ender { NOTHING, PARKING, TASK }; /* the last is a signal that the task handles */
static PER_THREAD volatile enum ender ender;

/* Whether this handler is the first to run since a call gave EINTR. */
static int has_ended_call(const mcontext_t *saved) {
#ifdef __x86_64__
    const unsigned char *next = (const unsigned char *)saved->gregs[REG_RIP];
    return saved->gregs[REG_RAX] == -EINTR && next[-2] == 0x0f && next[-1] == 0x05; /* syscall */
#else
    return (int64_t)saved->regs[0] == -EINTR && ((const uint32_t *)saved->pc)[-1] == 0xd4000001; /* svc 0 */
#endif
}

/* In the handler, which has blocked all signals. One that the task has been sent meanwhile ends the wait. */
void note_parking(const void *context) {
    const ucontext_t *saved = context;
    struct sigaction action;
    sigset_t pending;
    if (ender == TASK || !has_ended_call(&saved->uc_mcontext) || sigpending(&pending)) return;
    ender = PARKING;
    for (int number = 1; number < NSIG; number++)
        if (sigismember(&pending, number) == 1 && !sigismember(&saved->uc_sigmask, number) &&
            !sigaction(number, NULL, &action) && action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN)
            ender = TASK;
}

static sigset_t *with_own_signals(sigset_t *set) {
    struct sigaction resuming;
    if (page) sigaddset(set, TICK);
    if (page && !is_root && !sigaction(SIGCONT, NULL, &resuming) && resuming.sa_handler == obey_lease)
        sigaddset(set, SIGCONT);
    return set;
}

/* `call` may use `spent`, the microseconds that it has waited so far. `is_cut` may use `outcome`. */
#define UNDISTURBED_IF(is_cut, call) \
    sigset_t own, before; \
    sigemptyset(&own); \
    pthread_sigmask(SIG_BLOCK, with_own_signals(&own), &before); \
    rest_pace(); \
    int64_t began = now_us(), spent __attribute__((unused)) = 0; \
    int first_errno = errno; \
    __typeof__(call) outcome; \
    while (ender = NOTHING, outcome = call, (is_cut) && ender == PARKING) \
        spent = now_us() - began, errno = first_errno; \
    ender = TASK; /* for a wait that the task's handler, which made this one, has interrupted */ \
    resume_pace(); \
    int saved = errno; \
    pthread_sigmask(SIG_SETMASK, &before, NULL); \
    errno = saved; \
    return outcome
#define UNDISTURBED(call) UNDISTURBED_IF(outcome == -1 && errno == EINTR, call)

/* For a call that takes the mask to wait under, or NULL. */
#define WIDENED(mask) ((mask) ? with_own_signals((sigset_t[]){*(mask)}) : NULL)

static struct timespec less(struct timespec length, int64_t spent) {
    length.tv_sec -= spent / 1000000, length.tv_nsec -= spent % 1000000 * 1000;
    if (length.tv_nsec < 0) length.tv_sec--, length.tv_nsec += 1000000000;
    return length.tv_sec < 0 ? (struct timespec){0} : length;
}

#define REST(length) (spent && (length) ? (struct timespec[]){less(*(length), spent)} : (length))
#define REST_MS(length) ((length) < 0 ? (length) : (int)MAX((length) - spent / 1000, 0))

EXPORT int nanosleep(const struct timespec *length, struct timespec *left) {
    struct timespec whole = length ? *length : (struct timespec){0}; /* as `left` may be the same */
    if (length) length = &whole;
    UNDISTURBED(NEXT(nanosleep)(REST(length), left));
}
EXPORT int clock_nanosleep(clockid_t clock, int flags, const struct timespec *length, struct timespec *left) {
    struct timespec whole = length ? *length : (struct timespec){0};
    if (length) length = &whole;
    UNDISTURBED_IF(outcome == EINTR,
                   NEXT(clock_nanosleep)(clock, flags, flags & TIMER_ABSTIME ? length : REST(length), left));
}
EXPORT unsigned sleep(unsigned seconds) {
    struct timespec length = {seconds};
    return nanosleep(&length, &length) ? length.tv_sec : 0;
}
EXPORT int usleep(useconds_t length) {
    return nanosleep(&(struct timespec){length / 1000000, length % 1000000 * 1000}, NULL);
}
EXPORT int pause(void) { UNDISTURBED(NEXT(pause)()); }

EXPORT int poll(struct pollfd *files, nfds_t count, int milliseconds) {
    UNDISTURBED(NEXT(poll)(files, count, REST_MS(milliseconds)));
}
EXPORT int __poll_chk(struct pollfd *files, nfds_t count, int milliseconds, size_t room) {
    UNDISTURBED(NEXT(__poll_chk)(files, count, REST_MS(milliseconds), room));
}
EXPORT int ppoll(struct pollfd *files, nfds_t count, const struct timespec *length, const sigset_t *mask) {
    UNDISTURBED(NEXT(ppoll)(files, count, REST(length), WIDENED(mask)));
}
EXPORT int select(int count, fd_set *read, fd_set *write, fd_set *failed, struct timeval *length) {
    UNDISTURBED(NEXT(select)(count, read, write, failed, length)); /* which leaves the rest in `length` */
}
EXPORT int pselect(int count, fd_set *read, fd_set *write, fd_set *failed, const struct timespec *length,
                   const sigset_t *mask) {
    UNDISTURBED(NEXT(pselect)(count, read, write, failed, REST(length), WIDENED(mask)));
}
EXPORT int epoll_pwait(int epoll, struct epoll_event *events, int most, int milliseconds, const sigset_t *mask) {
    if (!milliseconds) return NEXT(epoll_pwait)(epoll, events, most, 0, mask); /* as a busy loop often does */
    UNDISTURBED(NEXT(epoll_pwait)(epoll, events, most, REST_MS(milliseconds), WIDENED(mask)));
}
EXPORT int epoll_wait(int epoll, struct epoll_event *events, int most, int milliseconds) {
    return epoll_pwait(epoll, events, most, milliseconds, NULL);
}

EXPORT int sigsuspend(const sigset_t *mask) { UNDISTURBED(NEXT(sigsuspend)(WIDENED(mask))); }
EXPORT int sigtimedwait(const sigset_t *wanted, siginfo_t *cause, const struct timespec *length) {
    UNDISTURBED(NEXT(sigtimedwait)(wanted, cause, REST(length)));
}
EXPORT int sigwaitinfo(const sigset_t *wanted, siginfo_t *cause) { return sigtimedwait(wanted, cause, NULL); }

EXPORT int sem_timedwait(sem_t *semaphore, const struct timespec *until) {
    UNDISTURBED(NEXT(sem_timedwait)(semaphore, until));
}
EXPORT int semtimedop(int set, struct sembuf *steps, size_t count, const struct timespec *length) {
    UNDISTURBED(NEXT(semtimedop)(set, steps, count, REST(length)));
}
EXPORT int semop(int set, struct sembuf *steps, size_t count) { return semtimedop(set, steps, count, NULL); }
EXPORT int msgsnd(int queue, const void *message, size_t size, int flags) {
    UNDISTURBED(NEXT(msgsnd)(queue, message, size, flags));
}
EXPORT ssize_t msgrcv(int queue, void *message, size_t room, long type, int flags) {
    UNDISTURBED(NEXT(msgrcv)(queue, message, room, type, flags));
}

/* SA_RESTART restarts a call on a socket, unless it has one of these. Leaves errno as it was. */
int has_timeout(int socket) {
    struct timeval in = {0}, out = {0};
    int saved = errno;
    getsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &in, &(socklen_t){sizeof in});
    getsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &out, &(socklen_t){sizeof out});
    return errno = saved, timerisset(&in) || timerisset(&out);
}

EXPORT int accept4(int listener, __SOCKADDR_ARG address, socklen_t *size, int flags) {
    if (!has_timeout(listener)) return NEXT(accept4)(listener, address, size, flags);
    UNDISTURBED(NEXT(accept4)(listener, address, size, flags));
}

int await_connection(int socket, const struct sockaddr *address, socklen_t size) {
    if (!has_timeout(socket)) return NEXT(connect)(socket, address, size);
    UNDISTURBED(NEXT(connect)(socket, address, size));
}
