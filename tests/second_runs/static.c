/* static VERB PATH OTHER: changes a file, out of any preloaded library's sight. */
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    if (count != 4) return 2;
    if (!strcmp(words[1], "remove")) return unlink(words[2]) != 0;
    if (!strcmp(words[1], "rename")) return rename(words[2], words[3]) != 0;
    if (!strcmp(words[1], "truncate")) return truncate(words[2], 2) != 0;
    FILE *file = fopen(words[2], words[1]);
    if (file && !strcmp(words[1], "r")) return putchar(fgetc(file)) == EOF;
    return !file || fputs(words[3], file) == EOF || fclose(file);
}
