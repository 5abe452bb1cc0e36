package message

import "context"

// Memo is what a source that stores nothing can leave at its inbox for a while. It travels as the hash of the first
// piece of an upload that never ends, so no service is given it, and it goes as a paused upload does.
type Memo Hash

// ReadMemo returns the one under a key, or zero.
func (s *Stream) ReadMemo(ctx context.Context, key string) (Memo, error) {
	answer, err := s.memoSteps(ctx, &step{upload: s.memoUpload(key)})
	return Memo(answer.Held.Hash), err
}

// WriteMemo replaces the one under a key, or for zero erases it. An inbox that gives no prints can do neither.
func (s *Stream) WriteMemo(ctx context.Context, key string, memo Memo) error {
	anew, u := s.memoUpload(key), s.memoUpload(key)
	anew.name = Salt(anew.id) // see ask
	steps := []*step{{upload: anew}}
	if memo != (Memo{}) {
		steps = append(steps, &step{upload: u, position: Position{1, Hash(memo)}, body: Encode(nil, u.Size)})
	}
	_, err := s.memoSteps(ctx, steps...)
	return err
}

func (s *Stream) memoUpload(key string) *upload {
	return &upload{Attachment: Attachment{Size: 1}, id: s.State().Secret.attachmentID(key)}
}

// memoSteps returns the answer to the last.
func (s *Stream) memoSteps(ctx context.Context, steps ...*step) (_ Answer, err error) {
	j, err := s.startJob(ctx, false, 0, true)
	if err != nil {
		return Answer{}, err
	}
	defer func() { j.close(err) }()
	err = j.add(steps...)
	for i := 0; i < len(steps) && err == nil; i++ {
		_, err = j.take(ctx, steps[i])
	}
	if err != nil {
		return Answer{}, err
	}
	return steps[len(steps)-1].answer, nil
}
