# unit_serves_plain_http: the systemd unit served plain HTTP before systemd 251

**Status:** fixed. **Kind:** security. **Found by** an independent tester, by reading `aa27ec44`.

**How it showed.** It was not run under systemd. A node that is given the unit's settings, less those that such a systemd drops, listens with no TLS.

**Cause.** The paths of the certificate and the key used the specifier `%d`. An older systemd, as on Ubuntu 22.04, ignores an assignment that it cannot resolve.

**Fix.** The unit names the credentials' folder by `%t` and `%n`, which every systemd knows. Before 247 there are no credentials, so the node finds no certificate and exits.

**Test.** `tests/repro/unit_serves_plain_http.py`. No real systemd has run the unit.

**Cost.** None.

**What was rejected.** Flags with `${CREDENTIALS_DIRECTORY}` would override an operator's own paths in `env`.
