/* Counts a task process's loose heap: large blocks that are free and still have their pages.
 *
 * They are kept for the next allocation, since making a page costs more than most uses of it. The
 * count only guides the worker, which has them given back when it needs the room.
 */
#include "gate.h"

#include <malloc.h>
#include <string.h>
#include <sys/mman.h>

int is_in_heap(void *block) { return is_root && block && block < sbrk(0); }

static int64_t absent_from(char *block, int64_t size) {
    unsigned char flags[2048];
    int64_t unit = getpagesize(), absent = 0, count;
    char *at = block + -(uintptr_t)block % unit;
    for (; (count = MIN((block + size - at) / unit, 2048)) > 0; at += count * unit) {
        if (mincore(at, count * unit, flags)) return size;
        for (int i = 0; i < count; i++) absent += ~flags[i] & 1;
    }
    return absent * unit;
}

/* Returns how much of a block that was just allocated needs new pages. */
int64_t take_from_heap(void *block, int64_t size) {
    if (size < LARGE || !is_in_heap(block)) return size;
    int64_t absent = absent_from(block, size);
    page->loose -= MIN(size - absent, page->loose);
    reopened += absent;
    return absent;
}

/* As calloc does, but it touches no more pages than a new map would. */
void *zeroed(char *block, int64_t size) {
    if (!block) return NULL;
    for (char *at = block, *end = block + size, *next; at < end; at = next) {
        next = MIN(at + 2 * MIB - (uintptr_t)at % (2 * MIB), end);
        int is_absent = absent_from(at, next - at) == next - at; /* but it may be swapped out */
        if (!is_absent || madvise(at, next - at, MADV_DONTNEED)) memset(at, 0, next - at);
    }
    return block;
}

EXPORT void free(void *block) {
    int64_t size = is_root ? malloc_usable_size(block) : 0;
    if (size < LARGE || !is_in_heap(block)) return NEXT(free)(block);
    int64_t absent = absent_from(block, size);
    char *end = sbrk(0);
    NEXT(free)(block);
    int64_t released = MAX(end - (char *)sbrk(0), 0);
    page->loose = MAX(page->loose + size - absent - released, 0);
    if (released) trimmed = 1;
    reopened -= absent;
}

EXPORT int malloc_trim(size_t pad) {
    if (is_root) page->loose = 0;
    trimmed = 1;
    int released = NEXT(malloc_trim)(pad);
    trimmed = 1;
    return released;
}
