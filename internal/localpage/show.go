package localpage

import (
	"fmt"
	"os"

	"github.com/pkg/browser"
)

// Show prints a link to the page, and may open it in the browser too.
func (s *Server) Show(inBrowser bool) error {
	lead := "Paste this link into your browser."
	if inBrowser {
		lead = "Opening the page in your browser. If it does not appear, paste this link there."
		s.openBrowser()
	}
	_, err := fmt.Printf("%s It works once.\n\n    %s\n\nKeep this window open while you use the page. Press Ctrl+C here when you are done.\n", lead, s.Link())
	return err
}

// openBrowser gives the browser a file's name, since other users can read its arguments. The file is
// in the home folder, since a confined browser, such as Ubuntu's, sees neither hidden folders nor the temporary one.
func (s *Server) openBrowser() {
	warn := func(err error) {
		if err != nil {
			fmt.Fprintf(os.Stderr, "The browser did not open (%v), so use the link.\n", err)
		}
	}
	path, err := os.UserHomeDir()
	if err == nil {
		path, err = s.Launcher(path)
	}
	if warn(err); err == nil {
		browser.Stdout, browser.Stderr = nil, nil
		go func() { warn(browser.OpenURL(path)) }() // which may last as long as the browser
	}
}
