/* Tells task/reports.py what native code and programs are about to do, while that listens. */
#include "fence.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <poll.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>

#define PATIENCE 2 /* seconds, in case native code keeps Python's lock while it waits for a program */

static __attribute__((noinline)) int send_report(enum deed deed, int folder, const char *path) {
    char text[2 * PATH_MAX + 2] = {deed}, answer = 0;
    struct sockaddr_un address = {AF_UNIX};
    socklen_t size = stpcpy(address.sun_path + 1, page->listener) - (char *)&address;
    if (*path != '/' && deed != RUNS) {
        folder == AT_FDCWD ? (void)syscall(SYS_getcwd, text + 1, PATH_MAX) : path_of(folder, text + 1);
        strcat(text, "/");
    }
    strncat(text, path, PATH_MAX - 1);
    /* The root never waits, since its caller may have Python's lock. */
    int link = syscall(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | (is_root ? SOCK_NONBLOCK : 0), 0);
    if (!syscall(SYS_connect, link, &address, size) &&
        syscall(SYS_sendto, link, text, strlen(text), MSG_NOSIGNAL, NULL, 0) > 0 && !is_root) {
        struct timespec left = {PATIENCE};
        while (syscall(SYS_ppoll, &(struct pollfd){link, POLLIN}, 1, &left, NULL, 0) < 0 && errno == EINTR) {}
        if (syscall(SYS_recvfrom, link, &answer, 1, MSG_DONTWAIT, NULL, NULL) < 0) *page->deeds = 0;
    }
    syscall(SYS_close, link);
    return answer;
}

/* Returns whether Python has dealt with it. */
int report(enum deed deed, int folder, const char *path) {
    if (is_root && deed == MAKES) deed = USES; /* by the time that Python hears of it */
    if (!page || inside || !path || !strchr(page->deeds, deed)) return 0;
    int saved = errno, answer = send_report(deed, folder, path);
    return errno = saved, answer;
}

int reports_removals;

/* Follows that of account.c, which is linked first. */
__attribute__((constructor)) static void report_start(void) {
    reports_removals = report(STARTS, AT_FDCWD, program_invocation_short_name);
}

/* What `open` and `openat` become under _FORTIFY_SOURCE. */
EXPORT int __open_2(const char *path, int flags) { return report(USES, AT_FDCWD, path), NEXT(__open_2)(path, flags); }
EXPORT int __openat_2(int folder, const char *path, int flags) {
    return report(USES, folder, path), NEXT(__openat_2)(folder, path, flags);
}
EXPORT extern __typeof__(__open_2) __open64_2 __attribute__((alias("__open_2")));
EXPORT extern __typeof__(__openat_2) __openat64_2 __attribute__((alias("__openat_2")));

EXPORT int linkat(int source, const char *from, int target, const char *to, int flags) {
    return report(USES, source, from), report(MAKES, target, to), NEXT(linkat)(source, from, target, to, flags);
}
EXPORT int link(const char *from, const char *to) { return linkat(AT_FDCWD, from, AT_FDCWD, to, 0); }
