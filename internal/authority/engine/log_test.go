package engine

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

var soleMember = keys.FromSeed([32]byte{1})

// text is a state that each entry but "bad" is appended to.
type text string

func (t text) Members() []keys.ID { return []keys.ID{soleMember.ID()} }
func (t text) Encode() []byte     { return []byte(t) }

func (t text) Next(entry []byte) (State, error) {
	if string(entry) == "bad" {
		return nil, errors.New("refused")
	}
	return t + text(entry), nil
}

func openLog(dir, name string) (*Log, error) {
	return Open(Config{
		Name: name, Identity: soleMember, Peers: []Peer{{ID: soleMember.ID()}}, Listen: "127.0.0.1:0", Dir: dir,
		Genesis: text(""), Decode: func(data []byte) (State, error) { return text(data), nil }, OnCommit: func(State) {},
		Witnesses: func() error { return nil }, Clock: time.Now,
		Timeout: time.Second, Dial: new(net.Dialer).DialContext, Logger: slog.New(slog.DiscardHandler),
	})
}

// commit runs the log in dir until the entries are agreed.
func commit(t testing.TB, dir string, entries ...string) *Log {
	l := testkit.Must(openLog(dir, "test"))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	l.Attend(ctx)
	running.Go(func() { l.Run(ctx) })
	testkit.Eventually(t, "the first block", func() bool { return l.Height() > 0 })
	for _, entry := range entries {
		want := l.current().(text) + text(entry)
		if err := l.Propose([]byte(entry)); err != nil {
			t.Fatal(err)
		}
		testkit.Eventually(t, "an entry", func() bool { return l.current() == want })
	}
	time.Sleep(100 * time.Millisecond) // for any needless block to show
	return l
}

func TestLogStaysSmallAndSurvivesRestarts(t *testing.T) {
	dir, entries := t.TempDir(), strings.Split("abcdefghijklmnopqrst", "")
	commit(t, dir, entries[:10]...)
	l := commit(t, dir, entries[10:]...)
	if l.current() != text(strings.Join(entries, "")) || l.Height() != int64(1+len(entries)) {
		t.Errorf("%q after %d blocks", l.current(), l.Height())
	}
	if blocks, checkpoints := l.replica.Size(), len(*l.kept.Load()); blocks > keptBlocks+1 || checkpoints > keptBlocks {
		t.Errorf("%d blocks and %d checkpoints are held", blocks, checkpoints)
	}
	if l.Propose([]byte("bad")) == nil || l.Propose(make([]byte, MaxEntryBytes+1)) == nil {
		t.Error("took an entry that cannot follow")
	}
	if _, err := openLog(dir, "another"); err == nil {
		t.Error("opened another network's folder")
	}
}

func FuzzCheckpoint(f *testing.F) {
	dir := f.TempDir()
	commit(f, dir, "a", "b")
	seed := testkit.Must(os.ReadFile(filepath.Join(dir, "checkpoint.json")))
	genuine := testkit.Must(decodeCheckpoint(seed))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := decodeCheckpoint(data); err == nil && got.digest == genuine.digest && string(got.state) != "a" {
			t.Fatalf("the state %q has the genuine digest", got.state)
		}
	})
}

func TestADamagedStateIsNotOpened(t *testing.T) {
	dir := t.TempDir()
	commit(t, dir, "a", "b")
	path := filepath.Join(dir, "checkpoint.json")
	var file map[string]any
	testkit.Must(0, json.Unmarshal(testkit.Must(os.ReadFile(path)), &file))
	state := file["State"]
	file["State"] = []byte("c")
	testkit.Must(0, os.WriteFile(path, testkit.Must(json.Marshal(file)), 0o600))
	if l, err := openLog(dir, "test"); err == nil {
		t.Errorf("it opened with the state %q", l.current())
	}
	file["State"] = state
	delete(file, "Sum") // as an earlier release wrote it
	testkit.Must(0, os.WriteFile(path, testkit.Must(json.Marshal(file)), 0o600))
	testkit.Must(openLog(dir, "test"))
}
