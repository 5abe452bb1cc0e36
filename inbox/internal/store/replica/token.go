package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lanternpost/inbox/internal/store/replica/core"
	"lanternpost/inbox/internal/store/replica/raftlog"
)

// tokenFile is in memory, so no restore or power cut can leave an old one. A nil one keeps nothing.
type tokenFile struct {
	file  *os.File
	saved savedToken
}

type savedToken struct {
	ID      core.ID
	Token   raftlog.Token
	Passes  [2]core.Passes
	Uptimes [2]core.Uptimes
}

// openToken returns the zero token unless the file has one of this ID.
func openToken(dir string, group int, id core.ID) (_ *tokenFile, none savedToken, _ error) {
	if dir == "" {
		return nil, none, nil
	} else if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, none, err
	} else if err := checkVolatile(dir); err != nil {
		return nil, none, fmt.Errorf("the folder for tokens, %s: %w", dir, err)
	}
	file, err := os.OpenFile(filepath.Join(dir, fmt.Sprint("group-", group)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, none, err
	}
	var saved savedToken
	// An earlier release's file is shorter, and the rest is then zero.
	if file.Truncate(int64(binary.Size(saved))) != nil || binary.Read(file, binary.BigEndian, &saved) != nil || saved.ID != id {
		saved = savedToken{ID: id}
	}
	return &tokenFile{file, saved}, saved, nil
}

var errLasting = errors.New("it is not on a tmpfs, so it could be restored together with an old disk")

func (t *tokenFile) save(change func(*savedToken)) error {
	if t == nil {
		return nil
	}
	change(&t.saved)
	encoded, _ := binary.Append(nil, binary.BigEndian, &t.saved) // its size is fixed
	_, err := t.file.WriteAt(encoded, 0)
	return err
}

func (t *tokenFile) close() error {
	if t == nil {
		return nil
	}
	return t.file.Close()
}
