/* A thread of the task process that watches children which can't load this library: static
 * programs, and those started with an environment of their own. It stops them with a signal
 * while the tree is over its limit. It sleeps when there are none, and the worker wakes it to
 * give loose heap back, whatever the task is doing.
 */
#include "gate.h"

#include <dirent.h>
#include <linux/futex.h>
#include <malloc.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>

#define LOOK_MICROSECONDS 2000
#define LOOKS_AFTER_A_SPAWN 50
#define MOST_MARGIN (16 * MIB) /* what a process may touch between two looks, and then some */
#define PF_FORKNOEXEC 0x40

static int found[MOST_MEMBERS], found_count;

static int is_member(int pid) {
    for (int i = 0; i < page->count; i++)
        if (page->members[i].pid == pid) return 1;
    return 0;
}

/* The memory of the foreign processes in a tree. */
static int64_t look(int pid, int parent_is_member) {
    char path[320];
    int64_t sum = 0, numbers[6];
    int member = is_member(pid), child;
    if (!member) {
        /* A member's fork is about to join, or, after vfork, shows its parent's memory. */
        sprintf(path, "/proc/%d/stat", pid);
        if (!read_numbers(path, numbers, 6)) return 0;
        if (parent_is_member && numbers[5] & PF_FORKNOEXEC) return 0;
        sprintf(path, "/proc/%d/statm", pid);
        if (!read_numbers(path, numbers, 3)) return 0;
        sum = (numbers[1] - numbers[2]) * getpagesize();
        if (sum && found_count < MOST_MEMBERS) found[found_count++] = pid;
        sum += MIN(8 * sum, MOST_MARGIN);
    }
    sprintf(path, "/proc/%d/task", pid);
    DIR *tasks = opendir(path);
    for (struct dirent *task; tasks && (task = readdir(tasks));) {
        sprintf(path, "/proc/%d/task/%s/children", pid, task->d_name);
        FILE *children = task->d_name[0] == '.' ? NULL : fopen(path, "re");
        while (children && fscanf(children, "%d", &child) == 1) sum += look(child, member);
        if (children) fclose(children);
    }
    if (tasks) closedir(tasks);
    return sum;
}

static void *keep_watch(void *unused) {
    inside = 1;
    for (int32_t spawns = 0, looks = 0;; usleep(LOOK_MICROSECONDS)) {
        if (--looks < 0) syscall(SYS_futex, &page->spawns, FUTEX_WAIT, spawns, NULL);
        if (page->untidy) malloc_trim(0), page->untidy = 0;
        found_count = 0;
        page->foreign = look(getpid(), 0);
        if (found_count || spawns != page->spawns) spawns = page->spawns, looks = LOOKS_AFTER_A_SPAWN;
        if (!found_count || !is_over()) continue;
        for (int i = 0; i < found_count; i++) kill(found[i], SIGSTOP);
        while (is_over()) await_answer();
        for (int i = 0; i < found_count; i++) kill(found[i], SIGCONT);
    }
    return unused;
}

void start_lookout(void) {
    pthread_t thread;
    sigset_t all, old;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &old); /* the task's signals must not land on it */
    pthread_create(&thread, NULL, keep_watch, NULL);
    pthread_sigmask(SIG_SETMASK, &old, NULL);
}

void alert_lookout(void) {
    page->spawns++;
    syscall(SYS_futex, &page->spawns, FUTEX_WAKE, 1);
}
