package cli

import (
	"errors"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

var errEmpty = errors.New("it is empty, as from an unset variable: give it a value, or leave it out")

// refuseEmptyValues applies to every option, argument and environment variable, since an empty one would pass for
// one that was left out, and so could switch a protection off. Only a field with the tag mayBeEmpty is exempt.
func refuseEmptyValues(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		if value, ok := node.(*kong.Value); ok && !value.IsBool() && !value.Tag.Has("mayBeEmpty") {
			value.Mapper = nonEmpty{value.Mapper}
		}
		return next(nil)
	})
}

type nonEmpty struct{ kong.Mapper }

// Decode implements kong.Mapper. A list may take several words, or one with commas.
func (m nonEmpty) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	words := slices.Clone(ctx.Scan.PeekAll())
	err := m.Mapper.Decode(ctx, target)
	for _, word := range words[:max(0, len(words)-ctx.Scan.Len())] {
		items := []string{word.String()}
		if v := ctx.Value; v.IsSlice() && v.Flag != nil && v.Tag.Type == "" && v.Tag.Sep != -1 {
			items = strings.Split(word.String(), string(v.Tag.Sep))
		}
		if slices.ContainsFunc(items, func(item string) bool { return strings.TrimSpace(item) == "" }) {
			return errEmpty
		}
	}
	return err
}

// BeforeReset lets an option stand in for its environment variable, whatever that holds.
func (*grammar) BeforeReset(line *kong.Context) error {
	for _, step := range line.Path {
		if step.Flag != nil {
			step.Flag.Tag.Envs = nil
		} else if step.Positional != nil {
			step.Positional.Tag.Envs = nil
		}
	}
	return nil
}
