/* Shows what a teardown and its programs do to files, and counts connections.
 *
 * The rules are in task/plugins/claims.py.
 */
#include "fence.h"

#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>

#define REPEATING -1 /* in place of `has_rows`: this is a set-up that must remove nothing older */

int is_teardown(void) { return page && *page->claims && !inside; }

static void link_of(const char *name, char *link) {
    uint64_t hash = 0;
    for (; *name; name++) hash = (hash ^ *name) * 1099511628211; /* FNV */
    snprintf(link, PATH_MAX, "%s.claim-%" PRIx64, page->claims, hash);
}

static int is_claimed(const char *name, int fills) {
    char link[PATH_MAX], own[PATH_MAX], owner[PATH_MAX] = "";
    link_of(name, link);
    snprintf(own, sizeof own, "%d:%.4000s", (int)page->root, name);
    if (fills) syscall(SYS_symlinkat, own, AT_FDCWD, link);
    return readlink(link, owner, sizeof owner - 1) > 0 && strcmp(owner, own);
}

EXPORT int slackwater_is_claimed(const char *url, int fills) {
    return is_teardown() && is_claimed(url, fills) && (page->met_claim = 1);
}

/* The same however it is reached, and whether or not it exists. */
static int find_name(int folder, const char *path, char *name) {
    const char *last = basename(path);
    snprintf(name, PATH_MAX, "%.*s.", (int)(last - path), path);
    int parent = syscall(SYS_openat, folder, name, O_PATH | O_CLOEXEC);
    if (parent < 0) return 0;
    path_of(parent, name), syscall(SYS_close, parent);
    return snprintf(name + strlen(name), PATH_MAX - strlen(name), "/%s", last);
}

static int could_hold_rows(const char *name) {
    const char *others = page->free_paths + strlen(page->free_paths) + 1; /* than the worker's folder */
    return !is_listed(others, name) && (!is_listed(page->cache_paths, name) || !strncmp(name, "/dev/shm/", 9));
}

static int is_older_than_task(int folder, const char *path) {
    struct statx status;
    if (statx(folder, path, AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &status)) return 0;
    __auto_type born = status.stx_mask & STATX_BTIME ? status.stx_btime : status.stx_ctime;
    return born.tv_sec * 1000000000 + born.tv_nsec < page->began;
}

static int (*is_kept)(const char *name, int clears); /* see task/effects/kept_work.py */

EXPORT void slackwater_keep_through(int (*function)(const char *, int)) { is_kept = function; }

int must_keep(int folder, const char *path, int clears) {
    char name[PATH_MAX];
    return is_kept && !inside && find_name(folder, path, name) && is_kept(name, clears) && (errno = EEXIST);
}

/* Comes before the call, which is refused if this is true. */
int meets_claim(int folder, const char *path, enum change how) {
    char name[PATH_MAX], link[PATH_MAX];
    if (how != ADDITION && must_keep(folder, path, 1)) return 1;
    if (!is_teardown()) return 0;
    if (!find_name(folder, path, name) || !could_hold_rows(name)) return 0;
    if (page->has_rows == REPEATING) return how == REMOVAL && is_older_than_task(folder, path) && (errno = EEXIST);
    if (!is_claimed(name, page->has_rows && how != REMOVAL) || how == ADDITION) {
        if (how == REMOVAL) link_of(name, link), syscall(SYS_unlinkat, AT_FDCWD, link, 0);
        return 0;
    }
    int is_gone = faccessat(folder, path, F_OK, 0);
    if (is_gone && how == REMOVAL) return 0;
    page->met_claim = is_gone ? -1 : 1;
    page->program_met_claim |= !is_root && how != REMOVAL;
    return errno = EEXIST, 1;
}

/* A call of `client.run` that has connected may have changed a database, so it is not made again. */
EXPORT _Atomic int64_t slackwater_connections;

/* listeners.c */
const struct sockaddr *routed(const struct sockaddr *address, socklen_t size, struct sockaddr_storage *copy);
void vet_connected(int socket);

/* waits.c */
int await_connection(int socket, const struct sockaddr *address, socklen_t size);

EXPORT int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t size) {
    slackwater_connections++;
    struct sockaddr_storage copy;
    int family = size ? address.__sockaddr__->sa_family : AF_UNSPEC;
    if (family == AF_INET || family == AF_INET6 || family == AF_UNIX)
        watch_connection(socket, family, __builtin_return_address(0));
    if (family != AF_UNSPEC) note_peer(socket, address.__sockaddr__);
    int outcome = await_connection(socket, routed(address.__sockaddr__, size, &copy), size);
    if (outcome == 0) vet_connected(socket);
    return outcome;
}
