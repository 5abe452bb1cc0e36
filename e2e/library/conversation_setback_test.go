package library_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func TestAnOldCopyIsToldOnceThatTheInboxWentBackAndToWhen(t *testing.T) {
	t.Parallel()
	p, ctx, began := newPost(t), testkit.Context(t), time.Now()
	var told []string
	p.cfg.OnNotice = func(words string) {
		if strings.Contains(words, "went back") {
			told = append(told, words)
		}
	}
	testkit.Must(0, p.sendFor(p.open(), "", "one"))
	restore, old := p.restorer(), testkit.Must(os.ReadFile(p.cfg.Path))
	testkit.Must(0, p.sendFor(p.open(), "", "two"))
	restore()
	testkit.Must(0, meetLoss(ctx, p.open()))
	p.cfg.Path += "new"
	for _, text := range []string{"first", "second"} {
		testkit.Must(0, p.sendFor(p.open(), "", text))
	}
	if told != nil {
		t.Fatalf("a copy that has heard of its loss, or a new conversation, is told %q", told)
	}
	testkit.Must(0, os.WriteFile(p.cfg.Path, old, 0o600))
	testkit.Must(0, p.sendFor(p.open(), "", "three"))
	if testkit.Must(0, meetLoss(ctx, p.open())); len(told) != 1 {
		t.Fatalf("it is told %q", told)
	}
	date := regexp.MustCompile(`from about (.*? UTC)`).FindStringSubmatch(told[0])
	if date == nil {
		t.Fatal(told[0])
	} else if to := testkit.Must(time.Parse("2006-01-02 15:04 MST", date[1])); to.After(time.Now()) || to.Before(began.Add(-time.Hour)) {
		t.Error(told[0])
	}
}
