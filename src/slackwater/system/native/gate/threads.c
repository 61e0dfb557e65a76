/* Gives each thread a timer, and a name that tells whether a fork would miss it.
 *
 * Pages that are touched with no call (stacks, allocators' reserves, copies on write) are caught
 * by a timer on each thread's CPU time, which a busy machine can't delay. On an older kernel, a task
 * that blocks its signal or takes it over, as Go's runtime does, is left to the guard.
 */
#include "gate.h"

#include <errno.h>
#include <link.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/utsname.h>
#include <time.h>

#define QUIET_US 200 /* of CPU time, that a tick itself may take */
#define QUIET_TICKS 20

/* Parts of the names of the libraries that start their threads again in a fork, or have them ended
 * before it (see task/process/forking.py). */
static const char *const FORKABLE[] = {"libpython", "blas", "libgomp", "libomp", "libiomp",
                                       "libarrow."};

PER_THREAD int timer;
static PER_THREAD clockid_t ticks_by; /* CLOCK_REALTIME, which is 0, if it has no timer */
static pthread_key_t ending;
cell cores = 1;

/* Each that has a core may fill for the guard's shortest look, and for two ticks if the guard is
 * late. The slack is 1/64 of the cap. */
static void count_threads(int change) {
    cpu_set_t allowed;
    int64_t most = sched_getaffinity(0, sizeof allowed, &allowed) ? CPU_SETSIZE : CPU_COUNT(&allowed);
    int64_t count = threads += change, busy = MIN(count - IDLE_THREADS, most);
    cores = MIN(count, most);
    if (!is_root) return;
    page->burst = MAX(MIN(busy * FILL_A_MS, page->largest / 8) - page->largest / 64, 0);
    page->exposed = MAX(busy * FILL_A_TICK - MAX(page->largest / 64, FILL_A_TICK), 0);
}

static void end_thread(void *unused) {
    count_threads(-1);
    remove_alarm();
    stop_counting();
    ticks_by = 0;
    syscall(SYS_timer_delete, timer);
}

/* With POSIX_CPU_TIMERS_TASK_WORK a timer on CPU time fires only on the way back to user code, so it
 * cuts no wait short, and needs no blocking. x86 has that from Linux 5.9, and arm64 from 5.16. */
static int ticks_spare_waits(void) {
    struct utsname system;
    char *minor;
    if (uname(&system)) return 0;
    long major = strtol(system.release, &minor, 10), version = 100 * major + strtol(minor + 1, NULL, 10);
    return !strcmp(system.machine, "x86_64") ? version >= 509 : !strcmp(system.machine, "aarch64") && version >= 516;
}

static void make_timer(clockid_t clock) {
    int is_unblockable = clock == CLOCK_THREAD_CPUTIME_ID && ticks_spare_waits() && take_fault_signal();
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = is_unblockable ? UNBLOCKABLE : TICK};
    struct itimerspec often = {{0, 1e6}, {0, 1e6}}; /* the kernel looks at each of its own ticks */
    event._sigev_un._tid = syscall(SYS_gettid);
    if (syscall(SYS_timer_create, ticks_by = clock, &event, &timer)) timer = -1;
    syscall(SYS_timer_settime, timer, 0, &often, NULL);
}

/* A thread that reads its pages back from the disk uses next to no CPU time. */
void tick_by_the_clock(void) {
    if (is_paging && ticks_by == CLOCK_THREAD_CPUTIME_ID) syscall(SYS_timer_delete, timer), make_timer(CLOCK_MONOTONIC);
}

/* But such ticks would keep a sleeping thread's timeouts from ever running out. If it wakes, the
 * trimmer watches it until its next tick. */
void pace_ticks(void) {
    static PER_THREAD int64_t used, faults, quiet_ticks;
    struct rusage usage;
    struct timespec clock;
    int saved = errno;
    getrusage(RUSAGE_THREAD, &usage), clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
    int64_t now = clock.tv_sec * 1000000 + clock.tv_nsec / 1000, all = usage.ru_minflt + usage.ru_majflt;
    quiet_ticks = all == faults && now < used + QUIET_US ? quiet_ticks + 1 : 0;
    used = now, faults = all;
    if (!quiet_ticks) tick_by_the_clock();
    else if (quiet_ticks >= QUIET_TICKS && ticks_by == CLOCK_MONOTONIC)
        syscall(SYS_timer_delete, timer), make_timer(CLOCK_THREAD_CPUTIME_ID);
    errno = saved;
}

static void start_timer(void) {
    sigset_t tick;
    make_timer(is_paging ? CLOCK_MONOTONIC : CLOCK_THREAD_CPUTIME_ID);
    sigemptyset(&tick), sigaddset(&tick, TICK), pthread_sigmask(SIG_UNBLOCK, &tick, NULL);
    start_counting();
}

static void on_timer(int number, siginfo_t *cause, void *context) { on_tick(is_restarting(context) ? 0 : number); }

void start_ticking(void) {
    static int has_key;
    struct sigaction action = {.sa_sigaction = on_timer, .sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK};
    if (!has_key++) pthread_key_create(&ending, end_thread), sigaction(TICK, &action, NULL);
    start_timer();
}

struct start { void *(*function)(void *), *argument; };

static void *run_thread(void *given) {
    struct start start = *(struct start *)given;
    free(given);
    count_threads(1);
    start_timer();
    if (is_root) add_alarm();
    if (uncounted || (is_root && page->burst + page->exposed)) settle(0, 0);
    pthread_setspecific(ending, &ending);
    return start.function(start.argument);
}

struct origin { uintptr_t function; const char *name; };

static int find_library(struct dl_phdr_info *library, size_t size, void *given) {
    struct origin *origin = given;
    for (const ElfW(Phdr) *part = library->dlpi_phdr;
         part < library->dlpi_phdr + library->dlpi_phnum; part++)
        if (part->p_type == PT_LOAD &&
            origin->function - library->dlpi_addr - part->p_vaddr < part->p_memsz) {
            origin->name =
                strrchr(library->dlpi_name, '/'); /* the interpreter itself has no path */
            return 1;
        }
    return 0;
}

/* The library that a thread's function is in, or NULL if a fork can do without the thread. */
static const char *unforkable_origin(void *function, void *argument) {
    struct origin origin = {(uintptr_t)function, NULL};
    dl_iterate_phdr(find_library, &origin); /* dladdr would wait for any dlopen that is under way */
    /* libstdc++ starts every std::thread, with an object whose virtual table is the real owner's. */
    if (origin.name && strstr(origin.name, "libstdc++") && argument) {
        origin = (struct origin){*(uintptr_t *)argument, origin.name};
        dl_iterate_phdr(find_library, &origin);
    }
    if (!origin.name) return NULL;
    for (size_t i = 0; i < sizeof FORKABLE / sizeof *FORKABLE; i++)
        if (strstr(origin.name, FORKABLE[i])) return NULL;
    return origin.name + 1;
}

EXPORT int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*function)(void *),
                          void *argument) {
    struct start *start = page && !inside ? malloc(sizeof *start) : NULL;
    if (!start) return NEXT(pthread_create)(thread, how, function, argument);
    *start = (struct start){function, argument};
    char own_name[16];
    const char *name = is_root ? unforkable_origin(function, argument) : NULL;
    if (name)
        prctl(PR_GET_NAME, own_name), prctl(PR_SET_NAME, name); /* for the thread to inherit */
    int error = NEXT(pthread_create)(thread, how, run_thread, start);
    if (name) prctl(PR_SET_NAME, own_name);
    if (error) free(start);
    return error;
}
