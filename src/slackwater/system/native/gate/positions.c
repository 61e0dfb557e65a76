/* Positions in the files that set-up left open to read and write, which all task processes inherit.
 *
 * A process follows one shared position, so that rows which are simply written follow each other.
 * It has its own once it seeks or reads, and follows again when it writes at the end.
 *
 * The descriptor is made a copy of whichever is in use, for the calls that are not seen here: those
 * within libc, and those of other programs.
 */
#include "gate.h"
#include "files.h"

#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio_ext.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>

#define KEPT_FLAGS (O_ACCMODE | O_DIRECT | O_NONBLOCK | O_SYNC)

/* A task that has merely come to the end may be half-way through a record, and others may add more. */
enum place { FOLLOWING, WITHIN, CAME_TO_END, AT_END };

struct position {
    int file, shared, own; /* `own` is -1 until it is needed */
    int copied;            /* the one of those that `file` is a copy of */
    int opener;            /* the process that `own` belongs to */
    enum place place;
    struct file which;
    off_t stream_end; /* where a stream on another descriptor has just stopped adding, or -1, */
    int has_followed; /* whether it did so at the shared position, */
    int was_adding;   /* and whether this process had sought no place of its own for it */
};

static struct position **positions; /* by descriptor; it grows only in a new fork */
static int count, process;

static struct file identity(int file) {
    struct stat status;
    return fstat(file, &status) ? (struct file){0} : (struct file){status.st_dev, status.st_ino};
}

static int is_on(struct position *at, int file) {
    struct file which = identity(file);
    return which.device == at->which.device && which.inode == at->which.inode;
}

/* A descriptor can be replaced without a call to `close`. */
static struct position *find(int file) {
    struct position *at = file >= 0 && file < count ? positions[file] : NULL;
    return at && at->file == file && is_on(at, file) ? at : NULL;
}

static off_t seek(int file, off_t to, int whence) { return syscall(SYS_lseek, file, to, whence); }

static int in_use(struct position *at) { return at->place == FOLLOWING ? at->shared : at->own; }

static int is_past_end(int file, off_t place) {
    struct stat status;
    return !fstat(file, &status) && place >= status.st_size;
}

static int holds_lock(int file, const char *kind) {
    char path[48], text[1024];
    sprintf(path, "/proc/self/fdinfo/%d", file);
    int info = open(path, O_RDONLY | O_CLOEXEC);
    long size = syscall(SYS_read, info, text, sizeof text);
    syscall(SYS_close, info);
    return size > 0 && memmem(text, size, kind, strlen(kind));
}

/* Replacing a descriptor would release the locks of lockf and fcntl, so that waits for their end. */
static void copy_to_descriptor(struct position *at) {
    if (at->copied == in_use(at)) return;
    if (holds_lock(at->file, " POSIX ")) seek(at->file, seek(in_use(at), 0, SEEK_CUR), SEEK_SET);
    else dup3(at->copied = in_use(at), at->file, fcntl(at->file, F_GETFD) ? O_CLOEXEC : 0);
}

static int open_own(struct position *at) {
    if (at->own >= 0 && at->opener == process) return at->own;
    char path[32];
    sprintf(path, "/proc/self/fd/%d", at->shared);
    int own = open(path, (fcntl(at->shared, F_GETFL) & KEPT_FLAGS) | O_CLOEXEC);
    if (own < 0) return -1;
    seek(own, seek(in_use(at), 0, SEEK_CUR), SEEK_SET);
    if (at->own < 0) at->own = own;
    else dup3(own, at->own, O_CLOEXEC), syscall(SYS_close, own);
    if (at->copied == at->own) at->copied = -1;
    at->opener = process;
    return at->own;
}

/* If that fails so does the call, which is better than reading the wrong place. */
static int part(struct position *at) {
    if (open_own(at) < 0) return -1;
    if (at->place == FOLLOWING) seek(at->own, seek(at->shared, 0, SEEK_CUR), SEEK_SET);
    at->place = WITHIN;
    return 0;
}

static void follow(struct position *at, int from_end) {
    if (from_end) seek(at->shared, 0, SEEK_END);
    at->place = FOLLOWING;
    copy_to_descriptor(at);
}

static ssize_t moved(struct position *at, ssize_t outcome, int is_at_end) {
    int saved = errno;
    off_t place = seek(at->own, 0, SEEK_CUR);
    if (is_at_end) at->place = AT_END;
    else if (is_past_end(at->own, place - 1)) at->place = WITHIN; /* it has left a gap on purpose */
    else at->place = is_past_end(at->own, place) ? CAME_TO_END : WITHIN;
    copy_to_descriptor(at);
    errno = saved;
    return outcome;
}

static int for_writing(struct position *at) {
    if (at->place == AT_END) follow(at, 1);
    return at->place == FOLLOWING ? at->shared : open_own(at);
}

static ssize_t written(struct position *at, ssize_t size) {
    if (at->place == FOLLOWING || size <= 0) return size;
    moved(at, size, 0);
    if (at->place == CAME_TO_END) seek(at->shared, 0, SEEK_END); /* so that others go on from there */
    return size;
}

ssize_t read_at_position(int file, void *data, size_t size) {
    struct position *at = find(file);
    if (!at || !size) return NEXT(read)(file, data, size);
    if (part(at)) return -1;
    ssize_t got = NEXT(read)(at->own, data, size);
    return moved(at, got, !got);
}

ssize_t write_at_position(int file, const void *data, size_t size) {
    struct position *at = find(file);
    return at ? written(at, NEXT(write)(for_writing(at), data, size)) : NEXT(write)(file, data, size);
}

EXPORT ssize_t readv(int file, const struct iovec *parts, int many) {
    struct position *at = find(file);
    if (!at) return NEXT(readv)(file, parts, many);
    return part(at) ? -1 : moved(at, NEXT(readv)(at->own, parts, many), 0);
}

EXPORT ssize_t writev(int file, const struct iovec *parts, int many) {
    struct position *at = find(file);
    return at ? written(at, NEXT(writev)(for_writing(at), parts, many)) : NEXT(writev)(file, parts, many);
}

EXPORT off_t lseek(int file, off_t to, int whence) {
    struct position *at = find(file);
    if (!at) return seek(file, to, whence);
    if (!to && whence == SEEK_CUR) return seek(in_use(at), 0, SEEK_CUR);
    if (whence == SEEK_SET && to >= 0 && to == at->stream_end) {
        at->stream_end = -1;
        if (at->was_adding) return follow(at, !at->has_followed), to;
        seek(at->shared, 0, SEEK_END); /* as in `written` */
    }
    int is_to_end = !to && whence == SEEK_END;
    if (is_to_end && is_past_end(file, seek(at->shared, 0, SEEK_CUR))) /* at once, for another program */
        return follow(at, 0), seek(at->shared, 0, SEEK_END);
    return part(at) ? -1 : moved(at, seek(at->own, to, whence), is_to_end);
}
EXPORT extern __typeof__(lseek) lseek64 __attribute__((alias("lseek")));

/* Such a lock goes with a position, and is to keep other processes out. Set-up's is on the shared one. */
EXPORT int flock(int file, int how) {
    struct position *at = find(file);
    if (at && (file = holds_lock(at->shared, " FLOCK ") ? at->shared : open_own(at)) < 0) return -1;
    return NEXT(flock)(file, how);
}

static struct position *part_stream(FILE *stream) {
    int saved = errno;
    struct position *at = count ? find(fileno(stream)) : NULL;
    if (at && __fpending(stream)) fflush(stream);
    if (at && !part(at)) copy_to_descriptor(at);
    errno = saved;
    return at;
}

EXPORT int fseek(FILE *stream, long to, int whence) {
    struct position *at = !to && whence == SEEK_CUR ? NULL : part_stream(stream);
    if (!at || to || whence != SEEK_END) return NEXT(fseek)(stream, to, whence);
    /* libc would read the last block, and then split a row that crosses its end into two writes. */
    if (NEXT(fseek)(stream, 0, SEEK_SET) || fflush(stream)) return -1;
    return follow(at, 1), 0;
}
EXPORT extern __typeof__(fseeko) fseeko __attribute__((alias("fseek")));
EXPORT extern __typeof__(fseeko64) fseeko64 __attribute__((alias("fseek")));

/* They are given their names at link time, as <stdio.h> may have inline versions. */
#define PARTING(type, name, parameters, ...) \
    EXPORT type parting_##name parameters __asm__(#name); \
    type parting_##name parameters { return part_stream(stream), NEXT(name)(__VA_ARGS__); }

extern size_t __fread_chk(void *, size_t, size_t, size_t, FILE *);
extern char *__fgets_chk(char *, size_t, int, FILE *);

PARTING(void, rewind, (FILE *stream), stream)
PARTING(int, fsetpos, (FILE *stream, const fpos_t *to), stream, to)
PARTING(int, fsetpos64, (FILE *stream, const fpos64_t *to), stream, to)
PARTING(int, fgetc, (FILE *stream), stream)
PARTING(int, getc, (FILE *stream), stream)
PARTING(char *, fgets, (char *text, int most, FILE *stream), text, most, stream)
PARTING(char *, __fgets_chk, (char *text, size_t room, int most, FILE *stream), text, room, most, stream)
PARTING(size_t, fread, (void *data, size_t each, size_t many, FILE *stream), data, each, many, stream)
PARTING(size_t, __fread_chk, (void *data, size_t room, size_t each, size_t many, FILE *stream),
        data, room, each, many, stream)
PARTING(ssize_t, getline, (char **text, size_t *room, FILE *stream), text, room, stream)
PARTING(ssize_t, getdelim, (char **text, size_t *room, int end, FILE *stream), text, room, end, stream)
PARTING(ssize_t, __getdelim, (char **text, size_t *room, int end, FILE *stream), text, room, end, stream)

/* The child of a vfork closes its own descriptors, but has its parent's memory. */
void close_position(int file) {
    struct position *at = file >= 0 && file < count ? positions[file] : NULL;
    if (!at || at->file < 0 || getpid() != process) return;
    at->file = -1;
    if (is_on(at, at->shared)) syscall(SYS_close, at->shared);
    if (at->own >= 0 && is_on(at, at->own)) syscall(SYS_close, at->own);
}

/* NumPy writes through a stream on a copy of the descriptor, and then seeks past what it wrote. */
void close_stream_position(FILE *stream) {
    int file = fileno(stream);
    close_position(file);
    for (int each = 0; each < count && __fwriting(stream); each++) {
        struct position *at = find(each);
        if (!at || !is_on(at, file)) continue;
        off_t end = ftello(stream);
        at->has_followed = at->place == FOLLOWING && seek(at->shared, 0, SEEK_CUR) + (off_t)__fpending(stream) >= end;
        at->was_adding = at->place == FOLLOWING || at->place == AT_END;
        at->stream_end = at->has_followed || is_past_end(file, end) ? end : -1;
    }
}

void begin_task_positions(void) {
    for (int each = 0; each < count; each++) {
        struct position *at = positions[each];
        if (at) at->stream_end = -1, at->place = at->place == CAME_TO_END ? AT_END : at->place;
    }
}

static void note_process(void) { process = getpid(); }

/* For each such descriptor of a new task process. Returns -1 if it can't be done. */
EXPORT int slackwater_share_position(int file) {
    if (!process) note_process(), pthread_atfork(NULL, NULL, note_process);
    for (int each = 0; each < count; each++) {
        struct position *at = find(each);
        if (at && (file == at->shared || file == at->own)) return 0;
    }
    struct position *at = find(file);
    if (at && at->place != FOLLOWING && open_own(at) < 0) return -1;
    if (at) return copy_to_descriptor(at), 0;
    if (file >= count) {
        struct position **more = realloc(positions, (file + 1) * sizeof *more);
        if (!more) return -1;
        memset(more + count, 0, (file + 1 - count) * sizeof *more);
        positions = more, count = file + 1;
    }
    int shared = fcntl(file, F_DUPFD_CLOEXEC, 3);
    if (shared < 0 || !(at = positions[file] ?: malloc(sizeof *at))) return -1;
    *at = (struct position){file, shared, -1, shared, 0, FOLLOWING, identity(file), -1, 0, 0};
    positions[file] = at;
    return 0;
}
