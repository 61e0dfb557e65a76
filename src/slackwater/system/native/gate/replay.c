/* Leaves a replay's writes out. What it makes goes to a private folder of stand-ins, where only
 * its own processes find it again. Any other name leads to what the first run left.
 *
 * Only calls that name a path are turned aside, so a listing of a real folder shows no new file.
 * Whatever gets past this still meets fence.c.
 */
#include "fence.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/xattr.h>

/* These begin the names of empty notes: a real file of that name counts as removed, or is hidden. */
#define GONE ".gone."
#define HIDDEN ".hidden."

int is_replay(void) { return page && page->fence == REPLAY && !inside; }

/* Such a process stays fenced between its tasks. */
int drops_appends(void) { return is_replay() || (page && page->fence == QUIET && !inside); }

static int exists(const char *name) {
    struct stat status;
    return !syscall(SYS_newfstatat, AT_FDCWD, name, &status, AT_SYMLINK_NOFOLLOW);
}

/* Finds its absolute name, whether or not it exists. False if its folder does not. */
int name_of(int folder, const char *path, char *name) {
    size_t end = strlen(path), start;
    while (end > 1 && path[end - 1] == '/') end--;
    for (start = end; start && path[start - 1] != '/';) start--;
    const char *above = start ? strndupa(path, start) : ".";
    int parent = syscall(SYS_openat, folder, above, O_PATH | O_CLOEXEC);
    if (parent < 0 && start && start < end && is_replay())
        parent = syscall(SYS_openat, folder, in_replay(folder, above, FINDING, name), O_PATH | O_CLOEXEC);
    if (parent < 0) return 0;
    path_of(parent, name), syscall(SYS_close, parent);
    size_t length = name[1] ? strlen(name) : 0;
    return snprintf(name + length, PATH_MAX - length, "/%.*s", (int)(end - start), path + start) < PATH_MAX - (int)length;
}

static char *stand_in_for(const char *prefix, const char *name, const char *suffix, char *own) {
    uint64_t hash = 0;
    for (const char *each = name; *each; each++) hash = (hash ^ *each) * 1099511628211; /* FNV */
    snprintf(own, PATH_MAX, "%.3800s/%.8s%016" PRIx64 "-%.200s%.16s", page->stand_ins, prefix, hash, basename(name), suffix);
    return own;
}

/* The run can't be kept from the real files without what the disk has refused. */
static void end_for_disk(void) {
    page->lacked_disk = 1;
    slackwater_overreach();
}

static void begin_stand_ins(void) {
    if (syscall(SYS_mkdirat, AT_FDCWD, page->stand_ins, 0700) && errno != EEXIST) end_for_disk();
    page->has_stand_ins = 1;
}

static void leave_note(const char *kind, const char *name) {
    char note[PATH_MAX];
    if (syscall(SYS_mknodat, AT_FDCWD, stand_in_for(kind, name, "", note), S_IFREG, 0) && errno != EEXIST) end_for_disk();
}

static const char *place_of(const char *path, const char *name, enum use use, char *own) {
    if (!strncmp(name, page->stand_ins, strlen(page->stand_ins))) return strcpy(own, name);
    const char *suffix = log_suffix_of(name);
    if (suffix) { /* a database's logs stay beside it, as even its readers share them */
        const char *database = strndupa(name, strlen(name) - strlen(suffix));
        if (exists(stand_in_for("", database, "", own))) return stand_in_for("", database, suffix, own);
        if (exists(database)) return path;
    }
    int is_gone = exists(stand_in_for(GONE, name, "", own));
    if (exists(stand_in_for("", name, "", own)) || is_gone) return own;
    if (use == FINDING || is_scratch(name)) return path;
    begin_stand_ins();
    if (exists(name)) leave_note(HIDDEN, name);
    return own;
}

/* Returns `path` itself, or the absolute name of its stand-in, for which `own` has room. */
const char *in_replay(int folder, const char *path, enum use use, char *own) {
    if (!path || !*path || (use == FINDING && !page->has_stand_ins)) return path;
    int saved = errno;
    if (name_of(folder, path, own)) path = place_of(path, strdupa(own), use, own);
    return errno = saved, path;
}

/* For a folder or a link, which can't be made where one is. So it may be a marker. */
const char *made_anew(int folder, const char *path, char *own) {
    struct stat status;
    int saved = errno;
    if (!syscall(SYS_newfstatat, folder, path, &status, AT_SYMLINK_NOFOLLOW)) page->passed_guard |= MAYBE_GUARD;
    return errno = saved, in_replay(folder, path, MAKING, own);
}

/* Whether a replay opens it to make it afresh. */
enum use use_of(int folder, const char *path, int flags) {
    struct stat status;
    if (!(flags & (O_CREAT | O_TRUNC))) return FINDING;
    int saved = errno, is_absent = syscall(SYS_newfstatat, folder, path, &status, 0);
    errno = saved;
    if (!is_absent && flags & O_EXCL) page->passed_guard |= SURE_GUARD;
    return (is_absent ? flags & O_CREAT : S_ISREG(status.st_mode) && flags & (O_TRUNC | O_EXCL)) ? MAKING : FINDING;
}

/* Comes before a removal or a move, which is left out if this is true. */
int hides(int folder, const char *path, enum change how) {
    if (!is_replay() || is_path_allowed(folder, path, O_NOFOLLOW, how)) return 0;
    char name[PATH_MAX];
    struct stat status;
    if (syscall(SYS_newfstatat, folder, path, &status, AT_SYMLINK_NOFOLLOW) || S_ISDIR(status.st_mode)) return 1;
    if (name_of(folder, path, name)) begin_stand_ins(), leave_note(GONE, name);
    return 1;
}

/* Puts a file with no name in the place of an older one that is open only to be added to or written. */
EXPORT int slackwater_discard_writes(int file) {
    int flags = drops_appends() ? syscall(SYS_fcntl, file, F_GETFL) : -1;
    if (flags < 0 || !(flags & O_WRONLY || (flags & O_RDWR && flags & O_APPEND)) || is_allowed(file, WRITE, 0)) return 0;
    char name[PATH_MAX];
    path_of(file, name);
    const char *suffix = log_suffix_of(name);
    if (suffix && exists(strndupa(name, strlen(name) - strlen(suffix)))) return 0;
    snprintf(name, sizeof name, "%.4000s.%ld", page->stand_ins, syscall(SYS_gettid));
    int other = syscall(SYS_openat, AT_FDCWD, name, O_RDWR | O_CREAT | O_CLOEXEC | (flags & O_APPEND), 0600);
    if (other < 0) end_for_disk();
    return syscall(SYS_unlinkat, AT_FDCWD, name, 0), replace_descriptor(file, other), 1;
}

/* The calls that only look. */
#define LOOKS(type, name, folder, parameters, ...) \
    EXPORT type name parameters { return path = FOUND(folder, path), NEXT(name)(__VA_ARGS__); }

LOOKS(int, access, AT_FDCWD, (const char *path, int mode), path, mode)
LOOKS(int, eaccess, AT_FDCWD, (const char *path, int mode), path, mode)
LOOKS(int, euidaccess, AT_FDCWD, (const char *path, int mode), path, mode)
LOOKS(int, faccessat, folder, (int folder, const char *path, int mode, int flags), folder, path, mode, flags)
LOOKS(int, chdir, AT_FDCWD, (const char *path), path)
LOOKS(DIR *, opendir, AT_FDCWD, (const char *path), note_listing(note_look(READS, AT_FDCWD, path)))
LOOKS(ssize_t, readlink, AT_FDCWD, (const char *path, char *text, size_t size), path, text, size)
LOOKS(ssize_t, listxattr, AT_FDCWD, (const char *path, char *names, size_t size), path, names, size)
LOOKS(ssize_t, llistxattr, AT_FDCWD, (const char *path, char *names, size_t size), path, names, size)
LOOKS(ssize_t, getxattr, AT_FDCWD, (const char *path, const char *name, void *data, size_t size), path, name, data, size)
LOOKS(int, statx, folder, (int folder, const char *path, int flags, unsigned mask, struct statx *status),
      folder, path, flags, mask, status)

static int is_removed(DIR *folder, const char *name) {
    int saved = errno;
    const char *own = IN_REPLAY(dirfd(folder), name, FINDING);
    int is = own != name && !exists(own);
    return errno = saved, is;
}

#define LISTS(name, type) \
    EXPORT struct type *name(DIR *folder) { \
        struct type *entry; \
        while ((entry = NEXT(name)(folder)) && is_removed(folder, entry->d_name)) continue; \
        return entry; \
    }
LISTS(readdir, dirent)
LISTS(readdir64, dirent64)

/* dlsym may give an old version of it, which can't allocate. */
EXPORT char *realpath(const char *path, char *real) {
    char found[PATH_MAX], *result = NEXT(realpath)(FOUND(AT_FDCWD, path), real ?: found);
    return result == found ? strdup(found) : result;
}

/* glibc has only those with a version before 2.33, and hides them from dlsym since. */
#define STAT(name, folder, flags, parameters, ...) \
    EXPORT int name parameters { \
        __auto_type own = NEXT(name); \
        path = FOUND(folder, path); \
        return own ? own(__VA_ARGS__) : syscall(SYS_newfstatat, folder, path, status, flags); \
    }
#define STATS(x) \
    STAT(stat##x, AT_FDCWD, 0, (const char *path, struct stat##x *status), path, status) \
    STAT(lstat##x, AT_FDCWD, AT_SYMLINK_NOFOLLOW, (const char *path, struct stat##x *status), path, status) \
    STAT(fstatat##x, folder, flags, (int folder, const char *path, struct stat##x *status, int flags), \
         folder, path, status, flags) \
    STAT(__xstat##x, AT_FDCWD, 0, (int version, const char *path, struct stat##x *status), version, path, status) \
    STAT(__lxstat##x, AT_FDCWD, AT_SYMLINK_NOFOLLOW, (int version, const char *path, struct stat##x *status), \
         version, path, status) \
    STAT(__fxstatat##x, folder, flags, (int version, int folder, const char *path, struct stat##x *status, int flags), \
         version, folder, path, status, flags)
STATS()
STATS(64)
