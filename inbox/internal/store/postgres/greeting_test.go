//go:build unix

package postgres

import (
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
	"lanternpost/lab/pgtest"
)

func TestOnlyACommitAfterASilenceGreetsEvenIfItsNewsIsLost(t *testing.T) {
	t.Parallel()
	server, heard := pgtest.Start(t), make(chan string, 10)
	db := open(t, server)
	go open(t, server).Listen(t.Context(), func(item []byte) { heard <- string(item) })
	want := func(item string) {
		t.Helper()
		testkit.Eventually(t, "an item", func() bool { return len(heard) > 0 })
		if got := <-heard; got != item {
			t.Fatalf("heard %q, want %q", got, item)
		}
	}
	commit := func(news []byte) error {
		return writeWithin(t, time.Minute, db, kv.Changes{Writes: []kv.Pair{row(1, 1)}, News: [][]byte{news}, Greeting: []byte("hello")})
	}
	want("")
	began := time.Now()
	testkit.Must(0, commit([]byte("first")))
	testkit.Must(0, commit([]byte("second")))
	prompt := time.Since(began) < 3*time.Second
	want("hello")
	want("first")
	for <-heard != "second" {
		if prompt {
			t.Error("a process that had just been heard greeted again")
		}
	}
	time.Sleep(3 * time.Second)
	if commit(make([]byte, 2*kv.MaxNews)) == nil {
		t.Fatal("the server took news of any length")
	}
	want("hello")
}
