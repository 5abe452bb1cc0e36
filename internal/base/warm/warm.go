// Package warm brings memory into the processor's cache ahead of its use.
//
// A node finds each packet's link, keys and circuit cold, and its code would wait for their lines one
// after another. Reads that follow each other closely, with nothing depending on them, wait side by side.
package warm

import (
	"reflect"
	"unsafe"
)

const line = 64

// Reader adds up what it reads, so that the compiler keeps the reads.
type Reader struct{ sum byte }

// All reads each line of a value.
func All[T any](r *Reader, p *T) { r.read(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Start reads the first line of a value.
func Start[T any](r *Reader, p *T) { r.read(unsafe.Pointer(p), min(unsafe.Sizeof(*p), 1)) }

// Bytes is All for a slice.
func (r *Reader) Bytes(b []byte) { r.read(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }

// Pointee is All for a pointer in an interface. It ignores anything else.
func (r *Reader) Pointee(p any) {
	if v := reflect.ValueOf(p); v.Kind() == reflect.Pointer {
		r.read(v.UnsafePointer(), v.Type().Elem().Size())
	}
}

// read may pass fields that other goroutines write. That is harmless, since nothing uses the sum.
//
//go:norace
//go:nocheckptr
func (r *Reader) read(p unsafe.Pointer, size uintptr) {
	if p == nil || size == 0 {
		return
	}
	sum := *(*byte)(unsafe.Add(p, size-1))
	for at := uintptr(0); at < size-1; at += line {
		sum += *(*byte)(unsafe.Add(p, at))
	}
	r.sum += sum
}
