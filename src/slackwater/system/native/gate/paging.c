/* Pages this process's own memory, once the worker has given its tree a window.
 *
 * Whenever the window is full, all private memory that has been written to is moved to a file, and
 * that file is mapped in its place. The kernel brings it back, for system calls too, a granule at
 * a time and never ahead. What it has brought back counts, and is dropped the next time,
 * unless it is in a small heap.
 *
 * An address has a fixed place in the file, and /proc/self/maps is the only record of what is there.
 * This runs in signal handlers, on small stacks, and allocates nothing. See journal/paging.md.
 */
#include "gate.h"

#include <errno.h>
#include <fcntl.h>
#include <malloc.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#define NAME "/slackwater-pages-"
#define UNIT (2 * MIB)          /* is moved whole, if any of it has been written to */
#define PIECE (16 * MIB)        /* is the most in one write */
#define ZONE ((int64_t)1 << 36) /* of addresses, which has a stretch of the file */
#define SCAN_A_TICK (256 * MIB) /* of addresses */
#define MAPS_A_CAP 1024        /* at most, as a process may have only 65,530 */
#define HEAP_TURNS 8
#define MOST_ZONES 128
#define MOST_FROZEN 8
#define LOWEST_FILE 200 /* clear of the descriptors that scripts choose */

enum kind { OTHER, ANONYMOUS, SHARED, FROZEN }; /* the last two are maps of our files */
struct map { char *start, *end; int protection; enum kind kind; };
typedef void visitor(struct map map);

int is_paging;
static int file = -1, pagemap, error, frozen[MOST_FROZEN], frozen_count, inherited_count, zone_count;
static int64_t inode, zones[MOST_ZONES], granule;
static cell forking;

static void check(long outcome) {
    if (outcome < 0 && !error) error = errno;
}

static struct map parse(char *line, int is_ours) {
    struct map map = {(char *)strtoull(line, &line, 16), (char *)strtoull(line + 1, &line, 16)};
    map.protection = (line[1] == 'r') * PROT_READ | (line[2] == 'w') * PROT_WRITE | (line[3] == 'x') * PROT_EXEC;
    if (is_ours) map.kind = line[4] == 's' ? SHARED : FROZEN;
    else if (strstr(line, "p 00000000 00:00 0 ") == line + 4 && !strstr(line, "[stack]")) map.kind = ANONYMOUS;
    return map;
}

/* Visits what is mapped between two addresses. False if it could not, as at the limit of open files. */
static int visit_maps(char *from, char *to, visitor *visit) {
    char text[1024], line[96];
    int maps = syscall(SYS_openat, AT_FDCWD, "/proc/self/maps", O_RDONLY | O_CLOEXEC);
    long size = 0, length = 0, matched = 0;
    while (from < to && (size = syscall(SYS_read, maps, text, sizeof text)) > 0)
        for (char *at = text; at < text + size; at++) {
            if (length < (long)sizeof line - 1) line[length++] = *at;
            if (NAME[matched]) matched = *at == NAME[matched] ? matched + 1 : *at == *NAME;
            if (*at != '\n') continue;
            line[length] = 0;
            struct map map = parse(line, !NAME[matched]);
            map.start = MAX(map.start, from), map.end = MIN(map.end, to), length = matched = 0;
            from = MAX(map.start, map.end);
            if (map.start < map.end) visit(map);
        }
    int failure = size >= 0 ? 0 : maps < 0 ? EMFILE : errno;
    syscall(SYS_close, maps);
    return failure ? errno = failure, 0 : 1;
}

static void each_map(char *from, char *to, visitor *visit) { check(visit_maps(from, to, visit) - 1); }

static void every_map(visitor *visit) { each_map(NULL, (char *)INTPTR_MAX, visit); }

static int64_t spared = -1; /* the zone that stays in memory this time */

static void unspared_maps(visitor *visit) {
    if (spared > 0) each_map(NULL, (char *)(spared * ZONE), visit);
    each_map((char *)((spared + 1) * ZONE), (char *)INTPTR_MAX, visit);
}

static int64_t offset_of(char *address) {
    int64_t zone = (intptr_t)address / ZONE, at = 0;
    while (at < zone_count && zones[at] != zone) at++;
    if (at == MOST_ZONES) error = EFBIG;
    else if (at == zone_count) zones[zone_count++] = zone, check(syscall(SYS_ftruncate, file, zone_count * ZONE));
    return at * ZONE + (intptr_t)address % ZONE;
}

/* The kernel would otherwise read ahead as far as it likes. */
static void advise(struct map map) {
    check(syscall(SYS_madvise, map.start, map.end - map.start, MADV_RANDOM));
    syscall(SYS_madvise, map.start, map.end - map.start, granule == UNIT ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
}

static void map_file(struct map map, int flags) {
    int64_t offset = offset_of(map.start);
    check(syscall(SYS_mmap, map.start, map.end - map.start, map.protection, flags | MAP_FIXED, file, offset));
    advise(map);
}

static void drop_frozen(void) {
    for (int i = 0; i < frozen_count; i++) posix_fadvise(frozen[i], 0, 0, POSIX_FADV_DONTNEED);
}

/* It may hold this library's variables, so none is set between the write and the map. */
static void move(struct map map) {
    int64_t size = map.end - map.start, offset = size && !error ? offset_of(map.start) : 0;
    if (!size || error) return;
    long written = syscall(SYS_pwrite64, file, map.start, size, offset);
    if (written != size) return (void)(error = written < 0 ? errno : ENOSPC);
    map_file(map, MAP_SHARED);
    check(syscall(SYS_madvise, map.start, size, MADV_DONTFORK)); /* a raw clone must not write to it */
    if (map.kind == FROZEN) drop_frozen();
    page->paged_out += size;
}

static int is_written(char *start, char *end) {
    static uint64_t entries[UNIT / 4096];
    uint64_t unit = getpagesize();
    long size = syscall(SYS_pread64, pagemap, entries, (end - start) / unit * 8, (uintptr_t)start / unit * 8);
    check(size);
    for (int i = 0; i < size / 8; i++)
        if (entries[i] >> 62 && !(entries[i] >> 61 & 1)) return 1; /* present or swapped, and no file's */
    return 0;
}

static void move_written(struct map map) {
    int is_large = map.kind == FROZEN || (map.kind == ANONYMOUS && map.end - map.start >= LARGE);
    if (!is_large || map.protection != (PROT_READ | PROT_WRITE)) return;
    /* The kernel first reads a frozen piece, and copies one that a fork shares. */
    int64_t piece = map.kind == FROZEN || page->count > 1 ? UNIT : PIECE;
    struct map run = map;
    for (char *at = run.end = map.start, *next; at < map.end && !error; at = next) {
        next = MIN(at + UNIT - (uintptr_t)at % UNIT, map.end);
        int stays = has_frames(at, next);
        int moves = !stays && ((map.kind == FROZEN && frozen_count == MOST_FROZEN) || is_written(at, next));
        if (moves) run.end = next;
        else if (!stays && map.kind == FROZEN && !error) syscall(SYS_madvise, at, next - at, MADV_DONTNEED);
        if (!moves || (uintptr_t)next % piece == 0) move(run), run.start = run.end = next;
    }
    move(run);
}

static void unmap_pages(struct map map) {
    if (map.kind == SHARED) check(syscall(SYS_madvise, map.start, map.end - map.start, MADV_DONTNEED));
    if (map.kind >= SHARED) advise(map);
}

static char *gap; /* where the stretch that nothing maps begins */

static void end_gap(struct map map) {
    if (map.kind != SHARED) return;
    if (gap < map.start)
        syscall(SYS_fallocate, file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset_of(gap), map.start - gap);
    gap = map.end;
}

/* What has been freed need not be written, or kept. */
static void punch_gaps(void) {
    for (int i = 0; i < zone_count && !error; i++) {
        char *end = (gap = (char *)(zones[i] * ZONE)) + ZONE;
        each_map(gap, end, end_gap);
        if (!error) end_gap((struct map){end, end, 0, SHARED});
    }
}

static struct stat open_file(void) {
    struct stat status = {0};
    if (file < 0) {
        static char path[sizeof page->page_folder + 64];
        snprintf(path, sizeof path, "%s" NAME "%lx-%d", page->page_folder, (long)page->mark, getpid());
        int made = syscall(SYS_openat, AT_FDCWD, path, O_RDWR | O_CREAT | O_EXCL | O_DIRECT, 0600);
        check(made), syscall(SYS_unlinkat, AT_FDCWD, path, 0);
        check(file = fcntl(made, F_DUPFD_CLOEXEC, LOWEST_FILE)), syscall(SYS_close, made);
        inode = zone_count = 0;
    }
    check(syscall(SYS_fstat, file, &status));
    if ((int64_t)status.st_ino != (inode = inode ?: (int64_t)status.st_ino)) error = EBADF; /* the task closed it */
    return status;
}

/* Frozen files that a relative has too are counted by the process that froze them. */
static int64_t size_on_disk(void) {
    struct stat status;
    int64_t blocks = file < 0 ? 0 : open_file().st_blocks;
    for (int i = inherited_count; i < frozen_count; i++)
        if (!syscall(SYS_fstat, frozen[i], &status)) blocks += status.st_blocks;
    return 512 * blocks;
}

/* sync_file_range does nothing on an overlay, so only a map can say which part to wait for. */
static void write_back(int64_t offset) {
    long view = spared < 0 ? -1 : syscall(SYS_mmap, 0L, ZONE, PROT_NONE, MAP_SHARED, file, offset);
    check(view == -1 ? syscall(SYS_fdatasync, file) : syscall(SYS_msync, view, ZONE, MS_SYNC));
    if (view != -1) syscall(SYS_munmap, view, ZONE);
}

static void drop_pages(void) {
    unspared_maps(unmap_pages);
    for (int64_t i = 0; i < zone_count; i++) {
        if (zones[i] == spared) continue;
        write_back(i * ZONE);
        if (!error) posix_fadvise(file, i * ZONE, ZONE, POSIX_FADV_DONTNEED); /* or the disk has older bytes */
    }
    drop_frozen();
}

static int64_t counted; /* of our files in memory, at the latest count */
static struct traffic { int64_t faults, read, mapped; } then; /* as it was at that time */
static int64_t reported, worked;

static int64_t in_memory(struct map map) {
    static unsigned char present[16384];
    int64_t unit = getpagesize(), size, total = 0;
    for (char *at = map.start; at < map.end; at += size) {
        size = MIN(map.end - at, (int64_t)sizeof present * unit);
        check(syscall(SYS_mincore, at, size, present));
        for (int i = 0; i < size / unit; i++) total += (present[i] & 1) * unit;
    }
    return total;
}

static char *counted_to; /* the end of the last map that was counted, or of the large page there */

static int has_large_page(char *at) { return granule == UNIT && in_memory((struct map){at, at + getpagesize()}); }

/* A large page at either end of a map is in memory whole. */
static void count_pages(struct map map) {
    if (map.kind < SHARED || (map.start = MAX(map.start, counted_to)) >= map.end) return;
    counted += in_memory(map);
    if (has_large_page(map.start)) counted += MIN((int64_t)((uintptr_t)map.start % UNIT), map.start - counted_to);
    counted_to = map.end + (has_large_page(map.end - getpagesize()) ? -(uintptr_t)map.end % UNIT : 0);
    counted += counted_to - map.end;
}

static int64_t in_heap;

static void count_heap(struct map map) {
    if (map.kind != OTHER) in_heap += in_memory(map);
}

/* The heap has the interpreter's objects, which would all come straight back. It goes too if over `most`
 * of it is in memory, and every few turns, so that what is no longer used does not stay. */
static int64_t zone_to_spare(int64_t most) {
    static int turn;
    int64_t zone = (intptr_t)__curbrk / ZONE;
    in_heap = 0, each_map((char *)(zone * ZONE), (char *)((zone + 1) * ZONE), count_heap);
    turn = in_heap < most && page->count == 1 && granule == page->granule ? (turn + 1) % HEAP_TURNS : 0;
    return turn ? zone : -1;
}

static int64_t user_time(struct rusage *usage) { return usage->ru_utime.tv_sec * 1000000 + usage->ru_utime.tv_usec; }

static struct traffic traffic_of(struct member *me, int64_t mapped) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    int64_t work = user_time(&usage);
    if (me->granule) page->worked += work - worked;
    worked = work;
    me->major_faults = usage.ru_majflt;
    me->granule = granule;
    return (struct traffic){usage.ru_majflt, 512 * usage.ru_inblock, mapped};
}

static void report(int64_t size) {
    page->paged_in += MAX(size - reported, 0);
    reported = size;
}

/* The most that the kernel can have of our files. `mapped` is all that this process has of any.
 * A fault that a signal interrupts is not major, a hole is not read, and a huge page may be mapped
 * in part. So each figure can miss some, and each has other files too. */
int64_t paged_in(struct member *me, int64_t mapped) {
    struct traffic now = traffic_of(me, mapped);
    int64_t faulted = (now.faults - then.faults) * granule;
    then.mapped = MIN(then.mapped, mapped);
    if (frozen_count) counted += atomic_exchange(&page->left_cached, 0);
    report(counted + (now.faults - then.faults) * MAX(granule, page->span));
    return counted + MAX(faulted, MAX(now.read - then.read, mapped - then.mapped));
}

int64_t last_counted(void) { return counted; }

int has_new_granule(void) { return granule != page->granule; }

static uint64_t signals; /* that the thread which pages out had blocked */

/* A handler could write to memory too. */
static void hold_still(struct member *me) {
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &(uint64_t){-1}, &signals, sizeof signals);
    if (!park_others()) error = EBUSY;
    me->paging_out = 1; /* not before, as the guard must watch a thread that is in a long call */
}

static void go_on(struct member *me) {
    release_others();
    tick_by_the_clock();
    if (error) page->paging_error = error;
    me->paging_out = 0;
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &signals, NULL, sizeof signals);
}

static void move_all(void) {
    check(pagemap = syscall(SYS_openat, AT_FDCWD, "/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
    for (int64_t i = 0; i < zone_count; i++)
        if (zones[i] != spared) sync_file_range(file, i * ZONE, ZONE, SYNC_FILE_RANGE_WRITE);
    unspared_maps(move_written);
    drop_pages();
    syscall(SYS_close, pagemap);
    if (frozen_count == MOST_FROZEN)
        for (inherited_count = 0; frozen_count;) syscall(SYS_close, frozen[--frozen_count]);
    counted = 0, counted_to = NULL;
    if (spared >= 0) each_map((char *)(spared * ZONE), (char *)((spared + 1) * ZONE), count_pages);
    reported = counted, spared = -1;
}

/* Unless a count finds less than `least` of our files in memory. Up to `kept` may stay there.
 * Is called with the gate's lock. Returns whether it has. */
int page_out(struct member *me, int64_t least, int64_t kept) {
    if (error) page->paging_error = error;
    if (error || forking) return 0;
    int moves = 0;
    is_paging = 1;
    hold_still(me);
    if (!forking && (page->window || file >= 0)) open_file();
    if (!forking && !error) {
        if (file >= 0) punch_gaps();
        drop_frozen();
        counted = 0, counted_to = NULL, every_map(count_pages);
        if (frozen_count) reported = counted; /* some of which its relatives have read */
        report(counted);
        moves = page->window && (counted >= least || granule != page->granule);
        if (moves) spared = zone_to_spare(frozen_count ? 0 : kept), granule = page->granule, move_all();
        then = traffic_of(me, INT64_MAX);
        me->on_disk = size_on_disk();
    }
    me->turn |= 1; /* until its next report, as a survey would take its faults meanwhile for growth */
    go_on(me);
    return moves && !error;
}

static char *scanned; /* as far as `read_around` has come, */
static int64_t streams, to_scan, to_read; /* what it has found, and what it may still do in this turn */

static void fill_spans(struct map map) {
    static uint64_t present[2048]; /* eight pages in each */
    int64_t unit = getpagesize(), words = MAX(page->span / unit / 8, 1), span = 8 * words * unit, size;
    char *at = map.start + -(uintptr_t)map.start % span;
    for (; map.kind >= SHARED && to_scan > 0 && to_read > 0; scanned = at += size, to_scan -= size) {
        size = MIN(map.end - at, (int64_t)sizeof present * unit) / span * span;
        if (size <= 0 || syscall(SYS_mincore, at, size, present)) return;
        for (int64_t i = 0; i < size / unit / 8; i += words) {
            uint64_t any = 0, all = -1;
            for (int64_t j = i; j < i + words; j++) {
                uint64_t before = present[j] << 8 | (j ? present[j - 1] >> 56 : 1);
                any |= present[j], all &= present[j];
                if (present[j]) streams += __builtin_popcountll(present[j] & ~before);
            }
            if (!any || all == 0x0101010101010101 || page->span < span) continue;
            syscall(SYS_madvise, at + 8 * i * unit, span, MADV_WILLNEED);
            if ((to_read -= span) <= 0) size = 8 * (i + words) * unit;
        }
    }
}

/* A walk down an array's columns has a place in each row. Huge pages for all of those don't fit, and
 * single ones are slow. The kernel has no size between, so a thread of ours adds their neighbours. */
void read_around(void) {
    to_scan = page->span && granule != UNIT ? SCAN_A_TICK : 0, to_read = page->reserve / 2;
    if (to_scan) visit_maps(scanned, (char *)INTPTR_MAX, fill_spans);
    if ((to_scan > 0 && to_read > 0) || granule == UNIT) {
        page->streams = granule == UNIT ? 0 : streams;
        scanned = NULL, streams = 0;
    }
    static int64_t spent; /* by this thread, which is not the task's work */
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    page->worked -= user_time(&usage) - spent;
    spent = user_time(&usage);
}

static void freeze(struct map map) {
    for (char *end = map.end; map.kind == SHARED && map.start < end; map.start = map.end) {
        map.end = MIN(map.start + ZONE - (uintptr_t)map.start % ZONE, end);
        map_file(map, MAP_PRIVATE | MAP_NORESERVE);
    }
}

/* A fork must not see later writes, so the file is never changed again, and each side starts its own.
 * Is called with the gate's lock. */
void freeze_for_fork(struct member *me) {
    forking++;
    if (file >= 0 && !zone_count) syscall(SYS_close, file), file = -1; /* nothing was moved to it */
    if (file < 0 || error) return;
    hold_still(me);
    if (!error) every_map(freeze), drop_pages();
    frozen[frozen_count++] = file, file = -1;
    go_on(me);
}

void end_fork(int in_child) {
    forking = in_child ? 0 : forking - 1;
    if (in_child) then = (struct traffic){.mapped = INT64_MAX}, counted = reported = worked = 0;
    if (in_child) inherited_count = frozen_count;
}

static PER_THREAD int kinds; /* a bit for each that a visit has met */

static void note_kind(struct map map) { kinds |= 1 << map.kind; }

static void make_anonymous(struct map map) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED;
    if (map.kind >= SHARED && syscall(SYS_mmap, map.start, map.end - map.start, map.protection, flags, -1, 0L) == -1)
        note_kind(map);
}

/* Pages that are given up must read as zeros, which those of a file would not. False if some still don't. */
int forget_paged(char *start, size_t size) {
    return kinds = 0, visit_maps(start, start + size + -size % getpagesize(), make_anonymous) && !kinds;
}

/* What can't be looked at is taken to be paged. */
static int kinds_in(char *start, size_t size) {
    return kinds = 0, visit_maps(start, start + size, note_kind) ? kinds : 1 << SHARED;
}

int is_paged(char *start, size_t size) { return kinds_in(start, size) >= 1 << SHARED; }
int is_pageable(char *start, size_t size) { return kinds_in(start, size) >= 1 << ANONYMOUS; }

/* A block that is freed in the heap is written out all the same, and read back to be used again. Small
 * ones settle in the gaps, and each look at one moves a granule both ways. So from now on large ones
 * are maps of their own. This takes malloc's lock, and so is not for a handler. */
void map_large_blocks(void) {
    static cell is_set;
    if (is_set || atomic_exchange(&is_set, 1)) return;
    mallopt(M_MMAP_THRESHOLD, MIN(MAX(page->largest / MAPS_A_CAP, LARGE), PIECE));
}
