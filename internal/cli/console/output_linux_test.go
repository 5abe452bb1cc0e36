package console

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"lanternpost/internal/testkit"
)

func TestOutputAndWarningsAreBothSynced(t *testing.T) {
	unsyncable := testkit.Must(os.OpenFile("output.go", unix.O_PATH, 0))
	defer unsyncable.Close()
	for name, stream := range map[string]**os.File{"output": &os.Stdout, "warnings": &os.Stderr} {
		usual := *stream
		*stream = unsyncable
		err := SyncOutput()
		if *stream = usual; err == nil {
			t.Errorf("the %s are not synced", name)
		}
	}
}
