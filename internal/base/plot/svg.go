package plot

import (
	"fmt"
	"html"
	"os"
	"strings"
)

const chartWidth, chartHeight = 480, 310

// WriteSVG puts the charts in one SVG file, two to a row.
func WriteSVG(path string, charts []Chart) error {
	var b strings.Builder
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`+"\n",
		2*chartWidth, (len(charts)+1)/2*chartHeight)
	b.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for i, c := range charts {
		figure, err := c.HTML()
		if err != nil {
			return err
		}
		_, drawing, _ := strings.Cut(string(figure), "<svg ")
		drawing, _, _ = strings.Cut(drawing, "</svg>")
		fmt.Fprintf(&b, `<g transform="translate(%d %d)"><text x="48" y="20">%s</text><svg y="28" width="464" height="236" %s</svg>`,
			i%2*chartWidth, i/2*chartHeight, html.EscapeString(c.Title), drawing)
		for k, line := range c.Lines {
			fmt.Fprintf(&b, `<text x="%d" y="284" fill="%s">%s</text>`, 48+100*k, Colour(k), html.EscapeString(line.Name))
		}
		b.WriteString("</g>\n")
	}
	b.WriteString("</svg>\n")
	return os.WriteFile(path, []byte(b.String()), 0o644)
}
