package page

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/conversation"
	"lanternpost/internal/testkit"
)

func TestALetterThatWasNeverQueuedIsNotPromised(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice)
	v.visit(n, "Your message")
	v.Write("text", "a tip")
	defer testkit.Must(config.Lock(t.Context(), n.cfg.Conversation.Path, "update"))()
	v.Press("send")
	testkit.Eventually(t, "the server has all of it", func() bool { return n.copies() != nil })
	testkit.Eventually(t, "its requests are cut", func() bool { v.MustEval(`() => stop()`); return v.Shows("body", "lost touch") })
	v.Sees("may never be sent")
	if v.Shows("body", "Lanternpost sends it when") {
		t.Error("it promises to send the letter")
	}
}

func TestAFileThatChangesOnItsWayToTheProgramIsRefused(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice)
	path := filepath.Join(t.TempDir(), "ledger")
	testkit.Must(0, os.WriteFile(path, testkit.Random(digestPiece+1), 0o600))
	v.visit(n, "Your message")
	v.MustElement("#picker").MustSetFiles(path)
	v.Sees("ledger")
	v.MustEval(`() => { // the next upload has another end, as if it had been written meanwhile
		const {send} = XMLHttpRequest.prototype;
		XMLHttpRequest.prototype.send = function (body) {
			if (body instanceof FormData) {
				body.set("file", new Blob([body.get("file").slice(0, -16), "a different tail"]), "file");
				XMLHttpRequest.prototype.send = send;
			}
			send.call(this, body);
		};
	}`)
	v.Press("send")
	v.Sees("changed while")
	if n.server.board.since(0).Entries != nil {
		t.Fatal("it is queued")
	}
	v.Press("send")
	n.await("the unchanged file is taken", func(v view) bool { return len(v.Entries) == 1 && v.Entries[0].Files[0].Size == digestPiece+1 })
}

func TestADigestDoesNotDependOnHowTheFileIsRead(t *testing.T) {
	for _, size := range []int{0, 1, digestPiece, 2*digestPiece + 1} {
		content := testkit.Random(size)
		var whole, pieces digest
		whole.add(content)
		for rest := bytes.NewBuffer(content); rest.Len() > 0; {
			pieces.add(rest.Next(4096))
		}
		if whole.sum() != pieces.sum() || size == 0 && whole.sum() != hex.EncodeToString(make([]byte, 32)) {
			t.Errorf("%d bytes have %s and %s", size, whole.sum(), pieces.sum())
		}
	}
}

func TestThePageSaysThatASuspendedRunHoldsItUp(t *testing.T) {
	t.Parallel()
	v, n := newVisitor(t), begun(t, alice)
	n.server.stopPatience = time.Second
	resume := testkit.Must(n.server.opened.TakeTurn(t.Context(), conversation.OutboxJob))
	letter := n.call(202, "POST /api/letters?wait=false", textLetter("a tip"))
	v.visit(n, "a tip")
	v.Sees("Another Lanternpost program")
	if status, answer := n.request("DELETE /api/letters/"+letter.Letter, nil); status != 500 || !strings.Contains(string(answer), "not stopped") {
		t.Errorf("stopping gives %d %s", status, answer)
	}
	resume()
	n.awaitStatuses("saved")
	n.await("the wait is over", func(v view) bool { return v.Awaits == "" })
}
