/* Remembers how a task's latest random draws began, so that a name made of one can be told: see
 * task/effects/tracking.py. */
#include "fence.h"

#include <string.h>
#include <sys/random.h>

static uint32_t draws[4096];
EXPORT _Atomic uint64_t slackwater_draws; /* since Python set it to 0 */

EXPORT ssize_t getrandom(void *data, size_t size, unsigned flags) {
    ssize_t got = syscall(SYS_getrandom, data, size, flags);
    if (got >= (ssize_t)sizeof *draws) memcpy(draws + slackwater_draws++ % (sizeof draws / sizeof *draws), data, sizeof *draws);
    return got;
}

EXPORT int slackwater_has_drawn(const void *start) {
    for (uint64_t at = MIN(slackwater_draws, sizeof draws / sizeof *draws); at--;)
        if (!memcmp(draws + at, start, sizeof *draws)) return 1;
    return 0;
}
