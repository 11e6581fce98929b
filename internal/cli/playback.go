package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func newPlaybackTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "playback-token NAME", Short: "Print URLs with which a viewer can play a signed channel", Args: cobra.ExactArgs(1)}
	lifetime := command.Flags().String("expires-in", "1h", "`duration` after which playback stops")
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (admin.PlaybackToken, error) {
		return client.CreatePlaybackToken(ctx, arguments[0], admin.PlaybackTokenRequest{ExpiresIn: lifetime})
	}, func(w io.Writer, token admin.PlaybackToken) {
		fmt.Fprintf(w, "Playlist\t%s\nWatch page\t%s\nExpires\t%s\nSigning key\t%s\n", token.PlaylistURL, token.WatchURL, token.ExpiresAt.Format(time.RFC3339), token.KeyID)
	})
}

func newSigningKeyCommand() *cobra.Command {
	return newCommandGroup("signing-key", "Manage the keys that sign playback tokens",
		newSigningKeyCreateCommand(),
		newOperatorCommand(&cobra.Command{Use: "list", Short: "List signing keys, oldest first", Args: cobra.NoArgs},
			func(ctx context.Context, client *admin.Client, _ []string) (admin.SigningKeyList, error) {
				return client.ListSigningKeys(ctx)
			}, printSigningKeys),
		newSigningKeyRevokeCommand(),
	)
}

func newSigningKeyRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke ID", Short: "Revoke a key and all its playback tokens for good", Args: cobra.ExactArgs(1)}
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (map[string]string, error) {
		if err := client.RevokeSigningKey(ctx, arguments[0]); err != nil {
			return nil, err
		}
		saveRevocation(command, arguments[0], "Take a new backup, because the revocation cannot be recorded beside %s: %v\n")
		return map[string]string{"revoked": arguments[0]}, nil
	}, func(w io.Writer, result map[string]string) {
		fmt.Fprintf(w, "Revoked signing key %s.\n", result["revoked"])
	})
}

func newSigningKeyCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create", Short: "Generate a key and print its private half, or import a public key", Args: cobra.NoArgs,
		Long:    "The cluster signs its own tokens with the newest generated key. To rotate, create a key, and revoke the previous one\nonce its tokens have expired.",
		Example: "  (umask 077; sparecast signing-key create > signing.key)",
	}
	var request admin.SigningKeyRequest
	path := command.Flags().String("public-key-file", "", "import the P-256 public key in this PEM `file`")
	command.Flags().StringVar(&request.Description, "description", "", "`text` shown by 'signing-key list'")
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, _ []string) (admin.CreatedSigningKey, error) {
		if command.Flags().Changed("public-key-file") {
			text, err := os.ReadFile(*path)
			if err != nil {
				return admin.CreatedSigningKey{}, fmt.Errorf("--public-key-file: %w", err)
			}
			request.PublicKey = new(string(text))
		}
		return client.CreateSigningKey(ctx, request)
	}, func(w io.Writer, key admin.CreatedSigningKey) {
		fmt.Fprintf(command.ErrOrStderr(), "Created signing key %s.\n", key.ID)
		fmt.Fprint(w, key.PrivateKey)
	})
}

func printSigningKeys(w io.Writer, list admin.SigningKeyList) {
	fmt.Fprintln(w, "ID\tSTATE\tCREATED\tDESCRIPTION")
	for _, key := range list.SigningKeys {
		state := "valid"
		if !key.RevokedAt.IsZero() {
			state = "revoked"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", key.ID, state, key.CreatedAt.Format(time.RFC3339), escapeText(key.Description))
	}
}
