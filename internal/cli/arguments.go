package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

// exactArguments replaces the parser's readers of strings, which pass each through JSON and so
// change every byte that is not UTF-8. Paths, and fields of type "bytes", are taken as given.
// Any other text may end up in TOML or JSON, so it is refused unless it is UTF-8.
var exactArguments = []kong.Option{
	kong.KindMapper(reflect.String, stringMapper(onlyUTF8)),
	kong.NamedMapper("bytes", stringMapper(func(text string) (string, error) { return text, nil })),
	kong.NamedMapper("path", stringMapper(absolutePath)),
	kong.NamedMapper("existingfile", existingPath(false)),
	kong.NamedMapper("existingdir", existingPath(true)),
}

// stringMapper fills a string, a pointer to one or a list of them with what it makes of each argument.
type stringMapper func(argument string) (string, error)

// Decode implements kong.Mapper.
func (convert stringMapper) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	for more := true; more; more = target.Kind() == reflect.Slice && ctx.Value.Flag == nil && ctx.Scan.Peek().IsValue() {
		token, err := ctx.Scan.PopValue("string")
		if err != nil {
			return err
		}
		text, err := convert(token.String())
		if err != nil {
			return err
		}
		switch target.Kind() {
		case reflect.Slice:
			target.Set(reflect.Append(target, reflect.ValueOf(text)))
		case reflect.Pointer:
			target.Set(reflect.ValueOf(&text))
		default:
			target.SetString(text)
		}
	}
	return nil
}

// onlyUTF8 does not show the text, which may hold a password.
func onlyUTF8(text string) (string, error) {
	if !utf8.ValidString(text) {
		return "", errors.New("it is not UTF-8 text; set your terminal to UTF-8")
	}
	return text, nil
}

// absolutePath names the file that the system would open. That takes following links
// before each "..", which filepath.Abs would only strike out with the name before it.
func absolutePath(path string) (string, error) {
	if path == "-" {
		return path, nil
	}
	parts := strings.Split(filepath.ToSlash(path), "/")
	if !slices.Contains(parts, "..") || parts[0] == "~" || filepath.Separator != '/' {
		return kong.ExpandPath(path), nil
	}
	if !filepath.IsAbs(path) {
		here, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = here + "/" + path
	}
	end := strings.LastIndex(path+"/", "/../") + len("/..")
	folder, err := filepath.EvalSymlinks(path[:end])
	return filepath.Join(folder, path[end:]), err
}

func existingPath(wantFolder bool) stringMapper {
	return func(argument string) (string, error) {
		path, err := absolutePath(argument)
		if err != nil {
			return "", err
		}
		switch info, err := os.Stat(path); {
		case err != nil:
			return "", err
		case info.IsDir() && !wantFolder:
			return "", fmt.Errorf("%q is a folder, not a file", path)
		case !info.IsDir() && wantFolder:
			return "", fmt.Errorf("%q is a file, not a folder", path)
		}
		return path, nil
	}
}
