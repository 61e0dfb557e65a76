/* Counts the files that a task has written to a file system in memory, and has then closed.
 *
 * They may be renamed, rewritten or removed, and may be many, so none is followed. A task is
 * charged for what it has changed and closed there, and not removed or replaced, but for no more
 * than the file system has grown.
 */
#include "gate.h"
#include "files.h"

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#define REMEMBERED 4096

static struct { struct file file; int64_t size; } charged[REMEMBERED]; /* by inode */
static int has_charged;
static struct timespec began;

/* By the clock that stamps files. */
__attribute__((constructor)) void count_files_from_now(void) {
    clock_gettime(CLOCK_REALTIME_COARSE, &began);
    if (has_charged) memset(charged, 0, sizeof charged), has_charged = 0;
    begin_task_positions();
}

static int has_changed(struct timespec at) {
    return at.tv_sec != began.tv_sec ? at.tv_sec > began.tv_sec : at.tv_nsec >= began.tv_nsec;
}

/* How much of that size an earlier closing of the same file has not been charged for. */
static int64_t uncharged(struct file file, int64_t size) {
    __auto_type entry = &charged[(uint64_t)file.inode % REMEMBERED];
    int is_known = entry->file.device == file.device && entry->file.inode == file.inode;
    int64_t earlier = is_known ? entry->size : 0;
    entry->file = file, entry->size = MAX(size, earlier), has_charged = 1;
    return size - earlier;
}

static int64_t used_of(struct statfs *system) {
    return (system->f_blocks - system->f_bfree) * system->f_bsize;
}

/* Returns its size, if it counts. */
static int64_t note_closing(int file) {
    struct stat status;
    struct statfs system;
    if (!page || !page->in_task || inside) return 0;
    int flags = syscall(SYS_fcntl, file, F_GETFL);
    if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY || syscall(SYS_fstat, file, &status)) return 0;
    if (!S_ISREG(status.st_mode) || !status.st_nlink || !is_memory_device(page, status.st_dev)) return 0;
    if (!has_changed(status.st_ctim)) return 0;
    struct file which = {status.st_dev, status.st_ino};
    int64_t size = uncharged(which, 512 * status.st_blocks - paid_for(page, which));
    if (size <= 0 || fstatfs(file, &system)) return 0;
    for (struct written *each = page->written; each < page->written + MOST_WRITTEN; each++) {
        int64_t device = 0;
        if (atomic_compare_exchange_strong(&each->device, &device, status.st_dev)) {
            char link[32];
            sprintf(link, "/proc/self/fd/%d", file);
            each->path[MAX(readlink(link, each->path, sizeof each->path - 1), 0)] = 0;
            each->used_before = used_of(&system) - size;
        } else if (device != (int64_t)status.st_dev) continue;
        each->closed += size;
        page->shared += size;
        return size;
    }
    return 0;
}

static void charge_closing(int file) {
    int saved = errno;
    int64_t size = note_closing(file);
    note_use(file);
    if (size && (credit -= size) < 0) settle(0, 0);
    errno = saved;
}

EXPORT int close(int file) { return charge_closing(file), close_position(file), NEXT(close)(file); }
EXPORT int fclose(FILE *stream) {
    return charge_closing(fileno(stream)), close_stream_position(stream), NEXT(fclose)(stream);
}

static void note_removal(int folder, const char *path) {
    struct stat status;
    if (!page || !page->written[0].device || fstatat(folder, path, &status, AT_SYMLINK_NOFOLLOW)) return;
    for (struct written *each = page->written; each < page->written + MOST_WRITTEN; each++)
        if (each->device == (int64_t)status.st_dev && status.st_nlink == 1)
            each->closed -= MIN(each->closed, 512 * status.st_blocks);
}

#define REMOVE(folder, kind, call) \
    return is_withheld(folder, path, kind) ? 0 : (note_removal(folder, path), call)

EXPORT int unlink(const char *path) { REMOVE(AT_FDCWD, OF_FILE, NEXT(unlink)(path)); }
EXPORT int rmdir(const char *path) { REMOVE(AT_FDCWD, OF_FOLDER, NEXT(rmdir)(path)); }
EXPORT int remove(const char *path) { REMOVE(AT_FDCWD, OF_EITHER, NEXT(remove)(path)); }
EXPORT int unlinkat(int folder, const char *path, int flags) {
    REMOVE(folder, flags & AT_REMOVEDIR ? OF_FOLDER : OF_FILE, NEXT(unlinkat)(folder, path, flags));
}

EXPORT int rename(const char *from, const char *to) {
    return note_removal(AT_FDCWD, to), NEXT(rename)(from, to);
}

/* The nearest folder of its path that is still there stands for the file system. */
static int64_t growth_of(struct written *written) {
    char path[sizeof written->path], *slash;
    struct statfs system;
    struct stat status;
    memcpy(path, written->path, sizeof path);
    while ((slash = memrchr(path, '/', strnlen(path, sizeof path)))) {
        *slash = 0;
        if (!stat(path, &status) && (int64_t)status.st_dev == written->device && !statfs(path, &system))
            return MAX(used_of(&system) - written->used_before, 0);
    }
    return 0;
}

/* `in_use` is what it has open or mapped, which is part of that growth, and is counted already. */
int64_t closed_files(struct page *tree, int64_t in_use) {
    int64_t closed = 0, growth = 0;
    for (struct written *each = tree->written; each < tree->written + MOST_WRITTEN; each++)
        if (each->closed > 0) closed += each->closed, growth += growth_of(each);
    return MAX(MIN(closed, growth - in_use), 0);
}

/* What a task leaves there is its output, and the machine's. */
void forget_closed_files(void) {
    for (struct written *each = page->written; each < page->written + MOST_WRITTEN; each++)
        each->device = each->closed = 0;
}
