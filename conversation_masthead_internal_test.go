package lanternpost

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

func TestALetterStopsLeavingAfterAMinuteWithoutWordOnTheReporters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &line{source: source{news: new(mastheadNews), file: new(conversation.File)}}
		l.file.Newsroom.Overdue = true // so that it needs no client for the date
		l.news.accepted.Store(&l.file.Newsroom.Stamp)
		l.news.heard.Store(new(time.Now()))
		check := l.watchReporters()
		time.Sleep(59 * time.Second)
		if err := check(); err != nil {
			t.Errorf("it stops too soon: %v", err)
		}
		time.Sleep(time.Second)
		if err := check(); !errors.Is(err, message.ErrOvertaken) {
			t.Errorf("it must begin again, and gets %v", err)
		}
	})
}
