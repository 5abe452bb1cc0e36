package inbox

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/message"
)

// invitation returns the file for a fourth machine, from a folder with settings of its own.
func invitation(dir string) []byte {
	must(Init(dir, InitOptions{Peers: []string{"a.test", "b.test", "c.test"}}))
	c := settingsIn(dir)
	check(c.replaceSettings([]byte("peer = \"a.test\"\r\nOwn_Address = \"a.test:1\"\r\n")))
	chart := must(c.chart())
	chart.Map = must(chart.Add("d.test:7402", ""))
	check(c.keepChart(chart))
	return must(json.Marshal(must(c.joinFileFor("d.test"))))
}

func TestAJoinedFolderHasTheKeysAndSettingsOfItsOwn(t *testing.T) {
	t.Parallel()
	from, dir := t.TempDir(), filepath.Join(t.TempDir(), "tips")
	file := "\ufeff" + string(invitation(from)) + "\r\n"
	join := func(text string) error {
		_, err := Join(dir, strings.NewReader(text), JoinOptions{API: "127.0.0.1:9"})
		return err
	}
	if err := join(file[:len(file)/2]); !errors.Is(err, errBadJoinFile) || exists(dir, "") {
		t.Errorf("half a file gave %v", err)
	}
	check(join(file))
	if err := join(file); err == nil || !strings.Contains(err.Error(), "empty folder") {
		t.Errorf("a folder that has joined gave %v", err)
	}
	check(os.Remove(filepath.Join(dir, ConfigFile))) // as if it had been interrupted
	check(join(file))

	c := settingsIn(dir)
	if numbers := must(c.possiblePeers(c.machines())); c.Peer != "" || c.OwnAddress != "" || c.API != "127.0.0.1:9" || !slices.Equal(numbers, []int{3}) {
		t.Errorf("it may be the machines %v, with the settings %+v", numbers, c)
	} else if must(c.SourceAddress()) != must(settingsIn(from).SourceAddress()) || must(c.peersKey()).ID() != must(settingsIn(from).peersKey()).ID() {
		t.Error("it has other keys")
	}
}

func FuzzJoinFile(f *testing.F) {
	chart := must(must(Config{Dir: ".", Peers: []string{"a", "b", "c"}, Shards: 1}.complete()).chart())
	files := map[string][]byte{mapFile: chart.Encode(), keyFile: {1}, peersKeyFile: {1}, tokenFile: {1}, ConfigFile: []byte("peers=['a','b','c']\nown_address='a:1'")}
	f.Add(string(must(json.Marshal(joinFile{joinFormat, "c:7402", files}))))
	f.Fuzz(func(t *testing.T, text string) {
		file, err := parseJoinFile(text)
		if err != nil {
			return
		} else if c, err := file.settle("tips", JoinOptions{}); err == nil && (c.OwnAddress != "" || message.CheckHostPort(file.Peer) != nil) {
			t.Errorf("the peer %q has the settings %+v", file.Peer, c)
		}
	})
}

func TestTheMachineAtTheInboxsAddressIsNotRemoved(t *testing.T) {
	t.Parallel()
	machines := []MachineStatus{{Peer: "192.0.2.1:7402", Silent: true}, {Peer: "10.0.0.2:7402", OwnAddress: "192.0.2.2:7400", State: "active"}}
	for _, c := range []struct {
		address, moveTo, peer string
		refused               bool
	}{
		{"192.0.2.1:7400", "", "192.0.2.1", true},
		{"192.0.2.1:7400", "", "10.0.0.2", false},
		{"192.0.2.1:7400", "192.0.2.2:7400", "192.0.2.1", false},
		{"192.0.2.2:7400", "", "10.0.0.2:7402", true},
	} {
		if err := (Config{Listen: ":7400", Address: c.address, MoveTo: c.moveTo}).CheckRemoval(t.Context(), machines, c.peer); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
