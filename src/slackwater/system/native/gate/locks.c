/* Tells whether a held tree may be keeping others out by an exclusive file lock. Idle connections
 * to a database keep shared ones, so those tell nothing. See guard.c. */
#include "gate.h"

#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>

/* One that was inherited from set-up is not freed by ending the tree. An OFD lock has no owner. */
static int is_own(struct family *family, int owner) {
    for (int i = 0; i < family->living.count; i++)
        if (family->living.all[i].pid == owner) return 1;
    return owner == -1;
}

static int is_locked(struct family *family, int pid, const char *descriptor) {
    char path[320], text[4096] = "";
    sprintf(path, "/proc/%d/fdinfo/%s", pid, descriptor);
    int file = open(path, O_RDONLY);
    int is_read = read(file, text, sizeof text - 1) > 0;
    close(file);
    const char *locks = is_read ? strstr(text, "\nlock:") : NULL;
    for (int owner; locks && (locks = strstr(locks, " WRITE ")); locks++)
        if (sscanf(locks, " WRITE %d", &owner) == 1 && is_own(family, owner)) return 1;
    return 0;
}

int may_hold_locks(struct family *family) {
    char path[32];
    int found = 0;
    for (int i = 0; i < family->living.count && !found; i++) {
        int pid = family->living.all[i].pid;
        sprintf(path, "/proc/%d/fd", pid);
        DIR *files = opendir(path);
        for (struct dirent *entry; !found && files && (entry = readdir(files));)
            found = is_locked(family, pid, entry->d_name);
        if (files) closedir(files);
    }
    return found;
}
