package main

import (
	"strings"

	"lanternpost"
)

// carryOnFormer gives a conversation the stream and the outbox that an earlier release has left in user.json.
func (u *user) carryOnFormer(config *lanternpost.ConversationConfig) (err error) {
	if u.State == "" {
		return nil
	}
	for _, l := range u.Outbox { // each as it may have gone before
		switch letter := l.addressed(); {
		case l.File != "":
			config.Unsent = append(config.Unsent, lanternpost.Unsent{Key: l.Key, File: &letter.Files[0]})
		case l.Keyed:
			config.Unsent = append(config.Unsent, lanternpost.Unsent{Key: l.Key, Text: letter.Text})
		default:
			config.Unsent = append(config.Unsent, lanternpost.Unsent{Text: []byte(strings.TrimSuffix(l.Peer+"/"+l.Key, "/") + " " + l.Text)})
		}
	}
	config.From, err = lanternpost.ParseStreamState(u.State)
	return err
}

func (u *user) forgetFormer() error {
	if u.State == "" {
		return nil
	}
	u.State, u.Outbox = "", nil
	return u.store()
}
