package main

import (
	"path/filepath"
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

func (u *user) forgetFormer() error {
	if u.State == "" {
		return nil
	}
	u.State, u.Outbox = "", nil
	return u.store()
}
