package relayd

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"text/template"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/program"
	"lanternpost/internal/directory/network"
)

//go:embed relay.toml.tmpl
var configTemplate string

// Init writes a commented configuration file at path, a copy of the network file
// beside it, and an identity. It keeps an identity that is already there, as
// after a restore, and replaces no file.
func Init(path string, cfg Config) (keys.ID, error) {
	if err := cfg.validate(); err != nil {
		return keys.ID{}, err
	}
	if _, err := os.Stat(path); err == nil {
		return keys.ID{}, fmt.Errorf("%s: %w; edit it, or name another with --config", path, fs.ErrExist)
	}
	if err := copyNetwork(cfg.Network, config.Resolve(path, Defaults().Network)); err != nil {
		return keys.ID{}, err
	}
	text, err := render(cfg)
	if err != nil {
		return keys.ID{}, err
	}
	cfg.StateDir = config.Resolve(path, cfg.StateDir)
	identity, err := LoadOrCreateKey(IdentityPath(cfg))
	if err != nil {
		return keys.ID{}, err
	}
	return identity.ID(), config.WriteNew(path, text, 0o644)
}

func copyNetwork(from, to string) error {
	file, err := network.Read(from)
	if err != nil {
		return err
	}
	existing, err := network.Load(to)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return file.Save(to)
	case err == nil && !slices.Equal(existing, file.Authorities):
		return fmt.Errorf("%s exists and describes another network than %s", to, from)
	}
	return err
}

func render(cfg Config) ([]byte, error) {
	quote := func(v interface{ MarshalText() ([]byte, error) }) (string, error) {
		text, err := v.MarshalText()
		return strconv.Quote(string(text)), err
	}
	parsed := template.Must(template.New("").Funcs(template.FuncMap{"quote": quote, "command": program.Command}).Parse(configTemplate))
	var text bytes.Buffer
	err := parsed.Execute(&text, cfg)
	return text.Bytes(), err
}

// LoadOrCreateKey makes a key only where there is no file, never in place of one
// that it cannot read.
func LoadOrCreateKey(path string) (*keys.Identity, error) {
	identity, err := keys.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		identity = keys.Generate()
		err = identity.Save(path)
	}
	return identity, err
}
