package message

import "slices"

// maxFetched is how many of its last downloads a source remembers.
const maxFetched = 12

// noteFetched remembers a file that the application has whole, in case a restore makes the inbox forget that.
// It keeps the reply's series and not its hash, whose end is in the names of saved files.
func (h *History) noteFetched(file Series) {
	h.fetched = pushed(slices.DeleteFunc(h.fetched.items(), func(old Series) bool { return old == file }), file, maxFetched)
}

// LearnFetched takes in the downloads that only another copy of the state remembers, as its latest.
func (h *History) LearnFetched(other History) {
	known, theirs := h.fetched.items(), other.fetched.items()
	if len(known) > 0 { // those before its own last are either known or too old
		theirs = theirs[slices.Index(theirs, known[len(known)-1])+1:]
	}
	for _, file := range theirs {
		if !slices.Contains(known, file) {
			h.noteFetched(file)
		}
	}
}
