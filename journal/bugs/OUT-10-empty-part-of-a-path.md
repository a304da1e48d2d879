# OUT-10. A path with an empty part gets a redirection with no reason

State: fixed.

**How it showed.** In an independent check, `GET /v1/exchanges/t/receipts//content` got a 307, which the API's description does not have.

**Cause.** Go's router redirects to the cleaned path.

**Fix.** Such a path under `/v1/` is refused as `not_found`.

**Test.** The path `//uploads` in `TestUploadsOverHTTP`.
