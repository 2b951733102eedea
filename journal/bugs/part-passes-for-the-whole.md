# A part of a download passed for the whole (A2, A3)

**Found by** a reader of the libraries' documents. With `Connection: close`, a download that broke off ended just as a whole one does. And a mapped file that
was cut short threw an `InternalError`, which nothing caught, so the reply ended cleanly and `export` exited 0 with half of the labels.

**Fix.** `Downloads` frames every streamed reply, and aborts it whatever was thrown. HTTP/1.0 has no chunks, and some proxies speak it by default, so there the
reply is first written to an unnamed file and sent with its length. `export` also counts each bank's rows against the clustering's tables.

**Cost.** `export` reads the labels once more. Over HTTP/1.0 the first byte comes late, and takes disk meanwhile.

A tester of the fix found three faults in it. That file could take the log's last room, and now stops short of it with a 503. `HEAD` stated a length of 0.
And a look-up that a lagging voter relays waited for a turn among the downloads; small replies now need none.

**Tests.** `WireTest`, `DownloadsTest`, `DownloadSpoolTest`.
