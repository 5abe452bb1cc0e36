package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

var good = map[string]string{
	"hosts.csv":   hostColumns + "\nc,client,10,eu,0,no,no\nd,destination,10,eu,0,no,no\n",
	"delays.csv":  "from,to,one_way_ms\neu,eu,7.5\n",
	"streams.csv": "stream,user,client,destination,opens_at_ms\ns,u,c,d,0\n",
	"sends.csv":   "at_ms,stream,bytes,reply_bytes,reply_after_ms\n5,s,100,0,70\n",
	"trunks.csv":  "trunk,host,buffer_ms,mbit\nt,c,5,\n",
	"faults.csv":  "at_ms,action,host,value\n1,cut,c,\n2,narrow,c,3\n",
}

func TestReadNamesTheMistake(t *testing.T) {
	for _, c := range []struct{ file, extraRow, want string }{
		{"hosts.csv", "", ""},
		{"hosts.csv", "c,relay,10,eu,0,no,no", "hosts.csv:4: name \"c\" is empty or listed twice"},
		{"hosts.csv", "../r,relay,10,eu,0,no,no", "host name"},
		{"hosts.csv", "r,relay,0,eu,0,no,no", "mbit"},
		{"hosts.csv", "r,relay,10,us,0,no,no", "lacks the pair"},
		{"delays.csv", "eu,eu,9", "listed twice"},
		{"delays.csv", "total,,7.5", "lacks a region"},
		{"streams.csv", "t,u,d,c,0", "from a client to a destination"},
		{"sends.csv", "4,s,100,0", "not sorted"},
		{"sends.csv", "6,t,100,0", "unknown stream"},
		{"faults.csv", "2,cap,c,", "value"},
		{"faults.csv", "2,narrow,d,1", "behind no trunk"},
		{"trunks.csv", "u,d,5,fast", "mbit"},
		{"trunks.csv", "u,c,5", "listed twice"},
		{"faults.csv", "2,wipe,c,", "want one of"},
		{"sends.csv", "\n6,s,1,000,0,0", "sends.csv:4: 6 fields"},
	} {
		dir := t.TempDir()
		for name, text := range good {
			if name == c.file {
				text += c.extraRow
			}
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		_, err := Read(dir)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %q: got %v, want %q", c.file, c.extraRow, err, c.want)
		}
	}
}

func TestFilesAsPeopleSaveThemReadLikeCleanOnes(t *testing.T) {
	read := func(change func(string) string) *Scenario {
		dir := t.TempDir()
		for name, text := range good {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(change(text)), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		s, err := Read(dir)
		if err != nil {
			t.Fatal(err)
		}
		for i := range s.Hosts {
			s.Hosts[i].Name = strings.ToLower(s.Hosts[i].Name)
		}
		s.Streams[0].Name = strings.ToLower(s.Streams[0].Name)
		return s
	}
	want := read(strings.Clone)
	for name, change := range map[string]func(string) string{
		"BOM":         func(s string) string { return "\ufeff" + s },
		"CRLF":        strings.NewReplacer("\n", "\r\n").Replace,
		"CR":          strings.NewReplacer("\n", "\r").Replace,
		"blank lines": func(s string) string { return "\n" + strings.ReplaceAll(s, "\n", "\n \n,,,\n") },
		"spaces":      strings.NewReplacer(",", " , ").Replace,
		"capitals":    strings.ToUpper,
	} {
		if got := read(change); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(good["hosts.csv"], good["streams.csv"], good["sends.csv"], good["faults.csv"])
	f.Fuzz(func(t *testing.T, hosts, streams, sends, faults string) {
		dir := t.TempDir()
		for name, text := range map[string]string{
			"hosts.csv": hosts, "delays.csv": good["delays.csv"], "streams.csv": streams, "sends.csv": sends, "trunks.csv": good["trunks.csv"], "faults.csv": faults,
		} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		s, err := Read(dir, TestnetActions...)
		if err != nil {
			return
		}
		if err := s.Write(dir); err != nil {
			t.Fatal(err)
		}
		if again, err := Read(dir, TestnetActions...); err != nil || len(again.Sends) != len(s.Sends) {
			t.Fatalf("what was read does not survive writing: %v", err)
		}
	})
}
