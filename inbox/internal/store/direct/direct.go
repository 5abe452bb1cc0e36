// Package direct writes past the system's cache, which halves the CPU that a large write takes.
package direct

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Block divides the address, the length and the offset of every direct write.
const Block = 4096

// buffers has a pool for each power of two.
var buffers [bits.UintSize]sync.Pool

// Borrow returns an empty buffer that begins on a block, with room for size bytes.
func Borrow(size int) []byte {
	power := bits.Len(uint(size - 1))
	if kept, found := buffers[power].Get().(*[]byte); found {
		return (*kept)[:0]
	}
	b := make([]byte, 1<<power+Block)
	return b[-uintptr(unsafe.Pointer(&b[0]))%Block:][: 0 : 1<<power] //nolint:gosec // it only reads the address
}

// Return takes back what Borrow gave.
func Return(buffer []byte) { buffers[bits.Len(uint(cap(buffer)-1))].Put(&buffer) }
