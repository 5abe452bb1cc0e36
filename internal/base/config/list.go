package config

import (
	"fmt"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"

	"lanternpost/internal/base/lazy"
)

// The TOML library forgets comments and layout, so a list in a file that people keep is changed in its text.

// tomlToken matches a comment, a string of any of the four kinds, a bare word or a sign.
var tomlToken = lazy.Regexp(`#.*|(?s:"""(?:\\.|[^\\])*?"{3,5}|'''.*?'{3,5})|"(?:\\.|[^\\"])*"|'[^']*'|[\w-]+|\S`)

type token struct {
	text       string
	start, end int
}

// value is a string's contents, or else the token itself.
func (t token) value() string {
	var decoded struct{ V string }
	if _, err := toml.Decode("v = "+t.text, &decoded); err != nil {
		return t.text
	}
	return decoded.V
}

// findList returns the brackets, strings and commas of the first list of strings called key.
func findList(text, key string) ([]token, error) {
	if _, err := toml.Decode(text, new(map[string]any)); err != nil {
		return nil, err
	}
	var tokens []token
	for _, at := range tomlToken().FindAllStringIndex(text, -1) {
		if text[at[0]] != '#' {
			tokens = append(tokens, token{text[at[0]:at[1]], at[0], at[1]})
		}
	}
	for i := 2; i < len(tokens); i++ {
		if tokens[i].text == "[" && tokens[i-1].text == "=" && strings.EqualFold(tokens[i-2].value(), key) {
			end := i + 1 + slices.IndexFunc(tokens[i+1:], func(t token) bool { return !strings.ContainsAny(t.text[:1], `"',`) })
			if tokens[end].text == "]" {
				return tokens[i : end+1], nil
			}
		}
	}
	return nil, fmt.Errorf("%s: want a list of strings", key)
}

// AddToList returns TOML text with item at the end of the first list of strings called key, in that list's layout.
func AddToList(text, key, item string) (string, error) {
	list, err := findList(text, key)
	if err != nil {
		return "", err
	}
	encoded, err := toml.Marshal(item)
	if err != nil {
		return "", err
	}
	last, closing := list[len(list)-2], list[len(list)-1]
	comma, added := ",", string(encoded)
	switch last.text {
	case "[":
		return text[:last.end] + added + text[last.end:], nil
	case ",":
		comma, added = "", added+","
	}
	closingLine := lineStart(text, closing.start)
	if closingLine <= last.end {
		return text[:last.end] + comma + " " + added + text[last.end:], nil
	}
	line, newline := text[lineStart(text, last.start):], "\n"
	if strings.HasSuffix(text[:closingLine], "\r\n") {
		newline = "\r\n"
	}
	indent := line[:len(line)-len(strings.TrimLeft(line, " \t"))]
	return text[:last.end] + comma + text[last.end:closingLine] + indent + added + newline + text[closingLine:], nil
}

// RemoveFromList returns TOML text without the unwanted items of the first list of strings called key. Every comment stays.
func RemoveFromList(text, key string, unwanted func(item string) bool) (string, error) {
	for {
		list, err := findList(text, key)
		if err != nil {
			return "", err
		}
		i := slices.IndexFunc(list, func(t token) bool { return len(t.text) > 1 && unwanted(t.value()) })
		switch {
		case i < 0:
			return text, nil
		case list[i+1].text == ",":
			text = cut(cut(text, list[i+1]), list[i])
		case list[i-1].text == ",":
			text = cut(cut(text, list[i]), list[i-1])
		default:
			text = cut(text, list[i])
		}
	}
}

// cut removes a token and the spaces that led to the next, or its line if nothing else is there.
func cut(text string, t token) string {
	start := lineStart(text, t.start)
	rest, below, _ := strings.Cut(text[t.end:], "\n")
	alone, next := strings.TrimSpace(text[start:t.start]) == "", strings.TrimSpace(rest)
	switch {
	case alone && next == "":
		return text[:start] + below
	case !alone && strings.HasPrefix(next, "#"):
		return text[:t.start] + text[t.end:]
	default:
		return text[:t.start] + strings.TrimLeft(text[t.end:], " \t")
	}
}

func lineStart(text string, at int) int { return strings.LastIndexByte(text[:at], '\n') + 1 }
