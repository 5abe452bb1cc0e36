package sourcecmd

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"lanternpost/internal/cli"
)

// bridgesName allows for a desktop that hides extensions, and for a second download. Rich text is
// found only to be refused, since passing over it would connect directly.
var bridgesName = regexp.MustCompile(`(?i)^bridges?( ?\(\d+\))?(\.txt|\.rtf)*$`)

// FromDesktop returns the command that a source means by dropping an invitation on the program, or by
// starting it with invitation.txt beside it. For any other arguments it returns nil.
func FromDesktop(arguments []string) []string {
	executable, err := os.Executable()
	if err != nil {
		return nil
	}
	return fromDesktop(filepath.Dir(executable), arguments)
}

func fromDesktop(programFolder string, arguments []string) []string {
	if len(arguments) == 0 && os.Getenv("LANTERNPOST_INVITATION") == "" {
		arguments = []string{filepath.Join(programFolder, "invitation.txt")}
	}
	if len(arguments) != 1 {
		return nil
	}
	invitation := arguments[0]
	if mayBeCommand := strings.HasPrefix(invitation, "-") || !strings.ContainsAny(invitation, `./\`); mayBeCommand || !cli.Exists(invitation) {
		return nil
	}
	command, folder := []string{"open", invitation}, filepath.Dir(invitation)
	// A desktop starts programs in any folder, and the source must find its conversation again.
	if os.Getenv("LANTERNPOST_CONVERSATION") == "" {
		command = append(command, "--conversation", filepath.Join(folder, "conversation.toml"))
	}
	// It gives them no flags either.
	if list := findBridges(folder, programFolder); list != "" && os.Getenv("LANTERNPOST_BRIDGE_FILE") == "" {
		command = append(command, "--bridge-file", list)
	}
	return command
}

// findBridges returns the path of the first list of bridges in some folders, or "".
func findBridges(folders ...string) string {
	for _, folder := range folders {
		files, _ := os.ReadDir(folder) // one that cannot be listed is not where its user keeps files
		for _, file := range files {
			if !file.IsDir() && bridgesName.MatchString(file.Name()) {
				return filepath.Join(folder, file.Name())
			}
		}
	}
	return ""
}
