/* Notes that a task has changed or removed a file. The wrappers that call this are in files.c.
 *
 * A file that the task has made counts only until the task removes it. Python's side, which has
 * the rest of the story, is task/effects.py.
 */
#include "gate.h"

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>

static const char *const DEVICES[] = {"/dev/", "/proc/", "/sys/"};
static const char *const CACHES[] = {"/__pycache__/", "/.cache/"};

static int is_watching(void) { return page && page->in_task && !inside; }

static int begins_with(const char *text, const char *start) { return !strncmp(text, start, strlen(start)); }

static int is_scratch(int file) {
    char link[32], path[512];
    sprintf(link, "/proc/self/fd/%d", file);
    path[MAX(readlink(link, path, sizeof path - 1), 0)] = 0;
    int is_found = begins_with(path, page->scratch);
    for (size_t at = 0; at < sizeof DEVICES / sizeof *DEVICES; at++) is_found |= begins_with(path, DEVICES[at]);
    for (size_t at = 0; at < sizeof CACHES / sizeof *CACHES; at++) is_found |= !!strstr(path, CACHES[at]);
    return is_found;
}

static int look_at(int file, struct statx *status) {
    return !statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS | STATX_BTIME, status);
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
static int64_t stamp_of(struct statx *status) {
    uint64_t time = status->stx_mtime.tv_sec * UINT64_C(1000000000) + status->stx_mtime.tv_nsec;
    return ((status->stx_ino * UINT64_C(0x9E3779B97F4A7C15) + time) * 1000003 + status->stx_size) << 1 | 1;
}

/* Its place in a list, or else the first that is free. */
static cell *place_in(cell *list, int64_t stamp) {
    for (cell *each = list; each < list + MOST_LEFT; each++)
        if (*each == stamp || !*each) return each;
    return NULL;
}

/* A folder can be removed only when it is empty. */
static int is_own(struct statx *status, int is_renamed) {
    if (S_ISDIR(status->stx_mode)) return page->left_before[0] && !is_renamed;
    cell *place = place_in(page->left_before, stamp_of(status));
    return place && *place;
}

static void note_change(int file) {
    struct statx status;
    int flags = syscall(SYS_fcntl, file, F_GETFL);
    if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY || !look_at(file, &status)) return;
    if (!S_ISREG(status.stx_mode) || !status.stx_nlink || is_before_task(status.stx_mtime)) return;
    for (int log = 0; log < 2; log++)
        if (page->paid_for[log].file.inode == (int64_t)status.stx_ino) return;
    if (is_scratch(file)) return;
    cell *stamp = place_in(page->left, stamp_of(&status));
    if (stamp) *stamp = stamp_of(&status);
    if (place_of(status.stx_ino)) return;
    page->effects++;
    cell *place = is_older(&status) ? NULL : place_of(0);
    if (place) *place = status.stx_ino;
}

void watch_closing(int file) {
    int saved = errno;
    if (is_watching()) note_change(file);
    errno = saved;
}

static void note_going(int file, int is_renamed) {
    struct statx status;
    if (!look_at(file, &status) || is_scratch(file)) return;
    cell *place = place_of(status.stx_ino);
    if (place && !is_renamed && status.stx_nlink == 1 && atomic_exchange(place, 0)) page->effects--;
    if (place || (S_ISDIR(status.stx_mode) && !is_older(&status) && !is_renamed)) return;
    page->effects++;
    if (page->spares_files && is_older(&status) && !is_own(&status, is_renamed)) {
        /* an error would run its `finally` blocks */
        page->overreached = 1;
        kill(page->root, SIGKILL), kill(getpid(), SIGKILL);
    }
}

/* Comes before the call, which is not made if the task must spare that file. */
void watch_removal(int folder, const char *path, int is_renamed) {
    int saved = errno;
    int file = is_watching() ? syscall(SYS_openat, folder, path, O_PATH | O_NOFOLLOW | O_CLOEXEC) : -1;
    if (file >= 0) note_going(file, is_renamed), syscall(SYS_close, file);
    errno = saved;
}

/* A program that a task has started is taken to have an effect. */
void watch_program(void) {
    if (is_watching()) page->effects++;
}
