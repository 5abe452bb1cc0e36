package exact

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

var (
	//go:embed overlay/runtime.go.txt
	runtimeAddition string
	//go:embed overlay/maps.go.txt
	mapsAddition string
)

// patch replaces every occurrence of a text, in the files of Go's own source that match a pattern.
type patch struct{ files, old, new string }

// after adds a statement that follows old.
func after(files, old, statement string) patch {
	return patch{files, old, old + "\n" + statement + "\n"}
}

var patches = []patch{
	// The bubble's goroutines have a run queue of their own, and run until they block.
	after("runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "if gp.bubble != nil { exactReady(gp); return }"),
	after("runtime/proc.go", "func globrunqput(gp *g) {", "if gp.bubble != nil { exact.runnable.pushBack(gp); return }"),
	after("runtime/proc.go", "func runqget(pp *p) (gp *g, inheritTime bool) {", "if !exact.runnable.empty() { return exact.runnable.pop(), false }"),
	after("runtime/proc.go", "func runqempty(pp *p) bool {", "if !exact.runnable.empty() { return false }"),
	after("runtime/proc.go", "func retake(now int64) uint32 {", "if true { return 0 }"),
	after("runtime/sema.go", "func internal_sync_nanotime() int64 {", "if true { return 1 }"),
	// Time goes on while a goroutine waits for a mutex, whose holder may be waiting for the network.
	after("runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,"),

	// The seed decides math/rand, select, the order of timers that tie, and where a map's iteration starts.
	after("runtime/synctest.go", "bubble.now = synctestBaseTime", "exactStart()"),
	after("runtime/rand.go", "func rand() uint64 {", "if gp := getg(); gp.bubble != nil && gp != gp.m.g0 { return exactRand() }"),
	{"runtime/select.go", "cheaprandn(", "exactRandn("},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(exactRand())"},

	// Outside a bubble a map has one order, so a table of subtests runs in the same order each time.
	after("runtime/rand.go", "func maps_rand() uint64 {", "if getg().bubble == nil { return 1 }"),
	// A key's hash depends on neither the process nor an address.
	{"runtime/alg.go", "bootstrapRand()", "uint64(0x5851f42d4c957f2d) * uint64(i+1)"},
	{"internal/runtime/maps/*.go", "typ.Hasher(", "exactHash(typ, "},

	// The collector runs only between instants, and leaves sync.Pool alone.
	after("runtime/synctest.go", "gopark(synctestidle_c, nil, waitReasonSynctestRun, traceBlockSynctest, 0)", "exactCollect()"),
	{"runtime/mgc.go", "if poolcleanup != nil {", "if false {"},
}

// overlay is a set of changes to Go's own source.
type overlay struct {
	added   map[string]string
	patches []patch
}

var exactOverlay = overlay{map[string]string{"runtime/exact.go": runtimeAddition, "internal/runtime/maps/exact.go": mapsAddition}, patches}

// apply returns the files that differ from those in Go's source folder.
func (o overlay) apply(source string) (map[string]string, error) {
	changed := map[string]string{}
	for name, text := range o.added {
		changed[filepath.Join(source, name)] = text
	}
	for _, p := range o.patches {
		names, _ := filepath.Glob(filepath.Join(source, p.files)) // the patterns are sound
		applied := false
		for _, name := range names {
			text, known := changed[name]
			if !known {
				original, err := os.ReadFile(name)
				if err != nil {
					return nil, err
				}
				text = string(original)
			}
			if strings.Contains(text, p.old) {
				changed[name], applied = strings.ReplaceAll(text, p.old, p.new), true
			}
		}
		if !applied {
			return nil, fmt.Errorf("this Go's %s has no %q: the patches in internal/testkit/exact need updating", p.files, p.old)
		}
	}
	return changed, nil
}

// write writes into dir what go build's -overlay flag takes, and returns its path.
func (o overlay) write(dir, source string) (string, error) {
	changed, err := o.apply(source)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for name, text := range changed {
		replace[name] = filepath.Join(dir, fmt.Sprintf("%d.go", len(replace)))
		if err := os.WriteFile(replace[name], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	path := filepath.Join(dir, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	return path, os.WriteFile(path, text, 0o600)
}
