package main

import (
	"path/filepath"
	"slices"
	"strings"

	"lanternpost"
)

// queueFormer gives the conversation what an earlier release has left to send in user.json.
func (u *user) queueFormer(conversation *lanternpost.Conversation) error {
	for _, l := range u.Outbox {
		unsent := lanternpost.Letter{Key: l.Key, Text: []byte(l.Peer + " " + l.Text)}
		if l.File != "" {
			unsent.Text, unsent.Files = nil, []lanternpost.Enclosure{{Path: l.File, Name: l.Peer + " " + filepath.Base(l.File)}}
		} else if !l.Keyed {
			unsent.Text = []byte(strings.TrimSuffix(l.Peer+"/"+l.Key, "/") + " " + l.Text)
		}
		if _, err := conversation.Queue(unsent); err != nil {
			return err
		}
	}
	return u.forgetFormer()
}

// forgetFormer also drops the letters whose files are yet to be downloaded, since the conversation brings those again.
func (u *user) forgetFormer() error {
	if u.State == "" {
		return nil
	}
	u.State, u.Outbox, u.Received = "", nil, slices.DeleteFunc(u.Received, func(l letter) bool { return l.Due != nil })
	return u.store()
}
