package inbox

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message/encryption"
)

// An earlier release let the succession grow past what a handshake can carry.
func TestManyRotationsShutNoSourceOut(t *testing.T) {
	t.Parallel()
	const rotations, reach = 1510, 1400
	dir := t.TempDir()
	must(Init(dir, InitOptions{Address: "inbox.test:1"}))
	r := newRig(t, onDisk(vfs.NewMem()), Config{Dir: dir})
	r.identity = must(keys.Load(filepath.Join(dir, keyFile)))
	var text []byte
	earlier := []*keys.Identity{r.identity}
	for i := range rotations {
		earlier = append(earlier, keys.Generate())
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(encryption.Endorse(earlier[i+1], earlier[i].ID()))})...)
	}
	check(os.WriteFile(filepath.Join(dir, successionFile), text, 0o600))
	r.restart()
	for _, age := range []int{0, reach} {
		if _, err := encryption.Handshake(r.ctx, must(r.dial(r.ctx)), earlier[age].ID()); err != nil {
			t.Errorf("a source that is %d keys behind: %v", age, err)
		}
	}
	check(r.send(r.source(), "here"))
	if _, err := RotateKey(dir); err == nil || !slices.Equal(must(os.ReadFile(filepath.Join(dir, successionFile))), text) {
		t.Errorf("a rotation that shuts the oldest key out gave %v", err)
	}
}
