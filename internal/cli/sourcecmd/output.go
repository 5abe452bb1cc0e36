package sourcecmd

import (
	"fmt"
	"os"
	"slices"
	"unicode/utf8"

	"lanternpost"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/cli/compose"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/conversation"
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
		text += "  To save it, run `lanternpost replies --all --into FOLDER`.\n"
	} else if reply.File != nil && !reply.Withdrawn {
		text += "  To save it, run `lanternpost replies --into FOLDER`.\n"
	}
	_, err := fmt.Println(text)
	return err
}

func (inWords) lost(loss *lanternpost.Loss) error {
	advice := "Nothing that you sent is gone.\n"
	if !loss.Harmless() {
		advice = toSendAgain(loss.GoneMessages, "message") + toSendAgain(loss.GoneFiles, "file")
	}
	if loss.DoubtsOthers() {
		advice += "It cannot be checked whether the inbox has what you sent with another copy of this conversation, or in a send that did not finish. Ask the newsroom, or send again what matters.\n"
	}
	_, err := fmt.Fprintf(os.Stderr, "Warning: %v.\n%s", loss, advice)
	return err
}

// toSendAgain counts from the end where it can, since a source may no longer have the numbers that it was shown.
func toSendAgain(gone conversation.Gone, thing string) (advice string) {
	again := gone.ToSendAgain()
	which, latest := conversation.NameRuns(thing, again...), gone.Latest && slices.Equal(again, gone.Runs)
	switch {
	case latest && gone.Count() == 1:
		advice = fmt.Sprintf("Send again the last %s saved (%s).\n", thing, which)
	case latest:
		advice = fmt.Sprintf("Send again the last %s saved (%s).\n", console.Count(gone.Count(), thing), which)
	case again != nil:
		advice = fmt.Sprintf("Send again %s.\n", which)
	}
	if gone.Unfinished != nil {
		advice += fmt.Sprintf("Do not send %s separately. A send that has not finished brings that again, so repeat its very command, or let it finish if it is still running.\n", conversation.NameRuns(thing, gone.Unfinished...))
	}
	if gone.Queued != nil {
		advice += fmt.Sprintf("Do not send %s separately. The outbox still has that, so run `lanternpost open` or your app, which sends it again.\n", conversation.NameRuns(thing, gone.Queued...))
	}
	if gone.Unnumbered {
		advice += "It cannot be checked whether the inbox has the first files, if you sent any. Ask the newsroom, or send again what matters.\n"
	} else if gone.Unsure > 0 {
		advice += fmt.Sprintf("It cannot be checked whether the inbox has %s. Ask the newsroom, or send again what matters.\n", conversation.NameRuns(thing, conversation.Run{1, gone.Unsure}))
	}
	return advice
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
	f := fields{
		"messages": append([]conversation.Run{}, loss.GoneMessages.Runs...), "unsure_messages": max(loss.GoneMessages.Unsure, loss.GoneMessages.Others),
		"files": append([]conversation.Run{}, loss.GoneFiles.Runs...), "unsure_files": max(loss.GoneFiles.Unsure, loss.GoneFiles.Others),
	}
	for name, runs := range map[string][]conversation.Run{
		"unfinished_messages": loss.GoneMessages.Unfinished, "unfinished_files": loss.GoneFiles.Unfinished,
		"queued_messages": loss.GoneMessages.Queued, "queued_files": loss.GoneFiles.Queued,
	} {
		if runs != nil {
			f[name] = runs
		}
	}
	return f.print("lost")
}

// syncOutput returns once what was printed is on disk, if the output is a file.
func syncOutput() error {
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		return os.Stdout.Sync()
	}
	return nil
}
