package page

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"lanternpost/internal/base/config"
	"lanternpost/internal/conversation"
)

var (
	replyName    = regexp.MustCompile(`^\.?(unopened-)?reply-\d+-[0-9a-f]{8}`) // whole or not
	launcherName = regexp.MustCompile(`^page-[A-Z2-7]{26,}\.html$`)
)

// folderOf returns where the page saves the files of a conversation's replies.
func folderOf(path string) (string, error) {
	target, err := config.Target(path) // a link may lead into an encrypted volume
	return target + "-files", err
}

// Erase is [conversation.Erase], and also erases the files that the page has saved. It fails if the user has put others in their folder.
func Erase(path string) (existed bool, _ error) {
	folder, noFolder := folderOf(path) // while any link is there
	existed, err := conversation.Erase(path)
	if noFolder != nil || errors.Is(err, conversation.ErrNotConversation) {
		return existed, err
	}
	left := eraseNamed(folder, replyName)
	if left == nil {
		if left = os.Remove(folder); errors.Is(left, fs.ErrNotExist) {
			left = nil
		}
	}
	return existed, errors.Join(err, left)
}

// EraseLaunchers erases each [Server.Launcher] that a killed program has left in a folder.
func EraseLaunchers(folder string) error { return eraseNamed(folder, launcherName) }

func eraseNamed(folder string, name *regexp.Regexp) error {
	files, err := os.ReadDir(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if file.Type().IsRegular() && name.MatchString(file.Name()) {
			err = errors.Join(err, config.Erase(filepath.Join(folder, file.Name())))
		}
	}
	return err
}
