package page

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"

	"github.com/go-json-experiment/json/jsontext"

	"lanternpost"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

// mostJSON has room for the longest text and names, with every byte escaped.
const mostJSON = 32 << 20

var errMalformed = errors.New("malformed request")

// malformed does not wrap its cause, so that no reader takes a request that is cut short for the end of a file.
func malformed(format string, args ...any) error {
	return fmt.Errorf("%s%.0w", fmt.Sprintf(format, args...), errMalformed)
}

func decode(body io.Reader, into any) error {
	text, err := io.ReadAll(io.LimitReader(body, mostJSON))
	if len(text) == mostJSON {
		return lanternpost.ErrTooLarge
	} else if err == nil { // encoding/json would replace bad UTF-8, and drop one of two members with the same name
		err = new(jsontext.Value(bytes.Clone(text))).Format()
	}
	if decoder := json.NewDecoder(bytes.NewReader(text)); err == nil {
		decoder.DisallowUnknownFields()
		err = decoder.Decode(into)
	}
	if err != nil {
		return malformed("%v", err)
	}
	return nil
}

// upload is a letter whose files are read straight from its request, in order.
type upload struct {
	lanternpost.Letter
	body    io.Reader
	parts   *multipart.Reader // or nil
	files   []file            // with the bytes read so far
	digests []string          // that they must have, or nil
}

// readUpload takes a letter's JSON, alone or as the first part of a form whose other parts are its files.
func readUpload(contentType string, body io.Reader) (_ *upload, err error) {
	u := &upload{body: body}
	if kind, parameters, _ := mime.ParseMediaType(contentType); kind == "multipart/form-data" {
		u.parts = multipart.NewReader(bufio.NewReaderSize(body, 64<<10), parameters["boundary"])
		if body, err = u.parts.NextPart(); err != nil {
			return nil, malformed("the form has no letter: %v", err)
		}
	}
	var head struct {
		Key     string   `json:"key"`
		Text    string   `json:"text"`
		For     string   `json:"for"`
		Files   []string `json:"files"`
		Digests []string `json:"digests"`
	}
	switch err := decode(body, &head); {
	case err != nil:
		return nil, err
	case head.Key == "":
		return nil, malformed("a letter needs a random key, so that a repeated call cannot double it")
	case len(head.Text)+len(head.Files) == 0 || len(head.Files) > conversation.MaxFiles:
		return nil, malformed("a letter needs a text or a file, and takes at most %d files", conversation.MaxFiles)
	case head.Digests != nil && len(head.Digests) != len(head.Files):
		return nil, malformed("a letter has a digest for each of its files, or for none")
	case len(head.Files) > 0 && u.parts == nil:
		return nil, malformed("a letter with files must be multipart/form-data")
	}
	u.Letter = lanternpost.Letter{Key: head.Key, Text: []byte(head.Text), For: head.For}
	u.digests = head.Digests
	for i, name := range head.Files {
		if len(name) > message.MaxNameSize {
			return nil, malformed("the name of file %d is longer than %d bytes, so give it a shorter one", i+1, message.MaxNameSize)
		}
		u.files = append(u.files, file{Name: name})
		u.Files = append(u.Files, lanternpost.Enclosure{Name: name, Content: &uploadedFile{upload: u, index: i}})
	}
	if u.parts != nil && u.files == nil {
		err = u.checkEnd()
	}
	return u, err
}

// drain reads whatever follows the letter.
func (u *upload) drain() { _, _ = io.Copy(io.Discard, u.body) }

func (u *upload) checkEnd() error {
	if _, err := u.parts.NextPart(); err != io.EOF { // a form that is cut short wraps it
		return malformed("the form does not end after the files that its letter names")
	}
	return nil
}

// uploadedFile ends well only if it is whole, and the last one only if the form is.
type uploadedFile struct {
	upload *upload
	index  int
	part   *multipart.Part
	digest digest
	err    error
}

func (f *uploadedFile) Read(p []byte) (n int, _ error) {
	if f.err == nil {
		n, f.err = f.read(p)
		f.upload.files[f.index].Size += int64(n)
	}
	return n, f.err
}

func (f *uploadedFile) read(p []byte) (n int, err error) {
	if f.part == nil {
		if f.part, err = f.upload.parts.NextPart(); err != nil {
			return 0, malformed("the form lacks file %d: %v", f.index+1, err)
		}
	}
	if n, err = f.part.Read(p); err != nil && !errors.Is(err, io.EOF) {
		return n, malformed("file %d is cut short: %v", f.index+1, err)
	}
	if wanted := f.upload.digests; wanted != nil {
		if f.digest.add(p[:n]); err != nil && f.digest.sum() != wanted[f.index] {
			return n, malformed("file %d changed while it was being read, so nothing was sent: wait until nothing is writing to it, and add it again", f.index+1)
		}
	}
	if err != nil && f.index == len(f.upload.files)-1 {
		if err := f.upload.checkEnd(); err != nil {
			return n, err
		}
	}
	return n, err
}
