package library_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

var instants = flag.Int("instants", 40, "at how many instants TestTheManualsTenLinesSurviveAKill kills them")

const tenLinesChild = "LANTERNPOST_TEST_TEN_LINES"

// tenLines is the start of docs/library.md.
func tenLines(ctx context.Context, client *lanternpost.Client, address, key string, text []byte, files []lanternpost.Enclosure) error {
	talk, err := client.OpenConversation(lanternpost.ConversationConfig{
		Path: "conversation.toml", Inbox: address, OnLoss: tellUser})
	if err != nil {
		return err
	}
	defer talk.Close()
	if _, err := talk.Queue(lanternpost.Letter{Key: key, Text: text, Files: files}); err != nil {
		return err
	}
	return errors.Join(talk.Flush(ctx), talk.Receive(ctx, lanternpost.ReceiveOptions{Has: has, Into: "files"}, store))
}

func tellUser(loss *lanternpost.Loss) error { return fmt.Errorf("there was no restore: %w", loss) }

func store(reply lanternpost.Received) error {
	if stored, _ := has(reply.ID); stored || reply.Seen || reply.Doubtful {
		return fmt.Errorf("reply %s has come twice", reply.ID)
	}
	return config.WriteAtomic("replies/"+reply.ID, append(reply.Body, reply.Path...), 0o600)
}

func has(id string) (bool, error) { return !config.IsMissing("replies/" + id), nil }

// The test binary stands in for the app. It prints a byte as it comes to the ten lines.
func init() {
	if args := strings.Fields(os.Getenv(tenLinesChild)); len(args) == 3 {
		cfg := testkit.Must(lanternpost.LoadConfig(args[0]))
		cfg.MemoryOnly = true
		ctx, client := context.Background(), testkit.Must(lanternpost.New(cfg))
		testkit.Must(0, client.WaitDirectory(ctx))
		fmt.Println()
		testkit.Must(0, tenLines(ctx, client, args[1], args[2], []byte("offshore "+args[2]), []lanternpost.Enclosure{{Path: "../offshore.pdf"}}))
		os.Exit(0)
	}
}

// runApp starts the app that a variable names. It returns how long that ran, and whether it was killed at the limit.
func (p *post) runApp(variable string, key int, limit time.Duration) (_ time.Duration, killed bool) {
	var said bytes.Buffer
	app := exec.CommandContext(p.t.Context(), testkit.Must(os.Executable()))
	app.Dir, app.Stderr = p.home, &said
	app.Env = append(os.Environ(), fmt.Sprint(variable, "=", sharedNetwork(p.t).NetworkFile, " ", p.cfg.Inbox, " ", key))
	output := testkit.Must(app.StdoutPipe())
	testkit.Must(0, app.Start())
	_, _ = output.Read(make([]byte, 1))
	began := time.Now()
	kill := time.AfterFunc(limit, func() { _ = app.Process.Kill() })
	err := app.Wait()
	if kill.Stop(); said.Len() > 0 || err != nil && limit == testkit.Patience {
		p.t.Fatalf("%v: %s", err, &said)
	}
	return time.Since(began), err != nil
}

func TestTheManualsTenLinesSurviveAKill(t *testing.T) {
	t.Parallel()
	manual := strings.Split(string(testkit.Must(os.ReadFile("../../docs/library.md"))), "```")[1][len("go"):]
	if own := string(testkit.Must(os.ReadFile("conversation_kill_test.go"))); strings.Count(manual, "\n") != 11 || !strings.Contains(strings.ReplaceAll(own, "\n\t", "\n"), "{"+manual+"}") {
		t.Errorf("the manual begins with other lines:%s", manual)
	}
	p, random, kills := newPost(t), rand.New(rand.NewPCG(1, 2)), 0
	var sent, replied [][]byte
	var whole time.Duration // of a run that does everything
	for round := range *instants + 2 {
		content := testkit.Random(1 + random.IntN(200_000))
		sent = append(sent, fmt.Append(nil, "offshore ", round), content)
		testkit.Must(0, os.WriteFile(filepath.Join(p.home, "../offshore.pdf"), content, 0o600))
		if round > 0 {
			replied = append(replied, fmt.Append(nil, "answer ", round), content)
			testkit.Must(p.Reply(t.Context(), p.id(), replied[len(replied)-2], ""))
			testkit.Must(p.ReplyFile(t.Context(), p.id(), inbox.Attachment{Name: "form", Size: int64(len(content))}, bytes.NewReader(content), ""))
		}
		limits := []time.Duration{whole * time.Duration(round-2) / time.Duration(*instants), time.Duration(random.Float64() * float64(whole) / 2)}
		if round < 2 { // the first makes the file, and the second is timed
			limits = [][]time.Duration{{time.Millisecond / 2, time.Millisecond, 2 * time.Millisecond, 4 * time.Millisecond}, nil}[round]
		}
		for i, limit := range limits {
			if took, killed := p.runApp(tenLinesChild, round, limit); killed {
				kills++
			} else if i == 0 { // the machine is less busy than it was
				whole = took
			}
			p.expectNoTrace("offshore")
		}
		if took, _ := p.runApp(tenLinesChild, round, testkit.Patience); round == 1 {
			whole = took
		}
	}
	t.Logf("%d runs were killed, and a whole one takes %v", kills, whole)

	held := p.held()
	if len(held) != len(sent) || kills == 0 || p.copies() != nil {
		t.Fatalf("after %d kills the inbox has %d of %d, and these are left: %q", kills, len(held), len(sent), p.copies())
	}
	for i, m := range held {
		if m.Attachment != nil {
			file := testkit.Must(p.OpenAttachment(t.Context(), m.Ref))
			m.Body, _ = testkit.Must(io.ReadAll(file)), file.Close()
		}
		if !bytes.Equal(m.Body, sent[i]) {
			t.Errorf("item %d is not what was sent", i)
		}
	}
	for i, want := range replied {
		posted := testkit.Must(p.Replies(t.Context(), p.id(), uint64(i), 1))[0]
		got := testkit.Must(os.ReadFile(fmt.Sprint(p.home, "/replies/", posted.ID)))
		if i%2 == 1 {
			got = testkit.Must(os.ReadFile(filepath.Join(p.home, string(got))))
		}
		if !bytes.Equal(got, want) || !posted.Taken {
			t.Errorf("reply %d is not what was posted, or is not taken", i+1)
		}
	}
	if stored := testkit.Must(filepath.Glob(p.home + "/replies/[0-9a-f]*")); len(stored) != len(replied) {
		t.Errorf("%d replies came under %d IDs", len(replied), len(stored))
	}
	for _, pattern := range []string{"/.*", "/files/.*", "/files/*.part"} {
		if stray := testkit.Must(filepath.Glob(p.home + pattern)); stray != nil {
			t.Errorf("the kills have left %q", stray)
		}
	}
}
