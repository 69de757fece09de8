//go:build cgo && linux

package node

/*
#include <malloc.h>

// Pebble's block cache comes from malloc. By default glibc gives each thread an
// arena of its own, and each grows to about the size of the whole cache.
__attribute__((constructor)) static void useOneArena(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
