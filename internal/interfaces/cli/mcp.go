package cli

import (
	"io"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/interfaces/mcp"
)

func newMCPCommand() *cobra.Command {
	return setClientFunc(&cobra.Command{
		Use:   "mcp",
		Short: "Serve the Model Context Protocol on standard input and output",
		Long:  "Serve the Model Context Protocol on standard input and output, with the rights of PGLAND_TOKEN.\nAn agent's client starts this command.",
	}, inspectionRetryTimeout, func(command *cobra.Command, api *client.Client, _ []string) error {
		transport := &sdk.IOTransport{Reader: io.NopCloser(command.InOrStdin()), Writer: nopWriteCloser{command.OutOrStdout()}}
		err := mcp.Run(command.Context(), transport, api, client.GetEnvironmentConfig().CAFile)
		if command.Context().Err() != nil {
			return nil //nolint:nilerr // A signal is how a client stops the command.
		}
		return err
	})
}

type nopWriteCloser struct{ io.Writer }

func (nopWriteCloser) Close() error { return nil }
