package config

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
)

// SecretFiles names files that hold one secret each, so that the configuration holds none.
type SecretFiles struct {
	ClusterSecretFile string `yaml:"cluster_secret_file"`
	AdminTokenFile    string `yaml:"admin_token_file"`
	JoinTokenFile     string `yaml:"join_token_file"`
	OriginSecretFile  string `yaml:"origin_secret_file"`
	WebhookSecretFile string `yaml:"webhook_secret_file"`
	// ArchiveCredentialsFile has the format of ~/.aws/credentials, and only package bucket reads it.
	ArchiveCredentialsFile string `yaml:"archive_credentials_file"`
}

// Secrets holds the contents of SecretFiles. A secret without a file is empty.
type Secrets struct {
	ClusterSecret, AdminToken, JoinToken, OriginSecret, WebhookSecret string
}

// secretPattern admits what can be sent in an HTTP header.
var secretPattern = regexp.MustCompile(`^[!-~]{16,512}$`)

// ReadSecrets reads every configured secret.
func (c Config) ReadSecrets() (Secrets, error) {
	var errs []error
	readKey := func(key, path string) string {
		if path == "" {
			return ""
		}
		secret, err := ReadSecret(path)
		if err != nil {
			errs = append(errs, fmt.Errorf("secrets.%s: %w", key, err))
		}
		return secret
	}
	secrets := Secrets{
		ClusterSecret: readKey("cluster_secret_file", c.Secrets.ClusterSecretFile),
		AdminToken:    readKey("admin_token_file", c.Secrets.AdminTokenFile),
		JoinToken:     readKey("join_token_file", c.Secrets.JoinTokenFile),
		OriginSecret:  readKey("origin_secret_file", c.Secrets.OriginSecretFile),
		WebhookSecret: readKey("webhook_secret_file", c.Secrets.WebhookSecretFile),
	}
	return secrets, errors.Join(errs...)
}

// ReadSecret returns the secret in a file, without surrounding white space.
func ReadSecret(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	secret := trimSecret(string(data))
	if !secretPattern.MatchString(secret) {
		return "", fmt.Errorf("file %s must hold one line of 16 to 512 ASCII characters without spaces", path)
	}
	return secret, nil
}

// ReadSecretVariable returns the secret in an environment variable, without surrounding white space, or "" if there is none.
func ReadSecretVariable(name string) (string, error) {
	secret := trimSecret(os.Getenv(name))
	if strings.ContainsFunc(secret, func(character rune) bool { return character < '!' || character > '~' }) {
		return "", fmt.Errorf("environment variable %s must hold one line of ASCII characters without spaces", name)
	}
	return secret, nil
}

func trimSecret(text string) string { return strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")) }
