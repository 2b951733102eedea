# Two ways past the token (R9, A9)

**Found by** readers of the code and of the libraries' documents. `HEAD` got 200 with no token, since Javalin answers it by itself for any `GET` route.
And a token passed in another letter case on a connection that had sent the right one, since Jetty's cache of headers ignores case.

**Fix.** `HEAD` is routed as `GET` is, and the cache is exact. **Cost.** None. **Test.** `WireTest`.
