/* Has a run that is killed send nothing more.
 *
 * The kernel goes on sending for a dead process, for minutes, and such a request could replace a
 * later run's. With a linger of 0 it drops what is left. So a task's connections have that from its
 * first send until it closes them or ends, and whatever it gives up in order is still delivered.
 */
#include "fence.h"

#include <errno.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

enum { UNASKED, ABORTIVE, OWNERS };
static char lingers[MOST_FOLLOWED];

static int set_linger(int socket, int aborts) {
    return !setsockopt(socket, SOL_SOCKET, SO_LINGER, &(struct linger){aborts, 0}, sizeof(struct linger));
}

/* Not while an earlier task's bytes are on their way. A program may end without closing. */
void abort_if_killed(int socket) {
    if (lingers[socket] || !is_root || !page->task) return;
    struct linger given;
    int saved = errno, unsent = 1;
    if (getsockopt(socket, SOL_SOCKET, SO_LINGER, &given, &(socklen_t){sizeof given}) || given.l_onoff)
        lingers[socket] = OWNERS;
    else if (!syscall(SYS_ioctl, socket, SIOCOUTQ, &unsent) && !unsent && set_linger(socket, 1))
        lingers[socket] = ABORTIVE;
    errno = saved;
}

/* One that its owner has given a time since keeps that. A fork shares the socket, and leaves it be. */
void close_in_order(int socket) {
    struct linger given;
    if (lingers[socket] == ABORTIVE && is_root &&
        !getsockopt(socket, SOL_SOCKET, SO_LINGER, &given, &(socklen_t){sizeof given}) && !given.l_linger)
        set_linger(socket, 0);
    lingers[socket] = UNASKED;
}

EXPORT void slackwater_keep_sending(void) {
    for (int socket = 0; socket < MOST_FOLLOWED; socket++)
        if (lingers[socket] == ABORTIVE) close_in_order(socket);
}
