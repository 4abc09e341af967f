// Package docs embeds the pages of the manual that the command line prints.
package docs

import (
	_ "embed" // The pages are embedded files.
)

// Refusals is the page with one section for each reason of a refusal.
//
//go:embed refusals.md
var Refusals string
