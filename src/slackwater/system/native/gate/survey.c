/* Measures a task process's tree from outside, and corrects the figures on its page.
 *
 * A process can't report what it frees before it sleeps, that it has ended, or what its gate has
 * missed. The worker and the guard both do this, with no lock, so that neither can hold up the
 * other: each writes only what it has just measured.
 */
#include "gate.h"

#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#define PF_FORKNOEXEC 0x40
#define LEAST_COPIED (8 * MIB) /* less is left to the gate, which can check its estimate */
#define OURS "/memfd:slackwater-" /* the ledger has these already */
#define SYSTEM_V ((int64_t)1 << 62) /* added to a segment's id, which could equal a file's inode */

struct extent {
    struct file file;
    int64_t start, end;
}; /* `start` is -1 for an open file's pages */
struct history { int64_t has_executed, faults, major_faults; };
struct extents { struct extent *all; size_t count; };

static int starts_with(const char *text, const char *start) {
    return !strncmp(text, start, strlen(start));
}

static int is_same(struct file a, struct file b) {
    return a.device == b.device && a.inode == b.inode;
}

int is_memory_device(struct page *tree, int64_t device) {
    for (int i = 0; i < MOST_DEVICES && tree->memory_devices[i]; i++)
        if (tree->memory_devices[i] == device) return 1;
    return 0;
}

/* All 0 once it has ended. */
struct sizes sizes_of(int pid) {
    char path[32];
    int64_t statm[6], unit = getpagesize();
    sprintf(path, "/proc/%d/statm", pid);
    if (!read_numbers(path, statm, 6)) return (struct sizes){0};
    return (struct sizes){(statm[1] - statm[2]) * unit, statm[1] * unit,
                          (statm[0] - statm[5]) * unit, statm[5] * unit};
}

static struct history history_of(int pid) {
    char path[32];
    int64_t fields[9];
    sprintf(path, "/proc/%d/stat", pid);
    if (!read_numbers(path, fields, 9)) return (struct history){0};
    return (struct history){!(fields[5] & PF_FORKNOEXEC), fields[6], fields[8]};
}

struct member *member_of(struct page *tree, int pid) {
    for (int i = 0; i < tree->count; i++)
        if (tree->members[i].pid == pid) return &tree->members[i];
    return NULL;
}

/* Notes how a process differs from its latest report. Its next report makes that void. */
static int64_t survey_member(struct page *tree, struct member *member) {
    int64_t pid = member->pid, turn = member->turn, reported = member->resident,
            touched = member->touched;
    if (pid <= 0) return 0;
    struct sizes now = sizes_of(pid);
    if (!now.anonymous && atomic_compare_exchange_strong(&member->pid, &pid, -1)) {
        tree->left_cached += atomic_exchange(&member->cached, 0);
        member->pid = member->wanted = member->least = member->touched = member->resident =
            member->freed = member->granule = member->on_disk = member->paging_out = 0;
    }
    if (!now.anonymous || turn % 2 || !reported || member->paging_out) return now.mapped;
    int64_t freed = reported - now.anonymous, shares = MAX(reported - touched, 0) + member->lent;
    if (freed > 0) freed = MIN(MAX(freed - member->lent, 0), touched);
    if (shares) {
        struct history history = history_of(pid);
        /* Copying a shared page changes no size, so it shows only as a fault that nothing explains. */
        int64_t copied = (history.faults - member->faults) * getpagesize() -
                         MAX(now.present - member->present, 0);
        if (copied > LEAST_COPIED) freed -= MIN(copied, shares);
        /* A fork that has become a program without the gate shares nothing any longer. */
        if (reported > touched && history.has_executed && pid != tree->root)
            freed = touched - now.anonymous;
    }
    /* Either figure alone may be too high for what it has paged in. */
    int64_t mapped = now.present - now.anonymous - (member->present - reported);
    if (member->granule && mapped > 0)
        freed -= MAX(MIN(mapped, (history_of(pid).major_faults - member->major_faults) * member->granule), 0);
    if (turn == member->turn) {
        member->freed = freed;
        member->freed_in = turn;
    }
    return now.mapped;
}

/* Returns a figure that changes whenever one of the processes maps or unmaps shared memory. */
int64_t survey_processes(struct page *tree, struct family *family) {
    int64_t foreign = 0, mapped = 0;
    for (int i = 0; i < tree->count; i++) mapped += survey_member(tree, &tree->members[i]);
    for (int i = 1; i < family->living.count; i++) {
        int pid = family->living.all[i].pid, parent = family->living.all[i].parent;
        if (member_of(tree, pid)) continue;
        struct member *lender = member_of(tree, parent);
        /* A member's fork is about to join, or, after vfork, shows its parent's memory. */
        int is_fork = !history_of(pid).has_executed;
        struct sizes own = sizes_of(pid);
        int64_t parents = is_fork ? sizes_of(parent).anonymous : 0;
        if (is_fork && !parents) parents = sizes_of(tree->root).anonymous; /* it was forked twice */
        else if (!lender) parents = 0;
        else if (is_fork) parents = MAX(parents, lender->covered);
        foreign += MAX(own.anonymous - parents, 0), mapped += own.mapped;
    }
    tree->foreign = foreign;
    return mapped;
}

static void add(struct extents *found, struct extent extent) {
    struct extent *all = realloc(found->all, (found->count + 1) * sizeof extent);
    if (all) found->all = all, all[found->count++] = extent;
}

static void find_open(struct page *tree, int pid, int64_t skipped, struct extents *found) {
    char path[32], name[sizeof OURS] = "";
    struct stat folder;
    int64_t own = 0, others = 0;
    sprintf(path, "/proc/%d/fd", pid);
    /* From Linux 6.2 its size is the number of descriptors, at a tenth of the cost of a list. */
    if (skipped && tree->own_files && !stat(path, &folder) && folder.st_size == tree->own_files) return;
    DIR *files = opendir(path);
    for (struct dirent *entry; files && (entry = readdir(files));) {
        struct statx file; /* unlike stat, this can be told never to ask a file server */
        struct stat link;
        if (entry->d_name[0] == '.') continue;
        int is_skipped = skipped >> MIN(atoi(entry->d_name), 63) & 1;
        own += is_skipped, others += !is_skipped;
        if (is_skipped) continue;
        if (statx(dirfd(files), entry->d_name, AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &file))
            continue;
        struct file which = {makedev(file.stx_dev_major, file.stx_dev_minor), file.stx_ino};
        if (!S_ISREG(file.stx_mode) || !is_memory_device(tree, which.device)) continue;
        if (readlinkat(dirfd(files), entry->d_name, name, sizeof name - 1) < 0) continue;
        if (!strcmp(name, OURS)) {
            own++, others--;
            continue;
        }
        if (fstatat(dirfd(files), entry->d_name, &link, AT_SYMLINK_NOFOLLOW) ||
            !(link.st_mode & S_IWUSR))
            continue;
        add(found, (struct extent){which, -1, 512 * file.stx_blocks});
    }
    if (files) closedir(files);
    if (skipped) tree->own_files = others ? 0 : own;
}

static void find_mapped(struct page *tree, int pid, struct extents *found) {
    char path[32], *line = NULL;
    size_t room = 0;
    sprintf(path, "/proc/%d/maps", pid);
    FILE *maps = fopen(path, "re");
    while (maps && getline(&line, &room, maps) > 0) {
        unsigned long start, end, offset, major, minor, inode;
        char *name = strstr(line, " rw-s ") ? strchr(line, '/') : NULL;
        if (!name || starts_with(name, OURS)) continue;
        /* In a container /dev is a tmpfs, but a device's map is not its memory. */
        if (starts_with(name, "/dev/") && !starts_with(name, "/dev/shm/") &&
            !starts_with(name, "/dev/zero"))
            continue;
        if (sscanf(line, "%lx-%lx %*s %lx %lx:%lx %lu", &start, &end, &offset, &major, &minor,
                   &inode) < 6)
            continue;
        struct file which = {makedev(major, minor),
                             inode + (starts_with(name, "/SYSV") ? SYSTEM_V : 0)};
        if (is_memory_device(tree, which.device))
            add(found, (struct extent){which, offset, offset + end - start});
    }
    if (maps) fclose(maps);
    free(line);
}

static int by_file_and_start(const void *one, const void *other) {
    const struct extent *a = one, *b = other;
    return memcmp(&a->file, &b->file, sizeof a->file)
               ?: (a->start > b->start) - (a->start < b->start);
}

/* Takes the next file's extents. It counts once, for its pages or all that is mapped writable. */
static struct sized_file next_file(struct extents *found, size_t *taken) {
    if (!*taken) qsort(found->all, found->count, sizeof *found->all, by_file_and_start);
    struct file file = found->all[*taken].file;
    int64_t pages = 0, mapped = 0, end = 0;
    for (; *taken < found->count && is_same(found->all[*taken].file, file); ++*taken) {
        struct extent *each = &found->all[*taken];
        if (each->start < 0) pages = each->end;
        else if (each->end > end) mapped += each->end - MAX(each->start, end), end = each->end;
    }
    return (struct sized_file){file, MAX(pages, mapped)};
}

int64_t paid_for(struct page *tree, struct file file) {
    for (int i = 0; i < MOST_PAID_FOR; i++)
        if (is_same(tree->paid_for[i].file, file)) return tree->paid_for[i].size;
    return 0;
}

/* Returns the shared memory that it has found. */
int64_t survey_shared(struct page *tree, struct family *family, int in_maps, int thoroughly) {
    struct extents found = {0};
    int64_t made = tree->shared, total = 0, any_mapped = 0;
    /* Looking at a descriptor is slow, and the root's first ones seldom come to be other files. */
    int has_some = made + tree->correction || tree->paid_for[2].size;
    int64_t skipped = thoroughly || has_some ? 0 : tree->first_files;
    in_maps |= tree->in_maps || made != tree->surveyed;
    for (int i = 0; i < family->living.count; i++) {
        find_open(tree, family->living.all[i].pid, i ? 0 : skipped, &found);
        if (in_maps) find_mapped(tree, family->living.all[i].pid, &found);
    }
    for (size_t taken = 0; taken < found.count;) {
        struct sized_file each = next_file(&found, &taken);
        each.size = MAX(each.size - paid_for(tree, each.file), 0);
        total += each.size;
        any_mapped |= each.size && found.all[taken - 1].start >= 0; /* maps are sorted last */
    }
    free(found.all);
    total += closed_files(tree, total);
    if (in_maps) tree->in_maps = any_mapped;
    tree->correction = total - made;
    tree->surveyed = made;
    return total;
}

/* For a fork that has just become a task process: its parent pays for what it has inherited. */
void disown_shared_memory(void) {
    struct extents found = {0};
    find_open(page, getpid(), 0, &found), find_mapped(page, getpid(), &found);
    for (size_t taken = 0, at = 2; taken < found.count && at < MOST_PAID_FOR;)
        if ((page->paid_for[at] = next_file(&found, &taken)).size) at++;
    free(found.all);
}

/* What the tree really holds, by its members' reports and the latest survey. */
struct holding holding_of(struct page *tree) {
    int64_t unannounced = tree->correction + tree->foreign, held = unannounced + tree->shared, unnoticed = 0;
    for (struct member *each = tree->members; each < tree->members + tree->count; each++) {
        if (!each->pid) continue;
        int64_t figure = tree->denied ? each->least : each->wanted, touched = each->touched;
        touched -= each->freed_in == each->turn ? each->freed : 0;
        held += MAX(touched, 0), unnoticed += MAX(touched - figure, 0);
    }
    return (struct holding){held, unannounced + unnoticed, unnoticed};
}

EXPORT int64_t slackwater_held(struct page *tree) { return holding_of(tree).held; }

/* The worker's survey. Unless `thoroughly`, the root has just reported, and may be all there is.
 * Returns the tree's shared memory. */
EXPORT int64_t slackwater_survey(struct page *tree, int thoroughly) {
    struct family family = {0};
    int has_shared = tree->shared != tree->surveyed || tree->shared + tree->correction > 0;
    int has_others = tree->foreign > 0;
    for (int i = 0; i < tree->count; i++)
        has_others |= tree->members[i].pid && tree->members[i].pid != tree->root;
    if (!(thoroughly || has_shared || has_others)) return 0;
    list_family(tree->root, &family);
    survey_processes(tree, &family);
    int64_t shared = thoroughly || has_shared ? survey_shared(tree, &family, 0, 1) : 0;
    forget_family(&family);
    return shared;
}
