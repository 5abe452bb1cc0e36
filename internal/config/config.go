// Package config reads and writes the TOML files of every daemon, and the
// quantities with units that appear in them.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/BurntSushi/toml"
)

// maxFileBytes bounds a configuration or key file.
const maxFileBytes = 1 << 20

// Read decodes the TOML file at path into v. Fields that the file leaves out
// keep their values, so set defaults first. An unknown key is an error.
func Read(path string, v any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	if err := Parse(text, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Parse is Read for a file's contents.
func Parse(text string, v any) error {
	meta, err := toml.Decode(text, v)
	if err != nil {
		return errors.New(strings.TrimPrefix(err.Error(), "toml: "))
	}
	var unknown []string
	for _, key := range meta.Undecoded() {
		unknown = append(unknown, fmt.Sprintf("%q", key.String()))
	}
	if len(unknown) > 0 {
		return fmt.Errorf("unknown key %s", strings.Join(unknown, ", "))
	}
	return nil
}

// ReadText returns a small UTF-8 file, without its byte-order mark.
func ReadText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	switch {
	case err != nil:
		return "", err
	case len(data) > maxFileBytes:
		return "", fmt.Errorf("%s: larger than %s, so not a configuration or key file", path, Size(maxFileBytes))
	case !utf8.Valid(data) || bytes.IndexByte(data, 0) >= 0:
		return "", fmt.Errorf("%s: not UTF-8 text; save it as UTF-8", path)
	}
	return strings.TrimPrefix(string(data), "\uFEFF"), nil
}

// Write saves v as TOML, atomically and readable by its owner alone.
func Write(path string, v any) error {
	var text bytes.Buffer
	encoder := toml.NewEncoder(&text)
	encoder.Indent = ""
	if err := encoder.Encode(v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return WriteAtomic(path, text.Bytes(), 0o600)
}

// Resolve returns name, which the configuration file at configPath gave, as a
// path from that file's folder. Absolute and empty names stay as they are.
func Resolve(configPath, name string) string {
	if name == "" || filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(filepath.Dir(configPath), name)
}
