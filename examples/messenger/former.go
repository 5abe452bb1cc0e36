package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"lanternpost"
)

// finishFormer does what an earlier release has left to do in user.json, on a Stream, since each letter must go as it may have gone before.
func (u *user) finishFormer(ctx context.Context, client *lanternpost.Client, state lanternpost.StreamState) error {
	for u.State != "" {
		stream, err := client.ResumeStream(state)
		if err != nil {
			return err
		}
		err = u.finishOn(ctx, stream)
		ended := stream.Status().Problem
		if state, _ = stream.State(), stream.Close(); errors.Is(ended, lanternpost.ErrInboxLost) {
			err = warn(ended)
		}
		if err != nil && !errors.Is(ended, lanternpost.ErrForked) {
			return err
		}
	}
	return nil
}

func (u *user) finishOn(ctx context.Context, stream *lanternpost.Stream) error {
	for i, l := range u.Received {
		if l.Due == nil {
			continue
		}
		err := stream.DownloadFile(ctx, *l.Due, l.File, nil)
		if errors.Is(err, lanternpost.ErrRemoved) || errors.Is(err, lanternpost.ErrDamaged) || errors.Is(err, lanternpost.ErrInboxLost) {
			err = warn(fmt.Sprintf("%s cannot be fetched: %v", l.File, err))
		}
		if err != nil {
			return err
		}
		u.Received[i].Due = nil
	}
	for len(u.Outbox) > 0 {
		if err := deliver(ctx, stream, u.Outbox[0]); err != nil {
			return err
		}
		u.State, u.Outbox = stream.State().Export(), u.Outbox[1:]
		if err := u.store(); err != nil {
			return err
		}
	}
	u.State = ""
	return u.store()
}

func deliver(ctx context.Context, stream *lanternpost.Stream, l letter) (err error) {
	if l.File != "" {
		return stream.AttachFile(ctx, l.File, lanternpost.Attachment{Name: l.Peer + " " + filepath.Base(l.File), ResumeKey: l.Key})
	} else if l.Keyed {
		_, err = stream.SendKeyed(ctx, l.Key, []byte(l.Peer+" "+l.Text))
	} else {
		_, err = stream.Send(ctx, []byte(strings.TrimSuffix(l.Peer+"/"+l.Key, "/")+" "+l.Text))
	}
	return errors.Join(err, stream.Flush(ctx))
}
