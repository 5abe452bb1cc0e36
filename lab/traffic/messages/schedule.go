// Package messages plays streams through the client package's message API, as a careful
// application would, and keeps a journal of all that it sends and is told.
package messages

import (
	"time"

	"lanternpost/internal/message"
	"lanternpost/lab/scenario"
)

// FrameBytes is what a run adds to each message and reply, to say what it is.
const FrameBytes = 24

// Stream is one stream's schedule. Its messages are numbered from 1.
type Stream struct {
	scenario.Stream
	Messages []Message
	// FileBytes, if set, is the median size of files that are attached one after another, until the last message.
	FileBytes int
	// Keyed gives each message a key.
	Keyed bool
}

// Message is a send, or one part of a send that is too large for one message.
type Message struct {
	At, ReplyAfter    time.Duration
	Bytes, ReplyBytes int32
	Reply             uint32 // the reply's place among the stream's, from 1; 0 if it has none
	// Payload is the whole send's size with its reply's, on its last part, and else -1.
	Payload int64
	Small   bool
}

// Schedule returns the streams of one client host.
func Schedule(s *scenario.Scenario, client int) []Stream {
	var streams []Stream
	place := map[int]int{}
	for i, stream := range s.Streams {
		if stream.Client == client {
			place[i] = len(streams)
			streams = append(streams, Stream{Stream: stream})
		}
	}
	for _, send := range s.Sends {
		if i, ours := place[send.Stream]; ours {
			streams[i].Messages = appendParts(streams[i].Messages, send)
		}
	}
	for _, stream := range streams {
		var replies uint32
		for i := range stream.Messages {
			if m := &stream.Messages[i]; m.ReplyBytes > 0 {
				replies++
				m.Reply = replies
			}
		}
	}
	return streams
}

func appendParts(messages []Message, send scenario.Send) []Message {
	const most = message.MaxSize - FrameBytes
	for bytes, reply := send.Bytes, send.ReplyBytes; ; {
		part := Message{At: send.At, ReplyAfter: send.ReplyAfter, Bytes: int32(min(bytes, most)), Payload: -1, Small: send.Small()}
		bytes -= int(part.Bytes)
		if bytes == 0 {
			part.ReplyBytes = int32(min(reply, most))
			reply -= int(part.ReplyBytes)
		}
		if bytes+reply == 0 {
			part.Payload = int64(send.Payload())
			return append(messages, part)
		}
		messages = append(messages, part)
	}
}
