package config

import (
	"slices"
	"strings"
	"testing"

	"github.com/BurntSushi/toml"
)

var listLayouts = []struct{ before, withNew, withoutA string }{
	{`to = ["a"]`, `to = ["a", "new"]`, `to = []`},
	{`to = []`, `to = ["new"]`, `to = []`},
	{`to=["a", 'b', "\u0061"] # "a"]`, `to=["a", 'b', "\u0061", "new"] # "a"]`, `to=['b'] # "a"]`},
	{
		"\uFEFF# to = [\"a\"]\r\n\"To\" = [\r\n\t'a', # ours\r\n\t\"b#]\",\r\n\t# \"c\",\r\n]\r\n",
		"\uFEFF# to = [\"a\"]\r\n\"To\" = [\r\n\t'a', # ours\r\n\t\"b#]\",\r\n\t# \"c\",\r\n\t\"new\",\r\n]\r\n",
		"\uFEFF# to = [\"a\"]\r\n\"To\" = [\r\n\t# ours\r\n\t\"b#]\",\r\n\t# \"c\",\r\n]\r\n",
	},
	{
		"name = '''\nto = ['a']'''\nto = [\n  \"\"\"a\"\"\",\n  'b' # theirs\n]\n[[member]]\n",
		"name = '''\nto = ['a']'''\nto = [\n  \"\"\"a\"\"\",\n  'b', # theirs\n  \"new\"\n]\n[[member]]\n",
		"name = '''\nto = ['a']'''\nto = [\n  'b' # theirs\n]\n[[member]]\n",
	},
}

func TestAChangedListKeepsItsCommentsAndLayout(t *testing.T) {
	for _, layout := range listLayouts {
		if got, err := AddToList(layout.before, "to", "new"); got != layout.withNew {
			t.Errorf("adding to %q gave %q, %v", layout.before, got, err)
		}
		if got, err := RemoveFromList(layout.withNew, "to", func(item string) bool { return item == "new" }); got != layout.before {
			t.Errorf("undoing %q gave %q, %v", layout.withNew, got, err)
		}
		if got, err := RemoveFromList(layout.before, "to", func(item string) bool { return item == "a" }); got != layout.withoutA {
			t.Errorf("removing from %q gave %q, %v", layout.before, got, err)
		}
	}
}

func FuzzChangingAList(f *testing.F) {
	for _, layout := range listLayouts {
		f.Add(layout.before)
	}
	f.Add("to = [ 'b'\n , 'a'\n ,\n 'a' , 'c'\n , 'a'\n]")
	f.Fuzz(func(t *testing.T, text string) {
		unwanted := func(item string) bool { return strings.Contains(item, "a") }
		added, addErr := AddToList(text, "to", "new")
		removed, removeErr := RemoveFromList(text, "to", unwanted)
		var before, after struct {
			Name   string
			To     []string
			Member []struct{}
		}
		if Decode(text, &before) != nil || before.To == nil {
			return
		}
		if _, err := toml.Decode(added, &after); err != nil || !slices.Equal(after.To, append(before.To, "new")) {
			t.Errorf("adding gave %q, %v, %v", added, addErr, err)
		}
		if _, err := toml.Decode(removed, &after); err != nil || !slices.Equal(after.To, slices.DeleteFunc(before.To, unwanted)) {
			t.Errorf("removing gave %q, %v, %v", removed, removeErr, err)
		}
	})
}
