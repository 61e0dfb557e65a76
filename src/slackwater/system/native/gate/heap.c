/* Counts a task process's free heap: large blocks that are free and still have their pages.
 *
 * They are kept for the next allocation, since making a page costs more than most uses of it. The
 * count only guides the worker, which has them given back when it needs the room.
 */
#include "gate.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <malloc.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>

#define LEAST_LOOKED_AT (2 * MIB) /* looking at a smaller block costs more than it saves */
#define EXCLUSIVE 56              /* pagemap's bit for a page that no other mapping has */
#define STRETCHES 4

cell losses;

static char *heap_start;

/* As malloc starts, glibc 2.36 reads the kernel's mode for huge pages into a string on the stack,
 * and does not end it. Unless a zero happens to follow, the heap gets none. */
__attribute__((noinline)) static void clear_stack(void) {
    char stack[4096];
    explicit_bzero(stack, sizeof stack);
}

/* Maps can lie on either side of the heap. They are below it if the stack has no limit. */
__attribute__((constructor(101))) static void find_heap(void) {
#pragma GCC diagnostic ignored "-Wdeprecated-declarations" /* mallinfo2 needs glibc 2.33 */
    clear_stack();
    int64_t size = mallinfo().arena; /* which starts malloc */
    heap_start = (char *)sbrk(0) - size;
}

int lies_in_heap(void *block) { return (char *)block >= heap_start && block < __curbrk; }

int is_in_heap(void *block) { return is_root && lies_in_heap(block); }

/* Stretches of the heap that this thread has found to have all their pages, and when. A loop's
 * temporary arrays come back to the same places, and a look costs a tenth of filling one. */
static PER_THREAD struct stretch { char *start, *end; int64_t losses; } full[STRETCHES];
static PER_THREAD unsigned noted;

static int is_known_full(char *start, char *end) {
    for (struct stretch *each = full; each < full + STRETCHES; each++)
        if (each->losses == losses && each->start <= start && end <= each->end) return 1;
    return 0;
}

static void note_full(struct stretch found) {
    struct stretch *place = NULL;
    for (struct stretch *each = full; each < full + STRETCHES; each++) {
        if (each->losses != found.losses || each->end < found.start || found.end < each->start) continue;
        found.start = MIN(found.start, each->start), found.end = MAX(found.end, each->end);
        place = each;
    }
    *(place ? place : &full[noted++ % STRETCHES]) = found;
}

/* What writing to all of a block would add. mincore would miss zero pages, and a parent's. */
static int64_t absent_from(char *block, int64_t size) {
    if (is_known_full(block, block + size)) return 0;
    uint64_t entries[512];
    int64_t unit = getpagesize(), own = 0, end = (uintptr_t)(block + size + unit - 1) / unit, got;
    struct stretch pages = {block - (uintptr_t)block % unit, (char *)(end * unit), losses};
    int saved = errno, file = syscall(SYS_openat, AT_FDCWD, "/proc/self/pagemap", O_CLOEXEC);
    for (int64_t at = (uintptr_t)block / unit; at < end; at += got / 8) {
        if ((got = syscall(SYS_pread64, file, entries, 8 * MIN(end - at, 512), 8 * at)) <= 0) break;
        for (int i = 0; i < got / 8; i++) own += entries[i] >> EXCLUSIVE & 1;
    }
    syscall(SYS_close, file);
    errno = saved;
    if (own * unit == pages.end - pages.start && is_in_heap(block)) note_full(pages);
    return MAX(size - own * unit, 0);
}

/* Returns how much of a block that was just allocated may need new pages. */
int64_t take_from_heap(void *block, int64_t size) {
    if (size < LARGE || !is_in_heap(block)) return size;
    int is_small = size < LEAST_LOOKED_AT;
    int64_t absent = is_small ? MAX(size - page->free_heap, 0) : absent_from(block, size);
    if (absent) absent = MIN(absent + 2 * MIB, size); /* malloc's write may have made a huge page */
    page->free_heap -= MIN(size - absent, page->free_heap);
    reopened += absent;
    return is_small ? size : absent;
}

/* As calloc does, but it touches no more pages than a new map would. */
void *zeroed(char *block, int64_t size) {
    if (!block) return NULL;
    uintptr_t unit = getpagesize(), step = is_in_heap(block) ? 2 * MIB : size;
    char *at = block + -(uintptr_t)block % unit, *end = at + ((block + size - at) & -unit);
    memset(block, 0, at - block), memset(end, 0, block + size - end);
    for (int64_t piece; (piece = MIN(step, (uintptr_t)(end - at))); at += piece)
        if (absent_from(at, piece) < piece / 2 || madvise(at, piece, MADV_DONTNEED))
            memset(at, 0, piece);
    return block;
}

static void let_go(void *block) {
    void *end = __curbrk;
    NEXT(free)(block);
    if (__curbrk < end) losses++;
}

EXPORT void free(void *block) {
    int64_t size = is_root ? malloc_usable_size(block) : 0;
    if (size >= LARGE) leave_trace();
    if (size < LARGE || !is_in_heap(block)) return let_go(block);
    int64_t absent = size < LEAST_LOOKED_AT ? 0 : absent_from(block, size);
    char *end = sbrk(0);
    let_go(block);
    int64_t released = MAX(end - (char *)sbrk(0), 0);
    page->free_heap = MAX(page->free_heap + size - absent - released, 0);
    if (released) trimmed = 1;
    reopened -= absent;
}

EXPORT int malloc_trim(size_t pad) {
    if (is_root) page->free_heap = 0;
    losses++;
    trimming++; /* other threads may measure many times meanwhile */
    int released = NEXT(malloc_trim)(pad);
    leave_trace();
    losses++;
    trimmed = 1;
    trimming--;
    return released;
}

/* Gives back this much from the heap's end, which is the last to be used again. 0 if that has less. */
static int trim_end(int64_t wanted) {
    int64_t step = 2 * MIB, size = (int64_t)(unsigned)mallinfo().keepcost - step, found = 0;
    char *block = size > wanted ? NEXT(malloc)(size) : NULL; /* so that no other thread takes it */
    if (!block) return 0;
    char *end = (char *)((uintptr_t)(block + size) & -step), *start = end;
    while (found < wanted && start - step >= block) found += step - absent_from(start -= step, step);
    trimming++;
    if (found >= wanted && !madvise(start, end - start, MADV_DONTNEED))
        page->free_heap = MAX(page->free_heap - found, 0);
    else found = 0;
    let_go(block);
    leave_trace();
    trimmed = 1;
    trimming--;
    return found > 0;
}

/* Python's small objects, whose maps it would make anew for each task, come from the heap too.
 * Such an arena is told from one of Python's own maps by being off a page's boundary. */
static void *take_arena(void *unused, size_t size) {
    char *arena = is_root ? memalign(32, size + 16)
                          : mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return !arena || arena == MAP_FAILED ? NULL : arena + 16 * is_root;
}

static void give_arena(void *unused, char *arena, size_t size) {
    if ((uintptr_t)arena % 32) free(arena - 16);
    else munmap(arena, size);
}

EXPORT void *slackwater_arenas[] = {NULL, take_arena, give_arena}; /* a PyObjectArenaAllocator */

static void *keep_trimming(void *unused) {
    const struct timespec tick = {0, 1e6};
    inside = 1;
    for (;;) {
        int32_t trims = page->trims;
        int64_t wanted = page->untidy;
        if (wanted && (wanted >= page->free_heap || !trim_end(wanted))) malloc_trim(0);
        if (wanted) page->untidy = 0;
        const struct timespec *rest = follow_lease();
        pace_all();
        if (page->window) page_if_due(), read_around(), rest = &tick;
        syscall(SYS_futex, &page->trims, FUTEX_WAIT, trims, rest);
    }
    return unused;
}

/* Starts a thread that gives free heap back when the worker asks, whatever the task is doing.
 * It also keeps the timers of lease.c up to date, and pages out a task that sleeps or has no ticks. */
void start_trimmer(void) {
    pthread_t thread;
    sigset_t all, old;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &old); /* the task's signals must not land on it */
    pthread_create(&thread, NULL, keep_trimming, NULL);
    pthread_sigmask(SIG_SETMASK, &old, NULL);
    take_fault_signal();
}
