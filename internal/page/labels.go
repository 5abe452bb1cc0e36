package page

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/crypt"
)

// labelName ends in the reply's ID, or for an earlier release in its number.
var labelName = regexp.MustCompile(`^\.label-[0-9a-f]+$`)

// label is what only the download of a reply's file tells, and the inbox may then delete.
type label struct {
	Order   int64     `json:"reply"` // when it was written, or for an earlier release the reply's number
	ID      string    `json:"id"`
	File    string    `json:"file"` // in the folder
	Name    string    `json:"name"`
	Size    int64     `json:"size"`
	From    string    `json:"from,omitzero"`
	Written time.Time `json:"written,omitzero"`
}

// labels keeps each saved file's beside it, under a key of the conversation.
type labels struct {
	folder   string
	cipher   cipher.AEAD
	numbered map[string]string // the paths of an earlier release's, by ID
}

func newLabels(folder string, secret crypt.Secret) (labels, error) {
	key := secret.Derive("lanternpost page labels")
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return labels{}, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		return labels{}, err
	}
	ls := labels{folder, aead, map[string]string{}}
	for _, path := range ls.paths() {
		if l, found := ls.read(path); found && path != ls.pathOf(l.ID) {
			ls.numbered[l.ID] = path
		}
	}
	return ls, nil
}

func (ls labels) pathOf(id string) string {
	return cmp.Or(ls.numbered[id], filepath.Join(ls.folder, ".label-"+id))
}

// write takes a reply whose file has just been saved.
func (ls labels) write(reply lanternpost.Received) error {
	l := label{time.Now().UnixNano(), reply.ID, filepath.Base(reply.Path), reply.File.Name, reply.File.Size, reply.From, reply.Written.UTC()}
	text, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return config.WriteSecret(ls.pathOf(l.ID), ls.cipher.Seal(nil, nil, text, nil))
}

// read finds no label that is damaged or another conversation's, nor one whose file has gone.
func (ls labels) read(path string) (l label, found bool) {
	sealed, _ := config.ReadFile(path)
	text, _ := ls.cipher.Open(nil, nil, sealed, nil) // what does not open does not parse
	found = json.Unmarshal(text, &l) == nil && !config.IsMissing(filepath.Join(ls.folder, l.File))
	return l, found
}

func (ls labels) of(id string) (l label, found bool) { return ls.read(ls.pathOf(id)) }

func (ls labels) paths() (paths []string) {
	if ls.folder == "" { // as with a codename
		return nil
	}
	files, _ := os.ReadDir(ls.folder) // which only saving makes
	for _, file := range files {
		if labelName.MatchString(file.Name()) {
			paths = append(paths, filepath.Join(ls.folder, file.Name()))
		}
	}
	return paths
}

func (ls labels) all() (all []label) {
	for _, path := range ls.paths() {
		if l, found := ls.read(path); found {
			all = append(all, l)
		}
	}
	slices.SortFunc(all, func(a, b label) int { return cmp.Compare(a.Order, b.Order) })
	return all
}

func (ls labels) entryOf(l label, status string) entry {
	return entry{Reply: l.ID, Status: status, From: l.From, Written: l.Written, Files: []file{{Name: l.Name, Size: l.Size, Path: filepath.Join(ls.folder, l.File)}}}
}
