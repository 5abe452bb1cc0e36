package page

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
)

var labelName = regexp.MustCompile(`^\.label-\d+$`)

// label is what only the download of a reply's file tells, and the inbox may then delete.
type label struct {
	Reply   uint64    `json:"reply"`
	ID      string    `json:"id"`
	File    string    `json:"file"` // in the folder
	Name    string    `json:"name"`
	Size    int64     `json:"size"`
	From    string    `json:"from,omitzero"`
	Written time.Time `json:"written,omitzero"`
}

// labels keeps each saved file's beside it, under a key of the conversation.
type labels struct {
	folder string
	cipher cipher.AEAD
}

func newLabels(folder string, secret crypt.Secret) (labels, error) {
	key := secret.Derive("lanternpost page labels")
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return labels{}, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return labels{folder, aead}, err
}

func (ls labels) pathOf(reply uint64) string {
	return filepath.Join(ls.folder, fmt.Sprint(".label-", reply))
}

// write takes a reply whose file has just been saved.
func (ls labels) write(reply lanternpost.Received) error {
	l := label{reply.Number, reply.ID, filepath.Base(reply.Path), reply.File.Name, reply.File.Size, reply.From, reply.Written.UTC()}
	text, err := json.Marshal(l, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		return err
	}
	return config.WriteSecret(ls.pathOf(l.Reply), ls.cipher.Seal(nil, nil, text, nil))
}

// read finds no label that is damaged or another conversation's, nor one whose file has gone.
func (ls labels) read(path string) (l label, found bool) {
	sealed, _ := config.ReadFile(path)
	text, _ := ls.cipher.Open(nil, nil, sealed, nil) // what does not open does not parse
	found = json.Unmarshal(text, &l) == nil && !config.IsMissing(filepath.Join(ls.folder, l.File))
	return l, found
}

func (ls labels) of(reply lanternpost.Received) (l label, found bool) {
	l, found = ls.read(ls.pathOf(reply.Number))
	return l, found && (l.ID == reply.ID || reply.ID == "") // the inbox forgets the IDs of deleted replies
}

func (ls labels) all() (all []label) {
	files, _ := os.ReadDir(ls.folder) // which only saving makes
	for _, file := range files {
		if !labelName.MatchString(file.Name()) {
			continue
		} else if l, found := ls.read(filepath.Join(ls.folder, file.Name())); found {
			all = append(all, l)
		}
	}
	slices.SortFunc(all, func(a, b label) int { return cmp.Compare(a.Reply, b.Reply) })
	return all
}

func (ls labels) entryOf(l label, status string) entry {
	return entry{Reply: l.Reply, Status: status, From: l.From, Written: l.Written, Files: []file{{Name: l.Name, Size: l.Size, Path: filepath.Join(ls.folder, l.File)}}}
}
