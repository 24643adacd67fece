# Completion for netdb. Install it as /usr/local/share/bash-completion/completions/netdb.
# The script is generated on first use in each shell, so it matches the installed release.
# shellcheck source=/dev/null
source <(netdb completion)
