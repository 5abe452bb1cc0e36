package folder

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"lanternpost/internal/message"
)

func TestAFileThatFillsTheDiskGivesItsRoomBack(t *testing.T) {
	into := t.TempDir()
	_, err := Save(into, "reply-1", "film", 100, func(to message.Destination) error {
		_, err := to.Write([]byte("its start"))
		return errors.Join(err, syscall.ENOSPC)
	})
	if left, _ := os.ReadDir(into); !errors.Is(err, syscall.ENOSPC) || len(left) > 0 {
		t.Errorf("it gave %v, and left %v", err, left)
	}
}
