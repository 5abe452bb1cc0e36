//go:build unix

package warm

import (
	"os"
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNothingIsReadBeyondAValue(t *testing.T) {
	page := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 2*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		err = unix.Mprotect(memory[page:], unix.PROT_NONE)
	}
	if err != nil {
		t.Fatal(err)
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	value := (*[2*line + 2]byte)(memory[page-2*line-2:])
	value[0], value[line], value[2*line], value[2*line+1] = 1, 2, 4, 8
	var r Reader
	if r.Pointee(value); r.sum != 15 {
		t.Errorf("the lines add up to %d", r.sum)
	}
	r.Pointee(nil)
	r.Pointee(7)
	All(&r, (*int)(nil))
	if Start(&r, value); r.sum != 16 {
		t.Errorf("with the start they add up to %d", r.sum)
	}
}
