package config

import (
	"encoding"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
)

type sample struct {
	Rate  Rate     `toml:"rate"`
	Size  Size     `toml:"size"`
	Wait  Duration `toml:"wait"`
	Table struct {
		Name string `toml:"name"`
	} `toml:"table"`
}

func readSample(t *testing.T, text string) (sample, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "sample.toml")
	if err := WriteAtomic(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	var s sample
	err := Read(path, &s)
	return s, err
}

func TestReadsFilesAsPeopleSaveThem(t *testing.T) {
	const clean = "rate = \"20 Mbit/s\"\nsize = \"1 GiB\"\nwait = \"2d\"\n[table]\nname = \"x\"\n"
	want := sample{Rate: 20e6, Size: 1 << 30, Wait: Duration(48 * time.Hour)}
	want.Table.Name = "x"
	for name, text := range map[string]string{
		"clean":       clean,
		"CRLF":        strings.ReplaceAll(clean, "\n", "\r\n"),
		"BOM":         "\uFEFF" + clean,
		"blank lines": strings.ReplaceAll(clean, "\n", "\n \n\n"),
		"letter case": strings.NewReplacer("rate", "Rate", "table", "TABLE", "Mbit", "mBit").Replace(clean),
	} {
		if got, err := readSample(t, text); err != nil || got != want {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestNamesWhatIsWrong(t *testing.T) {
	for text, want := range map[string]string{
		"speed = 1":                                `unknown key "speed"`,
		"[table]\nnmae = 1":                        `unknown key "table.nmae"`,
		"\nrate = 20":                              `line 2 (last key "rate"): "20" is not a rate`,
		"[table]\nrate = 1":                        "below a heading such as [table]",
		"[[a]]\nb = 1\n[[a]]\nb = 2\n[c]":          `unknown key "a", "c"`,
		"rate = \"1 Mbit/s\"\nRate = \"2 Mbit/s\"": `"rate" and "Rate" are the same key`,
		"rate = 20 Mbit/s":                         "straight quotes",
		"rate = “20 Mbit/s”":                       "straight quotes",
		`rate = "20 MB"`:                           "bits or bytes",
		`rate = "1,5 Mbit/s"`:                      "not a rate",
		`rate = "-1 Mbit/s"`:                       "not a rate",
		`size = "99999999999 TB"`:                  "too large",
		`wait = 30`:                                "not a duration",
		"\xff\xfer\x00":                            "not UTF-8",
		strings.Repeat("#", 1<<20+10):              "larger than 1 MiB",
	} {
		if _, err := readSample(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.30q: got %v, want %s", text, err, want)
		}
	}
}

func TestRates(t *testing.T) {
	for text, want := range map[string]Rate{
		"20 Mbit/s": 20e6, "20mbit": 20e6, "20 Mbps": 20e6, "20 Mb/s": 20e6, "1.5 Gbit/s": 1.5e9,
		"2.5 MB/s": 20e6, "1 KiB/s": 8192, "2 MBytes": 16e6, "20\u00a0Mbit/s": 20e6,
	} {
		var got Rate
		if err := got.UnmarshalText([]byte(text)); err != nil || got != want {
			t.Errorf("%q: got %d, %v; want %d", text, got, err, want)
		}
	}
}

func TestPrintsForPeople(t *testing.T) {
	got := fmt.Sprint(Rate(12_345_678), Rate(0), Size(256<<20), Size(1_234_567), Size(500e9), Size(0), Duration(72*time.Hour))
	if want := "12.3 Mbit/s 0 bit/s 256 MiB 1.23 MB 500 GB 0 B 3d"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestQuantitiesSurviveWriting(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sample.toml")
	quantity := rapid.Custom(func(t *rapid.T) int64 {
		return rapid.Int64Range(0, 1e6).Draw(t, "n") * rapid.SampledFrom([]int64{1, 1e3, 1 << 20, 1e9, 1 << 40}).Draw(t, "unit")
	})
	rapid.Check(t, func(t *rapid.T) {
		want := sample{Rate: Rate(quantity.Draw(t, "rate")), Size: Size(quantity.Draw(t, "size")), Wait: Duration(quantity.Draw(t, "wait"))}
		var got sample
		if err := errors.Join(Write(path, want), Read(path, &got)); err != nil || got != want {
			t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
	})
}

func TestWriteNewKeepsAnExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "folder", "file")
	if err := WriteNew(path, []byte("first"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := WriteNew(path, []byte("second"), 0o600); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second write: %v", err)
	}
	text, err := ReadText(path)
	if entries, _ := os.ReadDir(filepath.Dir(path)); err != nil || text != "first" || len(entries) != 1 {
		t.Errorf("got %q, %v, in a folder of %d files", text, err, len(entries))
	}
}

func FuzzQuantities(f *testing.F) {
	for _, seed := range []string{"20 Mbit/s", "2.5 MB/s", "1 GiB", "3d12h", "9999999999999999999 TiB"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		fuzzQuantity[Rate](t, text)
		fuzzQuantity[Size](t, text)
		fuzzQuantity[Duration](t, text)
	})
}

func fuzzQuantity[T interface {
	~int64
	encoding.TextMarshaler
}, P interface {
	*T
	encoding.TextUnmarshaler
}](t *testing.T, text string) {
	var first, second T
	if P(&first).UnmarshalText([]byte(text)) != nil {
		return
	}
	written, _ := first.MarshalText()
	if err := P(&second).UnmarshalText(written); err != nil || first != second || first < 0 {
		t.Errorf("%q is %d, written %q, read again as %d, %v", text, first, written, second, err)
	}
}
