/* Lists the paths that a task names, whether they exist or not, for task/coverage/files.py. */
#include "fence.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>

static PER_THREAD int is_away;

/* Returns what it was. */
EXPORT int slackwater_look_away(int is) {
    int was = is_away;
    return is_away = is, was;
}

/* An entry is the kind's letter and then the absolute path, with its links as they were named. */
const char *note_look(enum look kind, int folder, const char *path) {
    if (!page || !page->is_looking || inside || is_away || !path || (!*path && kind != MAKES)) return path;
    char entry[2 * PATH_MAX] = {kind};
    int saved = errno;
    if (*path != '/' && folder == AT_FDCWD) syscall(SYS_getcwd, entry + 1, PATH_MAX);
    else if (*path != '/') path_of(folder, entry + 1);
    snprintf(strchr(entry, 0), PATH_MAX - 1, *path == '/' ? "%s" : "/%s", path);
    list_path(&page->looks, entry);
    return errno = saved, path;
}

/* For what is no file. */
EXPORT void slackwater_note_look(const char *entry) { list_path(&page->looks, entry); }

void note_opening_look(int folder, const char *path, int flags) {
    if (flags & (O_WRONLY | O_TRUNC | O_EXCL) || (flags & O_TMPFILE) == O_TMPFILE) return;
    note_look(flags & O_PATH ? FINDS : READS, folder, path);
    if (!is_away && !(flags & (O_PATH | O_DIRECTORY))) announce_read(folder, path);
}

/* libc lists these folders with no call that is seen. */
#define LISTINGS(x) \
    EXPORT int scandir##x(const char *path, struct dirent##x ***found, int (*takes)(const struct dirent##x *), \
                          int (*compare)(const struct dirent##x **, const struct dirent##x **)) { \
        return NEXT(scandir##x)(note_look(READS, AT_FDCWD, path), found, takes, compare); \
    }
LISTINGS()
LISTINGS(64)
