/* Notes that a task has changed or removed a file. The wrappers that call this are in files.c.
 *
 * A file that the task has made counts only until the task removes it. Python's side, which has
 * the rest of the story, is task/effects.py.
 */
#include "fence.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

int is_watching(void) { return page && page->in_task && !inside; }

void path_of(int file, char *path) {
    char link[32];
    sprintf(link, "/proc/self/fd/%d", file);
    ssize_t length = readlink(link, path, PATH_MAX - 1);
    path[MAX(length, 0)] = 0;
}

int is_listed(const char *list, const char *path) {
    char line[strlen(path) + 3];
    stpcpy(stpcpy(stpcpy(line, "\n"), path), "\n");
    for (; *list; list += strlen(list) + 1)
        if (strstr(line, list)) return 1;
    return 0;
}

static int is_scratch(int file) {
    char path[PATH_MAX];
    path_of(file, path);
    return is_listed(page->free_paths, path) || is_listed(page->cache_paths, path);
}

/* On NFS this sends what is unwritten, which settles the file's time. */
int look_at(int file, struct statx *status) {
    return !statx(file, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, status);
}

int is_workers_log(struct statx *status) {
    int64_t inode = status->stx_ino;
    return page->paid_for[0].file.inode == inode || page->paid_for[1].file.inode == inode;
}

static int is_before_task(struct statx_timestamp time) {
    return time.tv_sec * 1000000000 + time.tv_nsec < page->began;
}

static int is_older(struct statx *status) {
    return is_before_task(status->stx_mask & STATX_BTIME ? status->stx_btime : status->stx_ctime);
}

static cell *place_of(int64_t inode) {
    for (cell *each = page->made; each < page->made + MOST_MADE; each++)
        if (*each == inode) return each;
    return NULL;
}

/* Renaming keeps it, and any later write changes it. */
int64_t stamp_of(struct statx *status) {
    uint64_t time = status->stx_mtime.tv_sec * UINT64_C(1000000000) + status->stx_mtime.tv_nsec;
    return ((status->stx_ino * UINT64_C(0x9E3779B97F4A7C15) + time) * 1000003 + status->stx_size) << 1 | 1;
}

static cell *place_of_stamp(int64_t stamp) {
    for (int64_t at = MIN(page->left_count, MOST_LEFT); at--;)
        if (page->left[at] == stamp) return page->left + at;
    return NULL;
}

static void count_on_device(struct statx *status, int change) {
    int64_t device = makedev(status->stx_dev_major, status->stx_dev_minor);
    for (size_t at = 0; at < sizeof page->left_devices / sizeof(cell); at++) {
        int64_t found = 0;
        if (!atomic_compare_exchange_strong(page->left_devices + at, &found, device) && found != device) continue;
        page->left_on[at] += change;
        return;
    }
}

static void note_path(int file) {
    char path[PATH_MAX];
    path_of(file, path);
    int64_t size = strlen(path) + 1, room = sizeof page->left_paths, at = atomic_fetch_add(&page->left_bytes, size);
    if (at < room) memcpy(page->left_paths + at, path, MIN(size, room - at));
}

static void note_change(int file) {
    struct statx status;
    int flags = syscall(SYS_fcntl, file, F_GETFL);
    if (flags < 0 || !(flags & (O_ACCMODE | O_PATH)) || !look_at(file, &status) || !status.stx_nlink) return;
    if (flags & O_PATH ? !S_ISLNK(status.stx_mode) || !is_taken(&status) : !S_ISREG(status.stx_mode)) return;
    int is_whole = is_taken(&status);
    if (is_before_task(status.stx_mtime) && is_older(&status) && !(is_whole && status.stx_size)) return;
    if (is_workers_log(&status) || is_scratch(file)) return;
    int64_t stamp = stamp_of(&status) - !is_whole; /* see protocol/own_files.py */
    int64_t at = place_of_stamp(stamp) ? MOST_LEFT : page->left_count++;
    if (at < MOST_LEFT) page->left[at] = stamp;
    if (is_whole && at < MOST_LEFT && (flags & (O_ACCMODE | O_APPEND)) == O_WRONLY) note_path(file);
    if (is_whole) mark_file(file, &status, 0);
    if (place_of(status.stx_ino)) return;
    page->effects++, count_on_device(&status, 1);
    cell *place = is_older(&status) ? NULL : place_of(0);
    if (place) *place = status.stx_ino;
}

void watch_closing(int file) {
    int saved = errno;
    if (is_watching()) note_change(file);
    errno = saved;
}

/* Lists a file for system/sources.py, and returns it. */
int note_read(int file) {
    if (file >= 0 && is_watching()) strike_out(file);
    if (file < 0 || !is_watching() || page->read_bytes >= MOST_READ_BYTES) return file;
    struct statx status;
    char path[PATH_MAX];
    int saved = errno;
    path_of(file, path);
    if (!is_listed(page->free_paths, path) && look_at(file, &status) && S_ISREG(status.stx_mode) &&
        status.stx_size && !is_taken(&status)) {
        int64_t size = strlen(path) + 1, end = MIN(page->read_bytes, MOST_READ_BYTES), recent = MIN(end, 4096);
        if (!memmem(page->read_paths + end - recent, recent, path, size)) {
            int64_t at = atomic_fetch_add(&page->read_bytes, size);
            if (at < MOST_READ_BYTES) memcpy(page->read_paths + at, path, MIN(size, MOST_READ_BYTES - at));
        }
    }
    return errno = saved, file;
}

/* HDF5 opens a file with a bare O_RDWR even if it only means to empty it, so its read is awaited. */
void note_updatable(int file, int flags) {
    if ((flags & (O_ACCMODE | O_TRUNC)) == O_RDWR && flags != O_RDWR && !is_second_run()) note_read(file);
}

EXPORT ssize_t pread(int file, void *data, size_t size, off_t at) {
    ssize_t got = NEXT(pread)(file, data, size, at);
    if (got == 8 && !memcmp(data, HDF5_SIGNATURE, 8) && !is_second_run()) note_read(file);
    return got;
}
EXPORT extern __typeof__(pread) pread64 __attribute__((alias("pread")));

static void note_going(int file, int is_renamed) {
    struct statx status;
    if (!look_at(file, &status) || is_scratch(file)) return;
    if (is_renamed) note_read(file); /* it may be read under its new name, as by `fileinput` */
    cell *place = place_of(status.stx_ino);
    if (place && !is_renamed && status.stx_nlink == 1 && atomic_exchange(place, 0))
        page->effects--, count_on_device(&status, -1);
    if (place || (S_ISDIR(status.stx_mode) && !is_older(&status) && !is_renamed)) return;
    page->effects++;
}

/* Comes before the call, which is not made if the task must spare that file. */
void watch_removal(int folder, const char *path, int is_renamed) {
    int saved = errno;
    fence_path(folder, path, O_NOFOLLOW, is_renamed ? MOVE : REMOVAL);
    int file = is_watching() ? syscall(SYS_openat, folder, path, O_PATH | O_NOFOLLOW | O_CLOEXEC) : -1;
    if (file >= 0) note_going(file, is_renamed), syscall(SYS_close, file);
    errno = saved;
}

/* A program that a task has started is taken to have an effect. */
void watch_program(void) {
    if (is_watching()) page->effects++;
}

/* A shell closes a file by putting another in its place, and a program by ending. */
EXPORT int dup2(int from, int to) { return watch_closing(to), NEXT(dup2)(from, to); }

__attribute__((destructor)) static void on_end(void) {
    if (is_watching() && !is_root) fflush_unlocked(stdout), watch_closing(1), watch_closing(2);
}

/* A copy is often given its original's time once it is closed, which changes its stamp. */
EXPORT int utimensat(int folder, const char *path, const struct timespec times[2], int flags) {
    struct statx status;
    int is_there = is_watching() && !statx(folder, path, flags, STATX_BASIC_STATS, &status);
    cell *stamp = is_there ? place_of_stamp(stamp_of(&status)) : NULL;
    int error = NEXT(utimensat)(folder, path, times, flags);
    if (stamp && !error && !statx(folder, path, flags, STATX_BASIC_STATS, &status)) *stamp = stamp_of(&status);
    return error;
}
