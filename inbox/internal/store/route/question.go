package route

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"
)

// A call can be held up on its way for longer than its caller waits, and a cancellation is always behind it. So a leader
// asks the calling machine just before it acts. Other calls wait for the answer, so questions and answers go aside
// from the session's lines: they wait for no window, may be lost or repeated, and take a detour early.

const (
	// aside is the header's sent in such a frame. Its received is the machine that passes it on, or else the one that is asked.
	aside = math.MaxUint64
	// A question is put again after each questionPause, by way of another machine, until questionPatience is over.
	questionPause    = 50 * time.Millisecond
	questionPatience = time.Second
)

// Confirm asks the machines that made some calls whether their callers still wait, and sets what each call's Unwanted returns.
func Confirm(ctx context.Context, calls []*Call) {
	bySession := map[*session][]*Call{}
	for _, call := range calls {
		bySession[call.session] = append(bySession[call.session], call)
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	for s, calls := range bySession {
		asking.Go(func() {
			var numbers []byte
			for _, call := range calls {
				numbers = binary.BigEndian.AppendUint64(numbers, call.number)
			}
			wanted := s.ask(ctx, numbers)
			for i, call := range calls {
				call.unwanted = i >= len(wanted) || wanted[i] == 0
			}
		})
	}
}

// Unwanted returns an error if the last Confirm did not show that the caller still waits. One that does may repeat its call.
func (c *Call) Unwanted() error {
	if c.unwanted {
		return errLost
	}
	return nil
}

// ask returns the body of the peer's kindWanted, or nil if none comes in time.
func (s *session) ask(ctx context.Context, numbers []byte) []byte {
	question, answer := item{kind: kindQuestion, call: draw(), body: numbers}, make(chan []byte, 1)
	s.questions.Store(question.call, answer)
	defer s.questions.Delete(question.call)
	for way, waited := s.place, time.Duration(0); waited < questionPatience && s.isOpen(); waited += questionPause {
		s.sendAside(way, question)
		select {
		case wanted := <-answer:
			return wanted
		case <-ctx.Done():
			return nil
		case <-time.After(questionPause):
			way = s.wayAfter(way)
		}
	}
	return nil
}

func (s *session) isOpen() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s == s.session
}

func (s *session) sendAside(way int, i item) {
	frame := withEnds(i.appendTo(header{s.name, aside, uint64(way)}.alone()), s.self, s.place)
	if way == s.self {
		way = s.place
	}
	s.send(way, Chat, frame)
}

// readAside takes in an answer, or answers a question by the way that it came.
func (s *session) readAside(way uint64, items []byte) {
	switch i, _, _ := cutItem(items); {
	case i.kind == kindQuestion && len(i.body)%8 == 0 && way < MaxMachines:
		var wanted []byte
		for number := range slices.Chunk(i.body, 8) {
			if wanted = append(wanted, 0); s.wants(binary.BigEndian.Uint64(number)) {
				wanted[len(wanted)-1] = 1
			}
		}
		s.sendAside(int(way), item{kind: kindWanted, call: i.call, body: wanted})
	case i.kind == kindWanted:
		if answer, open := s.questions.LoadAndDelete(i.call); open {
			answer.(chan []byte) <- i.body
		}
	}
}

func (s *session) wants(number uint64) bool {
	s.mu.Lock()
	call, found := s.awaited[number]
	s.mu.Unlock()
	return found && call.wanted()
}
