package inbox

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/message"
)

// beginUpload returns a transfer's connection, and the frames of a file of some chunks.
func (r *rig) beginUpload(l lines, chunks int) (conn net.Conn, frames []message.Frame) {
	state := r.newState()
	state.Attachment = message.ManyFiles
	body := message.Encode(nil, int64(chunks*message.ChunkSize))
	for i := range chunks + 1 {
		piece := message.Piece{Attachment: message.AttachmentID{1}, After: message.Position{Number: uint64(i)}, Follows: i > 0, Ends: i == chunks}
		frames, body = append(frames, message.Frame{Kind: message.KindPiece, Fields: piece, Payload: body}), make([]byte, message.ChunkSize)
	}
	return r.greet(l.line(0), state), frames
}

func TestOnlyAPieceThatEndsNothingWaitsForOthers(t *testing.T) {
	onFakeTime(t, Config{}, func(r *rig, l lines) {
		const half = gatherBytes / message.ChunkSize / 2
		conn, frames := r.beginUpload(l, half+2)
		other, others := r.beginUpload(l, half+1)
		defer conn.Close()
		defer other.Close()
		go io.Copy(io.Discard, other) //nolint:errcheck // it ends with the connection
		wantAnswerAfter := func(want time.Duration, frames []message.Frame) {
			began := time.Now()
			check(message.WriteFrames(conn, frames...))
			if check(awaitFrame(conn, message.KindAnswer)); time.Since(began) != want {
				t.Errorf("%d pieces took %v, and not %v", len(frames), time.Since(began), want)
			}
		}
		wantAnswerAfter(gatherTime, frames[:2])
		check(message.WriteFrames(other, others[:half+1]...))
		wantAnswerAfter(0, frames[2:half+2])
		wantAnswerAfter(0, frames[half+2:])
	})
}

func TestATransferThatIsEndedGivesBackTheMemoryOfItsUnsavedPieces(t *testing.T) {
	onFakeTime(t, Config{}, func(r *rig, l lines) {
		conn, frames := r.beginUpload(l, 3)
		go io.Copy(io.Discard, conn) //nolint:errcheck // it ends with the connection
		check(message.WriteFrames(conn, frames[:3]...))
		synctest.Wait()
		r.eachSession(func(s *session) bool {
			s.refuse(message.Refusal{Code: message.ErrBusy}, nil)
			return true
		})
		time.Sleep(time.Minute)
		if whole := 3 * must(Config{Dir: "."}.complete()).budget().transit / 8; !r.transit.bulkIn.TryAcquire(whole) {
			t.Error("some of the uploads' memory is still lent")
		}
	})
}
