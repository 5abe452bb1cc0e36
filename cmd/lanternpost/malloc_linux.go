package main

// With cgo, the inbox's store keeps its cache in C's heap. glibc gives each thread an arena
// there, and goroutines move between threads, so the process would hold several times the
// cache. The limit must be set before the runtime starts its threads.

/*
#include <malloc.h>
#ifdef __GLIBC__
__attribute__((constructor)) static void use_one_arena(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"
