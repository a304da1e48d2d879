# PAGE-103. Rotating a token made an offline clinic look online

State: fixed.

**How it showed.** After `site rotate`, a silent clinic was "Working, last heard just now".

**Cause and fix.** Those of [PAGE-102](PAGE-102-enrolling-hides-a-dark-region.md).

**Test.** The same.
