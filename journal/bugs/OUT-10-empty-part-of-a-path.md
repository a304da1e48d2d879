# OUT-10. A path with an empty part gets a redirection with no reason

State: fixed.

**How it showed.** In an independent check, `GET /v1/exchanges/t/receipts//content` got a 307, which the API's description does not have.

**Cause.** Go's router redirects to the cleaned path.

**Fix.** Such a path is refused as `not_found`.

**Test.** The path `//uploads` in `TestUploadsOverHTTP`.

**Attack.** An independent check sent paths with empty, `.` and `..` parts and with trailing slashes, by GET, PUT and DELETE, and each that began with `/v1/` was refused as `not_found`. Paths that began with `//v1/` or `/./v1/`, and `//metrics`, still got a 307 to the cleaned path.
Those are now refused too (`test_an_empty_first_part_gets_no_redirection`).
