// What the Java bindings use of Android's log, for a desktop.
#include <stdio.h>
#include <stdlib.h>
#define __android_log_print(level, tag, ...) fprintf(stderr, __VA_ARGS__)
