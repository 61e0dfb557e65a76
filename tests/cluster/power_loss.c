// Keeps what a power cut would leave: each file and folder as it was when it was last synced.
// $SYNCED/INODE holds a file's bytes, or a folder's lines of "INODE NAME".
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;

int fsync(int descriptor) {
    char source[64], draft[4096], kept[4096], bytes[1 << 14];
    struct stat facts;
    if (fstat(descriptor, &facts)) return -1;
    snprintf(source, sizeof source, "/proc/self/fd/%d", descriptor);
    snprintf(draft, sizeof draft, "%s/draft", getenv("SYNCED"));
    snprintf(kept, sizeof kept, "%s/%lu", getenv("SYNCED"), facts.st_ino);
    pthread_mutex_lock(&turn);
    // Never closed: that would end SQLite's locks, and let the inode's number be used again.
    int copy = open(source, O_RDONLY | O_CLOEXEC);
    FILE *out = fopen(draft, "w");
    if (S_ISDIR(facts.st_mode)) {
        DIR *folder = fdopendir(copy);
        for (struct dirent *each; (each = readdir(folder));)
            if (each->d_name[0] != '.')
                fprintf(out, "%lu %s%s\n", each->d_ino, each->d_name, each->d_type == DT_DIR ? "/" : "");
    } else {
        for (ssize_t count; (count = read(copy, bytes, sizeof bytes)) > 0;) fwrite(bytes, 1, count, out);
    }
    fclose(out);
    rename(draft, kept);
    pthread_mutex_unlock(&turn);
    return 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
