/* Lets Python give an address to a library that would listen on all, and vet the library's
 * connections: see bridge/listeners.py. */
#include "gate.h"

#include <netinet/in.h>
#include <string.h>

typedef int (*binder)(int socket, const void *address, socklen_t size);
typedef void (*router)(void *address, socklen_t size);

static PER_THREAD binder stand_in;
static PER_THREAD router route;

EXPORT void slackwater_bind_through(binder binds, router routes) {
    stand_in = binds;
    route = routes;
}

/* The stand-in returns whether it has bound the socket itself. */
EXPORT int bind(int socket, __CONST_SOCKADDR_ARG address, socklen_t size) {
    binder function = stand_in;
    stand_in = NULL;
    int is_bound = function && function(socket, address.__sockaddr__, size);
    stand_in = function;
    return is_bound ? 0 : NEXT(bind)(socket, address, size);
}

/* Where to connect. The router may change a copy of the address. */
const struct sockaddr *routed(const struct sockaddr *address, socklen_t size, struct sockaddr_storage *copy) {
    if (!route || !address || size > sizeof *copy) return address;
    route(memcpy(copy, address, size), size);
    return (struct sockaddr *)copy;
}

/* It is shown each new connection, in any thread, and returns whether to keep an accepted one. */
typedef int (*vetter)(int socket, int is_accepted);

static _Atomic(vetter) vet;

EXPORT void slackwater_vet_through(vetter function) { vet = function; }

void vet_connected(int socket) {
    vetter function = vet;
    if (function) function(socket, 0);
}

EXPORT int accept(int listener, __SOCKADDR_ARG address, socklen_t *size) {
    for (socklen_t room = size ? *size : 0;;) {
        int socket = accept4(listener, address, size, 0);
        vetter function = vet;
        if (socket < 0 || !function || function(socket, 1)) return socket;
        close(socket);
        if (size) *size = room;
    }
}
