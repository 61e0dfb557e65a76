/* Interrupts each thread whenever it has touched another `step` of new pages.
 *
 * A tick comes too late when many threads fill at once. So the kernel counts each thread's page
 * faults (see perf_event_open(2)), and signals it on the way back from the last of a step. That
 * needs nothing else to get a core, and never cuts a system call short. Where the kernel refuses a
 * counter, pace.c stands in for it. See journal/counting-page-faults.md.
 */
#include "gate.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/perf_event.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/stat.h>

#define REMOVE_ON_EXEC ((uint64_t)1 << 36) /* a flag of Linux 5.13, which older headers lack */
#define FULL_STEPS 32 /* threads that have one. The steps of all later ones add up to as much. */
#define LEAST_STEP (16 << 10)

typedef void handler(int, siginfo_t *, void *);
struct kernel_action { handler *handler; unsigned long flags, restorer; uint64_t mask; };

cell uncounted;
static handler *glibcs;
static PER_THREAD long counter; /* its map, which keeps it open with no descriptor */
static PER_THREAD int64_t step;

/* For a handler that is about to wait. Whoever it waits for may need to park this thread. */
void allow_parking(void) {
    syscall(SYS_rt_sigprocmask, SIG_UNBLOCK, &(uint64_t){1ULL << (UNBLOCKABLE - 1)}, NULL, sizeof(uint64_t));
}

static void on_signal(int number, siginfo_t *cause, void *context) {
    if (cause->si_code == SI_QUEUE) {
        int saved = has_libc() ? errno : 0;
        park();
        if (has_libc()) handled += !is_restarting(context), tick_by_the_clock(), note_parking(context), errno = saved;
    } else if (cause->si_code != POLL_IN && cause->si_code != SI_TIMER) {
        if (glibcs) glibcs(number, cause, context);
    } else if (!has_libc()) return;
    else if (cause->si_code == POLL_IN) on_faults(step);
    else if (cause->si_value.sival_int == PACE) allow_parking(), on_pace(is_restarting(context) ? 0 : number);
    else allow_parking(), on_tick(0); /* which comes only as a call returns */
}

/* glibc sets its own handler as the first thread is made. The tick's action lends its restorer. */
int take_fault_signal(void) {
    struct kernel_action action;
    syscall(SYS_rt_sigaction, UNBLOCKABLE, NULL, &action, sizeof action.mask);
    if (action.handler == on_signal) return 1;
    if (action.flags & SA_SIGINFO) glibcs = action.handler;
    else syscall(SYS_rt_sigaction, TICK, NULL, &action, sizeof action.mask);
    action.handler = on_signal, action.flags |= SA_SIGINFO | SA_RESTART | SA_ONSTACK;
    action.mask = 1 << (TICK - 1);
    return !syscall(SYS_rt_sigaction, UNBLOCKABLE, &action, NULL, sizeof action.mask);
}

/* The steps of all threads fit in the slack, which is 8 MiB or 1/64 of the cap. A signal costs as
 * much as touching 30 KiB, so the thread that runs tasks has a longer one. */
static int64_t choose_step(void) {
    int64_t full = MAX(page->largest / 64, 8 * MIB) / (2 * FULL_STEPS), place = MAX(threads, FULL_STEPS);
    if (is_root && syscall(SYS_gettid) == getpid()) return MIN(8 * full, 8 * MIB);
    return MAX(MIN(full, 2 * MIB) * FULL_STEPS * FULL_STEPS / (place * place), LEAST_STEP);
}

static void open_counter(void) {
    long unit = getpagesize();
    struct perf_event_attr faults = {.type = PERF_TYPE_SOFTWARE, .size = sizeof faults,
                                     .config = PERF_COUNT_SW_PAGE_FAULTS, .exclude_kernel = 1};
    counter = 0, step = choose_step();
    faults.sample_period = MAX(step / unit, 1);
    (&faults.read_format)[1] |= REMOVE_ON_EXEC; /* where the signal would have no handler */
    if (timer < 0 || !take_fault_signal()) return;
    int file = syscall(SYS_perf_event_open, &faults, 0, -1, -1, PERF_FLAG_FD_CLOEXEC);
    if (file < 0) return;
    struct f_owner_ex owner = {F_OWNER_TID, syscall(SYS_gettid)};
    fcntl(file, F_SETOWN_EX, &owner), fcntl(file, F_SETSIG, UNBLOCKABLE), fcntl(file, F_SETFL, O_ASYNC);
    counter = syscall(SYS_mmap, 0L, unit, PROT_READ, MAP_SHARED, file, 0L);
    syscall(SYS_close, file);
}

/* In a new thread, program or fork. A fork inherits neither the counter nor its map. */
void start_counting(void) {
    open_counter();
    if (counter > 0) return;
    uncounted++;
    start_pacing();
}

void stop_counting(void) {
    if (counter > 0) syscall(SYS_munmap, counter, (long)getpagesize());
    else uncounted--;
    stop_pacing();
}

/* Faults inside a system call are not counted. So a pool's thread first touches what it is about to
 * read from a file. `at` is -1 for the file's own position. */
void touch_for_read(int file, void *data, int64_t size, int64_t at) {
    struct stat status;
    if (counter <= 0 || size <= step || syscall(SYS_gettid) == getpid()) return;
    if (syscall(SYS_fstat, file, &status) || !S_ISREG(status.st_mode)) return;
    size = MIN(size, status.st_size - (at < 0 ? syscall(SYS_lseek, file, 0L, SEEK_CUR) : at));
    for (int64_t done = 0, unit = getpagesize(); done < size; done += unit)
        __atomic_fetch_or((volatile char *)data + done, 0, __ATOMIC_RELAXED);
}
