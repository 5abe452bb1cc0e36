package library_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

const busyChild = "LANTERNPOST_TEST_BUSY_APP"

// mix is what goes each way in a round: texts, and files that they pass. A size of 0 is a text.
var mix = []int{photoSize, 0, videoSize, 10, 0, photoSize, 0}

func partOf(round string, i int) string { return fmt.Sprint(round, "-", i) }

// busyApp queues its letters while it flushes and receives. Every other file has a caption.
func busyApp(ctx context.Context, client *lanternpost.Client, address, round string) error {
	talk := testkit.Must(client.OpenConversation(lanternpost.ConversationConfig{Path: "conversation.toml", Inbox: address, OnLoss: tellUser}))
	defer talk.Close()
	var calls sync.WaitGroup
	calls.Go(func() {
		testkit.Must(0, talk.Receive(ctx, lanternpost.ReceiveOptions{Has: has, Into: "files"}, func(r lanternpost.Received) error {
			if stored, _ := has(r.ID); stored || r.Seen || r.Doubtful {
				return fmt.Errorf("%+v has come twice", r)
			}
			return config.WriteAtomic("replies/"+r.ID, fmt.Append(nil, len(testkit.Must(filepath.Glob("replies/[0-9a-f]*"))), " ", wordsOf(r)), 0o600)
		}))
	})
	for i, size := range mix {
		l := lanternpost.Letter{Key: partOf(round, i)}
		if size == 0 || i%2 == 0 {
			l.Text = []byte(l.Key)
		}
		if size > 0 {
			l.Files = []lanternpost.Enclosure{{Name: l.Key, Content: bytes.NewReader(padded(l.Key, size))}}
		}
		if testkit.Must(talk.Queue(l)); i == 2 {
			calls.Go(func() { testkit.Must(0, talk.Flush(ctx)) })
		}
	}
	defer calls.Wait()
	return talk.Flush(ctx)
}

func init() {
	if args := strings.Fields(os.Getenv(busyChild)); len(args) == 3 {
		cfg := testkit.Must(lanternpost.LoadConfig(args[0]))
		cfg.MemoryOnly = true
		ctx, client := context.Background(), testkit.Must(lanternpost.New(cfg))
		testkit.Must(0, client.WaitDirectory(ctx))
		fmt.Println()
		testkit.Must(0, busyApp(ctx, client, args[1], args[2]))
		os.Exit(0)
	}
}

func TestAKillAmongManyLettersAndRepliesLosesAndDoublesNothing(t *testing.T) {
	t.Parallel()
	a, random, kills := answer(newPost(t)), rand.New(rand.NewPCG(67, 3)), 0
	var sent, posted [2][]string // texts, and files
	var whole time.Duration
	for round := range *instants / 10 {
		for i, size := range mix {
			name, kind := partOf(fmt.Sprint(round), i), min(size, 1)
			if sent[kind], posted[kind] = append(sent[kind], name), append(posted[kind], name); size == 0 {
				a.postText(name)
			} else if a.postPadded(name, size); i%2 == 0 {
				sent[0] = append(sent[0], name)
			}
		}
		for try := 0; try < 3 && round > 0; try++ {
			if took, killed := a.runApp(busyChild, round, time.Duration(random.Float64()*float64(whole))); killed {
				kills++
			} else if try == 0 { // the machine is less busy than it was
				whole = took
			}
		}
		if took, _ := a.runApp(busyChild, round, testkit.Patience); round == 0 {
			whole = took
		}
	}

	var held [2][]string
	for _, m := range a.held()[1:] {
		if m.Attachment == nil {
			held[0] = append(held[0], string(m.Body))
		} else if held[1] = append(held[1], m.Attachment.Name); slices.Contains(sent[0], m.Attachment.Name) && !slices.Contains(held[0], m.Attachment.Name) {
			t.Errorf("%s has come before its caption", m.Attachment.Name)
		}
	}
	if fmt.Sprint(held) != fmt.Sprint(sent) || kills == 0 || a.copies() != nil {
		t.Errorf("after %d kills the inbox has %q, want %q; left: %q", kills, held, sent, a.copies())
	}
	stored := testkit.Must(filepath.Glob(a.home + "/replies/[0-9a-f]*"))
	inOrder := make([]string, len(stored))
	for _, path := range stored {
		place, words, _ := strings.Cut(string(testkit.Must(os.ReadFile(path))), " ")
		inOrder[testkit.Must(strconv.Atoi(place))] = words
	}
	for _, kind := range posted {
		if got := slices.DeleteFunc(slices.Clone(inOrder), func(name string) bool { return !slices.Contains(kind, name) }); !slices.Equal(got, kind) {
			t.Errorf("the app has %q, want %q", got, kind)
		}
	}
	a.expectTaken(slices.Repeat([]bool{true}, len(stored))...)
}
