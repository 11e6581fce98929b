package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func newTokenCommand() *cobra.Command {
	return newCommandGroup("token", "Manage admin tokens, read tokens and workers' join tokens",
		newTokenCreateCommand(),
		newOperatorCommand(&cobra.Command{Use: "list", Short: "List tokens, without their secrets", Args: cobra.NoArgs},
			func(ctx context.Context, client *admin.Client, _ []string) (admin.TokenList, error) {
				return client.ListTokens(ctx)
			},
			printTokens),
		newTokenRevokeCommand(),
	)
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke ID", Short: "Revoke a token for good", Args: cobra.ExactArgs(1)}
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (map[string]string, error) {
		if err := client.RevokeToken(ctx, arguments[0]); err != nil {
			return nil, err
		}
		saveRevocation(command, arguments[0], "Replace the token's files beside %s and take a new backup, because the revocation cannot be recorded there: %v\n")
		return map[string]string{"revoked": arguments[0]}, nil
	}, func(w io.Writer, result map[string]string) { fmt.Fprintf(w, "Revoked token %s.\n", result["revoked"]) })
}

// saveRevocation records id beside the client file, if there is one. failureFormat takes that file's path and the error.
func saveRevocation(command *cobra.Command, id, failureFormat string) {
	if path := getClientPath(command); path != "" && registry.IsRevocationID(id) {
		if err := operatorDirectory(filepath.Dir(path)).recordRevocation(id); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), failureFormat, path, err)
		}
	}
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create {--pool NAME | --admin | --read [--channel NAME | --pool NAME]}",
		Short:   "Create a token and print its secret, which cannot be read again",
		Example: "  (umask 077; sparecast token create --pool ci --expires-in 720h > ci.token)",
		Args:    cobra.NoArgs,
	}
	request, flags := admin.TokenRequest{Role: registry.RoleJoin}, command.Flags()
	flags.StringVar(&request.Pool, "pool", "", "create a join token for the pool with this `name`")
	isAdmin := flags.Bool("admin", false, "create an admin token")
	isReader := flags.Bool("read", false, "create a read token, for all channels and pools, or only the health of --channel or the usage of --pool")
	channelName := flags.String("channel", "", "limit a read token to the channel with this `name`")
	flags.StringVar(&request.ExpiresIn, "expires-in", "", "lifetime as a `duration` such as 720h (default: no expiry)")
	flags.StringVar(&request.Description, "description", "", "`text` shown by 'token list'")
	command.MarkFlagsOneRequired("pool", "admin", "read")
	command.MarkFlagsMutuallyExclusive("read", "admin")
	command.MarkFlagsMutuallyExclusive("pool", "admin")
	return newOperatorCommand(command, func(ctx context.Context, client *admin.Client, _ []string) (admin.CreatedToken, error) {
		if flags.Changed("expires-in") && request.ExpiresIn == "" {
			return admin.CreatedToken{}, errors.New("--expires-in is empty; give a duration such as 720h, or omit the flag for no expiry")
		}
		if *isAdmin {
			request.Role = registry.RoleAdmin
		}
		if flags.Changed("pool") && request.Pool == "" {
			return admin.CreatedToken{}, errors.New("--pool is empty; give a pool's name")
		}
		if request.Channel = selectIfChanged(command, "channel", channelName); *isReader {
			request.Role = registry.RoleRead
		}
		return client.CreateToken(ctx, request)
	}, func(w io.Writer, token admin.CreatedToken) {
		fmt.Fprintf(command.ErrOrStderr(), "Created %s token %s.\n", token.Role, token.ID)
		fmt.Fprintln(w, token.Secret)
	})
}

func printTokens(w io.Writer, list admin.TokenList) {
	fmt.Fprintln(w, "ID\tROLE\tPOOL OR CHANNEL\tSTATE\tCREATED\tDESCRIPTION")
	for _, token := range list.Tokens {
		state := "valid"
		switch {
		case !token.RevokedAt.IsZero():
			state = "revoked"
		case !token.IsValid():
			state = "expired"
		case !token.ExpiresAt.IsZero():
			state = "valid until " + token.ExpiresAt.Format(time.RFC3339)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", token.ID, token.Role, cmp.Or(token.Pool, token.Channel, "-"), state, token.CreatedAt.Format(time.RFC3339), escapeText(token.Description))
	}
}
