/* Bounds the arenas in which Python keeps small objects. Refused another, it turns to malloc. */
#include <stddef.h>

struct allocator {
    void *context, *(*allocate)(void *, size_t);
    void (*free)(void *, void *, size_t);
};
extern void PyObject_GetArenaAllocator(struct allocator *), PyObject_SetArenaAllocator(struct allocator *);

/* Threads' stacks of frames come from the same allocator, and must never be refused. */
#define ARENA_BYTES ((size_t)1 << 20)

static struct allocator python;
static size_t left; /* guarded by the GIL */

static void *allocate(void *context, size_t size) {
    if (size != ARENA_BYTES) return python.allocate(context, size);
    void *arena = size <= left ? python.allocate(context, size) : NULL;
    if (arena) left -= size;
    return arena;
}

static void give_back(void *context, void *arena, size_t size) {
    python.free(context, arena, size);
    if (size == ARENA_BYTES) left += size;
}

__attribute__((visibility("default"))) void limit_arenas(size_t more) {
    if (!python.allocate) PyObject_GetArenaAllocator(&python);
    PyObject_SetArenaAllocator(&(struct allocator){python.context, allocate, give_back});
    left = more;
}
