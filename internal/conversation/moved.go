package conversation

import (
	"io"
	"path/filepath"
	"slices"
	"strings"
)

// Attachment is a file of a send.
type Attachment struct {
	Name string
	Size int64
	Data io.ReaderAt
	// Check, unless it is nil, fails once the file holds anything else than Data did at first.
	Check func() error
	// Path tells it from the send's other files.
	Path string
	// Identity, unless it is empty, is that of no other file, nor of this one once it has changed.
	Identity string
	// Content is a digest of what it holds.
	Content string
	// Envelope, if the file is sealed, travels in its place.
	Envelope *io.SectionReader

	twinsBefore int
}

// Unchanged fails if what is being sent is no longer all of the file.
func (a Attachment) Unchanged() error {
	if a.Check == nil {
		return nil
	}
	return a.Check()
}

// PathsOf returns the Path of each.
func PathsOf(files []Attachment) (paths []string) {
	for _, file := range files {
		paths = append(paths, file.Path)
	}
	return paths
}

// PathUnder returns the path by which a send's record knows a file. Its last element stands for the name that the service sees.
func PathUnder(name, path string) string {
	if name == filepath.Base(path) {
		return path
	}
	return path + "/" + strings.ReplaceAll(name, "/", "\x00")
}

// partOf returns the digests by which a record knows a file.
func (s *Sending) partOf(file Attachment) part {
	p := part{Name: s.nameOf(file.Path), Base: s.file.baseDigest(file.Path), Content: s.nameOf("\x11" + file.Content)}
	if file.Identity != "" {
		p.Identity = s.nameOf("\x03" + filepath.Base(file.Path) + "\x00" + file.Identity)
	}
	return p
}

// anywhere returns the record's Anywhere. There is none unless each file can be told from the others.
func (s *Sending) anywhere() string {
	var identities []string
	for _, file := range s.files {
		if file.Identity == "" || slices.Contains(identities, file.Identity) {
			return ""
		}
		identities = append(identities, file.Identity)
	}
	if slices.Sort(identities); identities == nil {
		return ""
	}
	return s.file.digest("\x04" + s.textName + "\x00" + strings.Join(identities, "") + s.reporter)
}

// repeated returns the record of a dead command with this one's text, and either its paths or its very files.
// The record then has this one's paths.
func (s *Sending) repeated(c *Conversation, dead []string) *record {
	for _, id := range dead {
		if r := c.record(id); r.Command == s.head.Command {
			return r
		}
	}
	for _, id := range dead {
		if r := c.record(id); r.Anywhere != "" && r.Anywhere == s.head.Anywhere {
			r.Command = s.head.Command
			for _, file := range s.files {
				if i := slices.IndexFunc(r.Parts, func(p part) bool { return p.Identity == file.Identity }); i >= 0 {
					r.Parts[i].Name = file.Name
				}
			}
			return r
		}
	}
	return nil
}

// noteIdentities brings what the send has taken over up to date, since a file may have changed between two runs.
func (s *Sending) noteIdentities(c *Conversation) {
	if own := c.record(s.head.ID); own != nil {
		for i, p := range own.Parts {
			if p.isText() {
				continue
			}
			now := s.fileNamed(p.Name)
			own.Parts[i].Identity, own.Parts[i].Content = now.Identity, now.Content
			if now.Content != p.Content || own.Readers != s.head.Readers { // its receipt is for something else
				own.Parts[i].Number = 0
			}
		}
		own.Anywhere, own.Readers = s.head.Anywhere, s.head.Readers
	}
}

func (s *Sending) fileNamed(name string) part {
	if i := slices.IndexFunc(s.files, func(p part) bool { return p.Name == name }); i >= 0 {
		return s.files[i]
	}
	return part{}
}
