package folder

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"

	"lanternpost/internal/message"
)

// Leftover is a part of a reply's file, or an envelope that has not been opened.
type Leftover struct {
	Print      message.Print // the end of the reply's ID
	IsEnvelope bool
	final      string // its path once it is whole
}

// Leftovers lists those in a folder. It omits an earlier release's, whose names have too little of the ID to show whose they are.
func Leftovers(path string) (leftovers []Leftover, _ error) {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		final, isPart := strings.CutSuffix(entry.Name(), partSuffix)
		match := savedName.FindStringSubmatch(entry.Name())
		if match == nil || match[3] != "" || !entry.Type().IsRegular() {
			continue
		}
		if isEnvelope := final == "unopened-"+match[2]+"-sealed"; isEnvelope || isPart && match[1] == "" {
			print, _ := hex.DecodeString(strings.TrimPrefix(match[2], "reply-")) // savedName has checked it
			leftovers = append(leftovers, Leftover{message.Print(print), isEnvelope, filepath.Join(path, final)})
		}
	}
	return leftovers, err
}

// Finish returns the path of the whole file, or else removes the part.
func (l Leftover) Finish() (path string, _ error) {
	if err := finishIfWhole(l.final); err != nil {
		return "", err
	} else if isFile(l.final) {
		return l.final, nil
	}
	return "", dropPart(l.final)
}
