// Package arenas looks into C's heap, which a test file cannot do itself.
package arenas

/*
#include <malloc.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

static void *allocate(void *unused) { return malloc(1 << 12); }

// describe allocates on a new thread, and returns glibc's account of the heap.
static char *describe(void) {
	char *text = NULL;
#ifdef __GLIBC__
	pthread_t thread;
	void *block;
	pthread_create(&thread, NULL, allocate, NULL);
	pthread_join(thread, &block);
	free(block);
	size_t size;
	FILE *stream = open_memstream(&text, &size);
	malloc_info(0, stream);
	fclose(stream);
#endif
	return text;
}
*/
import "C"

import (
	"strings"
	"unsafe"
)

// Count returns how many arenas there are once a second thread has allocated, or 0 without glibc.
func Count() int {
	text := C.describe()
	defer C.free(unsafe.Pointer(text))
	return strings.Count(C.GoString(text), "<heap nr=")
}
