/* What the parts of the fence share. */
#include "gate.h"

int is_allowed(int file, enum change how, int64_t at);
int is_taken(struct statx *status);
void mark_file(int file, struct statx *status, int is_open);
void fence_replacement(int source, const char *from, int target, const char *to);
