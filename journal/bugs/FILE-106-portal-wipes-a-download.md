# FILE-106. A captive portal wiped a download

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** Its page replaced the bytes that had come, and the archive was called damaged for hours. Its certificate also stopped offline learning.

**Cause.** Any answer of 200 was taken for the file, and any of 416 for its end.

**Fix.** An answer from the first byte must begin as a ZIP file does before anything is written. A 416, or a piece that calls itself text, is checked by asking for the first two bytes. An untrusted certificate or a refusing proxy counts as offline, and is still listed as wrong.

**Test.** `test_a_captive_portal_costs_a_download_nothing` and `test_a_portals_certificate_does_not_stop_offline_learning`.
