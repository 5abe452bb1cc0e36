package inbox

import "fmt"

// presentKey once stood for whichever reply had a number.
const presentKey = "(present)"

// What earlier releases offered is refused with the step that replaces it.
var (
	errCursors = retired("reading by cursor has gone. Once, PUT consumers/NAME?skip=PLACE, with your last cursor less the old `restored`. " +
		"Then read with POST consumers/NAME/next")
	errTrims = retired("trims have gone. Acknowledge messages with \"delete\": true in POST consumers/NAME/next, " +
		"and post replies with erase=true, which deletes them once they are taken")
	errThrough = retired("`through` has gone. Delete the messages by their refs, and then the stream with messages=keep")

	errBareCursor = retired("a cursor names nothing any more. Give the message's `ref`, or for a stream's first page leave out `after`")
	errBareNumber = retired("a reply's number names nothing by itself. Give the reply's `ref`, or its number and its key")
)

func retired(step string) error { return fmt.Errorf("%w: %s", errBadRequest, step) }

func refuseWith(err error) func(*request) (any, error) {
	return func(*request) (any, error) { return nil, err }
}
