# X14: `status` printed a password from the S3 endpoint's URL
Status: fixed

**Found by** the access tester, as a lead.

**Cause.** The library prints a request's whole URL in each error.

**Fix.** The user and password are cut from the endpoint. The library never sent them, so nothing that worked stops.

**Test.** `a_password_in_the_endpoint_reaches_no_request_and_so_no_error`. It checks the settings, and was not run without the fix.
