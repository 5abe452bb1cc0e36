package library_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// Letters under one key draw their files from a few names and contents, so they are full of namesakes and twins.
func TestAFileUnderOneKeyArrivesOnceHoweverItIsGiven(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("sealed ", seed), func(t *testing.T) {
			t.Parallel()
			p := newSealedPost(t)
			p.expectTips(alice, p.giveAtRandom(seed)...)
		})
		t.Run(fmt.Sprint("unsealed ", seed), func(t *testing.T) {
			t.Parallel()
			p := newPost(t)
			want, got := p.giveAtRandom(seed), []string{}
			for _, m := range p.held() {
				got = append(got, fmt.Sprint(m.Attachment.Name, " ", m.Attachment.Size))
			}
			if strings.Join(got, ",") != strings.Join(want, ",") {
				t.Errorf("the inbox has %q, want %q", got, want)
			}
		})
	}
}

// giveAtRandom returns the name and size of each file that no earlier letter had as often.
func (p *post) giveAtRandom(seed uint64) (fresh []string) {
	random, talk, ctx, most := rand.New(rand.NewPCG(seed, 0)), p.open(), testkit.Context(p.t), map[string]int{}
	for range 8 {
		tip, queued, count := lanternpost.Letter{Key: "key"}, random.IntN(3) > 0, map[string]int{}
		for range 1 + random.IntN(6) {
			content := make([]byte, 1+random.IntN(3))
			file := lanternpost.Enclosure{Name: []string{"a", "a", ""}[random.IntN(3)], Content: bytes.NewBuffer(content)}
			if !queued || random.IntN(3) == 0 {
				file = lanternpost.Enclosure{Name: "a", Path: filepath.Join(p.t.TempDir(), []string{"a", "b"}[random.IntN(2)])}
				testkit.Must(0, os.WriteFile(file.Path, content, 0o600))
			}
			shown := fmt.Sprint(file.Name, " ", len(content))
			if count[shown]++; count[shown] > most[shown] {
				most[shown], fresh = count[shown], append(fresh, shown)
			}
			tip.Files = append(tip.Files, file)
		}
		if queued {
			testkit.Must(talk.Queue(tip))
			testkit.Must(0, talk.Flush(ctx))
		} else {
			testkit.Must(0, talk.Send(ctx, tip, nil))
		}
	}
	if p.copies() != nil {
		p.t.Errorf("the letters have left %q", p.copies())
	}
	return fresh
}
