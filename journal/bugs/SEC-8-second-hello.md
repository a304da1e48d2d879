# SEC-8. A caller that forced a second TLS hello escaped the limit on handshakes

State: fixed.

**How it showed.** With a limit of one, up to 20 handshakes were worked out at once, if each began with a hello that had no key.

**Cause.** A handshake's turn ended at its first write. That write can be a request for a second hello, which comes before all of the costly work.
In TLS 1.2, too, half of the key exchange comes after the first write.

**Fix.** The guard recognises those two replies. Such a handshake then has a turn whenever it is not waiting for its caller, until it writes anything else.

**Cost.** While handshakes are queueing, one of those kinds waits in the queue more than once.

**Test.** `TestHandshakesTakeTurnsEvenIfTheCallerMustSayHelloAgain` and `TestTheSecondHalfOfAnOlderHandshakeTakesATurn`.

An independent check looked for turns that leak, and found none.
