/* libc's ways to take memory, each of which returns only once there is room.
 *
 * A block is allocated first and settled afterwards, while it is still untouched.
 */
#undef _FORTIFY_SOURCE /* which would define some of these inline */
#include "fence.h"

#include <errno.h>
#include <fcntl.h>
#include <malloc.h>
#include <sched.h>
#include <signal.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>

#define BATCH (64 << 10)       /* of credit, that a thread takes at once */
#define MOST_COPIED (32 * MIB) /* realloc remaps a larger block, unless it is in the heap */
#define LEAST_RESERVE (8 * MIB) /* a smaller map is paid for as it is made */
#define POPULATE_READ 22 /* advice of Linux 5.14, which older headers lack */
#define POPULATE_WRITE 23
#define HUGE_FILL_A_TICK (32 * MIB) /* by one thread, in huge pages */

static PER_THREAD size_t batch;
static PER_THREAD struct { char *start; int64_t size; } latest; /* block that was paid for */
static PER_THREAD int resolving;

void *resolve(struct next *next) {
    resolving = 1, next->function = dlsym(RTLD_NEXT, next->name), resolving = 0;
    return next->function;
}

__attribute__((constructor(102))) static void resolve_all(void) {
    extern struct next __start_nexts[], __stop_nexts[];
    for (struct next *each = __start_nexts; each < __stop_nexts; each++) resolve(each);
    dlerror(); /* an older libc lacks some */
}

/* A child is not refused, as the task could take its failure for an answer. Its task is ended. */
static int is_refused(size_t size) {
    if (!is_root || size <= (size_t)(page->largest + page->pageable)) return 0;
    page->refused = 1;
    errno = ENOMEM;
    return 1;
}

static void pay(int64_t size, void *block) {
    if (is_paging) map_large_blocks();
    int64_t fresh = take_from_heap(block, size);
    if (block && (credit -= fresh + BATCH) < 0) settle(fresh, 0);
    arriving -= size;
    batch = BATCH;
    if (size >= LARGE) latest.start = block, latest.size = size;
}

#define ALLOCATE(size, call, refusal, block) \
    if (size <= batch) return batch -= size, call; \
    if (is_refused(size)) return refusal; \
    arriving += size; \
    __auto_type outcome = call; \
    pay(size, block); \
    return outcome

EXPORT void *malloc(size_t size) { ALLOCATE(size, NEXT(malloc)(size), NULL, outcome); }
EXPORT void *memalign(size_t by, size_t size) {
    ALLOCATE(size, NEXT(memalign)(by, size), NULL, outcome);
}
EXPORT void *aligned_alloc(size_t by, size_t size) {
    ALLOCATE(size, NEXT(aligned_alloc)(by, size), NULL, outcome);
}
EXPORT int posix_memalign(void **block, size_t by, size_t size) {
    ALLOCATE(size, NEXT(posix_memalign)(block, by, size), ENOMEM, outcome ? NULL : *block);
}

EXPORT void *calloc(size_t count, size_t each) {
    size_t size;
    /* Before glibc 2.34 dlsym calls this, and copes with a refusal. */
    if (resolving || __builtin_mul_overflow(count, each, &size)) return errno = ENOMEM, NULL;
    if (is_root && size >= 2 * MIB) return zeroed(malloc(size), size);
    ALLOCATE(size, NEXT(calloc)(count, each), NULL, outcome);
}

/* A map of the paging file would grow into its neighbour's part. So nothing is paged out between the
 * look at `is_paging` and the call. */
#define UNLESS_PAGING(call, instead) ({ \
    uint64_t ours = 1ULL << (UNBLOCKABLE - 1) | 1ULL << (TICK - 1), before; \
    syscall(SYS_rt_sigprocmask, SIG_BLOCK, &ours, &before, sizeof ours); \
    int pages = is_paging; \
    void *outcome = pages ? NULL : call; \
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &before, NULL, sizeof ours); \
    pages ? instead : outcome; })

/* With room to spare, as it may be growing in small steps. */
static void *copy_block(void *block, size_t old, size_t size) {
    if (old / 2 <= size && size <= old) return block;
    void *copy = NEXT(malloc)(size > old ? MAX(size, old + old / 2) : size);
    if (copy) memcpy(copy, block, MIN(old, size)), free(block);
    return copy;
}

static void *move(void *block, size_t size) {
    void *end = __curbrk;
    size_t old = size && !lies_in_heap(block) ? malloc_usable_size(block) : 0;
    int may_be_map = old && ((uintptr_t)block + old) % 4096 == 0;
    if (may_be_map) return UNLESS_PAGING(NEXT(realloc)(block, size), copy_block(block, old, size));
    block = NEXT(realloc)(block, size);
    if (__curbrk < end) losses++;
    return block;
}

static void *copy_map(void *start, size_t old, size_t size, int flags, void *to) {
    if ((size <= old && flags <= MREMAP_MAYMOVE) || !is_pageable(start, old))
        return NEXT(mremap)(start, old, size, flags, to);
    if (flags != MREMAP_MAYMOVE) return errno = ENOMEM, MAP_FAILED;
    void *copy = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (copy != MAP_FAILED) memcpy(copy, start, old), munmap(start, old);
    return copy;
}

EXPORT void *mremap(void *start, size_t old, size_t size, int flags, ...) {
    va_list more;
    va_start(more, flags);
    void *to = flags > MREMAP_MAYMOVE ? va_arg(more, void *) : NULL;
    va_end(more);
    return UNLESS_PAGING(NEXT(mremap)(start, old, size, flags, to), copy_map(start, old, size, flags, to));
}

static void *resize(void *block, size_t size) {
    block = move(block, size);
    if (copying) copying = 0;
    return block;
}

EXPORT void *realloc(void *block, size_t size) {
    if (size <= batch) return batch -= size, move(block, size);
    if (is_refused(size)) return NULL;
    size_t old = malloc_usable_size(block), growth = size - MIN(old, size);
    int may_copy = growth > BATCH / 16 && (old <= MOST_COPIED || is_in_heap(block));
    if (may_copy && (credit -= old) < 0) settle(0, old), copying = old;
    ALLOCATE(growth, resize(block, size), NULL, outcome ? (char *)outcome + old : NULL);
}

int is_in_memory(int file) {
    struct stat status;
    if (!page || syscall(SYS_fstat, file, &status) || !S_ISREG(status.st_mode)) return 0;
    if (!is_memory_device(page, status.st_dev)) return 0;
    return (int64_t)status.st_dev != page->memory_devices[0] ||
           (int64_t)status.st_ino != page->arena_inode;
}

/* Whether every core could fill huge pages until a tick, within the slack: 1/64 of the cap. */
static int has_slack_for_huge_pages(void) {
    cpu_set_t cores;
    if (!page) return 1;
    if (sched_getaffinity(0, sizeof cores, &cores)) return 0;
    return CPU_COUNT(&cores) * HUGE_FILL_A_TICK <= page->largest / 64;
}

/* NumPy asks for huge pages in each block that it has just been given, which is charged already. */
EXPORT int madvise(void *at, size_t size, int advice) {
    int is_paid_for = (char *)at >= latest.start && (char *)at < latest.start + latest.size;
    if (advice == MADV_HUGEPAGE && !is_paid_for && !has_slack_for_huge_pages()) return 0;
    /* What a fault brings back of paged memory is for paging.c to say. */
    int is_hint = advice <= MADV_WILLNEED || advice == MADV_HUGEPAGE || advice == MADV_NOHUGEPAGE ||
                  advice == POPULATE_READ || advice == POPULATE_WRITE;
    if (is_paging && is_hint && is_paged(at, size)) return 0;
    if (is_paging && advice == MADV_FREE) advice = MADV_DONTNEED;
    int error = syscall(SYS_madvise, at, size, advice);
    if (is_paging && advice == MADV_DONTNEED && !forget_paged(at, size)) error = -1;
    if (advice != MADV_HUGEPAGE && is_in_heap(at)) losses++;
    return error;
}

EXPORT void *mmap(void *at, size_t size, int protection, int flags, int file, off_t offset) {
    int writable = page && protection & PROT_WRITE, anonymous = flags & MAP_ANONYMOUS;
    int shared = writable && flags & MAP_SHARED && (anonymous || is_in_memory(file));
    int filled = writable && (shared || anonymous) && flags & (MAP_POPULATE | MAP_LOCKED);
    if ((shared || filled) && is_refused(size + page->pageable)) return MAP_FAILED;
    if (filled) settle(0, size);
    if (!anonymous) note_reading(file);
    void *block = (void *)syscall(SYS_mmap, at, size, protection, flags, file, offset);
    int is_reserve = block != MAP_FAILED && anonymous && (int64_t)size > LEAST_RESERVE;
    if (is_reserve && !has_slack_for_huge_pages()) madvise(block, size, MADV_NOHUGEPAGE);
    if (block == MAP_FAILED || !writable) return block;
    if (flags & MAP_SHARED && !anonymous) fence_map(file, offset, block, size, protection);
    if (shared) page->shared += size;
    if (shared) settle(0, 0);
    /* Most large maps are reserves. Room for a first part lets the timer take over. */
    else if (anonymous && (int64_t)size <= credit) credit -= size;
    else if (anonymous) settle(0, MIN((int64_t)size, MIN(page->largest / 16, 128 * MIB)));
    return block;
}
EXPORT extern __typeof__(mmap) mmap64 __attribute__((alias("mmap")));

/* A lock would read all of it back in one call. */
#define UNLESS_PAGED(is_too, call) return is_paging && (is_too) ? (errno = ENOMEM, -1) : call

EXPORT int mlock(const void *at, size_t size) { UNLESS_PAGED(is_paged((char *)at, size), NEXT(mlock)(at, size)); }
EXPORT int mlock2(const void *at, size_t size, unsigned flags) {
    UNLESS_PAGED(is_paged((char *)at, size), NEXT(mlock2)(at, size, flags));
}
EXPORT int mlockall(int flags) { UNLESS_PAGED(1, NEXT(mlockall)(flags)); }
