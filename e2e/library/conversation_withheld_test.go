package library_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// recordLosses returns all that OnLoss is told from now on.
func (p *post) recordLosses() *[]string {
	var told []string
	p.cfg.OnLoss = func(loss *lanternpost.Loss) error {
		told = append(told, fmt.Sprint(loss.Messages, loss.Files))
		return nil
	}
	return &told
}

func TestWhatALossLeftOutIsToldOnceItsLetterIsCancelled(t *testing.T) {
	t.Parallel()
	p, ctx := newPost(t), testkit.Context(t)
	restore := p.restorer()
	told := p.recordLosses()
	p.crashAtReceipt("tip", "resent")
	restore()
	talk := p.open()
	if testkit.Must(0, meetLoss(ctx, talk)); *told != nil {
		t.Fatalf("it was told %v", *told)
	}
	testkit.Must(talk.Cancel(ctx, testkit.Must(talk.Outbox())[0].ID))
	p.flushAndExpect(talk, "resent")
	if testkit.Must(0, meetLoss(ctx, talk)); fmt.Sprint(*told) != "[[[1 1]] []]" {
		t.Errorf("it was told %v", *told)
	}
}

func TestWhatALossLeftOutIsToldOnceItsSendHasFailed(t *testing.T) {
	t.Parallel()
	p, ctx, receipts := newPost(t), testkit.Context(t), 0
	restore := p.restorer()
	told := p.recordLosses()
	p.cfg.OnSaved = func(lanternpost.Saved) error {
		if receipts++; receipts == 2 {
			restore()
		} else if receipts == 3 { // the text's second
			return errCrash
		}
		return nil
	}
	if err := p.open().Send(ctx, p.onDisk("tip", 1, 20<<20), nil); !errors.Is(err, errCrash) {
		t.Fatal(err)
	}
	failing := p.cfg
	failing.OnLoss = tellUser
	if err := meetLoss(ctx, testkit.Must(p.client.OpenConversation(failing))); !errors.As(err, new(*lanternpost.Loss)) {
		t.Errorf("OnLoss has failed, and the call gave %v", err)
	}
	for range 2 {
		if testkit.Must(0, meetLoss(ctx, p.open())); fmt.Sprint(*told) != "[[] [[1 1]]]" {
			t.Errorf("it was told %v", *told)
		}
	}
}

func TestALossLeavesOutALetterThatIsGivenAgain(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		ctx, restore := testkit.Context(t), p.restorer()
		told, queued, sent := p.recordLosses(), p.onDisk("queued", 1), p.onDisk("sent", 2)
		p.queueAndFlush(queued, sent, letter("", "lost"))
		restore()
		testkit.Must(p.open().Queue(queued))
		testkit.Must(0, errors.Join(p.open().Send(ctx, sent, nil), p.open().Flush(ctx), meetLoss(ctx, p.open())))
		if fmt.Sprint(*told) != "[[[3 3]] []]" || len(p.held()) != 4 {
			t.Errorf("it was told %v, and the inbox has %d parts", *told, len(p.held()))
		}
	})
}

func TestALossLeavesOutAFileWhoseReceiptAKillHasLost(t *testing.T) {
	t.Parallel()
	p, ctx := newPost(t), testkit.Context(t)
	restore := p.restorer()
	told := p.recordLosses()
	testkit.Must(p.open().Queue(letter("", "", "file")))
	killed := t.TempDir()
	testkit.Must(0, errors.Join(os.CopyFS(killed, os.DirFS(p.home)), p.open().Flush(ctx)))
	p.home, p.cfg.Path = killed, filepath.Join(killed, "conversation.toml")
	testkit.Must(0, meetLoss(ctx, p.open())) // which learns of the file
	restore()
	if p.flushAndExpect(p.open(), "file"); *told != nil {
		t.Errorf("it was told %v", *told)
	}
}
