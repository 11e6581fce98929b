# `t%7ETOKEN` put tokens in logs, and made segments public

**Found by** an independent test of delivery, by a model.

**Symptom.** Both proxies logged the token, and nginx answered with `Cache-Control: public`.

**Cause.** They matched the raw URI, and the origin the decoded path.

**Fix.** nginx derives the key, the check, the log and the forwarded path from the decoded path. A path with other characters than a playlist can contain, or with two tokens, is never shared. HAProxy's log masks the encoded prefixes too.

**Cost.** nginx's log shows the decoded path.

**Test.** `TestEncodedTokenPrefixIsPrivateAndNotLogged` and `TestBalancerLogsNoToken`.
