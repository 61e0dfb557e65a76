/* Three ways to bring a task's memory back from a file: their speed, and what a system call finds.
 *   cc -O2 -o ways paging_ways.c -lpthread && ./ways FOLDER
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define UNIT (2L << 20)
#define UNITS 256
#define WINDOW 64

static int file, faults;
static char *base, *bounce;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static char *reserve(long size, int protection) {
    char *at = mmap(NULL, size + UNIT, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    at += -(long)at & (UNIT - 1);
    return madvise(at, size, MADV_HUGEPAGE), at;
}

static void on_segv(int number, siginfo_t *fault, void *context) {
    long unit = ((char *)fault->si_addr - base) / UNIT;
    mprotect(base + unit * UNIT, UNIT, PROT_READ | PROT_WRITE);
    if (pread(file, base + unit * UNIT, UNIT, unit * UNIT) != UNIT) abort();
    if (unit < WINDOW) return;
    mprotect(base + (unit - WINDOW) * UNIT, UNIT, PROT_NONE);
    madvise(base + (unit - WINDOW) * UNIT, UNIT, MADV_DONTNEED);
}

static void *serve(void *unused) {
    for (struct uffd_msg fault; read(faults, &fault, sizeof fault) > 0;) {
        long unit = (fault.arg.pagefault.address - (long)base) / UNIT;
        if (pread(file, bounce, UNIT, unit * UNIT) != UNIT) abort();
        ioctl(faults, UFFDIO_COPY, &(struct uffdio_copy){(long)base + unit * UNIT, (long)bounce, UNIT});
        if (unit >= WINDOW) madvise(base + (unit - WINDOW) * UNIT, UNIT, MADV_DONTNEED);
    }
    return unused;
}

static void measure(const char *name, long units) {
    int ends[2];
    long sum = 0;
    if (pipe(ends)) abort();
    const char *outcome = write(ends[1], base + (UNITS - 1) * UNIT, 8) == 8 ? "works" : strerror(errno);
    double began = now();
    for (long *word = (long *)base; word < (long *)(base + units * UNIT); word += 8) sum += *word;
    printf("%-26s %5.0f MiB/s; write(): %s (%lx)\n", name, units * 2 / (now() - began), outcome, sum);
}

static void mapped(const char *name, int size_advice, long units) {
    base = mmap(reserve(UNITS * UNIT, PROT_NONE), UNITS * UNIT, PROT_READ, MAP_SHARED | MAP_FIXED, file, 0);
    madvise(base, UNITS * UNIT, MADV_RANDOM), madvise(base, UNITS * UNIT, size_advice);
    measure(name, units);
    munmap(base, UNITS * UNIT), posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
}

int main(int count, char **words) {
    file = open(words[1], O_TMPFILE | O_RDWR | O_DIRECT, 0600);
    memset(bounce = reserve(UNIT, PROT_READ | PROT_WRITE), 1, UNIT);
    for (long unit = 0; unit < UNITS; unit++)
        if (pwrite(file, bounce, UNIT, unit * UNIT) != UNIT) abort();
    mapped("mapped file, 2 MiB faults", MADV_HUGEPAGE, UNITS);
    mapped("mapped file, 4 KiB faults", MADV_NOHUGEPAGE, 8);

    base = reserve(UNITS * UNIT, PROT_NONE);
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_segv, .sa_flags = SA_SIGINFO}, NULL);
    measure("page protection", UNITS);

    printf("userfaultfd for the kernel's faults too: %s\n", syscall(SYS_userfaultfd, 0) < 0 ? strerror(errno) : "allowed");
    if ((faults = syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY)) < 0) return perror("userfaultfd"), 0;
    base = reserve(UNITS * UNIT, PROT_READ | PROT_WRITE);
    ioctl(faults, UFFDIO_API, &(struct uffdio_api){UFFD_API});
    ioctl(faults, UFFDIO_REGISTER, &(struct uffdio_register){{(long)base, UNITS * UNIT}, UFFDIO_REGISTER_MODE_MISSING});
    pthread_create(&(pthread_t){0}, NULL, serve, NULL);
    measure("userfaultfd, user mode", UNITS);
}
