package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

// timeFlag is a time with its offset from UTC, a duration from now, or "now".
type timeFlag time.Time

func (*timeFlag) Type() string { return "time" }

func (f *timeFlag) String() string {
	if time.Time(*f).IsZero() {
		return ""
	}
	return time.Time(*f).Format(time.RFC3339)
}

func (f *timeFlag) Set(text string) error {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00"} {
		moment, err := time.Parse(layout, text)
		if err == nil && !moment.IsZero() {
			*f = timeFlag(moment)
			return nil
		}
	}
	var delay duration.Duration
	if text != "now" && (text == "" || delay.Set(text) != nil) {
		return errors.New("expected a time with its offset such as 2027-01-31T22:00+01:00 or 2027-01-31T21:00Z, a duration such as 2h, or now")
	}
	*f = timeFlag(time.Now().Add(delay.Duration()))
	return nil
}

func addLandingTimeFlags(command *cobra.Command) *model.LandingTimes {
	times := &model.LandingTimes{}
	command.Flags().Var((*timeFlag)(&times.At), "at", "land no earlier than this: a time such as 2027-01-31T22:00+01:00, a duration such as 2h, or now")
	command.Flags().Var((*timeFlag)(&times.Before), "before", "refuse the proposal if it has not landed by this time")
	return times
}

// setReasonFunc is setClientFunc for a command that requires --reason.
func setReasonFunc(command *cobra.Command, run func(command *cobra.Command, api *client.Client, arguments []string, reason string) error) *cobra.Command {
	reason := command.Flags().String("reason", "", "why, for the audit trail, which every principal can read (required)")
	return setClientFunc(command, client.DefaultRetryTimeout, func(command *cobra.Command, api *client.Client, arguments []string) error {
		if strings.TrimSpace(*reason) == "" {
			return newUsageError("--reason is required")
		}
		return run(command, api, arguments, *reason)
	})
}

func newFreezeCommand() *cobra.Command {
	return setReasonFunc(&cobra.Command{
		Use: "freeze", Short: "Stop all landings, including those in progress, until unfreeze",
	}, func(command *cobra.Command, api *client.Client, _ []string, reason string) error {
		state, err := api.Freeze(command.Context(), reason)
		if err != nil {
			return err
		}
		return printResult(command, state, func(output io.Writer) {
			fmt.Fprintln(output, "Landings are frozen, on a majority of nodes. Nothing commits until `pgland unfreeze`, except by `pgland override`.")
		})
	})
}

func newUnfreezeCommand() *cobra.Command {
	return setReasonFunc(&cobra.Command{
		Use: "unfreeze", Short: "End the freeze",
	}, func(command *cobra.Command, api *client.Client, _ []string, reason string) error {
		status, err := api.GetStatus(command.Context())
		if err != nil {
			return err
		}
		message := "Landings were not frozen."
		if status.Freeze != nil {
			message = "Ended the freeze " + report.Escape(report.DescribeFreeze(status.Freeze))
			_, err = api.Unfreeze(command.Context(), status.Freeze.ID, reason)
		}
		if err != nil {
			return err
		}
		return printResult(command, model.FreezeState{}, func(output io.Writer) { fmt.Fprintln(output, message) })
	})
}

func newOverrideCommand() *cobra.Command {
	return setReasonFunc(&cobra.Command{
		Use: "override ID", Short: "Exempt one proposal from the landing windows and the current freeze",
	}, func(command *cobra.Command, api *client.Client, arguments []string, reason string) error {
		status, err := api.GetStatus(command.Context())
		if err != nil {
			return err
		}
		var freezeID string
		if status.Freeze != nil {
			freezeID = status.Freeze.ID
		}
		proposal, err := api.Override(command.Context(), arguments[0], freezeID, reason)
		if err != nil {
			return err
		}
		return printOutcome(command, proposal)
	})
}
