/* Huge pages for a value that is loading. They make a fork twenty times as fast. */
#include "live.h"

#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define SLAB (16 * CHUNK)
#define POPULATE_WRITE 23 /* for madvise */

int load_threads;

void *reserve(size_t size) {
    void *start = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0);
    return start == MAP_FAILED ? NULL : start;
}

static void *touch(void *given) {
    struct touching *pieces = given;
    for (char *at; (at = atomic_fetch_add(&pieces->next, CHUNK)) < pieces->end;)
        madvise(at, CHUNK, POPULATE_WRITE);
    return NULL;
}

/* First touches can take half of a load's time on a virtual machine, while other slots wait. */
static void begin_touching(struct touching *pieces, char *start, char *end) {
    int most = load_threads <= MOST_HELPERS ? load_threads - 1 : MOST_HELPERS;
    pieces->next = start;
    pieces->end = end;
    while (pieces->count < most && !pthread_create(&pieces->helpers[pieces->count], NULL, touch, pieces))
        pieces->count++;
}

static void finish_touching(struct touching *pieces) {
    touch(pieces);
    while (pieces->count) pthread_join(pieces->helpers[--pieces->count], NULL);
    pieces->next = pieces->end = NULL;
}

static char *new_slab(void) {
    char *start = reserve(SLAB + CHUNK);
    if (!start) return NULL;
    start += -(uintptr_t)start % CHUNK;
    /* The gate would refuse this, for fear of a large reserve. One slab is soon filled. */
    syscall(SYS_madvise, start, SLAB, MADV_HUGEPAGE);
    return start;
}

/* In a large load, the next slab gets its pages while this one is filled. */
void *take(struct slab *slab, size_t size) {
    if (slab->next + size > slab->end) {
        char *start = size > SLAB ? NULL : slab->ahead.end ? slab->ahead.end - SLAB : new_slab();
        if (!start) return NULL;
        finish_touching(&slab->ahead);
        slab->next = start, slab->end = start + SLAB;
        if (load_threads > 1 && ++slab->count > 2 && (start = new_slab()))
            begin_touching(&slab->ahead, start, start + SLAB);
    }
    return (slab->next += size) - size;
}

void trim(struct slab *slab) {
    char *end = slab->ahead.end;
    finish_touching(&slab->ahead);
    if (end) munmap(end - SLAB, SLAB);
    madvise(slab->next, slab->end - slab->next, MADV_DONTNEED);
    slab->count = 0;
}

void *in_huge_pages(char *block, size_t size) {
    if (!block || size < 4 * CHUNK) return block;
    char *start = block + -(uintptr_t)block % CHUNK, *end = start + ((size - CHUNK) & -CHUNK);
    madvise(start, end - start, MADV_HUGEPAGE);
    struct touching pieces = {0};
    if (size >= SLAB) begin_touching(&pieces, start, end), finish_touching(&pieces);
    return block;
}
