/* Intercepts the calls by which a second run could harm a file that is not its own.
 *
 * The rule, and the lists that it takes from the page, are in task/effects.py.
 */
#include "fence.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/xattr.h>

/* A key in `own` says in its lowest bits what it is. Stamps are odd. */
enum { MADE = 0, OPENED = 2, VOUCHED_FOR = 4, TAKEN_OVER = 6 /* from an earlier run */ };

#define MARK "user.slackwater"
struct mark { char run[24]; int64_t version; };

int is_second_run(void) { return is_watching() && page->spares_files; }

static int64_t key_of(struct statx *status, int kind) {
    uint64_t born = status->stx_mask & STATX_BTIME ? status->stx_btime.tv_nsec : 0;
    return ((status->stx_ino * UINT64_C(0x9E3779B97F4A7C15) + born) * 1000003 + status->stx_dev_minor) << 3 | kind;
}

/* Returns its place, from 1. */
static int has(int64_t key) {
    for (int64_t at = MIN(page->own_count, MOST_OWN); at--;)
        if (page->own[at] == key) return at + 1;
    return 0;
}

static int add(struct statx *status, int kind) {
    int64_t key = key_of(status, kind), at = has(key) ? MOST_OWN : page->own_count++;
    if (at < MOST_OWN) page->own[at] = key;
    return at < MOST_OWN;
}

/* Only a finished run reports stamps. So a second run marks its files as it goes, for a third.
 * The mark of an open file holds for any contents, and that of a closed one until it changes. */
static struct mark mark_of(struct statx *status, int is_open) {
    struct mark mark = {.version = is_open ? (int64_t)status->stx_ino << 1 : stamp_of(status)};
    strncpy(mark.run, basename(page->keys_path), sizeof mark.run - 1);
    return mark;
}

void mark_file(int file, struct statx *status, int is_open) {
    if (!*page->keys_path) return;
    char link[32];
    struct mark mark = mark_of(status, is_open);
    sprintf(link, "/proc/self/fd/%d", file);
    setxattr(link, MARK, &mark, sizeof mark, 0);
}

static int is_marked(const char *path, struct statx *status) {
    struct mark found, open = mark_of(status, 1), closed = mark_of(status, 0);
    if (!*page->keys_path || lgetxattr(path, MARK, &found, sizeof found) != sizeof found) return 0;
    return !memcmp(&found, &open, sizeof found) || !memcmp(&found, &closed, sizeof found);
}

/* Links and some file systems take no mark, so its worker keeps a list too. */
static void take(int file, struct statx *status, int kind) {
    mark_file(file, status, 1);
    if (!add(status, kind) || !*page->keys_path) return;
    int64_t key = key_of(status, TAKEN_OVER);
    int list = syscall(SYS_openat, AT_FDCWD, page->keys_path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    if (list >= 0) syscall(SYS_write, list, &key, sizeof key), syscall(SYS_close, list);
}

static int look_up(const char *path, struct statx *status) {
    return !statx(AT_FDCWD, path, 0, STATX_BASIC_STATS | STATX_BTIME, status);
}

/* Whether all that is in it has come from this task. */
int is_taken(struct statx *status) { return has(key_of(status, MADE)) || has(key_of(status, TAKEN_OVER)); }

static int is_own(const char *path, struct statx *status, enum change how) {
    return is_taken(status) || has(stamp_of(status)) > (how < REMOVAL ? 0 : page->keeps_own) || is_marked(path, status);
}

static int holds_nothing_else(const char *path, struct statx *status) {
    return !status->stx_size || is_own(path, status, WRITE);
}

/* A database with a log is changed by writing to that. Even its readers move rows from the log to
 * the database, and then remove the log. Returns -1 where that decides nothing. */
static int may_change_database(const char *path, struct statx *status, enum change how) {
    char name[PATH_MAX];
    struct statx other;
    for (const char *suffix = page->log_suffixes; *suffix; suffix += strlen(suffix) + 1) {
        int stem = strlen(path) - strlen(suffix), is_log = stem > 0 && !strcmp(path + stem, suffix);
        snprintf(name, sizeof name, "%.*s%s", is_log ? stem : PATH_MAX - 64, path, is_log ? "" : suffix);
        if (!look_up(name, &other)) continue;
        if (is_log && how <= WRITE)
            return has(key_of(&other, VOUCHED_FOR)) || (is_own(name, &other, how) && holds_nothing_else(path, status));
        if (is_log) return holds_nothing_else(path, status) || has(key_of(status, OPENED));
        if (how <= RESIZING) return 1;
        if (!holds_nothing_else(name, &other)) return 0;
    }
    return -1;
}

static int may_change(int file, struct statx *status, enum change how) {
    char path[PATH_MAX];
    path_of(file, path);
    if (is_listed(page->free_paths, path)) return 1;
    if (how < REMOVAL && (page->may_overwrite || is_listed(page->cache_paths, path))) return 1;
    if (S_ISDIR(status->stx_mode)) return how != MOVE || is_own(path, status, how); /* or it is empty */
    int may = may_change_database(path, status, how);
    if (how >= REMOVAL) return may < 0 ? is_own(path, status, how) : may;
    if (may && !is_taken(status) && holds_nothing_else(path, status)) take(file, status, TAKEN_OVER);
    if (may >= 0) return may;
    return how == ADDITION || is_taken(status) || (how <= RESIZING && has(key_of(status, VOUCHED_FOR)));
}

static void note_rewriting(int file, struct statx *status) {
    char path[PATH_MAX];
    path_of(file, path);
    if (!is_listed(page->free_paths, path) && !is_listed(page->cache_paths, path) && is_own(path, status, WRITE))
        page->has_rewritten = 1;
}

/* `at` is where a WRITE begins, or -1 for the file's position. */
int is_allowed(int file, enum change how, int64_t at) {
    if (!is_second_run()) return 1;
    struct statx status;
    int saved = errno, may = 1;
    if (look_at(file, &status) && status.stx_nlink && !is_workers_log(&status) &&
        (S_ISREG(status.stx_mode) || S_ISDIR(status.stx_mode) || S_ISLNK(status.stx_mode))) {
        if (how == WRITE && (syscall(SYS_fcntl, file, F_GETFL) & O_APPEND ||
                             (at < 0 ? lseek(file, 0, SEEK_CUR) : at) >= (int64_t)status.stx_size))
            how = ADDITION;
        int is_older = how != ADDITION && S_ISREG(status.stx_mode) && !has(key_of(&status, MADE));
        if ((may = may_change(file, &status, how)) && is_older && !page->has_rewritten) note_rewriting(file, &status);
    }
    return errno = saved, may;
}

/* Comes before the call. */
void fence(int file, enum change how, int64_t at) {
    if (!is_allowed(file, how, at)) slackwater_overreach();
}

/* HDF5 flags a file as open in its header, even for one who only reads, as `pd.HDFStore(path)` may.
 * From version 3 of the header, a flag that a killed run left would keep the file from opening. */
static int only_flags_hdf5(int file, const char *data, size_t size) {
    char old[100];
    if (size < 48 || size > sizeof old || memcmp(data, HDF5_SIGNATURE, 8) || data[8] > 2) return 0;
    if (pread(file, old, size, 0) != (ssize_t)size) return 0;
    if (data[8] == 2) old[11] = data[11], memcpy(old + 44, data + 44, 4); /* and a checksum */
    else old[20] = data[20];
    return !memcmp(old, data, size);
}

void fence_bytes(int file, const void *data, size_t size, int64_t at) {
    if (!is_second_run()) return;
    struct statx status;
    char path[PATH_MAX];
    int is_harmless = only_flags_hdf5(file, data, size) && !(at < 0 ? lseek(file, 0, SEEK_CUR) : at);
    /* Its own file must be noted before the stamp changes. */
    if (is_harmless) path_of(file, path);
    if (!is_harmless || (look_at(file, &status) && is_own(path, &status, WRITE))) fence(file, WRITE, at);
}

/* An error would run its `finally` blocks. */
EXPORT void slackwater_overreach(void) {
    page->overreached = 1;
    kill(page->root, SIGKILL), kill(getpid(), SIGKILL);
}

/* Returns whether nothing is there. */
int fence_path(int folder, const char *path, int flags, enum change how) {
    if (!is_second_run()) return 0;
    int saved = errno, file = syscall(SYS_openat, folder, path, O_PATH | O_CLOEXEC | flags);
    if (file >= 0 && how) fence(file, how, 0);
    if (file >= 0) syscall(SYS_close, file);
    errno = saved;
    return file < 0;
}

static int is_same(int one, int other) {
    char ones[8192], others[sizeof ones];
    for (ssize_t size;;) {
        if ((size = read(one, ones, sizeof ones)) < 0 || read(other, others, sizeof others) != size) return 0;
        if (!size || memcmp(ones, others, size)) return !size;
    }
}

/* A file may take the place of its equal, whoever wrote that. It is then theirs. */
void fence_replacement(int source, const char *from, int target, const char *to) {
    if (!is_second_run()) return;
    int saved = errno, flags = O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, place = openat(target, to, O_PATH | flags);
    if (!is_allowed(place, REPLACEMENT, 0)) {
        struct statx status;
        int new = openat(source, from, flags), old = openat(target, to, flags);
        if (!is_same(new, old) || !look_at(new, &status)) slackwater_overreach();
        for (int at; (at = has(key_of(&status, MADE)) ?: has(key_of(&status, TAKEN_OVER)));) page->own[at - 1] = 0;
        fremovexattr(new, MARK), syscall(SYS_close, new), syscall(SYS_close, old);
    }
    syscall(SYS_close, place), errno = saved;
}

/* Comes after a file is opened for writing, and returns it. A first run is not told what is new. */
int note_opened(int file, int is_new) {
    struct statx status;
    int saved = errno;
    if (file < 0 || !is_watching() || !(page->spares_files || page->left_count < MOST_LEFT)) return file;
    if (!look_at(file, &status)) return errno = saved, file;
    if (is_new || (!page->spares_files && !status.stx_size)) take(file, &status, MADE);
    else if (page->spares_files && is_taken(&status)) mark_file(file, &status, 1);
    else if (page->spares_files) add(&status, OPENED);
    if (page->lapsing_end && (syscall(SYS_fcntl, file, F_GETFL) & O_ACCMODE) == O_RDWR) strike_out(file);
    return errno = saved, file;
}

/* Returns its stamp, and says whether this run has made it (2), or an earlier one of its task (1). */
EXPORT int64_t slackwater_look_at(const char *path, int *owner) {
    struct statx status;
    if (is_listed(page->free_paths, path) || is_listed(page->cache_paths, path)) return *owner = 2, 0;
    if (!look_up(path, &status)) return *owner = 0;
    *owner = has(key_of(&status, MADE)) ? 2 : is_own(path, &status, WRITE);
    return stamp_of(&status);
}

/* Python has read the statement that is about to change this database. */
EXPORT void slackwater_vouch_for(const char *path) {
    struct statx status;
    if (look_up(path, &status)) add(&status, VOUCHED_FOR);
}

static int note_made(int folder, const char *path, int error) {
    int file = error || !is_watching() ? -1 : syscall(SYS_openat, folder, path, O_PATH | O_NOFOLLOW | O_CLOEXEC);
    if (file >= 0) watch_closing(note_opened(file, 1)), syscall(SYS_close, file);
    return error;
}

EXPORT int mkdir(const char *path, mode_t mode) { return note_made(AT_FDCWD, path, NEXT(mkdir)(path, mode)); }
EXPORT int mkdirat(int folder, const char *path, mode_t mode) {
    return note_made(folder, path, NEXT(mkdirat)(folder, path, mode));
}
EXPORT char *mkdtemp(char *path) { return note_made(AT_FDCWD, path, !NEXT(mkdtemp)(path)) ? NULL : path; }
EXPORT int symlinkat(const char *target, int folder, const char *path) {
    return note_made(folder, path, NEXT(symlinkat)(target, folder, path));
}
EXPORT int symlink(const char *target, const char *path) { return symlinkat(target, AT_FDCWD, path); }

EXPORT int mkostemps(char *path, int suffix, int flags) {
    return note_opened(NEXT(mkostemps)(path, suffix, flags), 1);
}
EXPORT int mkstemps(char *path, int suffix) { return mkostemps(path, suffix, 0); }
EXPORT int mkostemp(char *path, int flags) { return mkostemps(path, 0, flags); }
EXPORT int mkstemp(char *path) { return mkostemps(path, 0, 0); }
EXPORT int creat(const char *path, mode_t mode) { return open(path, O_CREAT | O_WRONLY | O_TRUNC, mode); }

EXPORT int truncate(const char *path, off_t size) {
    return fence_path(AT_FDCWD, path, 0, REPLACEMENT), NEXT(truncate)(path, size);
}
EXPORT int ftruncate(int file, off_t size) {
    fence(file, RESIZING, 0);
    int error = NEXT(ftruncate)(file, size);
    if (error || size || is_second_run()) return error;
    /* One that is open for reading too may get its old contents back, updated. */
    if ((syscall(SYS_fcntl, file, F_GETFL) & O_ACCMODE) == O_WRONLY) note_opened(file, 1);
    return error;
}
EXPORT ssize_t writev(int file, const struct iovec *pieces, int count) {
    return fence(file, WRITE, -1), note_sending(file), NEXT(writev)(file, pieces, count);
}
EXPORT ssize_t pwritev(int file, const struct iovec *pieces, int count, off_t at) {
    return fence(file, WRITE, at), NEXT(pwritev)(file, pieces, count, at);
}
EXPORT ssize_t pwritev2(int file, const struct iovec *pieces, int count, off_t at, int flags) {
    return fence(file, WRITE, at), NEXT(pwritev2)(file, pieces, count, at, flags);
}
EXPORT extern __typeof__(pwritev2) pwritev64v2 __attribute__((alias("pwritev2")));
EXPORT ssize_t copy_file_range(int source, off_t *from, int file, off_t *at, size_t size, unsigned flags) {
    return fence(file, WRITE, at ? *at : -1), NEXT(copy_file_range)(source, from, file, at, size, flags);
}
EXPORT int fallocate(int file, int mode, off_t at, off_t size) {
    if (mode & ~FALLOC_FL_KEEP_SIZE) fence(file, WRITE, at);
    return NEXT(fallocate)(file, mode, at, size);
}

#define WITH_64(name) EXPORT extern __typeof__(name) name##64 __attribute__((alias(#name)))
WITH_64(mkostemps); WITH_64(mkstemps); WITH_64(mkostemp); WITH_64(mkstemp);
WITH_64(creat); WITH_64(truncate); WITH_64(ftruncate); WITH_64(pwritev); WITH_64(fallocate);
