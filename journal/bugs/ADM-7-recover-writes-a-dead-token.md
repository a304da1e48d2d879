# ADM-7. `admin recover` could succeed, and leave a dead token in admin.json

State: fixed.

**How it showed.** An independent check of the operator's commands ran two at once. About half of the rounds left a token that did not work. Once a single run reported `bad_token` although it had taken effect.

**Cause.** Both runs wrote the same temporary file, with no lock. The copies that one run sent to several nodes had no common number.

**Fix.** The command locks the set-up directory, and admin.json if there is one. It tries the token before it replaces the file. The request's number follows from the token. A run that gets no answer keeps its token, and the repeat goes on with it.

**Test.** `TestRecoveriesSideBySideLeaveATokenThatWorks` starts the second run while a proxy holds the first.
