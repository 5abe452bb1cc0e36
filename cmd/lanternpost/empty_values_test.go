package main

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"lanternpost/inbox"
	"lanternpost/internal/authority"
	"lanternpost/internal/relay/relayd"
	"lanternpost/internal/testkit"
)

func TestNoOptionArgumentOrVariableMayBeEmpty(t *testing.T) {
	tried := 0
	refused := func(name string, line ...string) {
		t.Helper()
		tried++
		if _, err := everyRole().Parser().Parse(line); err == nil || !strings.Contains(err.Error(), "it is empty") || !strings.Contains(err.Error(), name) {
			t.Errorf("%s in %q: %v", name, line, err)
		}
	}
	var walk func(node *kong.Node, line []string)
	walk = func(node *kong.Node, line []string) {
		values := slices.Clone(node.Positional)
		for _, flag := range node.Flags {
			if values = append(values, flag.Value); !flag.IsBool() {
				refused(flag.Name, slices.Concat(line, []string{"--" + flag.Name, ""})...)
				refused(flag.Name, slices.Concat(line, []string{"--" + flag.Name + "= "})...)
			} else if _, err := everyRole().Parser().Parse(slices.Concat(line, []string{"--" + flag.Name + "="})); err == nil {
				t.Errorf("%q takes an empty --%s", line, flag.Name)
			}
		}
		for _, value := range values {
			for _, variable := range value.Tag.Envs {
				t.Setenv(variable, "")
				refused(variable, slices.Concat(line, firstCommandIn(node))...)
				testkit.Must(0, os.Unsetenv(variable))
			}
		}
		for _, argument := range node.Positional {
			if !argument.Tag.Has("mayBeEmpty") {
				refused(argument.Name, slices.Concat(line, []string{""})...)
			} else if argument.Name != "text" {
				t.Errorf("%q takes an empty %s", line, argument.Name)
			}
			sample := strings.Repeat("a", 64) // which is a key too
			if strings.HasPrefix(argument.Tag.Type, "existing") {
				sample = map[string]string{"existingfile": "main.go", "existingdir": "."}[argument.Tag.Type]
			}
			if line = slices.Concat(line, []string{sample}); argument.IsCumulative() {
				refused(argument.Name, slices.Concat(line, []string{""})...)
			}
		}
		for _, child := range node.Children {
			walk(child, slices.Concat(line, []string{child.Name}))
		}
	}
	refused("peers", "inbox", "init", "--peers", "a,,c")
	if walk(everyRole().Parser().Model.Node, nil); tried < 300 {
		t.Errorf("only %d were tried", tried)
	}
}

func firstCommandIn(node *kong.Node) []string {
	if len(node.Children) == 0 {
		return nil
	}
	return append([]string{node.Children[0].Name}, firstCommandIn(node.Children[0])...)
}

func TestAnOptionOverridesAnEmptyVariable(t *testing.T) {
	t.Setenv("LANTERNPOST_PASSPHRASE_FILE", "")
	if got := testkit.Must(parseWords("send --passphrase-file words hello")).Send.PassphraseFile; filepath.Base(got) != "words" {
		t.Errorf("got %q", got)
	}
}

// The few that may be empty then switch a port off, or let the system choose one.
func TestNoSettingMayBeEmpty(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings.toml")
	for settings, load := range map[reflect.Type]func() error{
		reflect.TypeFor[inbox.Config]():     func() error { _, err := inbox.LoadConfig(path); return err },
		reflect.TypeFor[relayd.Config]():    func() error { _, err := relayd.Load(path); return err },
		reflect.TypeFor[authority.Config](): func() error { _, err := authority.Load(path); return err },
	} {
		for field := range settings.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if key == "" || key == "-" {
				continue
			}
			line := key + ` = ""`
			if field.Type.Kind() == reflect.Slice {
				line = key + ` = [""]`
			} else if field.Type.Kind() == reflect.Struct {
				line = "[" + key + "]\nany = \"\""
			}
			testkit.Must(0, os.WriteFile(path, []byte(line), 0o600))
			err := load()
			allowed := slices.Contains([]string{"metrics", "reporters", "move_to", "postgres", "probe_listen", "circuit_listen"}, key)
			if refused := err != nil && strings.Contains(err.Error(), "has an empty value"); refused == allowed {
				t.Errorf("%v with %s: %v", settings, line, err)
			}
		}
	}
}
