# Configuration files

An unknown key or bad value must be refused with its name and line.

We chose tomlj over Jackson's TOML data binding because it keeps the position of every key and array element. There is
no separate schema: the keys that the mapping code asks for are the valid ones, so the two cannot drift apart. The cost is
that a misspelled required key is reported as missing rather than unknown, so that message lists the keys present.

We rewrote a `router.toml` and a `network.toml` in 58 ways that editors and people produce (byte order mark, CRLF, quoted
numbers, non-breaking spaces and so on). None was misread or crashed. 39 gave the original result, 2 the defaults for keys
that had been removed, and 16 an error with the cause. One valid form was refused, a time with a space in place of `T`;
times now follow TOML's own syntax, quoted or not.

Key files are one line rather than TOML, because a parser's syntax error can quote the offending text, which here would
be the secret.
