/* Writes pages to a paging file with their checksums, and checks those that the kernel has read back.
 *
 * No code of ours runs as a page comes back. But the file is mapped privately, so the kernel's cache
 * still has each page as it was read, whatever the task has done with it since.
 * The sums lie before the first zone, a block for each unit. A hole has the sum of zeros, which is 0.
 */
#include "gate.h"

#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>

#define SUMMED 4096 /* bytes that have one sum */
#define SUMS (UNIT / SUMMED)

static struct scratch { uint64_t sums[SUMS]; char padding[(64 << 10) - 8 * SUMS], pages[UNIT]; } *scratch;

/* Is not paged itself. Its flag keeps the kernel from joining it to another map. */
int open_scratch(void) {
    long made = syscall(SYS_mmap, 0L, sizeof *scratch, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0L);
    if (made == -1) return -1;
    scratch = (struct scratch *)made;
    return syscall(SYS_madvise, made, sizeof *scratch, MADV_DONTDUMP);
}

void close_scratch(void) {
    if (scratch) syscall(SYS_munmap, scratch, sizeof *scratch);
    scratch = NULL;
}

int is_scratch_map(char *start) { return start == (char *)scratch; }

/* Each step is one to one, so no change to a single word is missed. */
static uint64_t mix(uint64_t sum, uint64_t word) { return sum = (sum ^ word) * 0x9E3779B185EBCA87, sum ^ sum >> 29; }

static uint64_t sum_of(const char *bytes) {
    uint64_t lanes[8] = {0}, sum = 0;
    for (const uint64_t *words = (const uint64_t *)bytes; (char *)words < bytes + SUMMED; words += 8)
#pragma GCC unroll 8
        for (int lane = 0; lane < 8; lane++) lanes[lane] = mix(lanes[lane], words[lane]);
    for (int lane = 0; lane < 8; lane++) sum = mix(sum, lanes[lane]);
    return sum;
}

static int64_t block_of(int64_t offset) { return offset / UNIT * sizeof scratch->sums; }

static int transfer(long call, int file, void *data, int64_t size, int64_t offset) {
    long moved = syscall(call, file, data, size, offset);
    return moved == size ? 0 : moved < 0 ? -1 : (errno = call == SYS_pwrite64 ? ENOSPC : EBADMSG, -1);
}

/* They lie within one unit. It sums a copy, since the kernel may write to a thread's storage meanwhile. */
int write_pages(int file, const char *start, int64_t size, int64_t offset) {
    if (size < UNIT && transfer(SYS_pread64, file, scratch->sums, sizeof scratch->sums, block_of(offset))) return -1;
    for (int64_t at = 0; at < size; at += SUMMED)
        scratch->sums[(offset + at) % UNIT / SUMMED] = sum_of(memcpy(scratch->pages + at, start + at, SUMMED));
    return transfer(SYS_pwrite64, file, scratch->pages, size, offset)
               ?: transfer(SYS_pwrite64, file, scratch->sums, sizeof scratch->sums, block_of(offset));
}

static int check_unit(int file, const char *view, int64_t offset) {
    unsigned char cached[SUMS];
    int64_t unit = getpagesize(), has_sums = 0;
    if (syscall(SYS_mincore, view, UNIT, cached)) return -1;
    for (int64_t at = 0; at < UNIT; at += SUMMED) {
        if (!(cached[at / unit] & 1)) continue;
        if (!has_sums++ && transfer(SYS_pread64, file, scratch->sums, sizeof scratch->sums, block_of(offset))) return -1;
        if (sum_of(view + at) != scratch->sums[at / SUMMED]) return errno = EBADMSG, -1;
    }
    return 0;
}

/* Checks all that the kernel has of the units between two offsets. EBADMSG if any is damaged. */
int check_pages(int file, int64_t from, int64_t to) {
    while (from < to) {
        int64_t start = syscall(SYS_lseek, file, from - from % UNIT, SEEK_DATA);
        if (start < 0 || start >= to) return start < 0 && errno != ENXIO ? -1 : 0;
        int64_t end = syscall(SYS_lseek, file, start, SEEK_HOLE), failed = 0;
        if (end < 0) return -1;
        start -= start % UNIT, end = MIN(end, to), end += -end & (UNIT - 1);
        long view = syscall(SYS_mmap, 0L, end - start, PROT_READ, MAP_SHARED, file, start);
        if (view == -1) return -1;
        syscall(SYS_madvise, view, end - start, MADV_RANDOM);
        for (from = start; from < end && !failed; from += UNIT) failed = check_unit(file, (char *)view + from - start, from);
        syscall(SYS_munmap, view, end - start);
        if (failed) return -1;
    }
    return 0;
}

/* Gives back the whole units between two offsets. Where the file system can't, their sums stay too. */
int punch_pages(int file, int64_t from, int64_t to) {
    int how = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    from += -from & (UNIT - 1), to -= to % UNIT;
    if (from >= to) return 0;
    if (check_pages(file, from, to)) return -1;
    if (syscall(SYS_fallocate, file, how, from, to - from)) return 0;
    return syscall(SYS_fallocate, file, how, block_of(from), block_of(to) - block_of(from));
}
