/* What the wrappers of calls on files ask of the two parts that keep task processes apart:
 *
 *   positions.c  gives each its own position in a file that set-up left open
 *   removals.c   keeps a teardown from removing what others still use
 */
#include <stdio.h>

ssize_t read_at_position(int file, void *data, size_t size);
ssize_t write_at_position(int file, const void *data, size_t size);
void close_position(int file);
void close_stream_position(FILE *stream);
void begin_task_positions(void);

enum removal { OF_FILE, OF_FOLDER, OF_EITHER };
int is_withheld(int folder, const char *path, enum removal kind);
void free_name(int folder, const char *path);
void note_use(int file);
