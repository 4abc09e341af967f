package outbox

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"github.com/pgland/pgland/model"
)

// maxSlackLineLength keeps a block within Slack's 3,000 characters, even if each character is escaped.
const maxSlackLineLength = 180

var slackEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// slackMessage has users' text only in blocks of the type plain_text, in which Slack interprets no markup
// and no mention. Text has none, because Slack and the compatible services that ignore blocks interpret it.
type slackMessage struct {
	Text   string       `json:"text"`
	Blocks []slackBlock `json:"blocks"`
}

type slackBlock struct {
	Type string    `json:"type"`
	Text slackText `json:"text"`
}

type slackText struct {
	Type string `json:"type"`
	Text string `json:"text"`
	// Emoji is false in plain text, so that ":x:" stays as it is. Other text must lack it.
	Emoji *bool `json:"emoji,omitempty"`
}

func buildSlackMessage(notification model.Notification) slackMessage {
	name := notification.ProposalID
	if notification.URL != "" {
		name = fmt.Sprintf("<%s|%s>", slackEscaper.Replace(notification.URL), name)
	}
	summary := "pgland: proposal " + name + " " + describeEvent(notification)

	submitter := notification.Submitter
	if notification.ActsFor != "" {
		submitter += " for " + notification.ActsFor
	}
	lines := []string{"Title: " + cmp.Or(notification.Title, "none"), "Submitted by " + submitter}
	if notification.Approval != nil {
		lines = append(lines, "Needs approval by "+notification.Approval.DescribeMissingApprovers())
	}
	for index, line := range lines {
		lines[index] = escapeSlackLine(line)
	}
	return slackMessage{Text: summary, Blocks: []slackBlock{
		{Type: "section", Text: slackText{Type: "mrkdwn", Text: summary}},
		{Type: "section", Text: slackText{Type: "plain_text", Text: strings.Join(lines, "\n"), Emoji: new(false)}},
	}}
}

func describeEvent(notification model.Notification) string {
	switch {
	case notification.Event == model.EventAwaitingApproval:
		return "is waiting for approval."
	case notification.Event == model.EventLanded:
		return "has landed."
	case notification.Event == model.EventEffectInDoubt:
		return "has an effect in doubt. See `pgland effects list --state in_doubt`."
	case notification.LandedPartCount > 0:
		return fmt.Sprintf("was refused (`%s`). It is a series, and its landed parts stay: %d.", notification.Reason, notification.LandedPartCount)
	}
	return fmt.Sprintf("was refused (`%s`).", notification.Reason)
}

// escapeSlackLine also replaces line breaks, and invisible or direction-changing characters.
func escapeSlackLine(line string) string {
	characters := []rune(line)
	if len(characters) > maxSlackLineLength {
		characters = append(characters[:maxSlackLineLength], '…')
	}
	for index, character := range characters {
		if !unicode.IsGraphic(character) {
			characters[index] = unicode.ReplacementChar
		}
	}
	return slackEscaper.Replace(string(characters))
}
