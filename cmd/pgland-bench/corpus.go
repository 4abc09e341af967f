package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/tools/txtar"

	"github.com/pgland/pgland/internal/testing/bench"
)

const corpusDescription = `Land the proposals of each application directory under its traffic, on a new development
cluster with default settings. The checker compares every result with plain SQL.
It prints the share that lands, by size class and cause.

  pgland-bench corpus corpus/*`

func newCorpusCommand() *cobra.Command {
	command := &cobra.Command{Use: "corpus DIRECTORY...", Short: "Measure the share of a corpus of proposals that lands", Long: corpusDescription, Args: cobra.MinimumNArgs(1)}
	var options bench.CorpusOptions
	var run runFlags
	namePattern := regexp.MustCompile("")
	flags := command.Flags()
	flags.Float64Var(&options.Rate, "rate", 1000, "customers' transactions per second")
	flags.DurationVar(&options.ProposalTimeout, "timeout", 3*time.Minute, "cancel a proposal after this time")
	flags.DurationVar(&options.QuietDuration, "quiet", 15*time.Second, "length of the periods without proposals, before and after them")
	flags.TextVar(namePattern, "run", namePattern, "run only the proposals whose name matches this regular expression")
	flags.BoolVar(&run.options.SkipsChecker, "no-checker", false, "do not check the promises")
	flags.StringVar(&run.options.WorkDirectory, "work-dir", os.TempDir(), "parent of the cluster's and the checker's files")
	flags.StringVar(&run.outputPath, "output", "", "file that receives the JSON report, with every attempt")
	run.addClusterFlags(command)
	command.RunE = func(command *cobra.Command, directories []string) (err error) {
		if run.usesExisting || run.template != "" || !(options.Rate > 0) {
			return errors.New("corpus needs a positive --rate, and starts its own clusters, so it takes neither --existing nor --template")
		}
		applications, err := loadApplications(directories, namePattern)
		if err != nil {
			return err
		}
		run.options.Logger = newLogger(command)
		options.Options = run.options
		var report bench.CorpusReport
		for _, application := range applications {
			err = errors.Join(err, run.useTarget(command.Context(), func(target bench.Target) error {
				target.Executable = run.executable
				applicationReport, err := bench.RunApplication(command.Context(), target, application, options)
				report = append(report, applicationReport)
				return errors.Join(err, run.saveReport(report))
			}))
		}
		return errors.Join(err, printResult(command, report, report.FormatText()), report.Err())
	}
	return command
}

// loadApplications omits the proposals that namePattern does not match, and the
// applications that then have none.
func loadApplications(directories []string, namePattern *regexp.Regexp) (applications []*bench.Application, err error) {
	for _, directory := range directories {
		application, err := bench.LoadApplication(directory)
		if err != nil {
			return nil, err
		}
		application.Proposals = slices.DeleteFunc(application.Proposals, func(file txtar.File) bool { return !namePattern.MatchString(file.Name) })
		if len(application.Proposals) > 0 {
			applications = append(applications, application)
		}
	}
	if len(applications) == 0 {
		return nil, fmt.Errorf("no proposal's name matches --run %q", namePattern)
	}
	return applications, nil
}
