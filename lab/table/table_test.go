package table

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRead(t *testing.T) {
	const rows = "a||2.5 b|x|1000 "
	for text, want := range map[string]string{
		"name,note,one_way\na,,2.5\nb,x,1000\n":             rows,
		"\uFEFF\r\nName;Note;One Way\r\na;;2.5\r\nb;x;1000": rows,
		"name\tnote\tone_way\na\t\t2.5\n\t\t\nb\tx\t1000\n": rows,
		"name;note;one_way\na;;1.000\n":                     "could mark thousands",
		"name;note;one_way\na;;2,5\n":                       `:2: one_way is "2,5", want a number from 0 to 1000000`,
		"name,note,one_way,Name\na,,1,b\n":                  `"name" twice`,
		"A title\nname,note,one_way\n":                      `a header of 1: "a_title"`,
	} {
		path := filepath.Join(t.TempDir(), "table.csv")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		got := ""
		if err := Read(path, func(r *Row) {
			got += fmt.Sprintf("%s|%s|%v ", r.Text("name"), r.Text("note"), r.Number("one_way", 0, 1e6))
		}); err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}
