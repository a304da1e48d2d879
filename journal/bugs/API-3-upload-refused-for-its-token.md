# API-3. An upload is finally refused for its token, and later accepted

State: fixed.

**How it showed.** Found by an independent tester of the API. After `logitx site rotate`, a frame in an open stream was answered with `bad_token` and `final: true`. The same bytes got a receipt with the new token. A client that followed the API's guide would have dropped them.

**Cause.** The refusal of the token, which is final, was given as the upload's own answer.

**Fix.** In the answer to a frame, `bad_token` is not final. The client's next request is refused as a whole, as before.

**Cost.** None.

**Test.** `TestAnUploadIsNotFinallyRefusedForItsToken`.

**Tried on the real system.** An independent tester saw frames get `bad_token` that is not final after a rotation and after a revocation, and the upload get its receipt with the new token.
