/* Tells whether a held tree may be keeping others out: by a file lock, or by a connection, at whose
 * other end a transaction may be open. Ending it would free nothing else. See guard.c. */
#include "gate.h"

#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>

static int is_locked(int pid, const char *descriptor) {
    char path[320], text[512] = "";
    sprintf(path, "/proc/%d/fdinfo/%s", pid, descriptor);
    int file = open(path, O_RDONLY);
    int is_read = read(file, text, sizeof text - 1) > 0;
    close(file);
    return is_read && strstr(text, "\nlock:");
}

/* Every tree has one socket, which is its link to the worker. */
int may_hold_locks(struct family *family) {
    char path[32], first_socket[48] = "";
    int found = 0;
    for (int i = 0; i < family->living.count && !found; i++) {
        int pid = family->living.all[i].pid;
        sprintf(path, "/proc/%d/fd", pid);
        DIR *files = opendir(path);
        for (struct dirent *entry; !found && files && (entry = readdir(files));) {
            char name[sizeof first_socket] = "";
            if (readlinkat(dirfd(files), entry->d_name, name, sizeof name - 1) < 0) continue;
            if (strncmp(name, "socket:", 7)) found = is_locked(pid, entry->d_name);
            else if (*first_socket) found = strcmp(name, first_socket) != 0;
            else strcpy(first_socket, name);
        }
        if (files) closedir(files);
    }
    return found;
}
