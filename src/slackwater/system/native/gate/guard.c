/* The guard: a process beside the worker that holds each task process's tree to its limit.
 *
 * It needs nothing of the task or of the worker. It surveys every tree that is using the processor,
 * and stops with SIGSTOP one that is about to pass its limit by growth that its gate did not
 * announce. The worker sees that as any other wait for memory. No signal but SIGKILL ends a system
 * call, and that only after the kernel's next batch of pages. So a tree that grows although it is
 * stopped is killed if the node could pass its cap meanwhile.
 *
 * It also stops a tree whose worker's lease has lapsed (see lease.c), and soon kills it: its servers
 * may have hung up, and a second run needs its locks. It ends every tree once the worker has gone.
 *
 * The worker starts it by preloading this library into an interpreter that never gets to run, and
 * sends it each tree's page on its standard input. See runtime/worker/guard.py and journal/guard.md.
 */
#include "gate.h"

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <time.h>

#define LOOK_MS 4    /* so 8 MiB between two looks, which is the least slack */
#define MOST_CROWDING 6 /* by which that time is stretched while tasks queue for cores */
#define MOST_UNSEEN_MS 20 /* of a tree's processor time, however much room it has */
#define CLOSE_MS 1   /* while a tree grows unannounced, or has more threads than the slack covers */
#define MOST_ENDINGS 100 /* tries, a few milliseconds apart, at a tree that keeps starting more */
#define DOZE_MS 100  /* while no task runs, and nothing else has for this long */
#define CALM_US 20000 /* without such growth, after which a tree is no longer watched closely */
#define THOROUGH_US 200000 /* between searches for children and files that nothing has hinted at */
#define RING_US 100000     /* between reminders that a tree is stopped, as in the gate */
#define LEAST_GROWTH (256 << 10)
#define LAST_GROWTH (3 * MIB) /* that a stopped tree may finish: a huge page, or part of a write */
#define STOPPING_NS 1000000 /* of processor time, that it takes a tree to stop */
#define LONGEST_LULL_US 1000000 /* without growth, in a long call */
#define STORING 2 /* protocol.memory.Stage */

struct tree {
    struct tree *next;
    struct page *page;
    struct family family;
    struct relatives halted, foreign; /* the second are those that are no members */
    struct holding last;
    int64_t cpu, surveyed_cpu, newest_pid, mapped; /* as they were at the last look, or search */
    int64_t grew_at, searched_at, rang_at;
    int64_t halted_at, halted_cpu; /* what it held and had used just after it was stopped */
    int64_t ran, queued, crowding; /* the last is how many times slower it runs for queueing */
    int64_t waited_under;          /* its limit, if it was waiting for more at the last look */
    int64_t excused;               /* what its members had not noticed when they were found stopped */
    int64_t held_at;               /* its last look, while it is stopped for the lease */
    int is_in_call, spared;        /* the second: how many processes its latest stop has left alone */
    int answers, was_running, was_paging, stays_over; /* the last: since it was let go on to page out */
};

static struct tree *trees;
static int runnable, newest_pid; /* of the whole machine; the second changes when anything starts */
static int core_count;
static int64_t load_read_at;

/* The processor time that these processes have used. No memory is made without any. */
static int64_t cpu_time(struct family *family) {
    int64_t sum = 0;
    struct timespec used;
    /* The clock's number is clock_getcpuclockid's answer, without its system call. */
    for (int i = 0; i < family->living.count; i++)
        if (!clock_gettime(~family->living.all[i].pid * 8 + 2, &used))
            sum += used.tv_sec * 1000000000 + used.tv_nsec;
    return sum;
}

static void read_load(int64_t now) {
    static int file = -1;
    char text[128] = "", *slash;
    if (now == load_read_at) return;
    if (file < 0) file = open("/proc/loadavg", O_RDONLY);
    if (pread(file, text, sizeof text - 1, 0) <= 0 || !(slash = strchr(text, '/'))) return;
    runnable = atoi(memrchr(text, ' ', slash - text)), newest_pid = atoi(strrchr(text, ' '));
    load_read_at = now;
}

static void measure_crowding(struct tree *tree) {
    char path[32];
    int64_t times[2];
    sprintf(path, "/proc/%d/schedstat", (int)tree->page->root);
    if (!read_numbers(path, times, 2) || times[0] < tree->ran + 2 * LOOK_MS * 1000000) return;
    tree->crowding = 1 + (times[1] - tree->queued) / (times[0] - tree->ran);
    tree->ran = times[0], tree->queued = times[1];
}

static int64_t node_memory(struct page *any) {
    char path[48];
    struct stat arena = {0};
    sprintf(path, "/proc/%d/fd/%d", getppid(), (int)any->arena);
    stat(path, &arena);
    int64_t sum =
        sizes_of(getppid()).anonymous + sizes_of(getpid()).anonymous + 512 * arena.st_blocks;
    for (struct tree *each = trees; each; each = each->next) sum += holding_of(each->page).held;
    return sum;
}

/* A signal to a process goes to one thread, and the others run on until that one has had a core. */
static void stop_threads(int pid) {
    char path[32];
    sprintf(path, "/proc/%d/task", pid);
    DIR *threads = opendir(path);
    for (struct dirent *thread; threads && (thread = readdir(threads));)
        if (thread->d_name[0] != '.') syscall(SYS_tgkill, pid, atoi(thread->d_name), SIGSTOP);
    if (threads) closedir(threads);
}

/* None of a task's code runs meanwhile. */
static int is_making_room(struct page *page, int pid) {
    struct member *member = member_of(page, pid);
    return member && member->paging_out;
}

/* Lets those that page out go on, as a stop may have met one just as it began. True if there are any. */
static int spare_pagers(struct page *page) {
    int found = 0;
    for (struct member *each = page->members; each < page->members + page->count; each++) {
        int64_t pid = each->pid;
        if (pid <= 0 || !each->paging_out) continue;
        page->resumed++;
        kill(pid, SIGCONT), found = 1;
    }
    return found;
}

static struct relative *find(struct relatives *list, int pid) {
    for (int at = 0; at < list->count; at++)
        if (list->all[at].pid == pid) return &list->all[at];
    return NULL;
}

static void note_foreign_growth(struct tree *tree) {
    struct relatives before = tree->foreign, *living = &tree->family.living;
    tree->foreign = (struct relatives){0};
    for (int at = 0; tree->page->foreign && at < living->count; at++) {
        struct relative each = living->all[at], *known = find(&before, each.pid);
        if (member_of(tree->page, each.pid)) continue;
        each.size = sizes_of(each.pid).anonymous, each.growth = each.size - (known ? known->size : 0);
        add_relative(&tree->foreign, each);
    }
    free(before.all);
}

/* A stop ends a write that has moved some bytes, and only the gate goes on with that. So a program
 * without it is left alone unless it is growing, or would see its child stop. */
static int is_bystander(struct tree *tree, int pid) {
    struct relative *known = find(&tree->foreign, pid);
    for (int at = 0; known && at < tree->family.living.count; at++)
        if (tree->family.living.all[at].parent == pid) return 0;
    return known && (known->growth < LEAST_GROWTH || !is_awake(pid));
}

/* Parents stop first and go on last, so that none sees its child stop. Returns how many it has spared. */
static int halt(struct tree *tree, int number, int spares_bystanders) {
    int spared = 0;
    tree->page->stopped = 1;
    /* At once, as listing their children takes a millisecond. */
    if (!is_making_room(tree->page, tree->page->root)) stop_threads(tree->page->root);
    list_family(tree->page->root, &tree->family);
    for (int i = 0; i < tree->family.living.count; i++) {
        int pid = tree->family.living.all[i].pid, is_new = !find(&tree->halted, pid);
        if (is_new && spares_bystanders && is_bystander(tree, pid)) {
            spared++;
            continue;
        }
        if (is_new) add_relative(&tree->halted, (struct relative){pid});
        if (number != SIGKILL && is_making_room(tree->page, pid)) continue;
        kill(pid, number);
        if (i && is_new && number == SIGSTOP) stop_threads(pid);
    }
    return spared;
}

/* Some may have left the tree meanwhile, as its root's orphans do. */
static void resume(struct tree *tree) {
    struct relatives *halted = tree->halted.count ? &tree->halted : &tree->family.living;
    if (!tree->halted.count) list_family(tree->page->root, &tree->family); /* an earlier guard's */
    tree->page->resumed++;
    for (int at = halted->count; at--;) kill(halted->all[at].pid, SIGCONT);
    tree->halted.count = tree->spared = 0;
    tree->page->stopped = 0;
}

/* Surveys a tree that has run, unless it can't have filled the room that it has. */
static void survey(struct tree *tree, int64_t now, int is_urgent) {
    struct page *page = tree->page;
    int is_due = now > tree->searched_at + THOROUGH_US;
    read_load(now);
    if (is_due || newest_pid != tree->newest_pid) {
        int count = tree->family.living.count;
        list_family(page->root, &tree->family);
        tree->newest_pid = newest_pid, is_urgent |= count != tree->family.living.count;
    }
    int64_t room = page->limit - slackwater_total(page, page->denied);
    int64_t used = tree->cpu - tree->surveyed_cpu;
    /* Twice the rate, for huge pages. A process that has ended takes its time with it. */
    int64_t safe_ms = MIN(room / (2 * FILL_A_MS), MOST_UNSEEN_MS);
    if (!is_urgent && !is_due && used >= 0 && used < safe_ms * 1000000) return;
    tree->surveyed_cpu = tree->cpu;
    int64_t mapped = survey_processes(page, &tree->family);
    note_foreign_growth(tree);
    /* Reading maps is slow, and a large result is always stored through a new one. */
    int in_maps = mapped != tree->mapped && page->stage != STORING;
    survey_shared(page, &tree->family, in_maps, is_due);
    if (in_maps) tree->mapped = mapped;
    if (is_due) tree->searched_at = now, measure_crowding(tree);
}

/* Whether its threads, if all woke at once, could fill more than the slack between two looks. */
static int is_wide(struct tree *tree) {
    int64_t fill = MIN(tree->family.threads - IDLE_THREADS, core_count) * FILL_A_MS * LOOK_MS;
    return tree->page->in_task && fill > MAX(tree->page->largest / 64, FILL_A_MS * LOOK_MS);
}

/* The longest time between looks in which one thread can't pass the slack, however idle its core becomes. */
static int safe_wait(struct page *page) {
    int64_t room = MAX(page->limit - slackwater_total(page, page->denied), 0);
    return MIN(room / FILL_A_MS + MAX(page->largest / 64 / FILL_A_MS, LOOK_MS), DOZE_MS);
}

/* Whoever thaws a frozen node sets its trees going too, so one that has run is stopped again. */
static void hold(struct tree *tree, int64_t now, int has_run) {
    struct page *page = tree->page;
    if (has_run || !tree->held_at) {
        halt(tree, SIGSTOP, 0);
        tree->halted_at = holding_of(page).held, tree->halted_cpu = tree->cpu;
    }
    if (tree->held_at) page->waited += now - tree->held_at;
    tree->held_at = now;
    if (must_end(page) && (has_run || !page->overheld)) {
        page->overheld = 1;
        halt(tree, SIGKILL, 0);
    }
}

/* A member notices its own growth at each tick, unless it is inside one call. Its other threads
 * may notice for it meanwhile, so only a stop tells that the call has ended. */
static int is_in_long_call(struct tree *tree, int64_t unnoticed, int64_t now) {
    tree->excused = MIN(tree->excused, unnoticed);
    if (now > tree->grew_at + LONGEST_LULL_US) return 0;
    if (!tree->is_in_call && unnoticed <= tree->excused + FILL_A_TICK) return 0;
    if (!tree->page->stopped) return 1;
    for (int at = 0; at < tree->halted.count; at++)
        if (!is_making_room(tree->page, tree->halted.all[at].pid) && is_awake(tree->halted.all[at].pid)) return 1;
    return tree->excused = unnoticed, 0;
}

/* A call can fill only what is mapped. */
static int64_t reach_of(struct tree *tree) {
    int64_t untouched = 0;
    for (int at = 0; at < tree->family.living.count; at++) {
        struct sizes sizes = sizes_of(tree->family.living.all[at].pid);
        untouched += MAX(sizes.writable - sizes.anonymous, 0);
    }
    return MIN(untouched, tree->page->reach);
}

/* Returns whether the tree is running. */
static int look(struct tree *tree, int64_t now) {
    struct page *page = tree->page;
    if (!page->root) return 0;
    int64_t cpu = cpu_time(&tree->family);
    int is_running = cpu != tree->cpu || !tree->family.living.count;
    int is_growing = now < tree->grew_at + CALM_US || tree->is_in_call;
    tree->cpu = cpu;
    if (must_hold(page)) return hold(tree, now, is_running), is_running;
    tree->held_at = 0;
    /* The clock of a thread that is on a core moves only at the kernel's ticks. */
    int is_urgent = is_growing || is_wide(tree);
    if (is_running || tree->was_running || is_urgent) survey(tree, now, is_urgent);
    tree->was_running = is_running;

    struct holding holding = holding_of(page);
    int64_t growth = holding.held - tree->last.held;
    /* While one thread waits at the gate, what it has announced is no cover for the others. */
    int denied = page->denied;
    int is_waiting = slackwater_total(page, denied) - guards_margin(page, denied) > page->limit;
    int has_waited = is_waiting && tree->waited_under == page->limit;
    int64_t unannounced =
        has_waited || tree->is_in_call ? growth : MIN(holding.unannounced - tree->last.unannounced, growth);
    tree->waited_under = is_waiting ? page->limit : 0;
    int64_t most_surge = page->largest / (is_wide(tree) && !denied ? 8 : 32);
    if (page->surge > most_surge) page->surge = most_surge;
    if (unannounced >= LEAST_GROWTH) {
        page->surge = MIN(MAX(2 * unannounced, page->surge / 2), most_surge);
        tree->grew_at = now, is_growing = 1;
    } else if (!is_growing && !page->stopped && page->surge) page->surge = 0;
    if (unannounced <= 0 || unannounced >= LEAST_GROWTH || is_waiting != has_waited)
        tree->last = holding; /* or it adds up */

    /* The margin is lent to a process that is asked to give its free heap back, but not the burst's. */
    int64_t ahead = (page->untidy ? 0 : page->surge) + room_for_burst(page, page->denied);
    int is_over = holding.held + (pages_all(page) ? 0 : ahead) > page->limit;
    /* One that pages can make room only while it runs. So it is stopped just to see whether it can be. */
    int may_page_out = page->window && (pages_all(page) ? !is_running && unannounced < LEAST_GROWTH : !tree->was_paging);
    if (may_page_out && page->stopped && spare_pagers(page)) may_page_out = 0; /* the others would outgrow them */
    tree->was_paging = page->window > 0;
    tree->stays_over = is_over && (tree->stays_over || (page->stopped && may_page_out));
    tree->is_in_call = is_in_long_call(tree, holding.unnoticed, now);
    int64_t distance = tree->is_in_call ? page->largest - node_memory(page) - reach_of(tree) : INT64_MAX;
    if (page->stopped && !tree->is_in_call && (!is_over || may_page_out)) resume(tree);
    else if ((is_over || distance < FILL_A_TICK) && unannounced >= LEAST_GROWTH) {
        int has_grown = page->stopped && holding.held > tree->halted_at + LAST_GROWTH;
        /* An idle tree grows when another writes to a file that both have open. */
        int is_unstoppable = has_grown && !tree->spared && (page->in_task || cpu > tree->halted_cpu + STOPPING_NS);
        int64_t margin = MIN(page->surge, page->largest / 32);
        int is_within_reach = distance < 0 && holding.held > tree->halted_at + READ_PIECE + LAST_GROWTH;
        if (is_unstoppable && (is_within_reach || (holding.held > page->limit && node_memory(page) + margin > page->largest)))
            page->outgrew = holding.held;
        int starts_afresh = page->stopped ? has_grown && tree->spared : !tree->stays_over;
        tree->spared = halt(tree, page->outgrew ? SIGKILL : SIGSTOP, !has_grown && !page->outgrew);
        if (starts_afresh) survey(tree, now, 1), tree->halted_at = holding_of(page).held, tree->halted_cpu = cpu;
        tree->rang_at = 0;
    }
    if (page->stopped && (page->answers != tree->answers || now > tree->rang_at + RING_US)) {
        tree->answers = page->answers, tree->rang_at = now;
        ring_bell(page);
    }
    return is_running;
}

/* Takes one message: a new page, or a byte that only wakes the guard. 0 once the worker is gone. */
static int receive(void) {
    char byte, control[CMSG_SPACE(sizeof(int))] __attribute__((aligned(8)));
    struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1,
                             .msg_control = control, .msg_controllen = sizeof control};
    if (recvmsg(0, &message, 0) <= 0) return 0;
    if (!CMSG_FIRSTHDR(&message)) return 1;
    int file;
    memcpy(&file, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof file);
    struct tree *tree = calloc(1, sizeof *tree);
    void *mapped = mmap(NULL, sizeof *page, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (!tree || mapped == MAP_FAILED) _exit(1); /* the worker starts another, with every page */
    tree->page = mapped, close(file);
    tree->last = holding_of(tree->page), tree->next = trees, trees = tree;
    return 1;
}

static void forget(struct tree **link) {
    struct tree *tree = *link;
    if (tree->page->stopped) resume(tree);
    munmap(tree->page, sizeof *page);
    *link = tree->next;
    forget_family(&tree->family), free(tree->halted.all), free(tree->foreign.all), free(tree);
}

/* Asks to run as soon as it wakes. The first needs Linux 6.12, and the second privileges. */
static void hurry(void) {
    struct {
        uint32_t size, policy;
        uint64_t flags;
        int32_t nice, priority;
        uint64_t slice, unused[2];
    } brief = {sizeof brief, .nice = getpriority(PRIO_PROCESS, 0), .slice = 100000};
    syscall(SYS_sched_setattr, 0, &brief, 0);
    setpriority(PRIO_PROCESS, 0, -20);
}

__attribute__((constructor)) static void keep_guard(void) {
    if (!getenv("SLACKWATER_GUARD")) return;
    prctl(PR_SET_NAME, "slackwater-guard");
    signal(SIGINT, SIG_IGN), signal(SIGTERM, SIG_IGN), signal(SIGHUP, SIG_IGN), signal(SIGUSR1, SIG_IGN);
    hurry();
    cpu_set_t cores;
    core_count = sched_getaffinity(0, sizeof cores, &cores) ? CPU_SETSIZE : CPU_COUNT(&cores);
    int64_t active_at = 0;
    for (int wait = 0; poll(&(struct pollfd){0, POLLIN}, 1, wait) <= 0 || receive();) {
        int64_t now = now_us(), is_quiet = now > active_at + 1000 * DOZE_MS;
        if (now > load_read_at + CALM_US) read_load(now);
        int awake = LOOK_MS * MIN(MAX(runnable / core_count, 1), MOST_CROWDING);
        wait = is_quiet ? DOZE_MS : awake;
        for (struct tree **link = &trees, *tree; (tree = *link);) {
            if (tree->page->closed) {
                forget(link);
                continue;
            }
            tree->page->dozing = is_quiet; /* the worker sets `in_task` and then reads this */
            if (look(tree, now) || tree->page->in_task) active_at = now;
            /* Only the root's is known. A program that it has just started may get a whole core. */
            int crowding = tree->family.living.count > 1 ? 1 : MAX(tree->crowding, 1);
            if (active_at == now || !is_quiet) wait = MIN(wait, MIN(awake, LOOK_MS * crowding));
            if (tree->page->in_task) wait = MIN(wait, safe_wait(tree->page));
            if (is_wide(tree)) wait = MIN(wait, awake / LOOK_MS * CLOSE_MS);
            if (now < tree->grew_at + CALM_US || tree->is_in_call) wait = CLOSE_MS;
            link = &tree->next;
        }
    }
    for (struct tree *tree = trees; tree; tree = tree->next) /* their worker has been killed */
        for (int tries = MOST_ENDINGS; !tree->page->closed && tries-- && slackwater_end_family(tree->page);)
            poll(NULL, 0, LOOK_MS);
    while (trees) forget(&trees);
    _exit(0);
}
