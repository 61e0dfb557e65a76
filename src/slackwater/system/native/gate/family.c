/* Finds the processes that a task process has started, however many, and wherever they have gone.
 *
 * While it lives they are its descendants, as it adopts orphans. Afterwards only a mark tells them:
 * their limit on file locks, which Linux hands down through fork and exec, and does not enforce.
 */
#include "gate.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>

#define LOWEST_TIE 100 /* clear of the descriptors that scripts choose */
#define MOST_INHERITED 8 /* descriptors from there on, past which a group is only tied twice */
#define TRACKER ".resource_tracker " /* multiprocessing's, which removes what the dead have left */

void add_relative(struct relatives *list, struct relative relative) {
    if (list->count == list->room) {
        struct relative *all = realloc(list->all, (2 * list->room + 16) * sizeof relative);
        if (!all) return;
        list->all = all, list->room = 2 * list->room + 16;
    }
    list->all[list->count++] = relative;
}

static int by_pid(const void *one, const void *other) {
    return ((const struct relative *)one)->pid - ((const struct relative *)other)->pid;
}

static void add_children(struct family *family, struct relatives *ended, int file, int parent) {
    char text[4096];
    struct relative child = {0, parent};
    for (long size; (size = syscall(SYS_read, file, text, sizeof text)) > 0;)
        for (char *at = text; at < text + size; at++) {
            if (*at != ' ') child.pid = 10 * child.pid + *at - '0';
            if (*at != ' ') continue;
            int has_ended =
                ended->count && bsearch(&child, ended->all, ended->count, sizeof child, by_pid);
            add_relative(has_ended ? &family->ended : &family->living, child);
            child.pid = 0;
        }
}

/* Zombies are listed apart, and looked at only once, so that any number of them slow no survey. */
void list_family(int root, struct family *family) {
    char path[320];
    struct relatives *living = &family->living, ended = family->ended;
    int kept = 0;
    family->ended = (struct relatives){0}, living->count = family->threads = 0;
    if (root > 0) add_relative(living, (struct relative){root, 0});
    for (int at = 0; at < living->count; at++) {
        struct relative each = living->all[at];
        int before = family->threads, count = living->count;
        sprintf(path, "/proc/%d/task", each.pid);
        DIR *threads = opendir(path);
        for (struct dirent *thread; threads && (thread = readdir(threads));) {
            if (thread->d_name[0] == '.') continue;
            family->threads++;
            strcpy(stpcpy(path, thread->d_name), "/children");
            int file = openat(dirfd(threads), path, O_RDONLY | O_CLOEXEC);
            add_children(family, &ended, file, each.pid);
            syscall(SYS_close, file);
        }
        if (threads) closedir(threads);
        if (at && family->threads == before + 1 && count == living->count && is_zombie(each.pid))
            family->threads--, add_relative(&family->ended, each);
        else living->all[kept++] = each;
    }
    living->count = kept;
    if (family->ended.count) qsort(family->ended.all, family->ended.count, sizeof *ended.all, by_pid);
    free(ended.all);
}

void forget_family(struct family *family) { free(family->living.all), free(family->ended.all); }

static int holds_text(int pid, const char *name, const char *wanted) {
    char path[48], text[1024];
    sprintf(path, "/proc/%d/%s", pid, name);
    int file = open(path, O_RDONLY | O_CLOEXEC);
    long size = syscall(SYS_read, file, text, sizeof text);
    syscall(SYS_close, file);
    return size > 0 && memmem(text, size, wanted, strlen(wanted));
}

int is_zombie(int pid) { return holds_text(pid, "stat", ") Z "); }

/* Whether a thread of it is running, or is in a system call that no signal has ended. */
int is_awake(int pid) {
    char path[48];
    int found = 0;
    sprintf(path, "/proc/%d/task", pid);
    DIR *threads = opendir(path);
    for (struct dirent *thread; threads && !found && (thread = readdir(threads));) {
        sprintf(path, "task/%d/stat", atoi(thread->d_name));
        found = holds_text(pid, path, ") R ") || holds_text(pid, path, ") D ");
    }
    if (threads) closedir(threads);
    return found;
}

void mark_family(struct page *tree) {
    struct rlimit limit;
    getrlimit(RLIMIT_LOCKS, &limit);
    limit.rlim_cur = tree->mark;
    setrlimit(RLIMIT_LOCKS, &limit);
}

static int find_tie(void) {
    for (int file = LOWEST_TIE; file < LOWEST_TIE + MOST_INHERITED; file++)
        if (fcntl(file, F_GETSIG) == SIGKILL && fcntl(file, F_GETOWN) == -getpid()) return file;
    return -1;
}

/* For a fork that has become a task process, whose group the worker ties. */
void untie_group(void) { syscall(SYS_close, find_tie()); }

/* Has the group that this process leads killed when the worker dies: see runtime/worker/ties.py.
 * Returns the descriptor that it must keep for that, or -1 if it has made none. */
int tie_group(void) {
    if (!page || !*page->ties || getpgrp() != getpid() || getpid() == page->root || find_tie() >= 0) return -1;
    struct sockaddr_un address = {AF_UNIX};
    socklen_t size = stpcpy(address.sun_path + 1, page->ties) - (char *)&address;
    int made = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0), tie = fcntl(made, F_DUPFD, LOWEST_TIE);
    syscall(SYS_close, made);
    if (syscall(SYS_connect, tie, &address, size)) return syscall(SYS_close, tie), -1;
    fcntl(tie, F_SETOWN, -getpid()), fcntl(tie, F_SETSIG, SIGKILL), fcntl(tie, F_SETFL, O_ASYNC);
    return tie;
}

/* A program is detached before any of the gate has run if posix_spawn does it. */
void tie_program(void) {
    if (holds_text(getpid(), "cmdline", TRACKER)) untie_group(), syscall(SYS_setpgid, 0, 0);
    else tie_group();
}

#define DETACHING(call) \
    int outcome = call, saved = errno; \
    if (outcome >= 0) tie_group(); \
    return errno = saved, outcome

EXPORT pid_t setsid(void) { DETACHING(NEXT(setsid)()); }
EXPORT int setpgid(pid_t pid, pid_t group) { DETACHING(NEXT(setpgid)(pid, group)); }
EXPORT int setpgrp(void) { return setpgid(0, 0); }
EXPORT int daemon(int keeps_folder, int keeps_files) { DETACHING(NEXT(daemon)(keeps_folder, keeps_files)); }

/* Kills all that have the tree's mark. Returns how many of them had not yet ended. */
EXPORT int slackwater_end_family(struct page *tree) {
    int left = 0;
    DIR *processes = opendir("/proc");
    for (struct dirent *entry; processes && (entry = readdir(processes));) {
        struct rlimit limit;
        int pid = atoi(entry->d_name);
        if (!pid || prlimit(pid, RLIMIT_LOCKS, NULL, &limit)) continue;
        if (limit.rlim_cur != (rlim_t)tree->mark || holds_text(pid, "cmdline", TRACKER)) continue;
        left += !kill(pid, SIGKILL) && !is_zombie(pid);
    }
    if (processes) closedir(processes);
    return left;
}

static void (*pythons_handler)(int);

/* A signal to every process of a job ends a task's programs. The task would take that for the end of
 * their output, or raise, and commit either way. So it is killed, unless its own group sent it. */
static void on_stop_signal(int number, siginfo_t *sender, void *unused) {
    int saved = errno, is_own = sender->si_pid && getpgid(sender->si_pid) == getpgrp();
    int has_programs = !waitid(P_ALL, 0, &(siginfo_t){0}, WEXITED | WNOHANG | WNOWAIT);
    if (page && page->fenced && has_programs && !is_own) kill(getpid(), SIGKILL);
    errno = saved;
}

static void on_handled_signal(int number, siginfo_t *sender, void *unused) {
    if (is_root) on_stop_signal(number, sender, unused);
    pythons_handler(number);
}

/* Comes after Python has set its handler, which is still called if the signal `is_handled`. */
EXPORT void slackwater_end_with_programs(int number, int is_handled) {
    struct sigaction action;
    sigaction(number, NULL, &action);
    if (action.sa_flags & SA_SIGINFO) return; /* a handler has set one meanwhile */
    pythons_handler = action.sa_handler;
    action.sa_sigaction = is_handled ? on_handled_signal : on_stop_signal;
    action.sa_flags |= SA_SIGINFO | (is_handled ? 0 : SA_RESTART);
    sigaction(number, &action, NULL);
}
