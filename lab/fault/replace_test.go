//go:build unix

package fault

import (
	"net"
	"os"
	"path/filepath"
	"testing"
)

// A running relay keeps a socket in its state folder.
func TestAFolderWithASocketIsCopied(t *testing.T) {
	t.Chdir(t.TempDir()) // a socket's path must be short
	if err := os.Mkdir("disk", 0o700); err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("unix", filepath.Join("disk", "socket"))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if err := Replace("backup", "disk"); err != nil {
		t.Error(err)
	}
}
