/* Writes to a map make no call, and some who only read ask for one that allows them. So a map that
 * a second run may not write to is read-only until that run ends, and the fault of a write stops it.
 */
#include "fence.h"

#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>

#define MOST_MAPS 65536 /* more than Linux allows by default */

static struct map { _Atomic(char *) start; size_t size; int protection; } maps[MOST_MAPS];
static cell count;
static struct sigaction usual;

#define EACH_MAP for (struct map *each = maps; each < maps + MIN(count, MOST_MAPS); each++) if (each->start)

static void on_fault(int number, siginfo_t *fault, void *context) {
    EACH_MAP if ((size_t)((char *)fault->si_addr - each->start) < each->size) slackwater_overreach();
    if (usual.sa_flags & SA_SIGINFO) usual.sa_sigaction(number, fault, context);
    else sigaction(number, &usual, NULL), raise(number);
}

static void guard_map(char *start, size_t size, int protection) {
    struct sigaction found, action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    if (!sigaction(SIGSEGV, &action, &found) && found.sa_sigaction != on_fault) usual = found;
    mprotect(start, size, PROT_READ);
    for (int at = 0; at < MOST_MAPS; at++) {
        if (!atomic_compare_exchange_strong(&maps[at].start, &(char *){NULL}, start)) continue;
        maps[at].size = size, maps[at].protection = protection;
        while (count <= at) count++;
        return;
    }
}

static int has_mapped; /* this process, or its parent, has had one of a file with a name */

void fence_map(int file, off_t at, char *start, size_t size, int protection) {
    struct stat status;
    has_mapped |= !syscall(SYS_fstat, file, &status) && status.st_nlink;
    if (!is_allowed(file, RESIZING, at)) guard_map(start, size, protection);
}

/* Those that set-up or an earlier task has made. */
EXPORT void slackwater_guard_maps(void) {
    char line[PATH_MAX + 128], path[sizeof line], *start, *end;
    FILE *list = has_mapped ? fopen("/proc/self/maps", "re") : NULL;
    while (list && fgets(line, sizeof line, list))
        if (sscanf(line, "%p-%p rw-s %*s %*s %*s %[^\n]", &start, &end, path) == 3 && *path == '/' &&
            !is_scratch(path) && !strstr(path, " (deleted)"))
            guard_map(start, end - start, PROT_READ | PROT_WRITE);
    if (list) fclose(list);
}

EXPORT int munmap(void *start, size_t size) {
    EACH_MAP if ((size_t)(each->start - (char *)start) < size) each->start = NULL;
    return syscall(SYS_munmap, start, size);
}

/* A later task may use one that was cached. */
EXPORT void slackwater_free_maps(void) {
    EACH_MAP mprotect(atomic_exchange(&each->start, NULL), each->size, each->protection);
    count = 0;
}
