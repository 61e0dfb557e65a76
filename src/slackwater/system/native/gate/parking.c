/* Holds all other threads of this process still, while paging.c moves their memory.
 *
 * Each waits in the handler of the one signal that libc lets nobody block, and so in no system call.
 */
#include "gate.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <signal.h>
#include <stdlib.h>

#define MOST_THREADS 4096
#define PATIENCE_US 60000000 /* for a thread that is in a long system call */
#define FRAMES (64 << 10)    /* of its stack, that a waiting thread may write to */

static _Atomic int32_t turn; /* odd while they must wait */
static cell arrived, parked;
static char *frames[MOST_THREADS];

static void note_frame(void) {
    int64_t place = arrived++;
    if (place >= MOST_THREADS) return;
    frames[place] = __builtin_frame_address(0);
    parked++;
}

/* Runs in the handler, whose end puts the thread's signal mask back. */
void park(void) {
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &(uint64_t){-1}, NULL, sizeof(uint64_t));
    int32_t seen = turn;
    if (seen % 2) note_frame();
    while (seen % 2 && turn == seen) syscall(SYS_futex, &turn, FUTEX_WAIT_PRIVATE, seen, NULL);
}

/* Returns how many threads there are, or -1. */
static int list_threads(int signals_them) {
    char entries[1024] __attribute__((aligned(8)));
    siginfo_t cause = {.si_signo = UNBLOCKABLE, .si_code = SI_QUEUE};
    int count = 0, own = syscall(SYS_gettid);
    int folder = syscall(SYS_openat, AT_FDCWD, "/proc/self/task", O_DIRECTORY | O_CLOEXEC);
    if (folder < 0) return -1;
    for (long size; (size = syscall(SYS_getdents64, folder, entries, sizeof entries)) > 0;)
        for (char *at = entries; at < entries + size; at += ((struct dirent64 *)at)->d_reclen) {
            int thread = atoi(((struct dirent64 *)at)->d_name);
            count += thread > 0;
            if (signals_them && thread > 0 && thread != own)
                syscall(SYS_rt_tgsigqueueinfo, getpid(), thread, UNBLOCKABLE, &cause);
        }
    syscall(SYS_close, folder);
    return count;
}

/* False if one does not stop. `release_others` must follow either way. */
int park_others(void) {
    take_fault_signal();
    arrived = parked = 0;
    turn++;
    note_frame();
    /* One that was still running may have started another, so they are signalled again and again. */
    for (int64_t began = now_us(), due = 0, waited; (waited = now_us() - began) < PATIENCE_US;) {
        int64_t waiting = parked;
        if (list_threads(waited >= due) == waiting) return 1;
        if (waited >= due) due = 2 * waited + 1000;
        syscall(SYS_nanosleep, &(struct timespec){0, 100000}, NULL);
    }
    return 0;
}

void release_others(void) {
    turn++;
    syscall(SYS_futex, &turn, FUTEX_WAKE_PRIVATE, INT32_MAX);
}

/* Whether a thread may write to this range even now. */
int has_frames(char *start, char *end) {
    for (int64_t i = 0; i < parked; i++)
        if (start < frames[i] + FRAMES && frames[i] - FRAMES < end) return 1;
    return 0;
}
