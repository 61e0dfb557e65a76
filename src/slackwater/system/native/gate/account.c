/* Measures this process, and waits while its tree is over the limit.
 *
 * `settle` runs inside malloc and in a signal handler. So it allocates nothing, and makes raw
 * system calls, which can't cancel a thread that holds the lock.
 */
#include "gate.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <malloc.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>

#define MOST_CREDIT (is_root ? 8 * MIB : MIB) /* measuring costs as much as touching 10 KiB */
#define LEAST_CREDIT (MIB / 4)
#define SURVEY_US 100000       /* at least, between two looks at what a fork still shares */
#define HALF_LIFE_US 8000      /* of `surge`: two ticks */
#define TOGETHER_US 200        /* within which threads share one measurement */

struct page *page;
cell credit, arriving, copying, reopened, trimmed, trimming, threads = 1;
int is_root;
PER_THREAD int inside;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static struct member *me;
static cell had_room_at;
static cell faulted; /* since the last measure, as far as threads' counters have told */
static int64_t page_size, resident, present, outside_heap, heap_end, issued, measured_at;
static int64_t pending; /* allocated by malloc, and still untouched */
static int64_t surge;   /* twice the latest growth that no allocation announced */
/* Forks share pages, and each page is charged to the parent. Copying one changes no size, so
 * copies are estimated from page faults, and surveyed when the estimate is in the way. */
static int64_t inherited; /* what this process still shares with its parent */
static int64_t written_off; /* of that by estimate, which a survey may find to be shared still */
static int64_t lent;      /* what it had when it last forked, */
static int64_t replaced;  /* and how much of that it has since left to its forks */
static int64_t doubt, faults, surveyed_faults, surveyed_at, survey_took, forked_at;
static int64_t held_for_forks; /* shared memory that only this process is charged for */
static int64_t for_worker;
static int64_t cached, least_held; /* of its paged memory, and of all its memory since it paged out */
static int huge_pages_off, lacks_files; /* the second: at the latest measure */

int64_t now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

/* The numbers that follow the last ')' of a short file, or all of them if it has none. */
int read_numbers(const char *path, int64_t *numbers, int count) {
    char text[256], *at;
    int file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
    if (file < 0) return 0;
    long size = syscall(SYS_read, file, text, sizeof text - 1);
    syscall(SYS_close, file);
    if (size <= 0) return 0;
    text[size] = 0;
    at = strrchr(text, ')') ? strrchr(text, ')') + 3 : text;
    for (int i = 0; i < count; i++) numbers[i] = strtoll(at, &at, 10);
    return 1;
}

/* Finds out how much anonymous memory this fork still shares with other processes. */
static void survey(void) {
    static char text[16384], line[64];
    int64_t total = 0, shared = 0, length = 0, size, began = now_us();
    int file = syscall(SYS_openat, AT_FDCWD, "/proc/self/smaps", O_RDONLY | O_CLOEXEC);
    if (file < 0) return;
    while ((size = syscall(SYS_read, file, text, sizeof text)) > 0)
        for (char *at = text; at < text + size; at++) {
            if (length < 63) line[length++] = *at;
            if (*at != '\n') continue;
            line[length] = 0, length = 0;
            if (!strncmp(line, "Shared_Dirty:", 13)) shared = atoll(line + 13);
            if (!strncmp(line, "Anonymous:", 10)) total += MIN(shared, atoll(line + 10));
        }
    syscall(SYS_close, file);
    inherited = MIN(total << 10, inherited || !lent ? inherited + written_off : 0);
    replaced = MIN(replaced, MAX(lent - (total << 10), 0));
    doubt = written_off = 0, surveyed_faults = faults;
    survey_took = (surveyed_at = now_us()) - began;
}

/* Reading smaps takes milliseconds, and more for each GiB, so it gets a small share of the time. */
static int is_survey_due(void) {
    return measured_at > surveyed_at + MAX(SURVEY_US, 100 * survey_took);
}

/* What other members count on their parents to pay for. */
static int64_t owed_to_forks(void) {
    int64_t sum = 0;
    for (struct member *each = page->members; each < page->members + page->count; each++)
        if (each != me && each->pid) sum += MAX(each->resident + each->cached - each->touched, 0);
    return sum;
}

/* Returns how much of what this process shared it seems to have copied since the last call. */
static int64_t count_copies(int64_t growth) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    int64_t owed = lent && now_us() > forked_at + SURVEY_US ? owed_to_forks() : INT64_MAX;
    if (!owed) lent = replaced = 0;
    if (page->window && replaced > owed) lent -= replaced - owed, replaced = owed; /* they have paged it */
    int64_t copied = (usage.ru_minflt - faults) * page_size;
    if (growth > 0 && growth < copied + MIB) copied = MAX(copied - growth, 0); /* no huge pages */
    /* What it frees may be its parent's, and then all that it has made instead is its own. */
    int64_t from_parent = MIN(copied + MAX(-growth, 0), inherited);
    int64_t from_forks = MIN(copied + MAX(-growth, 0), lent - replaced);
    faults = usage.ru_minflt;
    inherited = MIN(inherited - from_parent, resident);
    written_off += from_parent, replaced += from_forks;
    doubt += from_parent + from_forks;
    return MIN(copied, from_parent + from_forks);
}

static void measure(int64_t allocated) {
    int64_t statm[6], now = now_us(), spent = issued - credit;
    int was_trimmed = atomic_exchange(&trimmed, 0); /* first, so that a trim that ends meanwhile tells the next too */
    faulted = 0;
    if ((lacks_files = !read_numbers("/proc/self/statm", statm, 6))) { /* so assume the worst */
        pending += spent, trimmed |= was_trimmed;
        return;
    }
    int64_t growth = (statm[1] - statm[2]) * page_size - resident;
    if (growth < 0) losses++;
    resident += growth, present = statm[1] * page_size;
    if (is_paging && me) cached = paged_in(me, present - resident);
    int64_t filled = MAX(growth - copying, 0);
    if (copying) copying = MAX(copying - MAX(growth, 0), 0);
    /* The heap has holes, so what is allocated there is counted by block, not by address space. */
    int64_t end = is_root ? (int64_t)sbrk(0) : 0, mapped = statm[5] * page_size - end - outside_heap;
    outside_heap += mapped;
    int shrank = was_trimmed || trimming || trimmed || page->untidy || end < heap_end;
    int64_t widening = shrank ? MAX(mapped, 0) - MAX(growth, 0) : mapped - growth;
    widening += atomic_exchange(&reopened, 0);
    heap_end = end;
    int64_t unannounced = growth - pending - spent + (inherited || lent ? count_copies(growth) : 0);
    surge = MAX(2 * unannounced, surge >> MIN((now - measured_at) / HALF_LIFE_US, 62));
    surge = MIN(surge, page->largest / 8);
    measured_at = now;
    /* Address space that malloc did not ask for (stacks, libraries, reserves) is not pending, and
     * hides none of what has been filled. Whoever has spent beyond the credit is still arriving,
     * and a block that was just allocated has been spent too. */
    int64_t announced = MIN(MAX(spent - allocated, 0), issued) + MAX(arriving, allocated);
    pending = MAX(pending + MIN(widening, announced - filled), 0);
    issued = credit = LEAST_CREDIT;
}

/* Threads that start to fill at one moment are seen too late, so their room is reserved. A task
 * that would not fit with it goes without. */
int64_t room_for_burst(struct page *tree, int denied) {
    return tree->in_task && !denied && !tree->window ? tree->burst : 0;
}

/* Whether it pages, and has next to no memory that only the guard sees grow. */
int pages_all(struct page *tree) { return tree->window && tree->foreign + tree->shared + tree->correction < MIB; }

/* The guard's margin. A wide tree's is wider, but never keeps it from fitting: it narrows as soon as
 * the tree is denied, since the worker may judge it before the guard looks again. */
int64_t guards_margin(struct page *tree, int denied) {
    int64_t margin = pages_all(tree) ? 0 : tree->surge;
    return denied ? MIN(margin, tree->largest / 32) : margin;
}

/* The total without shared memory. */
EXPORT int64_t slackwater_private(struct page *tree, int denied) {
    int64_t sum = tree->foreign + guards_margin(tree, denied) + room_for_burst(tree, denied);
    for (struct member *each = tree->members; each < tree->members + tree->count; each++) {
        if (!each->pid) continue;
        int64_t figure = denied ? each->least : each->wanted, touched = each->touched;
        int64_t freed = each->freed_in == each->turn ? each->freed : 0;
        sum += MAX(figure - MAX(freed, 0), touched - freed);
    }
    return sum;
}

/* What the worker must grant for the tree to go on. A new map counts in full until a survey. */
EXPORT int64_t slackwater_total(struct page *tree, int denied) {
    return tree->shared + tree->correction + slackwater_private(tree, denied);
}

static int64_t total(void) { return slackwater_total(page, page->denied); }

/* A limit beyond the cap is no limit: the worker has gone, or has done with this tree. */
static int lacks_clearance(void) {
    int64_t crowd = 0;
    for (struct member *each = page->members; uncounted && each < page->members + page->count; each++)
        if (each->pid) crowd += each->uncounted;
    int is_exposed = page->exposed > page->cleared && !page->window;
    return page->in_task && page->limit <= page->largest && (is_exposed || crowd > page->admitted);
}

static int is_over(void) { return total() > page->limit || lacks_clearance(); }

/* Whether enough is untouched to be worth only watching, once the worker has no more. */
static int is_sampled(void) { return pending > page->largest / 32; }

static void publish(int64_t next) {
    int64_t sure = resident + cached + held_for_forks - inherited + replaced + issued;
    sure += next + for_worker + (page->window ? 0 : surge + copying);
    int64_t unsure = page->window ? 0 : MAX(pending - next, 0);
    me->turn |= 1;
    me->resident = resident;
    me->touched = resident + cached + held_for_forks - inherited;
    me->cached = cached;
    me->lent = lent - replaced;
    me->covered = MIN(lent, resident + replaced);
    me->faults = faults;
    me->present = present;
    me->cores = cores;
    me->uncounted = uncounted;
    me->wanted = sure + unsure;
    me->least = sure + (is_sampled() ? MIN(unsure, FILL_A_TICK * MIN(threads, 8)) : unsure);
    me->turn++;
}

static int join(void) {
    int64_t pid = me ? 0 : getpid();
    for (int i = 0; !me && i < page->count; i++) /* the entry of the program that it was before */
        if (page->members[i].pid == pid) page->left_cached += (me = &page->members[i])->cached;
    for (int64_t i = 0; !me && i < MOST_MEMBERS; i++) {
        int64_t nobody = 0, count;
        if (!atomic_compare_exchange_strong(&page->members[i].pid, &nobody, pid)) continue;
        me = &page->members[i];
        while ((count = page->count) <= i) atomic_compare_exchange_weak(&page->count, &count, i + 1);
    }
    return me != NULL;
}

static void leave(void) {
    if (me) me->pid = me->wanted = me->least = me->touched = me->resident = me->covered = me->on_disk = 0;
    me = NULL;
}

void ring_bell(struct page *tree) {
    int bell = syscall(SYS_openat, AT_FDCWD, tree->bell, O_RDWR | O_NONBLOCK | O_CLOEXEC);
    if (bell < 0 && errno == ENOENT) tree->limit = INT64_MAX; /* the worker is gone */
    syscall(SYS_write, bell, "", 1);
    syscall(SYS_close, bell);
}

/* Returns when the worker has answered, or after a while, since a child may have ended. */
static void await_answer(void) {
    int32_t answers = page->answers;
    if (!is_over()) return;
    ring_bell(page);
    int64_t began = now_us();
    syscall(SYS_futex, &page->answers, FUTEX_WAIT, answers, &(struct timespec){0, 1e8});
    page->waited += now_us() - began;
}

/* The reserve is for what its threads can take before their next ticks. All members keep the same,
 * or a small one would page itself out again and again while a large one saw no need. */
static void keep_to_window(int64_t next) {
    int64_t most_cores = cores;
    for (struct member *each = page->members; each < page->members + page->count; each++)
        if (each->pid) most_cores = MAX(most_cores, each->cores);
    int64_t excess = total() + MIN(most_cores * page->reserve, page->window / 2) - page->window;
    least_held = MIN(least_held, resident + cached);
    int is_due = excess > 0 && resident + cached > least_held + page->window / 32;
    if (!is_due && !(is_paging && has_new_granule())) return;
    if (lacks_files && total() <= page->limit) return; /* it would fail, and can wait */
    int64_t room = resident + cached - excess;
    int has_moved = page_out(me, room - resident - page->window / 8, room / 2); /* `cached` may be too high */
    measure(0);
    if (has_moved) least_held = resident + MIN(cached, last_counted()); /* other threads have gone on since */
    publish(next);
}

/* For a thread that must not wait. */
void page_if_due(void) {
    if (!me || pthread_mutex_trylock(&lock)) return;
    measure(0), publish(0), keep_to_window(0);
    pthread_mutex_unlock(&lock);
}

/* Whether there is room for what is about to be used, on top of what this process holds. */
static int has_room(int64_t allocated, int64_t coming) {
    int64_t next = page->window ? coming : MAX(allocated, coming);
    leave_trace();
    measure(allocated);
    publish(next);
    if (page->window) keep_to_window(next);
    else if (cached > MOST_CREDIT && is_over()) page_out(me, INT64_MAX, 0), measure(0), publish(next);
    int64_t age = measured_at - surveyed_at, unseen = (faults - surveyed_faults) * page_size;
    int is_needed = doubt > 2 * MOST_CREDIT && is_over() && (page->denied || age > 4 * survey_took);
    if (is_needed || (inherited + doubt && MAX(unseen, doubt) > 2 * MOST_CREDIT && is_survey_due())) {
        survey();
        publish(next);
    }
    int64_t used = total();
    if (used > page->limit || lacks_clearance()) return 0;
    int64_t ahead = surge + guards_margin(page, page->denied) + room_for_burst(page, page->denied);
    if (!page->untidy) page->peak = MAX(page->peak, used - page->free_heap - ahead);
    /* A tick or a fork must not undo a rest: an idle process would stay charged for its credit. */
    if (next || page->in_task) issued = MIN(LEAST_CREDIT + (page->limit - used) / 4, MOST_CREDIT);
    publish(next); /* before the check, as the worker lowers the limit before it reads */
    if (is_over()) issued = LEAST_CREDIT;
    publish(next);
    credit = issued;
    had_room_at = measured_at;
    pace_all();
    return 1;
}

static void set_tidying(int is_tidying) {
    if (is_root && page->tidying % 2 != is_tidying) page->tidying++;
}

/* Is called with the lock, and gives it up. */
static void await_room(int64_t allocated, int64_t coming) {
    int saved = errno, may_trim = allocated > 0; /* a tick may have interrupted malloc */
    if (may_trim) set_tidying(1);
    while (join() && !has_room(allocated, coming)) {
        set_tidying(may_trim); /* a thread that can't trim may be holding up one that can */
        if (page->denied && may_trim) {
            pthread_mutex_unlock(&lock); /* a thread that holds malloc's lock may want ours */
            malloc_trim(may_trim = 0);
            pthread_mutex_lock(&lock);
        } else await_answer();
    }
    if (allocated > 0) set_tidying(0);
    /* Untouched memory is now only sampled, and huge pages would fill it five times as fast. */
    if ((page->denied && is_sampled() && !page->window) != huge_pages_off)
        prctl(PR_SET_THP_DISABLE, (long)(huge_pages_off ^= 1), 0L, 0L, 0L);
    pthread_mutex_unlock(&lock);
    errno = saved;
}

/* Waits until there is room for a block that was just `allocated`, or for one that is `coming`. */
void settle(int64_t allocated, int64_t coming) {
    if (!page || inside) return;
    inside = 1;
    pthread_mutex_lock(&lock);
    await_room(allocated, coming);
    inside = 0;
}

EXPORT void slackwater_settle(void) { settle(0, 0); }

/* Counts what the kernel has of its page files, and waits for room for that. */
EXPORT void slackwater_count_paged_in(void) {
    inside = 1;
    pthread_mutex_lock(&lock);
    if (join()) page_out(me, INT64_MAX, 0);
    await_room(0, 0);
    inside = 0;
}

/* All busy threads tick at once, and would sleep on the lock in turn. So one measures for all. */
void on_tick(int number) {
    obey_lease(number);
    if (!has_libc() || !page || inside) return;
    inside = 1;
    if (is_paging && is_root) pace_ticks();
    for (int64_t began = now_us(); had_room_at < began - TOGETHER_US || is_over();) {
        int is_late = is_paging || now_us() > began + TOGETHER_US; /* a spin would pass for work */
        if (is_late ? pthread_mutex_lock(&lock) : pthread_mutex_trylock(&lock)) continue;
        await_room(0, 0);
        break;
    }
    inside = 0;
}

/* This thread has touched that much more. What the process was issued is paid for already. */
void on_faults(int64_t size) {
    if (!page || inside || ((faulted += size) <= issued && !is_over())) return;
    inside = 1;
    allow_parking();
    pthread_mutex_lock(&lock);
    if (faulted > issued || is_over()) await_room(0, 0);
    else pthread_mutex_unlock(&lock);
    inside = 0;
}

/* Gives up the room that the process does not use. A task's untouched blocks stay charged. */
EXPORT void slackwater_rest(int task_has_ended) {
    inside = 1;
    pthread_mutex_lock(&lock);
    if (task_has_ended && page->window && page_out(me, 0, 0)) leave_trace(); /* what it has left */
    if (take_trace(TO_MEASURE) || !task_has_ended || !page->in_task) measure(0);
    /* Outside a task it has shrunk or forked, and has the time to check even a small doubt. */
    int has_time = !page->in_task && written_off > MIB + resident / 64;
    if (has_time || (doubt > 2 * MOST_CREDIT && is_survey_due())) survey();
    if (task_has_ended) pending = page->in_task = page->fenced = 0, forget_closed_files();
    surge = page->surge = 0;
    if (join()) publish(0);
    pthread_mutex_unlock(&lock);
    inside = 0;
}

/* The worker sets `denied` and then reads `stage`, so one of us sees the other's write. */
EXPORT int slackwater_begin_storing(void) {
    page->stage = 2;
    return !page->denied;
}

EXPORT int64_t slackwater_pending(void) { return page->denied || page->window ? 0 : pending; }

EXPORT void slackwater_hold(int64_t size) { held_for_forks += size; }

/* Waits for room that the worker will use on this process's behalf. It counts until it is set to 0. */
EXPORT void slackwater_lend_worker(int64_t size) {
    for_worker = size;
    if (size) settle(0, 0);
}

static void begin(void) {
    credit = issued = arriving = copying = trimming = held_for_forks = for_worker = cached = least_held = 0;
    inherited = written_off = lent = replaced = doubt = faults = surveyed_faults = 0;
    measure(0);
    pending = surge = 0;
}

static PER_THREAD int was_inside;

/* Nothing can be paged out until the fork is over, so this thread does not wait for room meanwhile. */
static void before_fork(void) {
    struct rusage usage;
    if (is_root && page->free_heap > MIB) malloc_trim(0); /* or both would copy it on reuse */
    settle(0, 0);
    was_inside = inside, inside = 1, pthread_mutex_lock(&lock);
    freeze_for_fork(me);
    pthread_mutex_unlock(&lock);
    getrusage(RUSAGE_SELF, &usage);
    faults = usage.ru_minflt;
    lent = resident + replaced;
    forked_at = now_us();
    if (!me) return;
    me->faults = faults;
    me->lent = resident;
    me->covered = lent;
}

static void after_fork_in_parent(void) { end_fork(0), inside = was_inside, losses++; }

static void after_fork(void) {
    end_fork(1), losses++;
    lock = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER;
    me = NULL;
    is_root = 0;
    threads = cores = 1;
    uncounted = 0;
    forget_pacing();
    inside = was_inside;
    if (!page) return;
    begin();
    inherited = resident;
    surveyed_at = now_us();
    start_ticking();
    start_obeying();
    settle(0, 0);
}

/* Moves this process to the page at `path`. Returns it, or NULL if there is none. */
EXPORT struct page *slackwater_attach(const char *path, int as_root) {
    struct stat status;
    if (stat(path, &status) || status.st_size != sizeof *page) return NULL;
    int file = open(path, O_RDWR | O_CLOEXEC);
    long next = syscall(SYS_mmap, 0L, sizeof *page, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0L);
    close(file);
    if (next == -1) return NULL;
    struct page *old = page;
    inside = 1;
    leave();
    page = (struct page *)next, is_root = as_root, page_size = getpagesize();
    if (old && (old->shared + old->correction || old->paid_for[2].size)) disown_shared_memory();
    if (old) munmap(old, sizeof *page);
    else begin(), start_ticking(), pthread_atfork(before_fork, after_fork_in_parent, after_fork);
    start_obeying();
    if (as_root) stop_counting(), start_counting(); /* with a root's step */
    if (as_root) untie_group(), mark_family(page), start_trimmer(), measure(0), pending = 0;
    inside = 0;
    for (int i = 0; as_root && i < 63; i++) page->first_files |= (int64_t)(fcntl(i, F_GETFD) >= 0) << i;
    if (as_root && join()) publish(0), page->root = getpid();
    settle(0, 0);
    return page;
}

__attribute__((constructor)) static void on_load(void) {
    const char *path = getenv("SLACKWATER_GATE");
    if (path) slackwater_attach(path, 0), watch_program();
    if (page) tie_program();
}
