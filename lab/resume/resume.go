// Package resume lets the lab's sources outlive their processes without a Conversation's syncs, by storing a Stream's state themselves.
package resume

import (
	"lanternpost"
	"lanternpost/internal/message"
	"lanternpost/internal/rig"
)

// State returns the point that a stream has reached. It works after Close too.
func State(stream *lanternpost.Stream) message.State { return rig.Inner(stream).State() }

// Stream carries a stream on from a state, as if that had been stored. Send again, in order, each message after its Saved.
func Stream(client *lanternpost.Client, state message.State) (*lanternpost.Stream, error) {
	return With(client, rig.Resumption{State: state})
}

// With is Stream with all the options.
func With(client *lanternpost.Client, from rig.Resumption) (_ *lanternpost.Stream, err error) {
	if from.State, err = message.ParseState(from.State.Text()); err != nil {
		return nil, err
	}
	stream, err := rig.Resume(client, from)
	return stream.(*lanternpost.Stream), err
}
