package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// crowd runs commands of one conversation at once, and records what they print.
type crowd struct {
	*restorable
	running sync.WaitGroup

	mu     sync.Mutex
	saved  []savedPart
	losses []event
}

type savedPart struct {
	content       string
	message, file uint64
}

// insist runs a command again after each loss, as its error advises.
func (c *crowd) insist(text string, args ...string) {
	c.running.Go(func() {
		for lost := true; lost; {
			var said bytes.Buffer
			command := c.command(append(args, "--json")...)
			command.Stderr = &said
			out, err := command.Output()
			if c.note(text, out); err != nil && !strings.Contains(said.String(), "has lost") {
				c.Errorf("%q: %v: %s", args, err, &said)
				return
			}
			lost = err != nil
		}
	})
}

func (c *crowd) note(text string, out []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for line := range bytes.Lines(out) {
		switch e := (event{}); {
		case json.Unmarshal(line, &e) != nil:
			c.Errorf("a line is %s", line)
		case e.Event == "lost":
			c.losses = append(c.losses, e)
		case e.Event == "saved" && e.Message != 0:
			c.saved = append(c.saved, savedPart{text, e.Message, 0})
		case e.Event == "saved":
			c.saved = append(c.saved, savedPart{e.Attachment.Name, 0, e.File})
		}
	}
}

func (c *crowd) send(name string, files int) {
	args := []string{"send", "text-" + name, "--key", name}
	for i := range files {
		args = append(args, "--file", fmt.Sprint("file-", name, "-", i))
		c.write(args[len(args)-1], []byte(name))
	}
	c.insist(args[1], args...)
}

func (c *crowd) wasTold(part savedPart) bool {
	return slices.ContainsFunc(c.losses, func(e event) bool {
		return e.Messages.Has(part.message) || e.Files.Has(part.file)
	})
}

func TestCommandsAtOnceTellOfEveryLossByItsNumber(t *testing.T) {
	t.Parallel()
	c, random := &crowd{restorable: newRestorable(t)}, rand.New(rand.NewPCG(1, 2))
	pause := func() { time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond) }
	for round := range 4 {
		c.backUp()
		c.send(fmt.Sprint(round, "-lost"), 1)
		c.running.Wait()
		for i := range 4 {
			c.send(fmt.Sprint(round, "-", i), 4)
		}
		c.insist("", "replies")
		pause()
		c.restore()
		c.running.Wait()
		c.insist("", "replies")
		c.running.Wait()

		held := strings.Fields(c.held())
		for _, part := range c.saved {
			if !slices.Contains(held, part.content) && !c.wasTold(part) {
				t.Errorf("%+v is gone, and the losses were %+v", part, c.losses)
			}
		}
		if slices.Sort(held); len(slices.Compact(slices.Clone(held))) != len(held) {
			t.Errorf("the inbox has something twice: %q", held)
		}
	}
}
