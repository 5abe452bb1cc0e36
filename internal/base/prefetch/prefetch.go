// Package prefetch asks the processor for memory that will be needed soon.
package prefetch

import "unsafe"

// Value asks for all of *p.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Dynamic asks for the first size bytes of what the interface at p points to.
func Dynamic[Interface any](p *Interface, size uintptr) {
	lines((*[2]unsafe.Pointer)(unsafe.Pointer(p))[1], size)
}
