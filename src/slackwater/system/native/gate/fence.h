/* What the parts that watch tasks' effects share. */
#include "gate.h"

#define HDF5_SIGNATURE "\211HDF\r\n\32\n"

enum change { NO_CHANGE, ADDITION, WRITE, RESIZING, REPLACEMENT, REMOVAL, MOVE };
struct statx;
int is_watching(void);
int is_second_run(void);
void strike_out(int file);
int look_at(int file, struct statx *status);
void path_of(int file, char *path);
int is_listed(const char *list, const char *path);
int is_workers_log(struct statx *status);
int64_t stamp_of(struct statx *status);
void fence(int file, enum change how, int64_t at);
void fence_bytes(int file, const void *data, size_t size, int64_t at);
int fence_path(int folder, const char *path, int flags, enum change how);
int note_opened(int file, int is_new);
EXPORT void slackwater_overreach(void);
int note_read(int file);
void note_updatable(int file, int flags);
void watch_closing(int file);
void watch_removal(int folder, const char *path, int is_renamed);
int is_allowed(int file, enum change how, int64_t at);
int is_taken(struct statx *status);
void mark_file(int file, struct statx *status, int is_open);
void fence_replacement(int source, const char *from, int target, const char *to);
void guard_map(char *start, size_t size, int protection);
int is_teardown(void);
int meets_claim(int folder, const char *path, enum change how);
void note_sending(int file);
