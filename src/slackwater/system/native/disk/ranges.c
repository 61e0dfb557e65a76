// Reads many ranges of a file that was opened for direct I/O, all at once.

#include <errno.h>
#include <linux/aio_abi.h>
#include <stdint.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#define DEPTH 32  // the machine's fs.aio-max-nr, 65,536 by default, is shared by all its queues

struct range {
    int64_t target, size, position;
};

static __thread aio_context_t queue;

// Returns how many of the ranges it has read: none if the kernel refuses a queue or a request.
static long read_together(int file, const struct range *ranges, long count) {
    struct iocb requests[DEPTH], *listed[DEPTH];
    struct io_event ended[DEPTH];
    if (!queue && syscall(SYS_io_setup, DEPTH, &queue)) return 0;
    if (count > DEPTH) count = DEPTH;
    for (long at = 0; at < count; at++) {
        requests[at] = (struct iocb){
            .aio_lio_opcode = IOCB_CMD_PREAD,
            .aio_fildes = file,
            .aio_buf = ranges[at].target,
            .aio_nbytes = ranges[at].size,
            .aio_offset = ranges[at].position,
        };
        listed[at] = &requests[at];
    }
    long taken = syscall(SYS_io_submit, queue, count, listed);
    for (long left = taken; left > 0;) {
        long done = syscall(SYS_io_getevents, queue, left, left, ended, NULL);
        if (done > 0) left -= done;
    }
    return taken > 0 ? taken : 0;
}

// A range that can't be read is left as it was, so the caller must check what it gets.
__attribute__((visibility("default"))) void read_ranges(
    int file, const struct range *ranges, long count
) {
    for (long at = 0, done; at < count; at += done ? done : 1) {
        const struct range *next = &ranges[at];
        if (!(done = read_together(file, next, count - at)))
            while (pread(file, (void *)next->target, next->size, next->position) < 0 && errno == EINTR) {}
    }
}

// Here a range's position is an address. They are moved in order, and may overlap.
__attribute__((visibility("default"))) void move_ranges(const struct range *ranges, long count) {
    for (; count--; ranges++) memmove((void *)ranges->target, (void *)ranges->position, ranges->size);
}
