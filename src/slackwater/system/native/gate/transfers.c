/* libc's reads and writes, which keep the kernel's contract.
 *
 * Neither a tick nor the guard can hold up a system call, so a long one is made in pieces, unless
 * anyone could tell. A signal ends a call that has moved some bytes, whatever its flags, so one that
 * a signal of ours has cut short goes on. See journal/whole-transfers.md.
 */
#undef _FORTIFY_SOURCE /* which would define some of these inline */
#include "fence.h"

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdio_ext.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/ucontext.h>

#define WRITE_PIECE MIB
#define WHOLE SIZE_MAX /* as the size of a piece */

PER_THREAD volatile int64_t handled;

/* Whether the thread is to make its call afresh when the handler returns, so that nothing was cut. */
int is_restarting(const void *context) {
    const mcontext_t *saved = &((const ucontext_t *)context)->uc_mcontext;
#ifdef __x86_64__
    const unsigned char *next = (const unsigned char *)saved->gregs[REG_RIP];
    return next[0] == 0x0f && next[1] == 0x05; /* syscall */
#else
    return *(const uint32_t *)saved->pc == 0xd4000001; /* svc 0 */
#endif
}

static int64_t interruptions(void) { return handled + (page ? page->resumed : 0); }

/* SA_RESTART does not restart a call on a socket that has a timeout. */
static int is_unrestarted(int file) {
    if (errno != EINTR || !has_timeout(file)) return 0;
    rest_pace();
    return errno = EINTR, 1;
}

/* The kernel tells of a broken connection only once, so that can't wait for the next call. */
static int is_told_once(int error) {
    return error == ECONNRESET || error == ECONNABORTED || error == ETIMEDOUT || error == EHOSTUNREACH ||
           error == ENETUNREACH;
}

/* `call` moves `part` bytes of `file` after the first `done`. `is_owed` says whether it should have moved all. */
#define TRANSFER(piece, is_owed, call) ({ \
    size_t most = piece, done = 0, part; \
    ssize_t more; \
    int64_t before; \
    do before = interruptions(), part = MIN(size - done, most), more = call; \
    while (more > 0 ? (done += more) < size && ((size_t)more == part || (interruptions() != before && (is_owed))) \
                    : more < 0 && interruptions() != before && is_unrestarted(file)); \
    resume_pace(); \
    done && !(more < 0 && is_told_once(errno)) ? (ssize_t)done : more; })

/* Whether all that it has is there already, so that a second read never waits for a writer.
 * The devices are /dev/zero, /dev/random and /dev/urandom. */
static int is_stored(int file) {
    struct stat status;
    if (syscall(SYS_fstat, file, &status)) return 0;
    dev_t device = S_ISCHR(status.st_mode) ? status.st_rdev : 0;
    return S_ISREG(status.st_mode) || S_ISBLK(status.st_mode) || device == makedev(1, 5) ||
           device == makedev(1, 8) || device == makedev(1, 9);
}

/* 0 if it is no socket. */
static int type_of_socket(int file) {
    int type = 0, saved = errno;
    getsockopt(file, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type});
    return errno = saved, type;
}

static size_t size_of(const struct iovec *pieces, int count) {
    size_t size = 0;
    while (count > 0 && count <= UIO_MAXIOV) size += pieces[--count].iov_len;
    return size;
}

/* What is left of the piece that has this byte of them all. */
static struct iovec piece_at(const struct iovec *pieces, size_t at, size_t most) {
    for (; at >= pieces->iov_len; pieces++) at -= pieces->iov_len;
    return (struct iovec){(char *)pieces->iov_base + at, MIN(pieces->iov_len - at, most)};
}

/* The same for a call on the `number` pieces at `some`. It is given all of them if it is to be whole. */
#define TRANSFER_PIECES(piece, is_owed, call) ({ \
    struct iovec one; \
    const struct iovec *some; \
    int number; \
    TRANSFER(piece, is_owed, \
             (!done && part == size ? (some = pieces, number = count) \
                                    : (one = piece_at(pieces, done, part), part = one.iov_len, some = &one, number = 1), \
              call)); })

#define AFTER(at) (at == -1 ? at : at + (off_t)done) /* -1 is the file's own position */

EXPORT ssize_t read(int file, void *data, size_t size) {
    if (size > READ_PIECE && !is_stored(file)) size = READ_PIECE;
    note_reading(file), touch_for_read(file, data, size, -1);
    return TRANSFER(READ_PIECE, is_stored(file), NEXT(read)(file, data + done, part));
}
EXPORT ssize_t pread(int file, void *data, size_t size, off_t at) {
    note_reading(file), touch_for_read(file, data, size, at);
    return TRANSFER(READ_PIECE, 1, NEXT(pread)(file, data + done, part, at + done));
}
EXPORT ssize_t preadv2(int file, const struct iovec *pieces, int count, off_t at, int flags) {
    size_t size = size_of(pieces, count);
    int is_long = size > READ_PIECE && is_stored(file);
    note_reading(file);
    return TRANSFER_PIECES(is_long ? READ_PIECE : WHOLE, is_stored(file),
                           (is_long ? touch_for_read(file, some->iov_base, part, AFTER(at)) : (void)0,
                            NEXT(preadv2)(file, some, number, AFTER(at), flags)));
}
EXPORT ssize_t preadv(int file, const struct iovec *pieces, int count, off_t at) {
    return at < 0 ? errno = EINVAL, -1 : preadv2(file, pieces, count, at, 0);
}
EXPORT ssize_t readv(int file, const struct iovec *pieces, int count) { return preadv2(file, pieces, count, -1, 0); }

EXPORT size_t fread(void *data, size_t each, size_t count, FILE *stream) {
    size_t size = each * count;
    const int file = -1; /* libc gives no error as a count */
    return each ? TRANSFER(READ_PIECE, 0, NEXT(fread)(data + done, 1, part, stream)) / each : 0;
}

/* A write to a file, and how it is made. */
struct writing { size_t piece; int is_split_append; off_t end; };

/* The kernel keeps an append whole, so room is made for all of it. Half of a window can be had. */
static struct writing plan_write(int file, size_t size, int flags) {
    if (size <= WRITE_PIECE || !page || !(is_paging || is_in_memory(file))) return (struct writing){WHOLE};
    if (type_of_socket(file) > SOCK_STREAM) return (struct writing){WHOLE}; /* it is one message */
    struct stat status;
    int appends = (flags & RWF_APPEND || syscall(SYS_fcntl, file, F_GETFL) & O_APPEND) &&
                  !syscall(SYS_fstat, file, &status) && S_ISREG(status.st_mode);
    if (!appends) return (struct writing){WRITE_PIECE};
    if (page->window && (int64_t)size > page->window / 2) return (struct writing){WRITE_PIECE, 1, status.st_size};
    settle(0, size);
    return (struct writing){WHOLE};
}

/* Follows each piece. If another's bytes may have come between two pieces of an append, the task fails. */
static ssize_t note_written(int file, struct writing *plan, ssize_t size) {
    struct stat status;
    if (!plan->is_split_append || size <= 0 || syscall(SYS_fstat, file, &status)) return size;
    if (status.st_size != plan->end + size) {
        page->paging_error = errno = EMSGSIZE;
        return -1;
    }
    plan->end = status.st_size;
    return size;
}

static ssize_t noting_error(ssize_t written) {
    if (written < 0 && errno != EINTR && page) page->write_error = errno;
    return written;
}

EXPORT ssize_t write(int file, const void *data, size_t size) {
    if (fence_bytes(file, data, size, -1)) return size;
    note_writing(file);
    struct writing plan = plan_write(file, size, 0);
    return TRANSFER(plan.piece, 1, note_written(file, &plan, NEXT(write)(file, data + done, part)));
}
EXPORT ssize_t pwrite(int file, const void *data, size_t size, off_t at) {
    if (fence_bytes(file, data, size, at)) return size;
    note_transaction(file);
    struct writing plan = plan_write(file, size, 0);
    return TRANSFER(plan.piece, 1, noting_error(note_written(file, &plan, NEXT(pwrite)(file, data + done, part, at + done))));
}
EXPORT ssize_t pwritev2(int file, const struct iovec *pieces, int count, off_t at, int flags) {
    fence(file, WRITE, at);
    if (at == -1) note_writing(file);
    else note_transaction(file);
    size_t size = size_of(pieces, count);
    struct writing plan = plan_write(file, size, flags);
    return TRANSFER_PIECES(plan.piece, 1, note_written(file, &plan, NEXT(pwritev2)(file, some, number, AFTER(at), flags)));
}
EXPORT ssize_t pwritev(int file, const struct iovec *pieces, int count, off_t at) {
    return at < 0 ? errno = EINVAL, -1 : pwritev2(file, pieces, count, at, 0);
}
EXPORT ssize_t writev(int file, const struct iovec *pieces, int count) { return pwritev2(file, pieces, count, -1, 0); }

static ssize_t put(const void *data, size_t size, FILE *stream, struct writing *plan) {
    size_t taken = NEXT(fwrite)(data, 1, size, stream);
    if (!plan->is_split_append) return taken;
    return fflush(stream) || note_written(fileno(stream), plan, taken) < 0 ? 0 : taken;
}

/* libc goes on after a short write by itself. */
EXPORT size_t fwrite(const void *data, size_t each, size_t count, FILE *stream) {
    if (is_second_run() && !__fpending(stream)) fence(fileno(stream), WRITE, ftello(stream));
    size_t size = each * count;
    int file = size > WRITE_PIECE ? fileno(stream) : -1;
    struct writing plan = plan_write(file, size, 0);
    plan.end += __fpending(stream);
    return each ? TRANSFER(plan.piece, 0, put(data + done, part, stream, &plan)) / each : 0;
}

EXPORT ssize_t sendfile(int file, int source, off_t *at, size_t size) {
    note_reading(source), fence(file, WRITE, -1), note_transaction(file);
    return TRANSFER(size > WRITE_PIECE && is_in_memory(file) ? WRITE_PIECE : WHOLE, 1, NEXT(sendfile)(file, source, at, part));
}
EXPORT int posix_fallocate(int file, off_t at, off_t size) {
    int error = 0;
    fence(file, WRITE, at);
    if (size > WRITE_PIECE && is_in_memory(file))
        for (; !error && size > WRITE_PIECE; at += WRITE_PIECE, size -= WRITE_PIECE)
            error = NEXT(posix_fallocate)(file, at, WRITE_PIECE);
    return error ? error : NEXT(posix_fallocate)(file, at, size);
}

/* A datagram needs no connection, and is never sent in part. */
EXPORT ssize_t sendto(int file, const void *data, size_t size, int flags, __CONST_SOCKADDR_ARG address,
                      socklen_t length) {
    slackwater_connections += length > 0;
    note_sending(file);
    return TRANSFER(WHOLE, 1, done ? NEXT(send)(file, data + done, part, flags & ~MSG_FASTOPEN)
                                   : NEXT(sendto)(file, data, part, flags, address, length));
}
EXPORT ssize_t send(int file, const void *data, size_t size, int flags) {
    return note_sending(file), TRANSFER(WHOLE, 1, NEXT(send)(file, data + done, part, flags));
}
EXPORT ssize_t sendmsg(int file, const struct msghdr *message, int flags) {
    const struct iovec *pieces = message->msg_iov;
    size_t count = message->msg_iovlen, size = size_of(pieces, count);
    note_sending(file);
    return TRANSFER_PIECES(WHOLE, 1, done && number ? NEXT(send)(file, some->iov_base, part, flags & ~MSG_FASTOPEN)
                                                    : NEXT(sendmsg)(file, message, flags));
}

static int waits_for_all(int file, int flags) {
    return (flags & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL && type_of_socket(file) == SOCK_STREAM;
}

EXPORT ssize_t recvfrom(int file, void *data, size_t size, int flags, __SOCKADDR_ARG address, socklen_t *length) {
    return TRANSFER(WHOLE, waits_for_all(file, flags), done ? NEXT(recv)(file, data + done, part, flags)
                                                              : NEXT(recvfrom)(file, data, part, flags, address, length));
}
EXPORT ssize_t recv(int file, void *data, size_t size, int flags) {
    return TRANSFER(WHOLE, waits_for_all(file, flags), NEXT(recv)(file, data + done, part, flags));
}

/* Descriptors that come with the bytes end a read anyway, so one that has room for those is left alone. */
EXPORT ssize_t recvmsg(int file, struct msghdr *message, int flags) {
    int takes_descriptors = message->msg_controllen > 0;
    const struct iovec *pieces = message->msg_iov;
    size_t count = message->msg_iovlen, size = size_of(pieces, count);
    return TRANSFER_PIECES(WHOLE, !takes_descriptors && waits_for_all(file, flags),
                           done && number ? NEXT(recv)(file, some->iov_base, part, flags) : NEXT(recvmsg)(file, message, flags));
}

WITH_64(pread); WITH_64(preadv); WITH_64(pwrite); WITH_64(pwritev); WITH_64(sendfile); WITH_64(posix_fallocate);
EXPORT extern __typeof__(preadv2) preadv64v2 __attribute__((alias("preadv2")));
EXPORT extern __typeof__(pwritev2) pwritev64v2 __attribute__((alias("pwritev2")));
