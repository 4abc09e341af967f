package outbox

import (
	"html"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/model"
)

func TestUsersTextStaysTextInSlack(t *testing.T) {
	t.Parallel()
	fragments := rapid.OneOf(rapid.SampledFrom([]string{"<!channel>", "@here", "<https://example.com|a>", "*b*", "&amp;", "\n", "\u202e", strings.Repeat("&", 200)}), rapid.String())
	texts := rapid.Map(rapid.SliceOf(fragments), func(parts []string) string { return strings.Join(parts, "") })
	rapid.Check(t, func(r *rapid.T) {
		message := buildSlackMessage(model.Notification{
			Event: model.EventAwaitingApproval, ProposalID: "id", URL: "https://pgland.example.com/proposals/id",
			Title: texts.Draw(r, "title"), Submitter: texts.Draw(r, "submitter"), ActsFor: texts.Draw(r, "person"),
			Approval: &model.Approval{UnmetRequirements: []model.UnmetRequirement{{Group: texts.Draw(r, "group")}}},
		})
		require.Equal(r, "pgland: proposal <https://pgland.example.com/proposals/id|id> is waiting for approval.", message.Text)
		require.Equal(r, message.Text, message.Blocks[0].Text.Text)
		details := message.Blocks[1].Text
		require.Equal(r, "plain_text", details.Type)
		require.False(r, strings.ContainsAny(details.Text, "<>\u202e"))
		require.Equal(r, 2, strings.Count(details.Text, "\n"))
		require.LessOrEqual(r, utf8.RuneCountInString(details.Text), 3000)
	})
	assert.Equal(t, "a <b> &amp; c", html.UnescapeString(escapeSlackLine("a <b> &amp; c")))
}

func TestInvalidChannelIsNamed(t *testing.T) {
	t.Parallel()
	const url = "https://hooks.example.com/a"
	for message, channel := range map[string]Channel{
		`type "smtp"`:            {Type: TypeSMTP},
		"secret must be":         {Type: TypeWebhook, URL: url},
		"secret does not apply":  {Type: TypeSlack, URL: url, Secret: testSecret},
		"url must be":            {Type: TypeSlack},
		`events is ["approved"]`: {Type: TypeSlack, URL: url, Events: []model.Event{"approved"}},
	} {
		assert.ErrorContains(t, Config{Channels: map[string]Channel{"chat": channel}}.Validate(), `notifications "chat": `+message)
	}
}
