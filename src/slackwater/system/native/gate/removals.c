/* Stands between a teardown and the files that it removes: see task/removals.py. */
#include "gate.h"
#include "files.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <limits.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>

static enum { ALLOWED, NOTED, WITHHELD } mode;
static int process, notes;
static long childrens_faults;
struct set { struct file *all; size_t count, room; };
static struct set used; /* files closed, and folders made */
static struct set withheld;
static pthread_mutex_t using = PTHREAD_MUTEX_INITIALIZER;

static long faults_of_children(void) {
    struct rusage usage;
    getrusage(RUSAGE_CHILDREN, &usage);
    return usage.ru_minflt;
}

EXPORT void slackwater_watch_removals(int how, int file) {
    process = getpid(), notes = file, childrens_faults = faults_of_children(), used.count = withheld.count = 0;
    mode = how;
}

static int is_watching(void) { return (mode == NOTED || mode == WITHHELD) && getpid() == process; }

static void add(struct set *set, const struct stat *status) {
    pthread_mutex_lock(&using);
    if (set->count == set->room) {
        struct file *all = realloc(set->all, (2 * set->room + 16) * sizeof *all);
        if (all) set->all = all, set->room = 2 * set->room + 16;
    }
    if (set->count < set->room) set->all[set->count++] = (struct file){status->st_dev, status->st_ino};
    pthread_mutex_unlock(&using);
}

static int has(struct set *set, const struct stat *status, int takes) {
    int found = 0;
    pthread_mutex_lock(&using);
    for (size_t at = set->count; at-- && (takes || !found);) {
        if (set->all[at].device != (int64_t)status->st_dev || set->all[at].inode != (int64_t)status->st_ino) continue;
        found = 1;
        if (takes) set->all[at] = set->all[--set->count];
    }
    pthread_mutex_unlock(&using);
    return found;
}

static void carry_out(int folder, const char *path, const struct stat *status) {
    if (has(&withheld, status, 1)) syscall(SYS_unlinkat, folder, path, S_ISDIR(status->st_mode) ? AT_REMOVEDIR : 0);
}

static int visit(const char *path, const struct stat *status, int kind, struct FTW *place) {
    (void)place;
    if (kind != FTW_NS) carry_out(AT_FDCWD, path, status);
    return 0;
}

/* A teardown that makes a name again is replacing what was there, so that does go. */
void free_name(int folder, const char *path) {
    struct stat status;
    if (!withheld.count || inside || !is_watching()) return;
    int saved = errno;
    if (!fstatat(folder, path, &status, AT_SYMLINK_NOFOLLOW) && has(&withheld, &status, 0)) {
        if (folder == AT_FDCWD) nftw(path, visit, 16, FTW_DEPTH | FTW_PHYS);
        else carry_out(folder, path, &status);
    }
    errno = saved;
}

void note_use(int file) {
    struct stat status;
    if (!inside && is_watching() && !fstat(file, &status) && S_ISREG(status.st_mode)) add(&used, &status);
}

EXPORT int mkdir(const char *path, mode_t rights) {
    struct stat status;
    free_name(AT_FDCWD, path);
    int outcome = NEXT(mkdir)(path, rights);
    if (!outcome && is_watching() && !stat(path, &status)) add(&used, &status);
    return outcome;
}

static int is_open(struct stat *wanted) {
    struct stat status;
    int found = 0;
    DIR *files = opendir("/proc/self/fd");
    for (struct dirent *entry; files && !found && (entry = readdir(files));)
        found = !fstat(atoi(entry->d_name), &status) && status.st_dev == wanted->st_dev &&
                status.st_ino == wanted->st_ino;
    if (files) closedir(files);
    return found;
}

/* A program that has run meanwhile may have read any file. */
static int was_used(struct stat *status) {
    int found = has(&used, status, 0);
    if (found || S_ISDIR(status->st_mode)) return found;
    return faults_of_children() != childrens_faults || is_open(status);
}

/* As "TIME PATH\0", with the time of a file's last change, or 0 for a folder. */
static int note(int folder, const char *path, struct stat *status) {
    char link[32] = "/proc/self/cwd", base[PATH_MAX] = "", *text;
    if (folder != AT_FDCWD) sprintf(link, "/proc/self/fd/%d", folder);
    if (*path != '/' && readlink(link, base, sizeof base - 1) < 0) return 0;
    long long changed = status->st_ctim.tv_sec * 1000000000LL + status->st_ctim.tv_nsec;
    int size = asprintf(&text, "%lld %s%s%s", S_ISDIR(status->st_mode) ? 0 : changed, base, *base ? "/" : "", path);
    if (size < 0) return 0;
    int is_noted = syscall(SYS_write, notes, text, size + 1) == size + 1;
    free(text);
    return is_noted;
}

int is_withheld(int folder, const char *path, enum removal kind) {
    struct stat status;
    if (!is_watching() || fstatat(folder, path, &status, AT_SYMLINK_NOFOLLOW)) return 0;
    int is_folder = S_ISDIR(status.st_mode);
    if (kind == (is_folder ? OF_FILE : OF_FOLDER)) return 0;
    if (was_used(&status) || !note(folder, path, &status) || mode != WITHHELD)
        return withheld.count && has(&withheld, &status, 1), 0; /* its number may be used again */
    if (is_folder || status.st_nlink == 1) add(&withheld, &status); /* or else that is not one name's */
    return 1;
}
