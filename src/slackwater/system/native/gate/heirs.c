/* What system/family.py needs of the gate. */
#include "fence.h"

#include <errno.h>
#include <sys/stat.h>

/* Null unless this is a task's process, or one of its programs. */
EXPORT void *slackwater_page(void) { return page; }

/* Other threads and programs may be adding keys too. */
EXPORT void slackwater_own(int64_t key) {
    for (int64_t at = MIN(page->own_count, MOST_OWN); at--;)
        if (page->own[at] == key) return;
    int64_t at = page->own_count++;
    if (at < MOST_OWN) page->own[at] = key;
}

/* Others of the family hold this stamp too, on any machine. So the file is made to differ from it,
 * by a nanosecond. A coarser file system rounds that down. */
static void outdate(int file, struct statx_timestamp time) {
    struct timespec before = {time.tv_sec - !time.tv_nsec, (time.tv_nsec ?: 1000000000) - 1};
    futimens(file, (struct timespec[]){{.tv_nsec = UTIME_OMIT}, before});
}

void strike_out(int file) {
    struct statx status;
    int saved = errno;
    if (page->lapsing < page->lapsing_end && look_at(file, &status) && !is_taken(&status))
        for (int64_t at = page->lapsing, stamp = stamp_of(&status); at < page->lapsing_end; at++)
            if (page->own[at] == stamp) page->own[at] = 0, outdate(file, status.stx_mtime);
    errno = saved;
}
