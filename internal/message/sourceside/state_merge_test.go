package sourceside

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"lanternpost/internal/message"
)

func fileReply(number int) Reply {
	at := message.Position{Number: uint64(number)}
	binary.BigEndian.PutUint64(at.Hash[message.HashSize-8:], at.Number)
	return Reply{Position: at, File: &File{Reply: at}}
}

// afterReceiving returns the state of a stream that has gone on to the inbox's reply last.
func afterReceiving(s State, last int) State {
	for number := int(s.Taken.Number) + 1; number <= last; number++ {
		s.Taken, s.received = fileReply(number).Position, s.received+1
		s.recent.add(message.ReplyItem(message.ItemReply, message.Position{Number: s.received, Hash: s.Taken.Hash}), s.checkpoint())
	}
	return s
}

// afterDownloading returns the state once the files of the replies first to last have ended, in no order.
func afterDownloading(s State, first, last int) State {
	for _, i := range rand.New(rand.NewPCG(1, uint64(last))).Perm(last - first + 1) {
		s.Marks = message.SetOf(message.Mark{}.Next())
		s.noteTransfer(message.ReplyItem(message.ItemDownload, fileReply(first+i).Position), message.AttachmentID{})
	}
	return s
}

func mustApply(t *testing.T, stored *State, before, after State) {
	t.Helper()
	if err := stored.Apply(before, after); err != nil {
		t.Fatal(err)
	}
}

// After a restore, a saved file must be confirmed by the stream, or else be offered to the application again.
func TestNoSavedFileIsPassedOverUnconfirmed(t *testing.T) {
	for name, save := range map[string]func(t *testing.T, files int) State{
		"a batch that stops short": func(t *testing.T, files int) (stored State) {
			latest := afterReceiving(State{}, 1000)
			mustApply(t, &stored, State{}, afterReceiving(State{}, files))
			mustApply(t, &stored, latest, afterDownloading(latest, 1, files))
			return stored
		},
		"a second reading": func(_ *testing.T, files int) State {
			stored := afterReceiving(State{Past: Past{received: 500}}, files) // an earlier loss has parted the numbers
			stored.LearnRewound(stored, afterDownloading(afterReceiving(stored.Rewound(), files), 1, files))
			return stored
		},
		"a second reading, file by file": func(_ *testing.T, files int) State {
			stored := afterReceiving(State{}, files)
			again := stored.Rewound()
			for number := 1; number <= files; number++ {
				again = afterDownloading(afterReceiving(again, number), number, number)
			}
			stored.LearnRewound(stored, again)
			return stored
		},
		"another reader that stores later": func(t *testing.T, files int) State {
			other := afterReceiving(State{}, 20)
			stored := afterDownloading(other, 1, 20)
			mustApply(t, &stored, State{}, other)
			return afterDownloading(stored, 21, files)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, files := range []int{20, 89, 100, 113, 121, 137, 150, 250} {
				stored := save(t, files)
				stored.pass(&finding{})
				for number := 1; number <= files; number++ {
					if next := stored.judge(fileReply(number)); next.repeat && !next.downloaded {
						t.Fatalf("file %d of %d is dropped unconfirmed", number, files)
					} else if !next.repeat && files <= groupSize {
						t.Fatalf("file %d of only %d is offered again", number, files)
					}
				}
			}
		})
	}
}

func TestALongRunOfDownloadsLeavesAnotherReadersReplyListed(t *testing.T) {
	before := afterReceiving(State{}, 5*groupSize)
	stored := afterReceiving(before, 5*groupSize+1)
	mustApply(t, &stored, before, afterDownloading(before, 1, message.MaxRecent+1))
	if stored.pass(&finding{}); !stored.judge(fileReply(5*groupSize + 1)).repeat {
		t.Error("the newest reply is offered again")
	}
}
