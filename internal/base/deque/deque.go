// Package deque is a queue with indexing that allocates only when it grows.
package deque

// Deque is a ring buffer. The zero value is empty.
type Deque[T any] struct {
	ring       []T // its length is a power of two
	head, size int32
}

// Len returns the number of items.
func (d *Deque[T]) Len() int { return int(d.size) }

// At returns the item i places behind the front. A Push invalidates the pointer.
func (d *Deque[T]) At(i int) *T { return &d.ring[(int(d.head)+i)&(len(d.ring)-1)] }

// Push adds an item at the back.
func (d *Deque[T]) Push(item T) {
	if d.Len() == len(d.ring) {
		larger := make([]T, max(2*len(d.ring), 2))
		n := copy(larger, d.ring[d.head:])
		copy(larger[n:], d.ring[:d.head])
		d.ring, d.head = larger, 0
	}
	*d.At(d.Len()) = item
	d.size++
}

// Pop removes the item at the front, which must exist.
func (d *Deque[T]) Pop() (item T) {
	front := d.At(0)
	item, *front = *front, item
	d.head, d.size = (d.head+1)&int32(len(d.ring)-1), d.size-1
	return item
}

// Shrink frees the memory of an empty deque.
func (d *Deque[T]) Shrink() {
	if d.size == 0 {
		*d = Deque[T]{}
	}
}

// Room returns where the next Push will put its item, or nil if it must first grow.
func (d *Deque[T]) Room() *T {
	if d.Len() == len(d.ring) {
		return nil
	}
	return d.At(d.Len())
}
