# A token overfilled a request's head

**Found by.** A tester of the Java client.

**How it showed.** With a bearer token of 1,500 bytes and a flow of many keys, Tomcat answered 60 of 1,000 requests with 400.

**Cause.** A token could take 7,000 bytes whatever else the request had, and Tomcat's 8 KiB are for the URL and all headers.

**Fix.** In all four clients, the HTTP wrapper takes the URL and the other headers off those 7,000 bytes, as it did for a response.

**Cost.** A token goes into a note that much sooner. Headers that a layer beneath the wrapper adds have about 1,100 bytes, and a program whose layers add more must lower the option `HeaderBytes`.

**Tests.** The kit's `TestATokenLeavesRoomForTheRestOfARequestsHead`, and `aTokenLeavesTomcatRoomForALongBearerToken`.
