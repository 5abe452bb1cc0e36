package replica

import (
	"encoding/json"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func TestAFormatCountsOnlyOnceEveryMachineHasSaidThatItReadsIt(t *testing.T) {
	h := listener(Config{Chart: firstChart, Files: vfs.NewMem(), Logger: quiet})
	own := func(machine int) []byte {
		return listener(Config{Self: machine, Chart: firstChart, Files: vfs.NewMem(), Logger: quiet}).introduce()
	}
	earlier := testkit.Must(json.Marshal(map[string]int{"From": 2}))
	for i, c := range []struct {
		told []byte
		want uint8
	}{{own(1), 0}, {earlier, 0}, {own(2), kv.Format}, {earlier, 0}} {
		if h.hear(c.told); h.Format() != c.want {
			t.Errorf("after word %d, the format is %d", i, h.Format())
		}
	}
}
