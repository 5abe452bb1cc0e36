package page

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/conversation"
)

// savingLock is shared by the runs that are saving files in a folder.
const savingLock = "saving"

var (
	replyName           = regexp.MustCompile(`^\.?(unopened-)?reply-(\d+-[0-9a-f]{8}|[0-9a-f]{16})`) // whole or not
	unfinishedLabelName = regexp.MustCompile(`^\.\.label-[0-9a-f]+\.`)
	// managersName is that of the files in which file managers keep a folder's names and thumbnails.
	managersName = regexp.MustCompile(`(?i)^(\.DS_Store|Thumbs\.db|desktop\.ini|\.directory|\._reply-[0-9a-f]+-.*)$`)
	launcherName = regexp.MustCompile(`^page-[A-Z2-7]{26,}\.html$`)
)

// folderOf returns where the page saves the files of a conversation's replies.
func folderOf(path string) (string, error) {
	target, err := config.Target(path) // a link may lead into an encrypted volume
	return target + "-files", err
}

// Erase is [conversation.Erase], and also erases the files that the page has saved. left is their folder, if the user has put others in it.
func Erase(path string) (existed bool, left string, _ error) {
	folder, noFolder := folderOf(path) // while any link is there
	existed, err := conversation.Erase(path)
	if noFolder != nil || errors.Is(err, conversation.ErrNotConversation) {
		return existed, "", err
	} else if err = errors.Join(err, awaitSavers(folder)); config.IsMissing(folder) {
		return existed, "", err
	}
	for _, name := range []*regexp.Regexp{replyName, labelName, unfinishedLabelName, managersName} {
		err = errors.Join(err, eraseNamed(folder, name))
	}
	if others, _ := os.ReadDir(folder); len(others) > 0 { // eraseNamed has told of any failure
		return existed, folder, err
	}
	return existed, "", errors.Join(err, config.Remove(folder))
}

// awaitSavers follows the erasing of a conversation, which a running page notices within a watchStep.
func awaitSavers(folder string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	unlock, err := config.Lock(ctx, folder, savingLock)
	if errors.Is(err, context.DeadlineExceeded) {
		return errors.New("a page is still saving the replies' files: stop it, and forget again")
	} else if err != nil { // where no lock can be made, no page holds one
		return nil
	}
	unlock()
	return config.SyncDir(filepath.Dir(folder))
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
