package onion

// Each build message has a place for what later releases add: a length, and that many bytes, which a
// reader skips. It also ignores flags that it does not know. The consensus turns an addition on for
// all clients together, so that within a network the size of a build still says nothing.

// additionsSize is what the place takes in this release, which adds nothing.
const additionsSize = 1

func appendAdditions(b []byte) []byte { return append(b, 0) }

// skipAdditions returns what follows the additions at b[at], if that is at least so many bytes.
func skipAdditions(b []byte, at, least int) (rest []byte, ok bool) {
	if len(b) <= at || len(b) < at+1+int(b[at])+least {
		return nil, false
	}
	return b[at+1+int(b[at]):], true
}
