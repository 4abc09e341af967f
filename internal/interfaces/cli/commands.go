package cli

import "github.com/spf13/cobra"

// addCommands registers every top-level command.
func addCommands(root *cobra.Command) {
	root.AddCommand(
		newSubmitCommand(), newLandCommand(), newRunCommand(), newLintCommand(), newDiffCommand(),
		newShowCommand(), newListCommand(), newCancelCommand(), newPauseCommand(), newResumeCommand(), newStatusCommand(), newEffectsCommand(),
		newRowsCommand(), newUndoCommand(), newForgetCommand(), newExplainCommand(),
		newApproveCommand(), newRejectCommand(), newAuditCommand(), newPolicyCommand(), newDeclareCommand(),
		newFreezeCommand(), newUnfreezeCommand(), newOverrideCommand(),
		newBranchCommand(), newMCPCommand(),
		newInitCommand(), newDoctorCommand(), newUninstallCommand(), newTokenCommand(),
		newDevCommand(), newBranchHostCommand(), newNodeAgentCommand(),
		newServerCommand(), newVersionCommand(),
	)
}
