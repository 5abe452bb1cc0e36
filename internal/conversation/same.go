package conversation

import (
	"fmt"

	"lanternpost/internal/seal"
)

// Under one key, two files are the same if they have the same name and content, and as many twins before them in their letters.
// Nothing else counts: not a path, the order, the letter's other files, or whether it was sent or queued.
// The inbox knows an unsealed repeat by that rule, through its resume key, and a reporter a sealed one, through its label.

// twins counts the files of one letter, by their names and then by the digests of their content.
type twins map[string]map[string]int

// add returns how many of that name and content came before.
func (t twins) add(name, content string) int {
	if t[name] == nil {
		t[name] = map[string]int{}
	}
	t[name][content]++
	return t[name][content] - 1
}

func (c *Conversation) textLabel(key string) seal.Label {
	return seal.Label{Tag: c.digest("\x0c" + key)}
}

// fileLabel leaves out the content, which a reporter compares itself.
func (c *Conversation) fileLabel(key, name string, twinsBefore int) seal.Label {
	return seal.Label{Tag: c.digest(fmt.Sprintf("\x0d%d %s", twinsBefore+1, key)), IsFile: true, Name: []byte(name)}
}

// firstResumeKey returns that of a file under the source's key. base stands for its name.
func (s *Sending) firstResumeKey(base string, file Attachment) string {
	if file.twinsBefore > 0 {
		return s.nameOf(fmt.Sprintf("\x0a%s%s%d", base, file.Content, file.twinsBefore))
	}
	return s.nameOf("\x0a" + base + file.Content)
}
