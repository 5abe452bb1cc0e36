//go:build cgo

package embedded

// OffHeap reports whether the cache and memtables are outside Go's heap.
const OffHeap = true
