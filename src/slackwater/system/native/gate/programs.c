/* Keeps the gate in the programs of a second run or a teardown, whatever environment they are given. */
#include "fence.h"

#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define PRELOAD "LD_PRELOAD="

static int is_same_variable(const char *one, const char *other) {
    return !strncmp(one, other, strcspn(other, "=") + 1);
}

/* On the stack, as this may be the child of a vfork. Libraries that it preloads follow the gate. */
#define GATED(given, call) \
    char *const *variables = given; \
    if (!is_second_run() && !is_teardown()) return call; \
    int count = 0, kept = 2; \
    const char *others = ""; \
    for (; variables && variables[count]; count++) \
        if (is_same_variable(variables[count], PRELOAD)) others = variables[count] + strlen(PRELOAD); \
    char *gated[count + 3], preload[sizeof page->preload + 1 + strlen(others)]; \
    stpcpy(stpcpy(stpcpy(preload, page->preload), " "), others); \
    gated[0] = preload, gated[1] = page->address; \
    for (int at = 0; at < count; at++) \
        if (!is_same_variable(variables[at], PRELOAD) && !is_same_variable(variables[at], page->address)) \
            gated[kept++] = variables[at]; \
    gated[kept] = NULL, variables = gated; \
    return call

EXPORT int execve(const char *path, char *const words[], char *const given[]) {
    GATED(given, NEXT(execve)(path, words, variables));
}
EXPORT int execvpe(const char *name, char *const words[], char *const given[]) {
    GATED(given, NEXT(execvpe)(name, words, variables));
}
EXPORT int execv(const char *path, char *const words[]) { return execve(path, words, environ); }
EXPORT int execvp(const char *name, char *const words[]) { return execvpe(name, words, environ); }

#define SPAWN(spawn) \
    EXPORT int spawn(pid_t *pid, const char *path, const posix_spawn_file_actions_t *actions, \
                     const posix_spawnattr_t *options, char *const words[], char *const given[]) { \
        GATED(given, NEXT(spawn)(pid, path, actions, options, words, variables)); \
    }
SPAWN(posix_spawn)
SPAWN(posix_spawnp)

/* These two take no environment but the process's own. */
static void gate_environment(void) {
    if (!is_second_run() && !is_teardown()) return;
    if (!getenv("LD_PRELOAD")) putenv(strdup(page->preload));
    if (!getenv("SLACKWATER_GATE")) putenv(strdup(page->address));
}

EXPORT int system(const char *command) { return gate_environment(), NEXT(system)(command); }
EXPORT FILE *popen(const char *command, const char *mode) { return gate_environment(), NEXT(popen)(command, mode); }
