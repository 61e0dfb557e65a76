/* Has Python keep its small objects in huge pages. Each task touches dozens of records that lie
 * far apart, and in a virtual machine a miss of the TLB costs more than the work on one. */
#define _GNU_SOURCE
#include <sys/mman.h>

#include "table.h"

#define HUGE ((size_t)2 << 20)

typedef struct {
    void *context, *(*allocate)(void *, size_t);
    void (*free)(void *, void *, size_t);
} ArenaAllocator;
__attribute__((visibility("default"))) void PyObject_SetArenaAllocator(ArenaAllocator *);

static char *spare;
static size_t spare_bytes;

static void *allocate(void *context, size_t size) {
    if (size > spare_bytes) {
        size_t whole = (size + HUGE - 1) & -HUGE;
        char *mapped = mmap(NULL, whole + HUGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (mapped == MAP_FAILED) return NULL;
        size_t skipped = -(uintptr_t)mapped & (HUGE - 1);
        munmap(spare, spare_bytes), munmap(mapped, skipped), munmap(mapped + skipped + whole, HUGE - skipped);
        spare = mapped + skipped, spare_bytes = whole;
        madvise(spare, whole, MADV_HUGEPAGE);
    }
    spare += size, spare_bytes -= size;
    return spare - size;
}

/* Python's own arenas are mappings too, so this also frees those that it already has. */
static void give_back(void *context, void *arena, size_t size) { munmap(arena, size); }

static Any use_huge_pages(Any module, Any unused) {
    PyObject_SetArenaAllocator(&(ArenaAllocator){NULL, allocate, give_back});
    return new_reference(None);
}

int define_arenas(Any table) {
    static MethodDef functions[] = {METHOD(use_huge_pages, METH_NOARGS), {0}};
    return define_functions(table, functions);
}
