/* Has a run that is killed send nothing more.
 *
 * The kernel goes on sending for a dead process, for minutes, and such a request could replace a
 * later run's. With a linger of 0 it drops what is left. So a connection has that from a task's
 * first send until it closes it or ends. Not every way of closing can be seen, so this is only for
 * those that await an answer to all that they send: see task/effects/sockets.py.
 */
#include "fence.h"

#include <errno.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

enum { SPARED, ELIGIBLE, ABORTIVE };
static char lingers[MOST_FOLLOWED];

static int set_linger(int socket, int aborts) {
    return !setsockopt(socket, SOL_SOCKET, SO_LINGER, &(struct linger){aborts, 0}, sizeof(struct linger));
}

/* For a new connection. */
EXPORT void slackwater_may_abort(int socket, int may) {
    if ((unsigned)socket < MOST_FOLLOWED) lingers[socket] = may ? ELIGIBLE : SPARED;
}

/* Not while an earlier task's bytes are on their way. A program may end without closing. */
void abort_if_killed(int socket) {
    if (lingers[socket] != ELIGIBLE || !is_root || !page->task) return;
    struct linger given;
    int saved = errno, unsent = 1;
    if (getsockopt(socket, SOL_SOCKET, SO_LINGER, &given, &(socklen_t){sizeof given}) || given.l_onoff)
        lingers[socket] = SPARED;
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
    lingers[socket] = SPARED;
}

EXPORT void slackwater_keep_sending(void) {
    for (int socket = 0; socket < MOST_FOLLOWED; socket++)
        if (lingers[socket] == ABORTIVE) close_in_order(socket), lingers[socket] = ELIGIBLE;
}
