/* libc's ways to take memory, each of which returns only once there is room.
 *
 * A block is allocated first and settled afterwards, while it is still untouched. Pages that are
 * touched with no call (stacks, allocators' reserves, copies on write) are caught by a timer on
 * each thread's CPU time, which a busy machine can't delay.
 */
#include "gate.h"

#include <errno.h>
#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <time.h>

#define TICK SIGURG            /* ignored by default, and next to unused */
#define BATCH (64 << 10)       /* of credit, that a thread takes at once */
#define MOST_COPIED (32 * MIB) /* realloc remaps a larger block, unless it is in the heap */

static PER_THREAD size_t batch, written;
static PER_THREAD int timer;
PER_THREAD int resolving;
static pthread_key_t ending;

/* A child is not refused, as the task could take its failure for an answer. Its task is ended. */
static int is_refused(size_t size) {
    if (!is_root || size <= (size_t)page->largest) return 0;
    page->refused = 1;
    errno = ENOMEM;
    return 1;
}

static void pay(int64_t size, void *block) {
    int64_t fresh = take_from_heap(block, size);
    if (block && (credit -= fresh + BATCH) < 0) settle(fresh, 0);
    arriving -= size;
    batch = BATCH;
}

#define ALLOCATE(size, call, refusal, block) \
    if (size <= batch) return batch -= size, call; \
    if (is_refused(size)) return refusal; \
    arriving += size; \
    __auto_type outcome = call; \
    pay(size, block); \
    return outcome

EXPORT void *malloc(size_t size) { ALLOCATE(size, NEXT(malloc)(size), NULL, outcome); }
EXPORT void *memalign(size_t by, size_t size) {
    ALLOCATE(size, NEXT(memalign)(by, size), NULL, outcome);
}
EXPORT void *aligned_alloc(size_t by, size_t size) {
    ALLOCATE(size, NEXT(aligned_alloc)(by, size), NULL, outcome);
}
EXPORT int posix_memalign(void **block, size_t by, size_t size) {
    ALLOCATE(size, NEXT(posix_memalign)(block, by, size), ENOMEM, outcome ? NULL : *block);
}

EXPORT void *calloc(size_t count, size_t each) {
    size_t size;
    /* Before glibc 2.34 dlsym calls this, and copes with a refusal. */
    if (resolving || __builtin_mul_overflow(count, each, &size)) return errno = ENOMEM, NULL;
    if (is_root && size >= 2 * MIB) return zeroed(malloc(size), size);
    ALLOCATE(size, NEXT(calloc)(count, each), NULL, outcome);
}

static void *resize(void *block, size_t size) {
    block = NEXT(realloc)(block, size);
    if (copying) copying = 0;
    return block;
}

EXPORT void *realloc(void *block, size_t size) {
    if (size <= batch) return batch -= size, NEXT(realloc)(block, size);
    if (is_refused(size)) return NULL;
    size_t old = malloc_usable_size(block), growth = size - MIN(old, size);
    int may_copy = growth > BATCH / 16 && (old <= MOST_COPIED || is_in_heap(block));
    if (may_copy && (credit -= old) < 0) settle(0, old), copying = old;
    ALLOCATE(growth, resize(block, size), NULL, outcome ? (char *)outcome + old : NULL);
}

static int is_in_memory(int file) {
    struct stat status;
    if (!page || syscall(SYS_fstat, file, &status)) return 0;
    if ((int64_t)status.st_dev == page->shm_device) return 1;
    return (int64_t)status.st_dev == page->memfd_device && (int64_t)status.st_ino != page->arena_inode;
}

EXPORT void *mmap(void *at, size_t size, int protection, int flags, int file, off_t offset) {
    int writable = page && protection & PROT_WRITE, anonymous = flags & MAP_ANONYMOUS;
    int shared = writable && flags & MAP_SHARED && (anonymous || is_in_memory(file));
    int filled = writable && (shared || anonymous) && flags & (MAP_POPULATE | MAP_LOCKED);
    if ((shared || filled) && is_refused(size)) return MAP_FAILED;
    if (filled) settle(0, size);
    void *block = (void *)syscall(SYS_mmap, at, size, protection, flags, file, offset);
    if (block == MAP_FAILED || !writable) return block;
    if (shared) page->shared += size;
    if (shared) settle(0, 0);
    /* Most large maps are reserves. Room for a first part lets the timer take over. */
    else if (anonymous && (int64_t)size <= credit) credit -= size;
    else if (anonymous) settle(0, MIN((int64_t)size, MIN(page->largest / 16, 128 * MIB)));
    return block;
}
EXPORT extern __typeof__(mmap) mmap64 __attribute__((alias("mmap")));

/* Files in memory. To keep small writes cheap, only the one that ends a batch is looked at. */
#define WRITE(file, size, call) \
    int64_t bytes = written += size; \
    if (bytes < 4 * BATCH) return call; \
    written = 0; \
    if (!is_in_memory(file)) return call; \
    settle(0, bytes); \
    __auto_type outcome = call; \
    page->shared += bytes; \
    return outcome

EXPORT ssize_t write(int file, const void *data, size_t size) {
    WRITE(file, size, NEXT(write)(file, data, size));
}
EXPORT ssize_t pwrite(int file, const void *data, size_t size, off_t at) {
    WRITE(file, size, NEXT(pwrite)(file, data, size, at));
}
EXPORT size_t fwrite(const void *data, size_t each, size_t count, FILE *stream) {
    WRITE(fileno(stream), each * count, NEXT(fwrite)(data, each, count, stream));
}
EXPORT int posix_fallocate(int file, off_t at, off_t size) {
    WRITE(file, size, NEXT(posix_fallocate)(file, at, size));
}
EXPORT ssize_t sendfile(int file, int source, off_t *at, size_t size) {
    if (size > 8 * MIB && is_in_memory(file)) size = 8 * MIB; /* callers ask for far too much */
    WRITE(file, size, NEXT(sendfile)(file, source, at, size));
}
EXPORT extern __typeof__(sendfile) sendfile64 __attribute__((alias("sendfile")));
EXPORT extern __typeof__(pwrite) pwrite64 __attribute__((alias("pwrite")));
EXPORT extern __typeof__(posix_fallocate) posix_fallocate64 __attribute__((alias("posix_fallocate")));

/* No tick interrupts the kernel, so it may fill only so much of a buffer at once. */
EXPORT ssize_t read(int file, void *buffer, size_t size) {
    ssize_t done = 0, more;
    do more = NEXT(read)(file, (char *)buffer + done, MIN(size - done, 8 * MIB));
    while (more > 0 && (done += more) < size && more == 8 * MIB);
    return done ? done : more;
}

static void on_tick(int number) { settle(0, 0); }

static void end_thread(void *unused) {
    threads--;
    syscall(SYS_timer_delete, timer);
}

static void start_timer(void) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = TICK};
    struct itimerspec often = {{0, 1e6}, {0, 1e6}}; /* the kernel looks at each of its own ticks */
    sigset_t tick;
    event._sigev_un._tid = syscall(SYS_gettid);
    if (syscall(SYS_timer_create, CLOCK_THREAD_CPUTIME_ID, &event, &timer)) timer = -1;
    syscall(SYS_timer_settime, timer, 0, &often, NULL);
    sigemptyset(&tick), sigaddset(&tick, TICK), pthread_sigmask(SIG_UNBLOCK, &tick, NULL);
}

void start_ticking(void) {
    static int has_key;
    struct sigaction action = {.sa_handler = on_tick, .sa_flags = SA_RESTART | SA_ONSTACK};
    if (!has_key++) pthread_key_create(&ending, end_thread), NEXT(sigaction)(TICK, &action, NULL);
    start_timer();
}

struct start { void *(*function)(void *), *argument; };

static void *run_thread(void *given) {
    struct start start = *(struct start *)given;
    free(given);
    threads++;
    start_timer();
    pthread_setspecific(ending, &ending);
    return start.function(start.argument);
}

EXPORT int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*function)(void *),
                          void *argument) {
    struct start *start = page && !inside ? malloc(sizeof *start) : NULL;
    if (!start) return NEXT(pthread_create)(thread, how, function, argument);
    *start = (struct start){function, argument};
    int error = NEXT(pthread_create)(thread, how, run_thread, start);
    if (error) free(start);
    return error;
}

/* A child that takes the signal for itself, as Go's programs do, is left to the lookout. */
EXPORT int sigaction(int number, const struct sigaction *action, struct sigaction *old) {
    int taken = number == TICK && action && action->sa_handler != SIG_DFL && page && !is_root;
    if (taken && threads == 1) leave(), alert_lookout(), page = NULL;
    return NEXT(sigaction)(number, action, old);
}

/* The next program may be unable to load this library. */
#define EXECUTE(name, ...) \
    if (page) leave(), alert_lookout(); \
    return NEXT(name)(__VA_ARGS__)
#define SPAWN(name) \
    EXPORT int name(pid_t *pid, const char *path, const posix_spawn_file_actions_t *actions, \
                    const posix_spawnattr_t *how, char *const words[], char *const variables[]) { \
        if (page) alert_lookout(); \
        return NEXT(name)(pid, path, actions, how, words, variables); }

EXPORT int execv(const char *path, char *const words[]) { EXECUTE(execv, path, words); }
EXPORT int execvp(const char *path, char *const words[]) { EXECUTE(execvp, path, words); }
EXPORT int execve(const char *path, char *const words[], char *const variables[]) {
    EXECUTE(execve, path, words, variables);
}
SPAWN(posix_spawn)
SPAWN(posix_spawnp)
