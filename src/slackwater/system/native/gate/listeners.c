/* Lets a thread give an address to a library that would listen on all: see bridge/listeners.py. */
#include "gate.h"

#include <netinet/in.h>

typedef int (*binder)(int socket, const void *address, socklen_t size);

static PER_THREAD binder stand_in;

EXPORT void slackwater_bind_through(binder function) { stand_in = function; }

/* The stand-in returns whether it has bound the socket itself. */
EXPORT int bind(int socket, __CONST_SOCKADDR_ARG address, socklen_t size) {
    binder function = stand_in;
    stand_in = NULL;
    int is_bound = function && function(socket, address.__sockaddr__, size);
    stand_in = function;
    return is_bound ? 0 : NEXT(bind)(socket, address, size);
}
