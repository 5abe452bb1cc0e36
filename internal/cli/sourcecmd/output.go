package sourcecmd

import (
	"fmt"
	"os"
	"unicode/utf8"

	"lanternpost"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/base/program"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
)

// output tells what a source's command has achieved. Progress, advice and errors go to standard error in words.
type output interface {
	savedText(number uint64) error
	savedFile(number uint64, name string, size int64) error
	reply(reply lanternpost.Received) error
	lost(loss *lanternpost.Loss) error
}

// inWords is the output for people.
type inWords struct{}

func (inWords) savedText(number uint64) error {
	_, err := fmt.Printf("Saved: your message. It is message %d.\n", number)
	return err
}

func (inWords) savedFile(number uint64, name string, size int64) error {
	_, err := fmt.Printf("Saved: %s. It is file %d.\n", compose.ShowFile(name, size), number)
	return err
}

func (inWords) reply(reply lanternpost.Received) error {
	heading := "Reply " + reply.Code()
	if reply.Doubtful {
		heading += " (perhaps shown before)"
	}
	if reply.From != "" {
		heading += fmt.Sprintf(", signed by %s on %s", reply.From, console.ShowTime(reply.Written))
	}
	text := heading + ":\n" + console.Quote(reply.Body)
	switch {
	case reply.Rejected != nil:
		text = fmt.Sprintf("%s is not shown, since %v.\n", heading, reply.Rejected)
	case reply.Withdrawn:
		text = heading + " has been deleted at the inbox.\n"
	case reply.Unopened:
		text += fmt.Sprintf("  A sealed file of %s. Only saving it shows its name, and whether a reporter sent it.\n", console.Size(reply.File.Size))
	case reply.File != nil:
		text += compose.FileLine(reply.File.Name, reply.File.Size) + "\n"
	}
	if reply.Path != "" {
		text += "  Saved as " + inert.Line(reply.Path) + "\n"
	} else if reply.File != nil && !reply.Withdrawn && reply.Seen {
		text += "  To save it, run " + program.Command("replies --all --into FOLDER") + ".\n"
	} else if reply.File != nil && !reply.Withdrawn {
		text += "  To save it, run " + program.Command("replies --into FOLDER") + ".\n"
	}
	_, err := fmt.Println(text)
	return err
}

func (inWords) lost(loss *lanternpost.Loss) error {
	var advice string
	if loss.Messages != nil {
		advice = fmt.Sprintf("Send again %s.\n", loss.Messages.Name("message"))
	}
	if loss.Files != nil {
		advice += fmt.Sprintf("Send again %s.\n", loss.Files.Name("file"))
	}
	if loss.UncheckedMessages != nil || loss.UncheckedFiles != nil {
		advice += "Ask the newsroom whether it has what cannot be checked, or send that again too.\n"
	}
	_, err := fmt.Fprintf(os.Stderr, "Warning: %v.\n%sNothing else is gone that this copy of the conversation has seen saved, unless it is part of a letter that is not finished.\n", loss, advice)
	return err
}

// inJSON is the output for programs: an object a line, with the names that the inbox's API uses.
type inJSON struct{}

type fields map[string]any

// withText adds a string, which JSON can hold only if it is UTF-8. Any other comes in base64 too.
func (f fields) withText(name, text string) fields {
	if f[name] = text; !utf8.ValidString(text) {
		f[name+"_bytes"] = []byte(text)
	}
	return f
}

func (f fields) print(event string) error {
	f["event"] = event
	line, err := inert.JSON(f)
	if err == nil {
		_, err = fmt.Println(line)
	}
	return err
}

func attachmentFields(name string, size int64) fields {
	return fields{"size": size}.withText("name", name)
}

func (inJSON) savedText(number uint64) error { return fields{"message": number}.print("saved") }

func (inJSON) savedFile(number uint64, name string, size int64) error {
	return fields{"file": number, "attachment": attachmentFields(name, size)}.print("saved")
}

func (inJSON) reply(reply lanternpost.Received) error {
	f := fields{"id": reply.ID, "seen": reply.Seen, "withdrawn": reply.Withdrawn}
	if reply.Doubtful {
		f["doubtful"] = true
	}
	if reply.Path != "" {
		f.withText("path", reply.Path)
	}
	if reply.From != "" {
		f["from"], f["written"] = reply.From, reply.Written.UTC()
	} else if reply.Unopened {
		f["unopened"] = true
	}
	if reply.Rejected != nil {
		f["rejected"] = reply.Rejected.Error()
	} else if reply.File != nil {
		f["attachment"] = attachmentFields(reply.File.Name, reply.File.Size)
	} else if !reply.Withdrawn {
		if f["body"] = append([]byte{}, reply.Body...); utf8.Valid(reply.Body) {
			f["text"] = string(reply.Body)
		}
	}
	return f.print("reply")
}

func (inJSON) lost(loss *lanternpost.Loss) error {
	f := fields{"messages": append(lanternpost.Runs{}, loss.Messages...), "files": append(lanternpost.Runs{}, loss.Files...)}
	if loss.UncheckedMessages != nil {
		f["unchecked_messages"] = loss.UncheckedMessages
	}
	if loss.UncheckedFiles != nil {
		f["unchecked_files"] = loss.UncheckedFiles
	}
	return f.print("lost")
}
