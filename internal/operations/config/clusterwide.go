package config

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"reflect"
	"regexp"
)

// clusterWideKeyPattern matches the keys besides the live ones that must be equal on all servers, except during a rolling restart.
var clusterWideKeyPattern = regexp.MustCompile(`^(encoder\.kind|ladder|members|archive\.url)$`)

// DescribeClusterWideSettings returns a short text for each such key, which is equal for equal values. A list, a secret
// or a URL, which may hold a credential, is given as a keyed digest.
func (c Config) DescribeClusterWideSettings(secrets Secrets) map[string]string {
	computeDigest := func(value any) string {
		if value == "" {
			return "unset"
		}
		digest := hmac.New(sha256.New, []byte(secrets.ClusterSecret))
		fmt.Fprintf(digest, "setting %v", value)
		return fmt.Sprintf("digest %.4x", digest.Sum(nil))
	}
	settings := map[string]string{"secrets.origin_secret_file": computeDigest(secrets.OriginSecret)}
	if c.Webhook.URL != "" {
		settings["secrets.webhook_secret_file"] = computeDigest(secrets.WebhookSecret)
	}
	for key, field := range c.indexFields() {
		switch {
		case !clusterWideKeyPattern.MatchString(key) && !liveKeyPattern.MatchString(key):
		case field.Kind() == reflect.Slice || key == "webhook.url" || key == "archive.url":
			settings[key] = computeDigest(field.Interface())
		default:
			settings[key] = fmt.Sprint(field.Interface())
		}
	}
	return settings
}
