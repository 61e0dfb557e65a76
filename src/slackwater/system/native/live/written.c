/* Since Linux 6.7 a process can have the kernel note its writes, through userfaultfd. Looking at
 * those notes is forty times as fast as the other way, which serves only a fork: a page that it
 * still shares with its parent has not been written to.
 */
#include "live.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#define FEW_PAGES 64   /* comparing them all is as quick as asking */
#define FIRST_CHECKS 2 /* a value that is changed at once is not worth protecting */
#define FRESH_START 16 /* checks, after which suspects are protected again, at 2.5 µs each */

/* From the kernel's headers, which may be older than the kernel. */
enum { USER_MODE_ONLY = 1, WP_UNPOPULATED = 1 << 13, WP_ASYNC = 1 << 15, PAGE_IS_WRITTEN = 2 };
struct scan { uint64_t size, flags, start, end, stopped_at, runs, most, unused[2], mask, any, shown; };
struct run { uint64_t start, end, categories; };
#define PAGEMAP_SCAN _IOWR('f', 16, struct scan)
#define PRESENT (1ULL << 63)
#define EXCLUSIVE (1ULL << 56)

static int64_t forks;
static int notes = -1; /* the userfaultfd */

static void before_fork(void) { forks++; }

static void after_fork(void) {
    close(notes);
    notes = -1;
    for (struct watch *watch = watches; watch; watch = watch->next)
        watch->protected = watch->checks = 0;
}

__attribute__((constructor)) static void on_load(void) { pthread_atfork(before_fork, 0, after_fork); }

/* For a new fork of a process in which the value was intact. */
EXPORT void watch_inherit(struct watch *watch) {
    EACH_REGION(watch) memset(region->suspect, 0, sizeof(Pages));
    watch->inherited = 1, watch->forks = forks;
}

static void suspect(struct watch *watch, uintptr_t start, uintptr_t end) {
    for (struct region *region; start < end; start += PAGE_BYTES)
        if ((region = find_region(watch, start))) ADD(region->suspect, start / PAGE_BYTES % PAGES);
}

static void suspect_unshared(struct watch *watch, int pagemap) {
    uint64_t entries[PAGES], size = getpagesize();
    int shares = watch->inherited && watch->forks == forks; /* or it may share its own pages */
    EACH_REGION(watch) {
        ssize_t wanted = 8 * REGION_BYTES / size;
        int known = shares && pread(pagemap, entries, wanted, 8 * region->base / size) == wanted;
        EACH_PAGE(USED)
            if (!known || (entries[page * PAGE_BYTES / size] & (PRESENT | EXCLUSIVE)) != PRESENT)
                ADD(region->suspect, page);
    }
}

/* Registers all that is mapped now in each stretch of regions, and suspects what was written. */
static int suspect_noted(struct watch *watch, int pagemap, int only_register) {
    struct run runs[256];
    for (int64_t first = 0, last = 0; first < watch->count; first = ++last) {
        struct region **regions = watch->regions;
        while (last + 1 < watch->count && regions[last + 1]->base == regions[last]->base + REGION_BYTES)
            last++;
        uintptr_t start = regions[first]->base, end = regions[last]->base + REGION_BYTES;
        struct uffdio_register all = {{start, end - start}, UFFDIO_REGISTER_MODE_WP};
        struct scan scan = {sizeof scan, 0, start, end, 0, (uintptr_t)runs, 256};
        scan.mask = scan.shown = PAGE_IS_WRITTEN;
        if (ioctl(notes, UFFDIO_REGISTER, &all)) return 0;
        for (int count; !only_register && scan.start < end; scan.start = scan.stopped_at) {
            if ((count = ioctl(pagemap, PAGEMAP_SCAN, &scan)) < 0) return 0;
            while (count--) suspect(watch, runs[count].start, runs[count].end);
        }
    }
    return 1;
}

/* Other watches may have words on these pages, and would now miss what was written there. */
static void protect_run(struct watch *watch, uintptr_t start, uintptr_t end) {
    if (start == end) return;
    start &= -(uintptr_t)getpagesize(), end += -end % getpagesize();
    ioctl(notes, UFFDIO_WRITEPROTECT, &(struct uffdio_writeprotect){{start, end - start}, 1});
    for (struct watch *other = watches; other; other = other->next)
        if (other != watch && other->protected) suspect(other, start, end), other->cleared = 0;
}

static void protect(struct watch *watch, int everything) {
    uintptr_t start = 0, end = 0;
    EACH_REGION(watch) EACH_PAGE(USED & (everything ? ~0ULL : region->suspect[group])) {
        uintptr_t at = region->base + page * PAGE_BYTES;
        if (at != end) protect_run(watch, start, end), start = at;
        end = at + PAGE_BYTES;
    }
    protect_run(watch, start, end);
}

static int can_note(void) {
    if (notes >= 0) return 1;
    notes = syscall(SYS_userfaultfd, O_CLOEXEC | USER_MODE_ONLY);
    if (!ioctl(notes, UFFDIO_API, &(struct uffdio_api){UFFD_API, WP_ASYNC | WP_UNPOPULATED})) return 1;
    close(notes);
    notes = -1;
    return 0;
}

/* Afterwards, every page that may differ is a suspect. The last check must have found no change. */
EXPORT void watch_find_written(struct watch *watch) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    int64_t faults = usage.ru_minflt + usage.ru_majflt;
    int was_protected = watch->protected, due = watch->checks++ % FRESH_START == FIRST_CHECKS;
    if (was_protected && watch->cleared) {
        EACH_REGION(watch) memset(region->suspect, 0, sizeof(Pages));
        watch->cleared = 0;
    } else if (!due && watch->checks > 1 && faults == watch->faults) return; /* a write is one */
    int pagemap = watch->pages > FEW_PAGES ? open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC) : -1;
    watch->protected = (was_protected || (due && pagemap >= 0 && can_note())) &&
                       suspect_noted(watch, pagemap, !was_protected);
    if (watch->protected && due) protect(watch, !was_protected), watch->cleared = 1;
    if (!watch->protected || !was_protected) suspect_unshared(watch, pagemap);
    watch->faults = faults;
    close(pagemap);
}
