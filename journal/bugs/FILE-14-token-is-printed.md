# FILE-14. A message about a credentials file had its token in it

State: fixed.

**Found by** an independent check of clinics' files.

**How it showed.** One byte of the file was not UTF-8, and `check`, `status` and `run` printed the whole file. The tests found three more ways: a space after the token, a letter outside ASCII in it, and the file's content given in place of its name, which the Go commands repeated too.

**Cause.** The `repr` of a `UnicodeDecodeError` has all the bytes. httpx quotes a header that it refuses. Errors quote their arguments.

**Fix.** `Credentials.load` gives only the error's words, and refuses a token that cannot go into a header. It reads UTF-16 and a byte order mark, as `json.loads` does. Whatever has the form of a token or an invitation is hidden in every `LogitxError`, and in the errors that end either command.

**Test.** `python/tests/test_secrets.py`.
