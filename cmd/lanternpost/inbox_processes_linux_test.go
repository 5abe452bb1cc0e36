package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
	"lanternpost/lab/resume"
)

// inboxProcess is one `inbox run` of several.
type inboxProcess struct {
	*exec.Cmd
	place, api string
	env        []string
}

func (p *inboxProcess) start(n newsroom) {
	p.Cmd = n.command("inbox", "run", "--own-address", p.place, "--api", p.api)
	p.Env = append(p.Env, p.env...)
	n.check(p.Start())
	n.Cleanup(func() { _, _ = p.Process.Kill(), p.Wait() })
}

var connectionsGauge = regexp.MustCompile(`\nlanternpost_inbox_connections (\d+)`)

func (p *inboxProcess) connections(token string) int {
	request := testkit.Must(http.NewRequest(http.MethodGet, "http://"+p.api+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return -1
	}
	defer response.Body.Close()
	return testkit.Must(strconv.Atoi(connectionsGauge.FindStringSubmatch(string(testkit.Must(io.ReadAll(response.Body))))[1]))
}

type echoService interface {
	Next(context.Context, string, inbox.Step) ([]inbox.Message, error)
	ReplyAll(context.Context, []inbox.Outgoing) ([]inbox.Sent, error)
}

// echo answers each message with its text, and checks that each stream's come once and in order.
func echo(ctx context.Context, t *testing.T, service echoService) {
	last := map[inbox.StreamID]uint64{}
	for step := (inbox.Step{Wait: time.Hour}); ctx.Err() == nil; {
		page, err := service.Next(ctx, "echo", step)
		if err != nil {
			continue
		}
		step.Ack = inbox.Refs(page)
		var replies []inbox.Outgoing
		for _, m := range page {
			if last[m.Stream]++; string(m.Body) != fmt.Sprint(last[m.Stream]) {
				t.Errorf("the service read %s where %d was due", m.Body, last[m.Stream])
			}
			replies = append(replies, inbox.Outgoing{Stream: m.Stream, Body: m.Body, Key: string(m.Body)})
		}
		for failed := true; failed && ctx.Err() == nil; {
			results, err := service.ReplyAll(ctx, replies)
			failed = err != nil || slices.ContainsFunc(results, func(sent inbox.Sent) bool { return sent.Err != nil })
		}
	}
}

// exchange sends a stream's next message, and waits for its echo.
func exchange(ctx context.Context, t *testing.T, stream *lanternpost.Stream) {
	text := fmt.Sprint(resume.State(stream).Saved.Number + 1)
	delivery := testkit.Must(stream.Send(ctx, []byte(text)))
	if reply, err := stream.Receive(ctx); err != nil || delivery.Wait(ctx) != nil || string(reply.Body) != text {
		t.Errorf("the echo of %s was %q, %v", text, reply.Body, err)
	}
}
