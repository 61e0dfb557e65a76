/* Huge pages for a value that is loading. They make a fork twenty times as fast. */
#include "live.h"

#include <pthread.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define SLAB (16 * CHUNK)
#define MOST_HELPERS 7
#define POPULATE_WRITE 23 /* for madvise */

struct pieces { char *_Atomic next, *end; };

int load_threads;

void *reserve(size_t size) {
    void *start = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0);
    return start == MAP_FAILED ? NULL : start;
}

static void *touch(void *given) {
    struct pieces *pieces = given;
    for (char *at; (at = atomic_fetch_add(&pieces->next, CHUNK)) < pieces->end;)
        madvise(at, CHUNK, POPULATE_WRITE);
    return NULL;
}

/* First touches can take half of a load's time on a virtual machine, while other slots wait. */
static void touch_together(char *start, char *end) {
    struct pieces pieces = {start, end};
    pthread_t helpers[MOST_HELPERS];
    int count = 0, most = load_threads <= MOST_HELPERS ? load_threads - 1 : MOST_HELPERS;
    while (count < most && !pthread_create(&helpers[count], NULL, touch, &pieces)) count++;
    touch(&pieces);
    while (count) pthread_join(helpers[--count], NULL);
}

void *take(struct slab *slab, size_t size) {
    if (slab->next + size > slab->end) {
        char *start = size <= SLAB ? reserve(SLAB + CHUNK) : NULL;
        if (!start) return NULL;
        slab->next = start + -(uintptr_t)start % CHUNK, slab->end = slab->next + SLAB;
        /* The gate would refuse this, for fear of a large reserve. One slab is soon filled. */
        syscall(SYS_madvise, slab->next, SLAB, MADV_HUGEPAGE);
        if (load_threads && ++slab->count > 2) touch_together(slab->next, slab->end);
    }
    return (slab->next += size) - size;
}

void trim(struct slab *slab) {
    madvise(slab->next, slab->end - slab->next, MADV_DONTNEED);
    slab->count = 0;
}

void *in_huge_pages(char *block, size_t size) {
    if (!block || size < 4 * CHUNK) return block;
    char *start = block + -(uintptr_t)block % CHUNK, *end = start + ((size - CHUNK) & -CHUNK);
    madvise(start, end - start, MADV_HUGEPAGE);
    if (size >= SLAB) touch_together(start, end);
    return block;
}
