package page

import (
	"testing"

	"lanternpost"
)

func TestAReplyInUTF16IsListedAsText(t *testing.T) {
	const body = "\xff\xfe\x14\x04\x30\x04"
	if e := entryOf(lanternpost.Received{Body: []byte(body)}); e.Text != "Да" || string(e.Body) != body {
		t.Errorf("its text is %q, and its body %q", e.Text, e.Body)
	}
}
